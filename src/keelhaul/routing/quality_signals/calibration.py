"""Decides how each model's scores are read: how often it is wrong, and how well they show it.

The shape of the scores' histogram gives both if it has two modes, and verdicts correct them.

A verdict is what other models' answers to the same step say of an output. Each correction is the
sum of a weight for all models and one for the model. A tenant's labels add to that.
"""

from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Signals
from keelhaul.routing.prediction.corrections import Weights
from keelhaul.routing.statistics.effects import Lesson
from keelhaul.routing.statistics.features import CACHED
from keelhaul.routing.statistics.forecast import Forecast
from keelhaul.routing.statistics.probability import probit
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.score_scale import Reading, Scale
from keelhaul.routing.statistics.weight_table import CORRECTIONS, Table

# A histogram with one mode may come from noise, or from a grader that marks quality smoothly and
# tells much. Reading a score as too weak costs far more than the reverse, so only verdicts can
# bring a separation below this (journal/back-to-0.3.0.md).
LEAST_UNAIDED = 1.7
# A histogram understates the separation by about this factor.
UNDERSTATEMENT = 1.1
# Scores always count a little, so that the router notices if they start to mean something.
LEAST_SEPARATION = 0.12
# A grader that is sure of itself is still wrong at times.
MOST_SEPARATION = 3.2
# Mean token probability follows the topic more than the truth: its AUC is about 0.6.
LOGPROBS_SEPARATION = 0.5
# The shape of a judge's grades shows only how sure of itself it is.
JUDGE_SEPARATION = 1.5
# Between these separations, scores come to be trusted to show an error rate.
UNTRUSTED, TRUSTED = 0.3, 1.2
# Each correction's size for a weight of 1. They are in a score's deviations, and in log-odds for a
# unit of overrun. The correction to a scale's error rate is a margin.
SEPARATION_UNIT = 2.5
LENGTH_UNIT = 0.5
# Verdicts are no fair sample of outputs, so an error rate moves only this far.
MOST_MARGIN = 0.6
# Log-odds rise about this much faster than a margin does.
_LOG_ODDS_A_MARGIN = 1.9


class _Positions(NamedTuple):
    separation: tuple[int, int]
    margin: tuple[int, int]
    length: tuple[int, int]


class Calibration:
    def __init__(self, table: Table, regression: Regression) -> None:
        self._table = table
        self._regression = regression
        self._positions = lru_cache(CACHED)(self._locate)
        table.on_eviction.append(self._positions.cache_clear)

    def correct(self, model: ModelState, scale: Scale) -> None:
        positions, estimate = self._positions(model.position), scale.estimate
        scale.length_slope = min(LENGTH_UNIT * self._sum(positions.length), 0.0)
        if estimate is None:
            return
        separation = max(UNDERSTATEMENT * estimate.separation, LEAST_UNAIDED)
        if model.config.quality == "logprobs":
            separation = min(separation, LOGPROBS_SEPARATION)
        elif model.judge is not None:
            separation = JUDGE_SEPARATION
        separation += SEPARATION_UNIT * self._sum(positions.separation)
        scale.free_separation = separation
        credit = trust(separation) if model.judge is None else 0.0
        scale.shift = credit * (estimate.margin - scale.expected_margin)
        margin = scale.expected_margin + scale.shift + self._sum(positions.margin)
        scale.read_as(margin, _in_range(separation))

    def own_reading(self, model: ModelState, tenant: str, weights: Weights) -> Reading:
        scale = model.scale_of(tenant)
        usual = weights.usual_chances.get(self._table.keys.item(model.position))
        return scale.other_reading(
            scale.margin if usual is None else probit(usual),
            _in_range(_separation(scale) + weights.get("separation")),
            scale.length_slope,
        )

    def learn(
        self, forecast: Forecast, model: ModelState, signals: Signals, lesson: Lesson
    ) -> None:
        """`lesson` is for the log-odds that the output is right."""
        if forecast.own is not None:
            # Its tenant's labels had a hand in the verdict.
            return
        positions, learn = self._positions(model.position), self._regression.learn
        if signals.rank is not None:
            # A correction that has reached its limit stops learning in that direction.
            separation = _separation(model.scale_of(forecast.tenant))
            if separation < MOST_SEPARATION if lesson[0] * signals.rank > 0 else separation > 0:
                learn(positions.separation, SEPARATION_UNIT * signals.rank, lesson)
            margin = self._sum(positions.margin)
            if abs(margin) < MOST_MARGIN or margin * lesson[0] < 0:
                learn(positions.margin, _LOG_ODDS_A_MARGIN, lesson)
        length_slope = model.reading(forecast).length_slope
        if signals.overrun and (length_slope or lesson[0] * signals.overrun < 0):
            learn(positions.length, LENGTH_UNIT * signals.overrun, lesson)

    def _sum(self, positions: tuple[int, int]) -> float:
        weights = self._regression.weights
        return float(weights[positions[0]] + weights[positions[1]])

    def _locate(self, model: int) -> _Positions:
        derived, names = self._table.derived, _Positions._fields
        return _Positions(
            *[(derived(CORRECTIONS, n), derived(CORRECTIONS, n, model)) for n in names]
        )


def _separation(scale: Scale) -> float:
    return TRUSTED if scale.free_separation is None else scale.free_separation


def _in_range(separation: float) -> float:
    return min(max(separation, LEAST_SEPARATION), MOST_SEPARATION)


def trust(separation: float) -> float:
    return min(max((separation - UNTRUSTED) / (TRUSTED - UNTRUSTED), 0.0), 1.0)
