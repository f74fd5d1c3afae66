"""Collects cyclic garbage in short pauses.

Left alone, the collector scans every job in flight every few seconds, which stops a worker for a
tenth of a second. Nearly everything here is freed by reference counts, so new objects get one quick
look, and its survivors are scanned again only when memory has grown or minutes have passed.
"""

import asyncio
import gc
import random
import resource
import time

_QUICK_S = 0.1
# Of the time. In a flood each look finds thousands of requests in flight, so looks get rarer.
_MOST_SHARE = 0.02
# While jobs pile up, a longer gap means a longer look, and so a longer gap again.
_LONGEST_GAP_S = 0.3
# A range, so that nodes which start together do not pause together.
_FULL_SCAN_S = (300, 600)
_GROWTH_KIB = 256 << 10


async def collect_garbage() -> None:
    """Runs until cancelled."""
    gc.disable()
    gc.freeze()
    while True:
        due_at = time.monotonic() + random.uniform(*_FULL_SCAN_S)
        most_kib = _peak_kib() + _GROWTH_KIB
        while time.monotonic() < due_at and _peak_kib() < most_kib:
            began_at = time.thread_time()
            gc.collect(0)
            gap_s = (time.thread_time() - began_at) / _MOST_SHARE
            await asyncio.sleep(min(max(gap_s, _QUICK_S), _LONGEST_GAP_S))
        gc.collect()


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
