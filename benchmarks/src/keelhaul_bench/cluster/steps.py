"""Steps as the model servers saw them, with no word from the scheduler."""

import math
from collections.abc import Iterable, Mapping

from keelhaul.sim.servers.record import Exchange

# The digest of a job's input, and the step's place in the job.
Step = tuple[str, int]


class SeenSteps:
    def __init__(self, exchanges: Iterable[Exchange]) -> None:
        self._first_asked: dict[Step, float] = {}
        self._last_answered: dict[Step, float] = {}
        self._requests: list[float] = []
        self._repeated: set[Step] = set()
        # By job. A live chat's text is that of the request that began first.
        self.first_token: dict[int, float] = {}
        answers = []
        for exchange in exchanges:
            step = exchange.job, exchange.step
            self._requests.append(exchange.started)
            if (at := exchange.first_token) is not None:
                job = int(exchange.job, 16)
                self.first_token[job] = min(at, self.first_token.get(job, at))
            if step in self._first_asked:
                self._repeated.add(step)
            self._first_asked[step] = min(exchange.started, self._first_asked.get(step, math.inf))
            if exchange.outcome in ("stop", "length"):
                answers.append((step, exchange.ended))
        for step, ended in answers:
            # An answer that came after the job had moved on was not the one waited for.
            if ended <= self._first_asked.get(_next(step), math.inf):
                self._last_answered[step] = max(ended, self._last_answered.get(step, 0.0))

    def finished_between(self, start: float, end: float) -> int:
        """A step counts once, however many attempts it took."""
        return sum(start <= at < end for at in self._last_answered.values())

    def requests_between(self, start: float, end: float) -> int:
        return sum(start <= at < end for at in self._requests)

    def gaps_between(self, start: float, end: float) -> dict[Step, float]:
        """From a step's last token to the next step's request, with any wait for a slot.

        Only steps of one attempt count: the others may rightly wait after their last answer.
        """
        return {
            step: self._first_asked[_next(step)] - at
            for step, at in self._last_answered.items()
            if start <= at < end and _next(step) in self._first_asked and step not in self._repeated
        }

    def last_token_by_job(self) -> dict[int, float]:
        ends: dict[int, float] = {}
        for (job, _), at in self._last_answered.items():
            ends[int(job, 16)] = max(at, ends.get(int(job, 16), 0.0))
        return ends


def with_free_slot(gaps: Mapping[Step, float], slot_waits: Mapping[int, int]) -> list[float]:
    """The gaps in which the job's record shows no wait for a slot. Only ended jobs have one.

    The record only selects. The times stay the servers', so they hold all of a node's lateness.
    """
    return [
        gap
        for (job, step), gap in gaps.items()
        if (waits := slot_waits.get(int(job, 16))) is not None and not waits >> step & 1
    ]


def _next(step: Step) -> Step:
    return step[0], step[1] + 1
