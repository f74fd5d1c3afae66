"""Hands finished outputs to an executor in batches: one a commit cycle, or fewer if CPU is short.

Between single outputs the processor's caches lose the router's code and data. A batch also shares
one message to the leader and one commit, after which its next steps start together. A busy process
reads its streams just before each batch, so that it wakes once for all that a cycle has brought.
"""

import asyncio
import math
import time
from collections.abc import Callable

from keelhaul.admission.load import AIM_S, LoadSignal
from keelhaul.backends.poller import Cycle
from keelhaul.eventloop.ticks import CYCLE_S, until_tick_s
from keelhaul.routing.interface import Attempt, Completion

# A waiting output keeps its slot idle, so only a process at its limit waits nearly this long.
LONGEST_WAIT_S = 0.05
# While jobs are refused for want of CPU, a longer wait for some makes room for others.
LONGEST_WAIT_WHILE_REFUSING_S = 0.15
# A larger batch saves little more, and would make a long turn of the loop.
LARGEST_BATCH = 128
# A batch that misses its cycle waits for the next, so it begins early by twice the time that
# batches usually take, and by this for the way to the leader.
_TRAVEL_S = 0.0015
# But by no more than this part of a cycle, since the last batch's steps start in the rest.
_MOST_AHEAD = 0.6
_SMOOTHING = 0.05


class OutputBatching(Cycle):
    def __init__(
        self,
        load: LoadSignal,
        deliver: Callable[[Attempt, Completion], None],
        pump: Callable[[], None],
    ) -> None:
        """`pump` follows each batch."""
        self.is_refusing = False
        self._load = load
        self._deliver = deliver
        self._pump = pump
        self._loop = asyncio.get_running_loop()
        self._added_at = -math.inf
        # Running means of the time between outputs, and of the time that a batch takes.
        self._gap_s, self._flush_s, self._read_s = CYCLE_S, 0.0, 0.0
        self.length_s, self._cycles_s = CYCLE_S, dict[int, float]()
        # Whether the batch that is gathering will let a cycle pass.
        self._skips_a_cycle = False
        self._outputs: dict[Attempt, Completion] = {}
        self._timer: asyncio.TimerHandle | None = None

    def hear_cycle(self, partition: int, cycle_s: float) -> None:
        """Cycles fall on multiples of their lengths, so the shortest is in time for them all."""
        self._cycles_s[partition] = cycle_s
        self.length_s = max(min(self._cycles_s.values()), CYCLE_S)

    def until_next_s(self) -> float:
        return self._until_s(self._read_s + self._flush_s)

    def run(self, read: Callable[[], None]) -> None:
        began_at = time.monotonic()
        read()
        self._read_s += _SMOOTHING * (time.monotonic() - began_at - self._read_s)
        if self._timer is not None and not self._skips_a_cycle:
            self._timer.cancel()
            self._flush()

    def add(self, attempt: Attempt, completion: Completion) -> None:
        self._outputs[attempt], cycle_s = completion, self.length_s
        last_at, self._added_at = self._added_at, self._loop.time()
        self._gap_s += _SMOOTHING * (min(self._added_at - last_at, 4 * cycle_s) - self._gap_s)
        if self._timer is None:
            longest_s = LONGEST_WAIT_WHILE_REFUSING_S if self.is_refusing else LONGEST_WAIT_S
            wait_s = longest_s * min(self._load.late_s / AIM_S, 1.0) ** 2
            self._skips_a_cycle = wait_s >= cycle_s
            # With fewer than two outputs a cycle, most would have none to share the wait with.
            if self._gap_s < cycle_s / 2:
                wait_s = self._until_s(self._flush_s) + wait_s // cycle_s * cycle_s
            self._timer = self._loop.call_later(wait_s, self._flush)
        elif len(self._outputs) >= LARGEST_BATCH:
            self._timer.cancel()
            self._flush()

    def discard(self, attempt: Attempt) -> bool:
        """True if the attempt's output is in the batch that is gathering or being delivered."""
        return self._outputs.pop(attempt, None) is not None

    def _until_s(self, usual_s: float) -> float:
        """Until work that usually takes so long must begin."""
        ahead_s = min(2 * usual_s + _TRAVEL_S, _MOST_AHEAD * self.length_s)
        return until_tick_s(self.length_s, ahead_s)

    def _flush(self) -> None:
        self._timer = None
        began_at = time.monotonic()
        for attempt, completion in self._outputs.items():
            self._deliver(attempt, completion)
        self._pump()
        self._outputs.clear()
        self._flush_s += _SMOOTHING * (time.monotonic() - began_at - self._flush_s)
