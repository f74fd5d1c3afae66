"""What a cell has learned: each step's length and each model's confidence."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec

from keelhaul.routing.features import Positions, job_positions, step_positions
from keelhaul.routing.interface import Completion, Task
from keelhaul.routing.pool import Tier
from keelhaul.routing.regression import JobEffect, Regression, SavedRegression, refit_variance
from keelhaul.routing.speed import Speed
from keelhaul.routing.work import DEFAULT_MAX_TOKENS

FORMAT = 1
GUESSED_LOG_TOKENS = math.log(100)
# Scores are stretched by this, so that their effects are about as large as those on log lengths.
SCORE_SCALE = 4.0


@dataclass(slots=True)
class Forecast:
    """What is believed about one job."""

    positions: Positions
    step_positions: list[tuple[int, int, int]]
    length: JobEffect
    ease: JobEffect


class _Shared(msgspec.Struct, array_like=True):
    format: int
    lengths: bytes
    scores: bytes


class _Saved(msgspec.Struct):
    format: int
    lengths: SavedRegression
    length_variance: float
    scores: SavedRegression
    speeds: dict[str, Speed]


class Predictor:
    def __init__(self, tiers: Sequence[Tier]) -> None:
        self._tiers = tiers
        self._lengths = Regression(job_variance=0.4)
        self._length_variance = 0.4
        self._scores = Regression(job_variance=0.2)

    def forecast(self, task: Task) -> Forecast:
        positions = job_positions(task.request)
        return Forecast(
            positions,
            step_positions(task.request),
            self._lengths.job_effect(positions),
            self._scores.job_effect(positions),
        )

    def spread(self, forecast: Forecast) -> float:
        return math.sqrt(self._length_variance + forecast.length.variance)

    def step_tokens(self, task: Task, forecast: Forecast, first: int) -> list[float]:
        """The mean length, on a typical model, of each step from `first` on."""
        variance = self._length_variance + forecast.length.variance
        base = GUESSED_LOG_TOKENS + forecast.length.mean + variance / 2
        weights = self._lengths.weights
        return [
            min(
                math.exp(min(max(base + weights[a] + weights[b] + weights[c], 0.0), 16.0)),
                step.max_tokens or DEFAULT_MAX_TOKENS,
            )
            for (a, b, c), step in zip(
                forecast.step_positions[first:], task.request.steps[first:], strict=True
            )
        ]

    def verbosity(self, tier: Tier) -> float:
        return math.exp(self._lengths.weights[tier.position])

    def confidence(self, forecast: Forecast, index: int, tier: Tier) -> float:
        """The score that this model is expected to get. The configured order is its prior."""
        learned = self._scores.total((*forecast.step_positions[index], tier.position))
        prior = 0.5 + 0.3 * (tier.rank + 0.5) / len(self._tiers)
        return prior + (learned + forecast.ease.mean) / SCORE_SCALE

    def learn(self, forecast: Forecast, index: int, tier: Tier, completion: Completion) -> float:
        """Learn from an output, and return the confidence in it."""
        positions = (*forecast.step_positions[index], tier.position)
        predicted = GUESSED_LOG_TOKENS + forecast.length.mean + self._lengths.total(positions)
        residual = math.log(max(completion.output_tokens, 1)) - predicted
        # An output that was cut short shows only that the step is at least this long.
        if completion.finish_reason != "length" or residual > 0:
            spread = self._lengths.observe(
                positions, forecast.length, residual, self._length_variance
            )
            self._length_variance = refit_variance(self._length_variance, residual, spread)
        if completion.quality_score is None:
            return self.confidence(forecast, index, tier)
        self._learn_score(forecast, index, tier, completion.quality_score, noise=0.6)
        return completion.quality_score

    def conclude(self, forecast: Forecast) -> None:
        self._lengths.conclude(forecast.positions, forecast.length)
        self._scores.conclude(forecast.positions, forecast.ease)

    def feedback(self, task: Task, correct: bool) -> None:
        forecast = self.forecast(task)
        tiers = {tier.name: tier for tier in self._tiers}
        for index, result in enumerate(task.results):
            if result.model in tiers and result.quality_score is None:
                noise = 4.0 * len(task.results)
                self._learn_score(forecast, index, tiers[result.model], float(correct), noise)
        self.conclude(forecast)

    def _learn_score(
        self, forecast: Forecast, index: int, tier: Tier, score: float, noise: float
    ) -> None:
        residual = (score - self.confidence(forecast, index, tier)) * SCORE_SCALE
        positions = (*forecast.step_positions[index], tier.position)
        self._scores.observe(positions, forecast.ease, residual, noise)

    def share(self) -> bytes | None:
        shared = _Shared(FORMAT, self._lengths.share(), self._scores.share())
        return msgspec.msgpack.encode(shared) if shared.lengths or shared.scores else None

    def absorb(self, data: bytes) -> None:
        shared = msgspec.msgpack.decode(data, type=_Shared)
        if shared.format == FORMAT:
            self._lengths.absorb(shared.lengths)
            self._scores.absorb(shared.scores)

    def save(self) -> bytes:
        speeds = {tier.name: tier.speed for tier in self._tiers}
        return msgspec.msgpack.encode(
            _Saved(FORMAT, self._lengths.save(), self._length_variance, self._scores.save(), speeds)
        )

    def restore(self, data: bytes) -> None:
        saved = msgspec.msgpack.decode(data, type=_Saved)
        if saved.format != FORMAT:
            raise ValueError(f"What was learned is in format {saved.format}, not {FORMAT}.")
        self._lengths.restore(saved.lengths)
        self._length_variance = saved.length_variance
        self._scores.restore(saved.scores)
        for tier in self._tiers:
            tier.speed = saved.speeds.get(tier.name, tier.speed)
