"""Collects cyclic garbage in short pauses.

Left alone, the collector scans every job in flight every few seconds, which stops a worker for tens
of milliseconds. Nearly everything here is freed by reference counts, so survivors of a quick look
are frozen, and scanned again only when memory has grown or a long time has passed.
"""

import asyncio
import gc
import sys

_QUICK_S = 0.1
_QUICK_LOOKS_A_CHECK = 50
_GROWTH = 2.0
_MOST_CHECKS_A_FULL_SCAN = 60


async def collect_garbage() -> None:
    """Runs until cancelled."""
    gc.disable()
    while True:
        gc.unfreeze()
        gc.collect()
        blocks = sys.getallocatedblocks()
        for _ in range(_MOST_CHECKS_A_FULL_SCAN):
            for _ in range(_QUICK_LOOKS_A_CHECK):
                gc.freeze()
                await asyncio.sleep(_QUICK_S)
                gc.collect(0)
            if sys.getallocatedblocks() > _GROWTH * blocks:
                break
