"""Measures, with no labels, how much the pool's scores have to do with being right.

A score that tells right from wrong leaves two traces that noise does not. It is lower on the steps
that other jobs' scores predicted to be hard. And it varies more on those steps, and in jobs that
have scored low so far, because that is where right and wrong outputs are mixed.

Many graders also favour long outputs. That would hide both traces, so it is measured and removed.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import msgspec
from msgspec.structs import astuple

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import density

# The weight of the second trace beside the first. Their sum is about 0.05 for a score with an AUC
# of 0.7, and 0.15 for one of 0.92.
VARIANCE_WEIGHT = 0.5
# This much of it, over the root of the number of scores, is put down to chance.
CHANCE_TRACE = 1.7
# A model that is seldom wrong leaves less trace. So a score is weighted by the normal density at
# its model's margin, over this.
USUAL_DENSITY = 0.2
# Predictions take time to learn, so at first this much trace is presumed. It fades over this many
# scores, or more in a large pool, whose first scores all come before any job has ended.
PRESUMED_TRACE = 0.18
LEARNING = 10_000
LEARNING_PER_SLOT = 4
SETTLED_AGE = 4.5
# In scores: how many are remembered, and how many with no trace the sums start from.
MEMORY = 30_000
PRIOR_COUNT = 1000
# Predictions are taken from means this short, so that nothing that drifts can leave a trace. Ranks
# must not be, because predictions follow the latest ranks.
MEAN_RATE = 0.05
SLOW_RATE = 0.002
VARIANCE_RATE = 0.02
# A job's mean rank so far is shrunk as if it had this many more, all of 0.
JOB_SHRINKAGE = 2
# A rank moves by about this much for each deviation of a score's noise.
RANK_A_DEVIATION = 0.8
# Wrong outputs tend to run long, which hides about this much of a bias for length.
HIDDEN_LENGTH_BIAS = 0.04


class Traces(msgspec.Struct, array_like=True):
    """Sums over steps' first scores."""

    count: float = 0.0
    squared_weight: float = 0.0
    in_mean: float = 0.0
    in_variance: float = 0.0
    # For the regression of ranks on log lengths.
    rank_by_length: float = 0.0
    squared_length: float = 0.0

    def plus(self, other: "Traces", kept: float = 1.0) -> "Traces":
        return Traces(*[kept * a + b for a, b in zip(astuple(self), astuple(other), strict=True)])


class Evidence(msgspec.Struct, array_like=True):
    scores: float = 0.0
    recent: Traces = msgspec.field(default_factory=Traces)


@dataclass(slots=True)
class _Means:
    rank: float = 0.0
    predicted: float = 0.0
    earlier: float = 0.0
    length: float = 0.0


class Validity:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self.evidence = Evidence()
        self._fresh, self._unshared = Traces(), Traces()
        self._means: dict[ModelState, _Means] = {}
        self._variance = 0.01
        # What a score gains for each unit of log length, in deviations of its noise.
        self._length_bias = 0.0
        # Whether a sample of the scores will do from now on.
        self.is_settled = False

    @property
    def trace(self) -> float:
        recent, presumed = self.evidence.recent, PRESUMED_TRACE * math.exp(-self._age())
        found = max(recent.in_mean, 0) + VARIANCE_WEIGHT * max(recent.in_variance, 0)
        count = recent.squared_weight + PRIOR_COUNT
        return max(presumed + found / count - CHANCE_TRACE / math.sqrt(count), 0.0)

    def _age(self) -> float:
        slots = sum([model.config.slots * len(model.config.servers) for model in self._models])
        return self.evidence.scores / max(LEARNING, LEARNING_PER_SLOT * slots)

    def bias(self, model: ModelState, tokens: int) -> float:
        """What the score of an output gains by its length alone."""
        if not self._length_bias or model not in self._means:
            return 0.0
        return self._length_bias * (math.log1p(tokens) - self._means[model].length)

    def note(
        self, forecast: Forecast, model: ModelState, rank: float, tokens: int, predicted: float
    ) -> None:
        """From a step's first output. `predicted` is the ease that other jobs suggested."""
        length, fresh = math.log1p(tokens), self._fresh
        means = self._means.get(model)
        if means is None:
            means = self._means[model] = _Means(0.0, predicted, 0.0, length)
        rank, length, predicted = (
            rank - means.rank,
            length - means.length,
            predicted - means.predicted,
        )
        earlier = forecast.rank_sum / (forecast.ranked + JOB_SHRINKAGE) - means.earlier
        means.rank += SLOW_RATE * rank
        means.length += MEAN_RATE * length
        means.predicted += MEAN_RATE * predicted
        means.earlier += MEAN_RATE * earlier
        fresh.count += 1
        fresh.rank_by_length += rank * length
        fresh.squared_length += length * length
        rank -= RANK_A_DEVIATION * self._length_bias * length
        self._variance += VARIANCE_RATE * (predicted * predicted + 1e-12 - self._variance)
        predicted /= math.sqrt(self._variance)
        weight = density(model.scale_of(forecast.tenant).expected_margin) / USUAL_DENSITY
        fresh.squared_weight += weight * weight
        fresh.in_mean += weight * rank * predicted
        fresh.in_variance -= weight * (rank * rank - 1) * (predicted + earlier)

    def review(self) -> None:
        self.absorb(self._fresh)
        self._fresh, self._unshared = Traces(), self._unshared.plus(self._fresh)
        recent, self.is_settled = self.evidence.recent, self._age() > SETTLED_AGE
        slope = recent.rank_by_length / (recent.squared_length + PRIOR_COUNT)
        self._length_bias = max(slope / RANK_A_DEVIATION + HIDDEN_LENGTH_BIAS, 0.0)

    def share(self) -> Traces:
        news, self._unshared = self._unshared, Traces()
        return news

    def absorb(self, news: Traces) -> None:
        if news.count:
            self.evidence.scores += news.count
            self.evidence.recent = self.evidence.recent.plus(news, math.exp(-news.count / MEMORY))
