"""Steps that wait their turn."""

import bisect
import itertools
import math

from keelhaul.routing.pool.work import Step

SAMPLED_STEPS = 500


class StepQueue:
    """The lowest priority goes first, and of equals the earliest to join."""

    def __init__(self) -> None:
        self.places: dict[Step, tuple[float, int]] = {}
        self._sorted: list[tuple[float, int, Step]] = []
        # What each step's job had still to write when it joined, in the same order.
        self._tokens: list[float] = []
        self._arrivals = itertools.count()

    def join(self, step: Step, priority: float) -> None:
        self.places[step] = place = (priority, next(self._arrivals))
        index = bisect.bisect_left(self._sorted, place)
        self._sorted.insert(index, (*place, step))
        self._tokens.insert(index, step.job.remaining_tokens)

    def leave(self, step: Step) -> None:
        if place := self.places.pop(step, None):
            index = bisect.bisect_left(self._sorted, place)
            del self._sorted[index], self._tokens[index]

    def front(self, count: int) -> list[Step]:
        return [entry[2] for entry in self._sorted[:count]]

    def back(self) -> Step:
        return self._sorted[-1][2]

    def ahead_of(self, priority: float) -> int:
        return bisect.bisect_left(self._sorted, (priority, math.inf))

    def behind(self, priority: float) -> tuple[int, float]:
        """The jobs that a step of this priority would pass, and about how many tokens they hold."""
        first = self.ahead_of(priority)
        jobs = len(self._sorted) - first
        sample = self._tokens[first :: jobs // SAMPLED_STEPS + 1]
        return jobs, jobs * sum(sample) / max(len(sample), 1)
