"""Gaussian beliefs that are updated one observation at a time."""

from typing import NamedTuple

import msgspec

# What an observation teaches: the gradient and curvature of its log-likelihood in the prediction.
Lesson = tuple[float, float]
LEAST_NOISE = 0.02


def fading_rate(count: int) -> float:
    """The newest value's weight in a mean that soon forgets its first, which were made blindly."""
    return 4 / (4 + count)


class Effect:
    """A random effect of one job or step: a part that all models share, and a part for each."""

    __slots__ = ("mean", "own", "own_variance", "prior_mean", "prior_variance", "variance")

    def __init__(self, mean: float, variance: float, own_variance: float) -> None:
        self.mean = self.prior_mean = mean
        self.variance = self.prior_variance = variance
        self.own_variance = own_variance
        # For each model that was seen: its effect is `offset + weight * shared part`, within this
        # variance. Keeping it in that form makes the update exact at a constant cost.
        self.own: dict[int, tuple[float, float, float]] = {}

    def copy(self) -> "Effect":
        other = Effect(self.prior_mean, self.prior_variance, self.own_variance)
        other.mean, other.variance, other.own = self.mean, self.variance, self.own.copy()
        return other

    def on(self, model: int) -> tuple[float, float, float]:
        """Its mean on this model, and the variances that are shared and the model's own."""
        if model not in self.own:
            return self.mean, self.variance, self.own_variance
        offset, weight, variance = self.own[model]
        return offset + weight * self.mean, weight * weight * self.variance, variance

    def observe(self, model: int, gradient: float, curvature: float) -> None:
        offset, weight, variance = self.own.get(model) or (0.0, 1.0, self.own_variance)
        reach = weight * self.variance
        noise = 1 - curvature * (weight * reach + variance)
        noise = noise if noise > LEAST_NOISE else LEAST_NOISE
        kept = noise / (noise + variance * curvature)
        offset += variance * (gradient + curvature * (offset + weight * self.mean)) / noise
        self.own[model] = kept * offset, kept * weight, kept * variance
        self.mean += reach * gradient
        self.variance -= reach * reach * curvature

    def learn(self, model: int, lesson: Lesson) -> None:
        """As `observe`, for a lesson that does not yet allow for this effect's own uncertainty."""
        _, shared, own = self.on(model)
        damping = 1 + lesson[1] * (shared + own)
        self.observe(model, lesson[0] / damping, lesson[1] / damping)

    def own_parts(self) -> list[tuple[float, float]]:
        """The mean and variance of each model's difference from the shared part."""
        return [
            (offset + (weight - 1) * self.mean, (weight - 1) ** 2 * self.variance + variance)
            for offset, weight, variance in self.own.values()
        ]


class SlopeLimits(NamedTuple):
    least: float
    most: float
    # The precision is capped at this, so that a coefficient keeps following changes in the traffic.
    precision: float


class Slope(msgspec.Struct, array_like=True):
    """One learned coefficient."""

    value: float
    precision: float

    def learn(self, x: float, lesson: Lesson, limits: SlopeLimits) -> None:
        gradient, curvature = lesson
        least, most, most_precision = limits
        if self.precision < most_precision:
            self.precision += curvature * x * x
        value = self.value + gradient * x / self.precision
        self.value = least if value < least else most if value > most else value
