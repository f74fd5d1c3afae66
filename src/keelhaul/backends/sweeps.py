"""Looks at every open stream at a steady interval."""

import asyncio

from keelhaul.backends.batching import SWEEP_S
from keelhaul.backends.stream import Stream

# Streams are swept in this many groups. A group shares the cost of fetching the code into the
# processor's cache, and all streams at once would hold the loop up.
GROUPS = 24


class Sweeps:
    """A stream keeps its place on a wheel, which turns by the clock however slow the loop is."""

    def __init__(self) -> None:
        self._wheel: list[dict[Stream, None]] = [{} for _ in range(GROUPS)]
        self._places: dict[Stream, int] = {}
        self._next_place = 0
        # The group that is swept next, and when. There is a timer for it while any stream is open.
        self._turn, self._due_at = 0, 0.0
        self._has_timer = False

    def add(self, stream: Stream) -> None:
        # In rotation, so that a burst of new streams does not make one large group.
        self._places[stream] = place = self._next_place
        self._next_place = (place + 1) % GROUPS
        self._wheel[place][stream] = None
        if not self._has_timer:
            self._has_timer, loop = True, asyncio.get_running_loop()
            self._due_at = loop.time() + SWEEP_S / GROUPS
            loop.call_at(self._due_at, self._sweep, loop)

    def remove(self, stream: Stream) -> None:
        del self._wheel[self._places.pop(stream)][stream]

    def _sweep(self, loop: asyncio.AbstractEventLoop) -> None:
        now, due = loop.time(), list[Stream]()
        for _ in range(GROUPS):
            due += self._wheel[self._turn]
            self._turn = (self._turn + 1) % GROUPS
            self._due_at = max(self._due_at, now - SWEEP_S) + SWEEP_S / GROUPS
            if self._due_at > now:
                break
        self._has_timer = bool(self._places)
        if self._has_timer:
            loop.call_at(self._due_at, self._sweep, loop)
        for stream in due:
            if stream.is_open:
                stream.sweep(now)
