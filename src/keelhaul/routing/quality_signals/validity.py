"""Tests, with no labels, whether the pool's scores have anything to do with being right.

A score that tells right from wrong leaves two traces that noise does not. It is lower on the steps
that other jobs' scores predicted to be hard. And since mistakes cluster in hard jobs, a job's low
scores go together more than its high ones do: successive scores have a negative coskewness.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

import msgspec

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.statistics.forecast import Forecast

COSKEWNESS_WEIGHT = 0.7
# The mean trace is about 0 for a useless score, and 0.05 or more for one with an AUC of 0.75.
LEAST_TRACE = 0.022
TRACE_DEVIATION = 1.25
CONFIDENCE = 1.0
# In scores: those that only teach the predictions, the fewest to judge by, the most that are
# remembered, and those after which a useless score is tried again.
LEARNING = 8000
FEWEST = 20_000
MOST = 80_000
RETEST = 400_000
# While a new pool fills, short and easy steps end first, which reverses the trace. That lasts for a
# few steps in each slot, so a large pool needs more scores than `LEARNING` to get past it.
LEARNING_PER_SLOT = 5
MEAN_RATE = 0.002
# Jobs in flight and other routers go on teaching what the scores said, for about this many reviews.
FORGETTING_REVIEWS = 40


class Traces(msgspec.Struct, array_like=True):
    count: float = 0.0
    total: float = 0.0


class SequentialTest(msgspec.Struct, array_like=True):
    # Since the test began or ended.
    scores: float = 0.0
    traces: Traces = msgspec.field(default_factory=Traces)
    is_lost: bool = False


class Validity:
    def __init__(self, models: Sequence[ModelState]) -> None:
        self._models = models
        self.test = SequentialTest()
        self._fresh, self._unshared = Traces(), Traces()
        # For each model, the running means of a score's rank and of its step's prediction.
        self._means = defaultdict[ModelState, list[float]](lambda: [0.0, 0.0])
        self._variance = 0.1
        self._forgetting = 0

    def note(self, forecast: Forecast, model: ModelState, rank: float, predicted: float) -> None:
        """From a step's first output. `predicted` is the margin that other jobs suggested."""
        means = self._means[model]
        rank, predicted, earlier = rank - means[0], predicted - means[1], forecast.last_rank
        means[0] += MEAN_RATE * rank
        means[1] += MEAN_RATE * predicted
        self._variance += MEAN_RATE * (predicted * predicted + 1e-6 - self._variance)
        trace = rank * predicted / math.sqrt(self._variance)
        self._fresh.total += trace - COSKEWNESS_WEIGHT * rank * earlier * (rank + earlier) / 2
        self._fresh.count += 1
        forecast.last_rank = rank

    def share(self) -> Traces:
        news, self._unshared = self._unshared, Traces()
        return news

    def absorb(self, news: Traces) -> None:
        test = self.test
        test.scores += news.count
        slots = sum(model.config.slots * len(model.config.servers) for model in self._models)
        if test.scores > max(LEARNING, LEARNING_PER_SLOT * slots) and not test.is_lost:
            _add(test.traces, news)

    def review(self, is_vouched_for: bool) -> bool:
        """True for a while after the scores are found useless. They never are if vouched for."""
        self.absorb(self._fresh)
        _add(self._unshared, self._fresh)
        self._fresh, test = Traces(), self.test
        count, total = test.traces.count, test.traces.total
        if test.is_lost and test.scores > RETEST:
            self.test = SequentialTest()
        elif count > MOST:
            test.traces = Traces(count / 2, total / 2)
        elif count > FEWEST and not is_vouched_for and _upper_bound(test.traces) < LEAST_TRACE:
            self.test, self._forgetting = SequentialTest(is_lost=True), FORGETTING_REVIEWS
        self._forgetting = max(self._forgetting - 1, 0)
        return self._forgetting > 0


def _upper_bound(traces: Traces) -> float:
    return traces.total / traces.count + CONFIDENCE * TRACE_DEVIATION / math.sqrt(traces.count)


def _add(traces: Traces, more: Traces) -> None:
    traces.count += more.count
    traces.total += more.total
