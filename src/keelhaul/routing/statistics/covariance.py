"""A Kalman filter's covariance, for the few weights that nearly every output bears on.

`Regression` takes its weights to be independent. That fails where the router's own choices tie them
together. If the strong model gets the loose deadlines, it is taken for a wordy one, then gets only
short steps, and so is never found out. A covariance keeps such a split in doubt until it is seen.
"""

from collections.abc import Sequence

import numpy as np

from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import CEILING, DETAILS

# Weights that first come after this many are learned as if independent.
MOST_WEIGHTS = 24

# A weight's position, and how much of that weight is in a value.
Term = tuple[int, float]


class Covariance:
    def __init__(self, regression: Regression) -> None:
        self._regression = regression
        self._matrix = np.zeros((MOST_WEIGHTS, MOST_WEIGHTS))
        self._places: dict[int, int] = {}
        self._positions = np.zeros(0, np.intp)

    def forget(self) -> None:
        """Positions have gone to other names. Each weight starts again from its own precision."""
        self._matrix[:] = 0
        self._places.clear()

    def observe(self, terms: Sequence[Term], residual: float, noise: float) -> float:
        """As `Regression.observe`, with a factor for each weight."""
        regression, matrix, places = self._regression, self._matrix, self._places
        factors, others = np.zeros(MOST_WEIGHTS), list[Term]()
        for at, factor in terms:
            if (
                (place := places.get(at)) is None
                and at < DETAILS.start
                and len(places) < MOST_WEIGHTS
            ):
                place = self._add(at)
            if place is None:
                others.append((at, factor))
                continue
            factors[place] += factor
            # This drift leaves a weight that is seen often as free as its ceiling would.
            matrix[place, place] += (factor / CEILING.item(at)) ** 2 / noise
        moves = matrix @ factors
        spread = noise + float(factors @ moves)
        spread += sum([factor * factor / regression.precisions.item(at) for at, factor in others])
        for at, factor in others:
            regression.means[at] += factor * residual / (regression.precisions[at] * spread)
        for at, factor in terms:
            regression.note_evidence(at, factor * factor / spread, factor * residual / spread)
        regression.means[self._positions] += moves[: len(places)] * (residual / spread)
        matrix -= np.outer(moves, moves / spread)
        return spread

    def _add(self, at: int) -> int:
        place = self._places[at] = len(self._places)
        self._positions = np.array([*self._places], np.intp)
        self._matrix[place, place] = 1 / self._regression.precisions[at]
        return place
