"""Which steps matter. A wrong step may spoil a sound job, and a right one mend a spoiled job."""

from functools import lru_cache

from keelhaul.routing.statistics.effects import Lesson
from keelhaul.routing.statistics.features import CACHED, Features
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import CORRECTIONS, Table

# Until labels say otherwise: the chances of harm and of repair.
HARM = 0.78
REPAIR = 0.1
# A job's longer steps are taken to carry more of its answer.
BULK_HARM = 0.3
LEAST_HARM = 0.05
MOST_REPAIR = 0.9
# How much each chance changes for a weight of 1.
HARM_UNIT = 1.0
REPAIR_UNIT = 0.6

# Weights for the step's kind, and for its being the job's last or not.
_Positions = tuple[int, int]


class Stakes:
    def __init__(self, table: Table, regression: Regression) -> None:
        self._table = table
        self._regression = regression
        self._positions = lru_cache(CACHED)(self._locate)
        table.on_eviction.append(self._positions.cache_clear)

    def predict(
        self, features: Features, bulks: list[float], *, has_labels: bool
    ) -> list[tuple[float, float]]:
        """Each step's chances of harm and of repair. Only its own tenant's labels move them."""
        weights, last, chances = self._regression.weights, len(bulks) - 1, []
        for index, bulk in enumerate(bulks):
            harm = HARM + BULK_HARM * bulk
            harm = 0.3 if harm < 0.3 else 1.0 if harm > 1 else harm
            repair = REPAIR
            if has_labels:
                kind = features.steps[index][1]
                harms, repairs = self._positions(features.owner, kind, index == last)
                harm += HARM_UNIT * (weights[harms[0]] + weights[harms[1]])
                repair += REPAIR_UNIT * (weights[repairs[0]] + weights[repairs[1]])
            harm = LEAST_HARM if harm < LEAST_HARM else 1.0 if harm > 1 else harm
            repair = 0.0 if repair < 0 else MOST_REPAIR if repair > MOST_REPAIR else repair
            chances.append((harm, repair))
        return chances

    def learn(
        self,
        owner: int,
        kind: int,
        is_last: bool,
        chances: tuple[float, float],
        lessons: tuple[Lesson, Lesson],
    ) -> None:
        """`lessons` are for the step's harm and its repair, which were predicted as `chances`."""
        ranges = (LEAST_HARM, 1.0, HARM_UNIT), (0.0, MOST_REPAIR, REPAIR_UNIT)
        parts = zip(self._positions(owner, kind, is_last), chances, lessons, ranges, strict=True)
        for positions, chance, lesson, (least, most, unit) in parts:
            # A chance that is at its limit stops learning in that direction, or its weight would
            # grow without bound.
            if chance < most if lesson[0] > 0 else chance > least:
                self._regression.learn(positions, unit, lesson)

    def _locate(self, owner: int, kind: int, is_last: bool) -> tuple[_Positions, _Positions]:
        derived = self._table.derived
        harms, repairs = (
            (derived(CORRECTIONS, name, owner, kind), derived(CORRECTIONS, (name, is_last), owner))
            for name in ("harm", "repair")
        )
        return harms, repairs
