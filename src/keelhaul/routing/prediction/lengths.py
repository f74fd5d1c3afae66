"""Predicts how long steps will be. Lengths are log-normal, and a job's steps share a factor."""

import math
from collections.abc import Sequence

import msgspec

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Draft
from keelhaul.routing.statistics.covariance import Covariance, Term
from keelhaul.routing.statistics.effects import Effect, fading_rate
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
# The first guess at a variance between jobs counts for this many of them.
GUESS_JOBS = 20
# Having a deadline at all, and the number of steps that share it, are expected to say this much
# less of a job's length than its kind does.
FAINT = 0.3


class Variances(msgspec.Struct):
    """The variances of log length between a job's steps, between jobs, and between models."""

    step: float = 0.4
    job: float = 0.4
    model: float = 0.03
    # In place of `job`, for those with a deadline to hint at their length.
    dated: float = 0.4
    # How many jobs they rest on, and how many of those had a deadline.
    jobs: int = 0
    dated_jobs: int = 0
    # The recent mean of squared errors, which rests on no guess, and the part that another model's
    # output for the same step would not share.
    seen: float = 0.0
    unshared: float = 0.06


class Lengths:
    def __init__(self, table: Table) -> None:
        self.regression = Regression(LENGTH_PRIOR, table)
        self._covariance = Covariance(self.regression)
        table.on_eviction.append(self._covariance.forget)
        self.variances = Variances()
        self._jobs = 0

    def size(self, features: Features) -> Effect:
        mean = self.regression.job_mean(features.words) + self._by_deadline(features)
        variances = self.variances
        variance = variances.job if features.leeway is None else variances.dated
        return Effect(mean, variance, variances.model)

    def _by_deadline(self, features: Features) -> float:
        weights = self.regression.weights
        return float(sum([weights[at] * factor for at, factor in _deadline_terms(features)]))

    def adopt(self, variances: Variances) -> None:
        """Take another router's, until this one has seen enough jobs of its own."""
        if self._jobs < 1 / JOB_RATE and variances.jobs > self.variances.jobs:
            self.variances = variances

    def conclude(self, features: Features, size: Effect) -> None:
        variances = self.variances
        self.regression.conclude(features.words, size, explained=self._by_deadline(features))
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
        position, features, size = model.position, forecast.features, forecast.size
        overall, kind, detail = features.steps[index]
        terms = [(overall, 1.0), (kind, 1.0), (position, 1.0)]
        if is_first := not size.own:
            # The weights may have moved since the job began, so its error is taken afresh.
            size.mean = size.prior_mean = self.size(features).mean
            terms += _deadline_terms(features)
        residual, unknown = self._residual(forecast, index, position, completion.output_tokens)
        # An output that was cut short shows only that the step is at least this long.
        if residual < 0 and completion.finish_reason == "length":
            return 0.0
        variance = self.variances.step
        spread = self._covariance.observe([*terms, (detail, 1.0)], residual, variance + unknown)
        surprise = min(residual * residual / spread, 9.0) - 1
        variance *= 1 + STEP_RATE * surprise * variance / spread
        self.variances.step = max(variance, LEAST_VARIANCE)
        self.variances.seen += STEP_RATE * (min(residual**2, MOST_VARIANCE) - self.variances.seen)
        _observe(forecast, position, residual, spread)
        if is_first:
            self._learn_job_variance(size, is_dated=features.leeway is not None)
        return residual / spread

    def _learn_job_variance(self, size: Effect, *, is_dated: bool) -> None:
        """From a job's first output, since in an overload only the short jobs reach their end."""
        variances, error = self.variances, size.mean - size.prior_mean
        self._jobs += 1
        variances.jobs += 1
        variances.dated_jobs += is_dated
        dated, undated = variances.dated_jobs, variances.jobs - variances.dated_jobs
        # Until enough of one sort have been seen, the other sort is the best guide to it.
        if is_dated or dated < GUESS_JOBS:
            variances.dated = _follow(variances.dated, error, size.variance, dated)
        if not is_dated or undated < GUESS_JOBS:
            variances.job = _follow(variances.job, error, size.variance, undated)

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


def _deadline_terms(features: Features) -> list[Term]:
    if (leeway := features.leeway) is None:
        return []
    common, own, by_steps, dated = features.by_leeway
    steps = FAINT * math.log(len(features.steps))
    return [(common, leeway), (own, leeway), (by_steps, steps), (dated, FAINT)]


def _observe(forecast: Forecast, model: int, residual: float, spread: float) -> None:
    size = forecast.size
    size.observe(model, residual / spread, 1 / spread)
    mean, shared, own = size.on(model)
    narrowing = shared + own - size.variance - size.own_variance
    forecast.wordiness[model] = mean - size.mean + narrowing / 2


def _follow(variance: float, mean: float, left: float, jobs: int | None = None) -> float:
    """Move a learned variance toward that of one effect, of which `left` is still unknown."""
    rate = JOB_RATE if jobs is None else max(fading_rate(GUESS_JOBS + jobs), JOB_RATE)
    variance += rate * (mean * mean + left - variance)
    return min(max(variance, LEAST_VARIANCE), MOST_VARIANCE)


def _log(tokens: int) -> float:
    return math.log(tokens) if tokens > 1 else 0.0
