"""Timers that fire together, in one process and across a cluster.

Waking a process costs several times what a tick or a heartbeat does once it is awake. So periodic
work is due at whole multiples of its period on the wall clock: a process's timers then share a
wake-up, and its peers' heartbeats arrive in one burst. Clocks that differ or jump cost only that.
"""

import asyncio
import time

# The loop rounds timers to milliseconds, so one may fire just before its multiple.
_EARLY_S = 0.002


def until_tick_s(period_s: float) -> float:
    return period_s + _EARLY_S - (time.time() + _EARLY_S) % period_s


async def next_tick(period_s: float) -> None:
    await asyncio.sleep(until_tick_s(period_s))
