"""Predicts how long steps will be. Lengths are log-normal, and a job's steps share a factor."""

import math
from collections.abc import Sequence

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.features import Features
from keelhaul.routing.forecast import Forecast
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool import Tier
from keelhaul.routing.regression import Regression
from keelhaul.routing.work import DEFAULT_MAX_TOKENS

GUESSED_LOG_TOKENS = math.log(100)
VARIANCE_RATE = 0.02
LEAST_VARIANCE = 0.02


class Lengths:
    def __init__(self) -> None:
        self.regression = Regression(job_variance=0.4, most_job_variance=3.0)
        self.step_variance = 0.4

    def spread(self, forecast: Forecast) -> float:
        return math.sqrt(self.step_variance + forecast.size.variance)

    def step_tokens(
        self, forecast: Forecast, steps: Sequence[StepRequest], first: int
    ) -> list[float]:
        """The mean length, on a typical model, of each step from `first` on."""
        size, weights = forecast.size, self.regression.weights
        log_mean = GUESSED_LOG_TOKENS + size.mean + (self.step_variance + size.variance) / 2
        return [
            min(
                1 + math.exp(log_mean + weights[overall] + weights[kind] + weights[detail]),
                step.max_tokens or DEFAULT_MAX_TOKENS,
            )
            for (overall, kind, detail), step in zip(
                forecast.features.steps[first:], steps[first:], strict=True
            )
        ]

    def bulks(self, features: Features) -> list[float]:
        weights = self.regression.weights
        logs = [weights[kind] + weights[detail] for _, kind, detail in features.steps]
        mean = sum(logs) / len(logs)
        return [log - mean for log in logs]

    def verbosity(self, tier: Tier) -> float:
        return math.exp(self.regression.weights[tier.position])

    def learn(self, forecast: Forecast, index: int, tier: Tier, completion: Completion) -> float:
        """Returns the logarithm of the output's length over the predicted median."""
        size, positions = forecast.size, (*forecast.features.steps[index], tier.position)
        predicted = GUESSED_LOG_TOKENS + size.mean + self.regression.total(positions)
        residual = min(max(math.log(max(completion.output_tokens, 1)) - predicted, -6.0), 6.0)
        # An output that was cut short shows only that the step is at least this long.
        if completion.finish_reason == "length" and residual < 0:
            return 0.0
        variance = self.step_variance
        spread = self.regression.observe(positions, residual, variance + size.variance)
        size.mean += residual * size.variance / spread
        size.variance *= 1 - size.variance / spread
        size.evidence += 1 / variance
        surprise = min(residual * residual / spread, 9.0) - 1
        variance *= 1 + VARIANCE_RATE * surprise * variance / spread
        self.step_variance = max(variance, LEAST_VARIANCE)
        return residual
