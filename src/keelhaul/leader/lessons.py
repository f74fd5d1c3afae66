"""Labelled jobs on their way to a router, which go no faster than its executor reads them."""

from bisect import insort_left

from keelhaul.leader.executors import Executors
from keelhaul.leader.protocol import Label

_MOST_BYTES = 64 << 20


class Lessons:
    def __init__(self, executors: Executors) -> None:
        self._executors = executors
        # With their sizes, the largest first. Each teaches as much, so the small ones matter most.
        self._waiting: list[tuple[int, Label]] = []
        self._bytes = 0

    def add(self, label: Label) -> None:
        """Past the limit routing goes without the largest. Their verdicts are saved even so."""
        size = sum([entry.size for entry in label.history])
        insort_left(self._waiting, (size, label), key=lambda each: -each[0])
        self._bytes += size
        self.send()
        while self._bytes > _MOST_BYTES:
            self._bytes -= self._waiting.pop(0)[0]

    def send(self) -> None:
        while self._waiting:
            if (executor := self._executors.placer.emptiest()) is None or executor.is_behind:
                return
            size, label = self._waiting.pop()
            self._bytes -= size
            self._executors.outbox[executor.connection].append(label)
            self._executors.note_sent(executor, size)
