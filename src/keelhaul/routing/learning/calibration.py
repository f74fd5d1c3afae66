"""What each model's signals are worth, as verdicts have shown it.

A verdict is news of an output that does not come from its own score or length: other models'
answers to the same step, or a label on its job. Each correction is the sum of a weight for all
models and one for the model.
"""

from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.estimates.effects import Lesson
from keelhaul.routing.estimates.features import CACHED
from keelhaul.routing.estimates.regression import Regression
from keelhaul.routing.estimates.table import CORRECTIONS, Table
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Signals

# Each correction's size for a weight of 1. They are in a score's deviations, in a margin, and in
# log-odds for a unit of overrun.
SEPARATION_UNIT = 2.5
MARGIN_UNIT = 1.0
LENGTH_UNIT = 0.5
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

    def correct(self, tier: Tier) -> None:
        positions = self._positions(tier.position)
        tier.scale.correct(
            MARGIN_UNIT * self._sum(positions.margin),
            SEPARATION_UNIT * self._sum(positions.separation),
        )
        tier.length_slope = min(LENGTH_UNIT * self._sum(positions.length), 0.0)

    def learn(self, tier: Tier, signals: Signals, lesson: Lesson) -> None:
        """`lesson` is for the log-odds that the output is right."""
        positions, learn = self._positions(tier.position), self._regression.learn
        if signals.rank is not None:
            # A correction that has nothing left to correct must not wind up further.
            if tier.scale.can_move(lesson[0] * signals.rank):
                learn(positions.separation, SEPARATION_UNIT * signals.rank, lesson)
            if tier.scale.separation:
                learn(positions.margin, MARGIN_UNIT * _LOG_ODDS_A_MARGIN, lesson)
        if signals.overrun and (tier.length_slope or lesson[0] * signals.overrun < 0):
            learn(positions.length, LENGTH_UNIT * signals.overrun, lesson)

    def _sum(self, positions: tuple[int, int]) -> float:
        weights = self._regression.weights
        return float(weights[positions[0]] + weights[positions[1]])

    def _locate(self, model: int) -> _Positions:
        derived = self._table.derived
        return _Positions(
            *[
                (derived(CORRECTIONS, name), derived(CORRECTIONS, name, model))
                for name in _Positions._fields
            ]
        )
