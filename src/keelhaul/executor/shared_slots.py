"""Keeps a process's executors together within the slots of a model that has too few to divide.

Every partition needs a working slot of every model, so such a model's slots may have several
holders. Their leaders then choose the same process, where the requests take turns.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

from keelhaul.config.schema import Model
from keelhaul.routing.interface import Attempt

_Call = Callable[[], object]


class SharedSlots:
    def __init__(self, partitions: int) -> None:
        self.partitions = partitions
        # By server. A request that runs has the call that preempts it, until that has been made.
        self._running = defaultdict[str, dict[Attempt, _Call | None]](dict)
        self._waiting = defaultdict[str, dict[Attempt, tuple[_Call, _Call]]](dict)

    def enter(self, attempt: Attempt, model: Model, start: _Call, preempt: _Call) -> bool:
        """True if the request may start now. Otherwise `start` is called when it may.

        `preempt` is called if it is a background job's, and a normal one needs its slot.
        """
        if model.slots >= self.partitions:
            return True
        if len(running := self._running[attempt.server]) < model.slots:
            running[attempt] = preempt
            return True
        self._waiting[attempt.server][attempt] = start, preempt
        if not attempt.task.is_background:
            self._preempt_one(attempt.server)
        return False

    def filled(self) -> Counter[str]:
        """The requests that run, by server."""
        return Counter({url: len(running) for url, running in self._running.items()})

    def vacate(self) -> None:
        """Preempt every background request, since a normal job waits in another process."""
        for url in self._running:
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
        waiting = self._waiting[attempt.server]
        waiting.pop(attempt, None)
        if attempt in running:
            del running[attempt]
            if waiting:
                first = min(waiting, key=lambda each: each.task.is_background)
                start, running[first] = waiting.pop(first)
                start()
            elif not running:
                del self._running[attempt.server], self._waiting[attempt.server]
