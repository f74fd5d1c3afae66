"""Keeps a process's executors together within the slots of a model that has too few to divide.

Every partition needs a slot of every model, so such a model's slots have several holders. Their
leaders then choose the same machine, where the requests take turns.
"""

from collections import defaultdict
from collections.abc import Callable

from keelhaul.config.schema import Model
from keelhaul.leader.slots import is_scarce
from keelhaul.routing.interface import Attempt


class SharedSlots:
    def __init__(self, partitions: int) -> None:
        self._partitions = partitions
        # By server.
        self._running = defaultdict[str, set[Attempt]](set)
        self._waiting = defaultdict[str, dict[Attempt, Callable[[], object]]](dict)

    def enter(self, attempt: Attempt, model: Model, start: Callable[[], object]) -> bool:
        """True if the request may start now. Otherwise `start` is called when it may."""
        if self._partitions == 1 or not is_scarce(model, self._partitions):
            return True
        if len(self._running[attempt.server]) < model.slots:
            self._running[attempt.server].add(attempt)
            return True
        self._waiting[attempt.server][attempt] = start
        return False

    def leave(self, attempt: Attempt) -> None:
        """Call when a request has ended or is closed, whether or not it had started."""
        if (running := self._running.get(attempt.server)) is None:
            return
        waiting = self._waiting[attempt.server]
        waiting.pop(attempt, None)
        if attempt in running:
            running.remove(attempt)
            if waiting:
                running.add(first := next(iter(waiting)))
                waiting.pop(first)()
            elif not running:
                del self._running[attempt.server], self._waiting[attempt.server]
