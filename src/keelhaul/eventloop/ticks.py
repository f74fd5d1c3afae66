"""Timers that fire together, in one process and across a cluster.

Waking a process costs several times what a tick or a heartbeat does once it is awake. So periodic
work is due at whole multiples of its period on the wall clock: a process's timers then share a
wake-up, and its peers' heartbeats arrive in one burst. Clocks that differ lose only that.
"""

import asyncio
import time

# A busy leader sends its entries at multiples of this. Busy executors take in their outputs once in
# each cycle too, just in time for the next, so that a step seldom waits for both.
CYCLE_S = 0.0125
# The loop rounds timers to milliseconds, so one may fire just before its multiple.
_EARLY_S = 0.002
# Read once, so that a wall clock which jumps or stops cannot change how often a timer fires.
_WALL_OFFSET_S = time.time() - time.monotonic()


def until_tick_s(period_s: float, ahead_s: float = 0.0) -> float:
    """The time until `ahead_s` before a multiple of the period."""
    early_s = min(_EARLY_S, period_s / 3)
    return period_s + early_s - (time.monotonic() + _WALL_OFFSET_S + ahead_s + early_s) % period_s


async def next_tick(period_s: float) -> None:
    await asyncio.sleep(until_tick_s(period_s))
