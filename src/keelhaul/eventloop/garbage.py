"""Collects cyclic garbage in short pauses, and only while there is any.

Left alone, the collector scans every job in flight every few seconds, which stops a worker for a
tenth of a second or much more. Nearly everything here is freed by reference counts, and even
scanning each new object once takes a twentieth of a worker's time. So only the objects made in a
short sample period are scanned, and the others are frozen unscanned unless the sample held garbage.
All are scanned only when memory has grown by more than the jobs, waiters and text explain.
"""

import asyncio
import ctypes
import gc
import os
import time
from collections.abc import Callable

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
# Text is copied on its way, as into a checkpoint or a request.
_COPIES = 2


async def collect_garbage(
    items_in_hand: Callable[[], int] = lambda: 0, bytes_in_hand: Callable[[], int] = lambda: 0
) -> None:
    """Runs until cancelled. The items are a process's waiters and jobs, the bytes their text."""

    def allowed_kib() -> int:
        return _GROWTH_KIB + _ITEM_KIB * items_in_hand() + (_COPIES * bytes_in_hand() >> 10)

    gc.disable()
    gc.freeze()
    _return_free_memory()
    # It is opened once, since a busy process may have no descriptor to spare.
    with open("/proc/self/statm", "rb", buffering=0) as statm:
        least_kib = _resident_kib(statm.fileno())
        while True:
            if (kib := _resident_kib(statm.fileno())) >= least_kib + allowed_kib():
                # After a burst of large requests, the growth is memory that is already free.
                _return_free_memory()
                if (kib := _resident_kib(statm.fileno())) >= least_kib + allowed_kib():
                    gc.unfreeze()
                    gc.collect()
                    _return_free_memory()
                    least_kib = kib = _resident_kib(statm.fileno())
            least_kib = min(least_kib, kib)
            await _sample()


async def _sample() -> None:
    began_at = time.thread_time()
    found = gc.collect(0)
    gap_s = (time.thread_time() - began_at) / _MOST_SHARE
    if not found:
        await asyncio.sleep(_UNSEEN_S)
        gc.freeze()
    await asyncio.sleep(min(max(gap_s, _LOOK_S), _LONGEST_GAP_S))


def _resident_kib(statm: int) -> int:
    return int(os.pread(statm, 128, 0).split()[1]) * os.sysconf("SC_PAGE_SIZE") >> 10


def _return_free_memory() -> None:
    """What glibc kept would fill with new garbage unseen, and each scan would come later."""
    if (trim := getattr(ctypes.CDLL(None), "malloc_trim", None)) is not None:
        trim(0)
