"""Predicts how long steps will be. Lengths are log-normal, and a job's steps share a factor."""

import math
from collections.abc import Sequence

import msgspec

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Draft
from keelhaul.routing.statistics.effects import Effect
from keelhaul.routing.statistics.features import Features
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import bounded
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import LENGTH_PRIOR, OVERALL, Table

MOST_PREDICTED_TOKENS = 1 << 16
GUESSED_LOG_TOKENS = math.log(100)
STEP_RATE = 0.02
JOB_RATE = 0.005
LEAST_VARIANCE = 0.02
MOST_VARIANCE = 3.0
MOST_RESIDUAL = 6.0
# A job's length follows its deadline by at most this power.
MOST_LEEWAY_POWER = 1.6


class Variances(msgspec.Struct):
    """The variances of log length between a job's steps, between jobs, and between models."""

    step: float = 0.4
    job: float = 0.4
    model: float = 0.03
    # How many jobs they rest on.
    jobs: int = 0
    # The recent mean of squared errors, which rests on no guess, and the part that another model's
    # output for the same step would not share.
    seen: float = 0.0
    unshared: float = 0.06


class Lengths:
    def __init__(self, table: Table) -> None:
        self.regression = Regression(LENGTH_PRIOR, table)
        self.variances = Variances()
        self._jobs = 0

    def size(self, features: Features) -> Effect:
        mean = self.regression.job_mean(features.words) + self._by_leeway(features)
        return Effect(mean, self.variances.job, self.variances.model)

    def _by_leeway(self, features: Features) -> float:
        weights, (common, own) = self.regression.weights, features.by_leeway
        return bounded(float(weights[common] + weights[own]), MOST_LEEWAY_POWER) * features.leeway

    def adopt(self, variances: Variances) -> None:
        """Take another router's, until this one has seen enough jobs of its own."""
        if self._jobs < 1 / JOB_RATE and variances.jobs > self.variances.jobs:
            self.variances = variances

    def conclude(self, features: Features, size: Effect) -> None:
        variances = self.variances
        if size.own and features.leeway:
            # The weights may have moved since the job began, so its error is taken afresh.
            moved = self.size(features).mean - size.prior_mean
            curvature = max(1 - size.variance / size.prior_variance, 0.0) / size.prior_variance
            gradient = (size.mean - size.prior_mean) / size.prior_variance - curvature * moved
            self.regression.learn(features.by_leeway, features.leeway, (gradient, curvature))
        self.regression.conclude(features.words, size, explained=self._by_leeway(features))
        self._jobs += 1
        variances.jobs += 1
        if size.own:
            variances.job = _follow(variances.job, size.mean - size.prior_mean, size.variance)
        for mean, variance in size.own_parts():
            variances.model = _follow(variances.model, mean, variance)

    def spread(self, forecast: Forecast) -> float:
        return math.sqrt(self.variances.step + forecast.size.variance + forecast.size.own_variance)

    def step_tokens(
        self, forecast: Forecast, steps: Sequence[StepRequest], first: int
    ) -> list[float]:
        """The mean length, on a typical model, of each step from `first` on."""
        weights, size, tokens = self.regression.weights, forecast.size, []
        variance = self.variances.step + size.variance + size.own_variance
        log_mean = GUESSED_LOG_TOKENS + weights[OVERALL.start] + size.mean + variance / 2
        labels = forecast.features.steps[first : len(steps)]
        for (_, kind, detail), step in zip(labels, steps[first:], strict=True):
            mean = 1 + math.exp(log_mean + weights[kind] + weights[detail])
            limit = step.max_tokens or MOST_PREDICTED_TOKENS
            tokens.append(mean if mean < limit else limit)
        return tokens

    def bulks(self, features: Features) -> list[float]:
        weights = self.regression.weights
        logs = [weights[kind] + weights[detail] for _, kind, detail in features.steps]
        mean = sum(logs) / len(logs)
        return [log - mean for log in logs]

    def verbosity(self, model: ModelState) -> float:
        return math.exp(self.regression.weights[model.position])

    def stretch(self, forecast: Forecast, model: ModelState) -> float:
        """The model's verbosity on this job. One model may ramble where another is brief."""
        position = model.position
        return math.exp(self.regression.weights[position] + forecast.wordiness.get(position, 0.0))

    def learn(
        self, forecast: Forecast, index: int, model: ModelState, completion: Completion
    ) -> float:
        """Learns from a step's first output.

        Returns its log error divided by that error's variance.
        """
        position = model.position
        residual, unknown = self._residual(forecast, index, position, completion.output_tokens)
        # An output that was cut short shows only that the step is at least this long.
        if residual < 0 and completion.finish_reason == "length":
            return 0.0
        variance = self.variances.step
        positions = *forecast.features.steps[index], position
        spread = self.regression.observe(positions, residual, variance + unknown)
        surprise = min(residual * residual / spread, 9.0) - 1
        variance *= 1 + STEP_RATE * surprise * variance / spread
        self.variances.step = max(variance, LEAST_VARIANCE)
        self.variances.seen += STEP_RATE * (min(residual**2, MOST_VARIANCE) - self.variances.seen)
        _observe(forecast, position, residual, spread)
        return residual / spread

    def recall(self, forecast: Forecast, index: int, model: ModelState, tokens: int) -> float:
        """As `learn`, for a recorded output, which tells only about its own job this time."""
        residual, unknown = self._residual(forecast, index, model.position, tokens)
        spread = self.variances.step + unknown
        _observe(forecast, model.position, residual, spread)
        return residual / spread

    def _residual(
        self, forecast: Forecast, index: int, model: int, tokens: int
    ) -> tuple[float, float]:
        """The error in a predicted log length, and the variance of the job's part in it."""
        weights = self.regression.weights
        overall, kind, detail = forecast.features.steps[index]
        mean, shared, own = forecast.size.on(model)
        mean += weights[overall] + weights[kind] + weights[detail] + weights[model]
        return bounded(_log(tokens) - GUESSED_LOG_TOKENS - mean, MOST_RESIDUAL), shared + own

    def compare(
        self, forecast: Forecast, model: ModelState, completion: Completion, earlier: Draft
    ) -> float:
        """Learns from a further output. Returns how far its log length overran the first's."""
        other, weights, size = earlier.run.choice.model, self.regression.weights, forecast.size
        residual = _log(completion.output_tokens) - _log(earlier.completion.output_tokens)
        if model is not other:
            mean, shared, own = size.on(model.position)
            residual -= mean + weights[model.position]
            residual += size.on(other.position)[0] + weights[other.position]
            variances, unshared = self.variances, min(residual**2 / 2, MOST_VARIANCE)
            variances.unshared += STEP_RATE * (unshared - variances.unshared)
            spread = variances.step + shared + own
            _observe(forecast, model.position, bounded(residual, MOST_RESIDUAL), spread)
        return residual


def _observe(forecast: Forecast, model: int, residual: float, spread: float) -> None:
    size = forecast.size
    size.observe(model, residual / spread, 1 / spread)
    mean, shared, own = size.on(model)
    narrowing = shared + own - size.variance - size.own_variance
    forecast.wordiness[model] = mean - size.mean + narrowing / 2


def _follow(variance: float, mean: float, left: float) -> float:
    """Move a learned variance toward that of one effect, of which `left` is still unknown."""
    variance += JOB_RATE * (mean * mean + left - variance)
    return min(max(variance, LEAST_VARIANCE), MOST_VARIANCE)


def _log(tokens: int) -> float:
    return math.log(tokens) if tokens > 1 else 0.0
