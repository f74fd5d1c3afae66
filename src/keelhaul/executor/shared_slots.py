"""Keeps a process's executors together within the slots of a model that has too few to divide.

Every partition needs a working slot of every model, so such a model's slots may have several
holders. Their leaders then choose the same process, where the requests take turns.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Mapping

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Slots
from keelhaul.routing.interface import Attempt

_Call = Callable[[], object]


class SharedSlots:
    def __init__(self, partitions: int) -> None:
        self.partitions = partitions
        # By server. A request that runs has the call that preempts it, until that has been made.
        self._running = defaultdict[str, dict[Attempt, _Call | None]](dict)
        self._waiting = defaultdict[str, dict[Attempt, tuple[_Call, _Call]]](dict)
        self._slots: Slots = {}
        # By executor: what its leader says that other processes fill. Each counts all partitions.
        self._elsewhere: dict[object, Slots] = {}

    def enter(self, attempt: Attempt, model: Model, start: _Call, preempt: _Call) -> bool:
        """True if the request may start now. Otherwise `start` is called when it may.

        `preempt` is called if it is a background job's, and a normal one needs its slot.
        """
        self._slots[attempt.server] = model.slots
        # It is noted even if its slot is not shared, since partitions may be added while it runs.
        if model.slots >= self.partitions or self._has_room(attempt.server):
            self._running[attempt.server][attempt] = preempt
            return True
        self._waiting[attempt.server][attempt] = start, preempt
        if not attempt.task.is_background:
            # Just after `slots` is lowered, one is not enough.
            while self._preempt_one(attempt.server) and not self._will_have_room(attempt.server):
                pass
        return False

    def configure(self, model_of_server: Mapping[str, Model]) -> None:
        """Requests that wait get any slots that their server has gained."""
        for url in self._slots.keys() & model_of_server.keys():
            self._slots[url] = model_of_server[url].slots
            self._start_waiting(url)

    def note_elsewhere(self, executor: object, filled: Slots) -> None:
        last, self._elsewhere[executor] = self._elsewhere.get(executor, {}), filled
        for url in last.keys() & self._waiting.keys():
            self._start_waiting(url)

    def awaited(self, executor: object) -> list[str]:
        """The servers that a normal request waits for, and this executor's leader says are filled.

        The request's own leader may not know of the process that fills them.
        """
        return [
            url
            for url in self._elsewhere.get(executor, ())
            if any(not attempt.task.is_background for attempt in self._waiting.get(url, ()))
        ]

    def filled(self, started_before: float) -> Counter[str]:
        """The requests that run, by server."""
        return Counter(
            url
            for url in self._shared()
            for attempt in self._running[url]
            if attempt.started_at < started_before
        )

    def vacate(self, only: Collection[str] | None = None) -> None:
        """Preempt the background requests, since a normal job waits in another process."""
        for url in self._shared() if only is None else self._running.keys() & only:
            while self._preempt_one(url):
                pass

    def _preempt_one(self, url: str) -> bool:
        for other in reversed(running := self._running[url]):
            if other.task.is_background and (give_way := running[other]) is not None:
                running[other] = None
                give_way()
                return True
        return False

    def leave(self, attempt: Attempt) -> None:
        """Call when a request has ended or is closed, whether or not it had started."""
        if (running := self._running.get(attempt.server)) is None:
            return
        self._waiting[attempt.server].pop(attempt, None)
        running.pop(attempt, None)
        self._start_waiting(attempt.server)

    def _shared(self) -> list[str]:
        return [url for url, slots in self._slots.items() if slots < self.partitions]

    def _has_room(self, url: str, leaving: int = 0) -> bool:
        elsewhere = max([each.get(url, 0) for each in self._elsewhere.values()], default=0)
        return len(self._running[url]) - leaving + elsewhere < self._slots[url]

    def _will_have_room(self, url: str) -> bool:
        """Once the requests that were preempted have left."""
        return self._has_room(url, sum(call is None for call in self._running[url].values()))

    def _start_waiting(self, url: str) -> None:
        running, waiting = self._running[url], self._waiting[url]
        while waiting and self._has_room(url):
            first = min(waiting, key=lambda each: each.task.is_background)
            start, running[first] = waiting.pop(first)
            start()
        if not (running or waiting):
            del self._running[url], self._waiting[url], self._slots[url]
