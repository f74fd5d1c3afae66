"""Reads the streams that somebody watches: each token at once while they are few, else together.

A token that goes to its client by itself costs a wake-up, a read and a write. Reading all streams
at one moment shares the wake-up, and lets each read and write carry several tokens.
"""

import asyncio
import math
import time
from collections.abc import Callable

from keelhaul.backends.stream import Stream
from keelhaul.eventloop import listeners
from keelhaul.eventloop.ticks import until_tick_s

# With the time that the work takes, text is then at most 50 ms late. A first token never waits.
GATHER_S = 0.045
MOST_READ_AT_ONCE = 16
# More than this many are read in groups, spread over the period, so that no turn is long.
# Each group sends a message to every process that has one of its clients.
MOST_IN_A_GROUP = 256
# Smooth text is given up before second attempts or jobs are. So past the first share of a core, it
# gathers for longer, until the process is back under the second.
_BUSY, _RELIEVED, _MEASURED_S = 0.5, 0.3, 1.0
_BUSY_GATHER_S = 0.08


class Relays:
    def __init__(self, is_late: Callable[[], bool]) -> None:
        self._is_late = is_late
        self.period_s = GATHER_S
        self._measured_at, self._cpu_s = time.monotonic(), time.process_time()
        self._streams: dict[Stream, None] = {}
        self._is_gathering = False

    def add(self, stream: Stream) -> None:
        self._streams[stream] = None
        if not self._is_gathering and len(self._streams) > MOST_READ_AT_ONCE:
            self._gather(True)
            self._relay_later()
        else:
            stream.gather(self._is_gathering)

    def discard(self, stream: Stream) -> None:
        self._streams.pop(stream, None)

    def _gather(self, on: bool) -> None:
        self._is_gathering = on
        for stream in self._streams:
            stream.gather(on)

    def _relay_later(self) -> None:
        if (elapsed_s := time.monotonic() - self._measured_at) >= _MEASURED_S:
            used_s = time.process_time() - self._cpu_s
            self._measured_at, self._cpu_s = self._measured_at + elapsed_s, self._cpu_s + used_s
            is_busy = used_s > elapsed_s * (_RELIEVED if self.period_s > GATHER_S else _BUSY)
            self.period_s = _BUSY_GATHER_S if is_busy or self._is_late() else GATHER_S
        asyncio.get_running_loop().call_later(until_tick_s(self.period_s), self._relay)

    def _relay(self) -> None:
        if len(self._streams) > MOST_READ_AT_ONCE // 2:
            self._relay_later()
        else:
            self._gather(False)
        streams, loop = list(self._streams), asyncio.get_running_loop()
        groups = math.ceil(len(streams) / MOST_IN_A_GROUP)
        for number in range(1, groups):
            group = streams[number * MOST_IN_A_GROUP : (number + 1) * MOST_IN_A_GROUP]
            loop.call_later(self.period_s * number / groups, _catch_up, group)
        _catch_up(streams[:MOST_IN_A_GROUP])


def _catch_up(streams: list[Stream]) -> None:
    now, permit = asyncio.get_running_loop().time(), listeners.current_permit()
    for stream in streams:
        stream.catch_up(now, permit)
