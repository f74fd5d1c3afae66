"""Which executor gets a job. Each leader has a placer for the jobs of its partition."""

import math
import statistics
from collections import OrderedDict

from keelhaul.leader.attached import Attached
from keelhaul.leader.protocol import (
    Order,
    Profile,
    Shed,
)

# An executor with this many times its due of the jobs, and a queue, gives the excess back.
_OVERLOADED = 1.15
_MOST_SHED = 500
_HOMES_KEPT = 1 << 16
# The bounds on how far an executor's load changes its part of the new jobs.
_LEAST_PULL, _MOST_PULL = 0.25, 2.0


class Placer:
    def __init__(self, attached: dict[int, Attached], outbox: dict[int, list[Order]]) -> None:
        # The executors that take jobs.
        self.holders: list[Attached] = []
        self.attached, self.outbox = attached, outbox
        # The connection for each affinity, with the least recently used first.
        self._homes = OrderedDict[int, int]()

    @property
    def late_s(self) -> float:
        """The median of the holders' load signals. A few slow ones just get fewer of the jobs."""
        return statistics.median([holder.status.late_s for holder in self.holders] or [0.0])

    def next_in_turn(self, affinity: int, watcher: Profile | None = None) -> Attached | None:
        """Who should be offered a new job.

        Each gets jobs in proportion to its slots, somewhat corrected for its load. The emptiest
        does not simply get all, since another's load may be patient jobs that give way to new ones.
        """
        chosen = self._home(affinity, watcher) if len(self.holders) > 1 else None
        if chosen is None:
            for executor in self.holders:
                if not executor.is_suspect and (chosen is None or executor.turn < chosen.turn):
                    chosen = executor
        if chosen is not None:
            chosen.turn += chosen.stride
        return chosen

    def overloaded(self) -> Attached | None:
        """A holder that has been refusing jobs, whose verdict is worth waiting for."""
        return next((executor for executor in self.holders if not executor.status.has_room), None)

    def emptiest(self) -> Attached | None:
        sound = (executor for executor in self.holders if not executor.is_suspect)
        return min(sound, key=_load, default=None)

    def if_not_full(self, connection: int | None) -> Attached | None:
        executor = None if connection is None else self.attached.get(connection)
        if executor is None or executor.is_suspect or len(executor.jobs) >= executor.working_slots:
            return None
        return executor if executor in self.holders else None

    def weigh_loads(self) -> None:
        mean = self._mean_load()
        least_late_s = min((executor.status.late_s for executor in self.holders), default=0.0)
        first = min((e.turn for e in self.holders if not e.is_suspect), default=0.0)
        for executor in self.holders:
            pull = min(max((mean / _load(executor)) ** 2, _LEAST_PULL), _MOST_PULL)
            if (status := executor.status).strained:
                # Even when all executors are short of CPU, the one whose timers run latest must be
                # relieved.
                pull *= min(max(least_late_s / (status.late_s + 1e-9), _LEAST_PULL), 1.0)
            executor.stride = 1 / (pull * max(executor.working_slots, 0.01))
            # One that was passed over, or is new, must not get a run of jobs to make up for it.
            executor.turn = min(max(executor.turn - first, 0.0), executor.stride)

    def shed(self) -> None:
        mean = self._mean_load()
        if len(self.holders) < 2 or not any(e.working_slots for e in self.holders):
            return
        for executor in self.holders:
            jobs, due = len(executor.jobs), mean * executor.working_slots
            if jobs > _OVERLOADED * max(due, executor.working_slots) + 1:
                excess = min(math.floor(jobs - due), _MOST_SHED)
                self.outbox[executor.connection].append(Shed(excess))

    def _home(self, affinity: int, watcher: Profile | None) -> Attached | None:
        """The same executor for each turn of a conversation, unless that is busy.

        One that begins live stays where its client first was. Others go by rendezvous hashing.
        """
        home = self.attached.get(self._homes[affinity]) if affinity in self._homes else None
        if home is not None and home in self.holders:
            self._homes.move_to_end(affinity)
        elif watcher is not None and (home := self._beside(watcher)) is not None:
            if affinity:
                self._homes[affinity] = home.connection
            if len(self._homes) > _HOMES_KEPT:
                self._homes.popitem(last=False)
            return home
        elif affinity:
            home = max(self.holders, key=lambda executor: hash((affinity, executor.connection)))
        else:
            return None
        return home if self._is_within_due(home) and not home.status.strained else None

    def _beside(self, watcher: Profile) -> Attached | None:
        """If most executors are short of CPU, passing text between them only makes it worse."""
        own = next((executor for executor in self.holders if executor.profile == watcher), None)
        if own is None or not self._is_within_due(own):
            return None
        others = own.status.strained and sum([not e.status.strained for e in self.holders])
        return own if 2 * others < len(self.holders) else None

    def _is_within_due(self, executor: Attached) -> bool:
        due = self._mean_load() * executor.working_slots
        # Chance alone moves a count by about its root.
        return len(executor.jobs) < due + 2 * math.sqrt(due) and not executor.is_suspect

    def _mean_load(self) -> float:
        slots = sum([executor.working_slots for executor in self.holders])
        return sum([len(executor.jobs) + 1 for executor in self.holders]) / max(slots, 1)


def _load(executor: Attached) -> float:
    return (len(executor.jobs) + 1) / max(executor.working_slots, 0.01)
