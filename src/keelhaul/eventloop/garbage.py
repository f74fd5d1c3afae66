"""Collects cyclic garbage in short pauses, and only while there is any.

Left alone, the collector scans every job in flight every few seconds, which stops a worker for a
tenth of a second or much more. Nearly everything here is freed by reference counts, and even
scanning each new object once takes a twentieth of a worker's time. So only the objects made in a
short sample period are scanned, and the others are frozen unscanned unless the sample held garbage.
All are scanned only when memory has grown by more than the jobs and waiters explain.
"""

import asyncio
import gc
import time
from collections.abc import Callable

import psutil

_LOOK_S = 0.1
# The time between samples, while the samples hold no garbage.
_UNSEEN_S = 1.9
# The largest share of the time to spend scanning. In a flood each scan meets thousands of requests
# in flight, so scans become rarer.
_MOST_SHARE = 0.02
# The gap has a bound, because while jobs pile up a longer gap means a longer scan, and so a longer
# gap again.
_LONGEST_GAP_S = 0.3
_GROWTH_KIB = 256 << 10
# A waiter takes about 16 KiB, and a job less. A scan of 8,000 waiters takes long enough to lose an
# election, so growth that they explain is scanned once they have gone, when that is quick.
_ITEM_KIB = 24


async def collect_garbage(items_in_hand: Callable[[], int] = lambda: 0) -> None:
    """Runs until cancelled. The items are a process's waiters and jobs."""
    gc.disable()
    gc.freeze()
    while True:
        most_kib = _resident_kib() + _GROWTH_KIB
        while _resident_kib() < most_kib + _ITEM_KIB * items_in_hand():
            began_at = time.thread_time()
            found = gc.collect(0)
            gap_s = (time.thread_time() - began_at) / _MOST_SHARE
            if not found:
                await asyncio.sleep(_UNSEEN_S)
                gc.freeze()
            await asyncio.sleep(min(max(gap_s, _LOOK_S), _LONGEST_GAP_S))
        gc.unfreeze()
        gc.collect()


def _resident_kib() -> int:
    """Not the peak, which never falls, and so would put each collection later than the last."""
    try:
        return int(psutil.Process().memory_info().rss) >> 10
    except (OSError, psutil.Error):  # No descriptor is free to read it with.
        return 0
