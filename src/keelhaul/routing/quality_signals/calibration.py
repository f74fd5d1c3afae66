"""What each model's signals are worth, as verdicts have shown it.

A verdict is news of an output that does not come from its own score or length: other models'
answers to the same step, or a label on its job. Each correction is the sum of a weight for all
models and one for the model.
"""

from functools import lru_cache
from typing import NamedTuple

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Signals
from keelhaul.routing.statistics.effects import Lesson
from keelhaul.routing.statistics.features import CACHED
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import CORRECTIONS, Table

# Each correction's size for a weight of 1. They are in a score's deviations, and in log-odds for a
# unit of overrun. The correction to a scale's error rate is a margin.
SEPARATION_UNIT = 2.5
# Scores miss some mistakes, so their histogram understates the error rate by about this margin.
PESSIMISM = 0.2
LENGTH_UNIT = 0.5
# The precision at which verdicts say more about scores than anything else does.
MEASURED = 100.0
# Mean token probability has an AUC of about 0.6, so it starts out as a weak score.
LOGPROBS_SEPARATION = 0.4
# Clients are likelier to report a failure than a success, so an error rate moves only this far.
MOST_MARGIN = 0.5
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

    @property
    def has_measured_scores(self) -> bool:
        return bool(self._regression.precisions[self._positions(0).separation[0]] > MEASURED)

    def correct(self, model: ModelState, is_useless: bool) -> None:
        """`is_useless` says that the pool's scores have failed the test that needs no verdicts."""
        positions = self._positions(model.position)
        presumed = LOGPROBS_SEPARATION if model.config.quality == "logprobs" else None
        model.scale.correct(
            self._sum(positions.margin) - PESSIMISM,
            SEPARATION_UNIT * self._sum(positions.separation),
            0.0 if is_useless else presumed,
        )
        model.length_slope = min(LENGTH_UNIT * self._sum(positions.length), 0.0)

    def learn(
        self, model: ModelState, signals: Signals, lesson: Lesson, *, of_output: bool
    ) -> None:
        """`lesson` is for the log-odds that the output is right.

        A verdict that is not `of_output` alone, but of its whole job, corrects only what all
        models' scores share. It would blame the model that is called in on jobs already spoiled.
        """
        positions, learn = self._positions(model.position), self._regression.learn
        count = 2 if of_output else 1
        if signals.rank is not None:
            # A correction that has nothing left to correct must not wind up further.
            if model.scale.can_move(lesson[0] * signals.rank):
                learn(positions.separation[:count], SEPARATION_UNIT * signals.rank, lesson)
            margin = self._sum(positions.margin)
            if model.scale.separation and (abs(margin) < MOST_MARGIN or margin * lesson[0] < 0):
                learn(positions.margin[:count], _LOG_ODDS_A_MARGIN, lesson)
        if signals.overrun and (model.length_slope or lesson[0] * signals.overrun < 0):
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
