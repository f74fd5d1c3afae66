"""Timers that fire together, in one process and across a cluster.

Waking a process costs several times what a tick or a heartbeat does once it is awake. So periodic
work is due at whole multiples of its period on the wall clock: a process's timers then share a
wake-up, and its peers' heartbeats arrive in one burst. Clocks that differ lose only that.
"""

import asyncio
import time
from weakref import WeakKeyDictionary

# A busy leader sends its entries at multiples of this. Busy executors take in their outputs once in
# each cycle too, just in time for the next, so that a step seldom waits for both.
CYCLE_S = 0.0125
# The period of an idle process's timers.
IDLE_TICK_S = 0.25
# The loop rounds timers to milliseconds, so one may fire just before its multiple.
_EARLY_S = 0.002
# Read once, so that a wall clock which jumps or stops cannot change how often a timer fires.
_WALL_OFFSET_S = time.time() - time.monotonic()
# A large node's workers take this many turns. The step spreads them over long and short cycles.
_PHASES, _PHASE_S = 4, 1.25 * CYCLE_S
_phase_s = 0.0
_Ticks = dict[float, list[asyncio.Future[None]]]
_waiting = WeakKeyDictionary[asyncio.AbstractEventLoop, _Ticks]()


def stagger(worker: int, partitions: int) -> None:
    """Shifts this process's timers, if its machine has so many copies that they would queue.

    A partition's copies have the same worker's number on like nodes, and so still wake together.
    """
    global _phase_s
    _phase_s = _PHASE_S * (worker % _PHASES) if partitions > _PHASES else 0.0


def until_tick_s(period_s: float, ahead_s: float = 0.0) -> float:
    """The time until `ahead_s` before a multiple of the period."""
    early_s, ahead_s = min(_EARLY_S, period_s / 3), ahead_s + _phase_s
    return period_s + early_s - (time.monotonic() + _WALL_OFFSET_S + ahead_s + early_s) % period_s


def next_tick(period_s: float) -> asyncio.Future[None]:
    """All that wait for one period share a timer, which costs more than they do."""
    loop = asyncio.get_running_loop()
    if (by_period := _waiting.get(loop)) is None:
        by_period = _waiting[loop] = {}
    if period_s not in by_period:
        by_period[period_s] = []
        loop.call_later(until_tick_s(period_s), _wake, by_period, period_s)
    by_period[period_s].append(tick := loop.create_future())
    return tick


def _wake(by_period: _Ticks, period_s: float) -> None:
    for tick in by_period.pop(period_s):
        if not tick.done():
            tick.set_result(None)
