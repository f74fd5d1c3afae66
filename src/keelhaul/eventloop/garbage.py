"""Collects cyclic garbage in short pauses, and only while there is any.

Left alone, the collector scans every job in flight every few seconds, which stops a worker for a
tenth of a second. Nearly everything here is freed by reference counts, and even scanning each new
object once takes a twentieth of a worker's time. So only the objects made in a short sample period
are scanned, and the others are frozen unscanned unless the sample held garbage. All are scanned
when memory has grown or minutes have passed.
"""

import asyncio
import gc
import random
import resource
import time

_LOOK_S = 0.1
# The time between samples, while the samples hold no garbage.
_UNSEEN_S = 1.9
# The largest share of the time to spend scanning. In a flood each scan meets thousands of requests
# in flight, so scans become rarer.
_MOST_SHARE = 0.02
# The gap has a bound, because while jobs pile up a longer gap means a longer scan, and so a longer
# gap again.
_LONGEST_GAP_S = 0.3
# The interval is drawn at random, so that nodes which start together do not pause together.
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
            found = gc.collect(0)
            gap_s = (time.thread_time() - began_at) / _MOST_SHARE
            if not found:
                await asyncio.sleep(_UNSEEN_S)
                gc.freeze()
            await asyncio.sleep(min(max(gap_s, _LOOK_S), _LONGEST_GAP_S))
        gc.unfreeze()
        gc.collect()


def _peak_kib() -> int:
    return resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
