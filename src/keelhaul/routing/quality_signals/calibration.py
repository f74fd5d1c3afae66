"""Decides how each model's scores are read: how often it is wrong, and how well they show it.

The shape of the scores' histogram gives both if it has two modes, and verdicts correct them.

A verdict is evidence about an output that does not come from its own score or length: other models'
answers to the same step, or a label on its job. Each correction is the sum of a weight for all
models and one for the model. A tenant that gives labels has further corrections of its own, and the
verdicts on its jobs teach only those.
"""

from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Signals
from keelhaul.routing.statistics.effects import Lesson
from keelhaul.routing.statistics.features import CACHED
from keelhaul.routing.statistics.forecast import Forecast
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
# Until then, each output draws its model's level back toward its scale's with this precision.
ANCHORING = 0.2
LEVEL_RATE = 0.05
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
        # By model: the mean learned margin.
        self._levels: dict[int, float] = {}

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
        scale.read_as(*self._in_range(model, scale, separation, 0.0))

    def own_reading(self, model: ModelState, forecast: Forecast) -> Reading:
        owner, scale = forecast.features.owner, model.scale_of(forecast.tenant)
        own = self._positions(model.position, owner)
        separation = self._separation(model, scale, owner)
        return scale.other_reading(
            *self._in_range(model, scale, separation, self._sum(own.margin)),
            min(scale.length_slope + LENGTH_UNIT * self._sum(own.length), 0.0),
        )

    def _separation(self, model: ModelState, scale: Scale, owner: int | None) -> float:
        separation = TRUSTED if scale.free_separation is None else scale.free_separation
        if owner is None:
            return separation
        own = self._positions(model.position, owner)
        return separation + SEPARATION_UNIT * self._sum(own.separation)

    def _in_range(
        self, model: ModelState, scale: Scale, separation: float, offset: float
    ) -> tuple[float, float]:
        """The margin, which `offset` adds to, and the separation to read its scores with."""
        margin = scale.expected_margin + self._sum(self._positions(model.position).margin) + offset
        if scale.estimate is not None:
            margin += trust(separation) * (scale.estimate.margin - scale.expected_margin)
        return margin, min(max(separation, LEAST_SEPARATION), MOST_SEPARATION)

    def anchor(self, model: ModelState, tenant: str, learned: float, weight: int) -> None:
        """Weak scores say so little of a model's level that any bias would carry it away."""
        scale, position = model.scale_of(tenant), model.position
        if scale.estimate is not None and (distrust := 1 - trust(scale.separation)):
            level = self._levels.get(position, learned)
            self._levels[position] = level = level + LEVEL_RATE * (learned - level)
            residual = scale.margin - scale.expected_margin - level
            self._regression.observe((position,), residual, 1 / (ANCHORING * distrust * weight))

    def learn(
        self,
        forecast: Forecast,
        model: ModelState,
        signals: Signals,
        lesson: Lesson,
        *,
        of_output: bool,
    ) -> None:
        """`lesson` is for the log-odds that the output is right.

        A verdict that is not `of_output` alone, but of its whole job, is too faint to tell how the
        models' separations differ.
        """
        owner = None if forecast.own_topics is None else forecast.features.owner
        positions, learn = self._positions(model.position, owner), self._regression.learn
        if signals.rank is not None:
            # A correction that has reached its limit stops learning in that direction.
            separation = self._separation(model, model.scale_of(forecast.tenant), owner)
            if separation < MOST_SEPARATION if lesson[0] * signals.rank > 0 else separation > 0:
                learn(positions.separation[: 1 + of_output], SEPARATION_UNIT * signals.rank, lesson)
            margin = self._sum(positions.margin)
            if abs(margin) < MOST_MARGIN or margin * lesson[0] < 0:
                learn(positions.margin, _LOG_ODDS_A_MARGIN, lesson)
        length_slope = model.reading(forecast).length_slope
        if signals.overrun and (length_slope or lesson[0] * signals.overrun < 0):
            learn(positions.length, LENGTH_UNIT * signals.overrun, lesson)

    def _sum(self, positions: tuple[int, int]) -> float:
        weights = self._regression.weights
        return float(weights[positions[0]] + weights[positions[1]])

    def _locate(self, model: int, owner: int | None = None) -> _Positions:
        derived, whose = self._table.derived, () if owner is None else (owner,)
        return _Positions(
            *[
                (derived(CORRECTIONS, name, *whose), derived(CORRECTIONS, name, *whose, model))
                for name in _Positions._fields
            ]
        )


def trust(separation: float) -> float:
    return min(max((separation - UNTRUSTED) / (TRUSTED - UNTRUSTED), 0.0), 1.0)
