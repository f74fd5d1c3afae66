import asyncio
import gc
import mmap
import weakref
from unittest.mock import Mock

import pytest

from keelhaul.eventloop import garbage


class Cycle:
    def __init__(self):
        self.itself = self


def new_pages(mib):
    """Bytes could take memory that earlier tests freed, and the process would then not grow."""
    pages = mmap.mmap(-1, mib << 20, mmap.MAP_PRIVATE)
    for offset in range(0, len(pages), mmap.PAGESIZE):
        pages[offset] = 1
    return pages


@pytest.fixture
async def collecting(monkeypatch):
    monkeypatch.setattr(garbage, "_LOOK_S", 0.01)
    monkeypatch.setattr(garbage, "_UNSEEN_S", 0.05)
    monkeypatch.setattr(garbage, "_LONGEST_GAP_S", 0.01)
    waiters = []
    task = asyncio.create_task(garbage.collect_garbage(lambda: len(waiters)))
    yield waiters
    task.cancel()
    gc.unfreeze()
    gc.enable()


async def test_a_steady_flow_of_cycles_is_noticed_and_collected(collecting):
    made = []
    async with asyncio.timeout(60):
        while sum(cycle() is None for cycle in made) < 100:
            made.append(weakref.ref(Cycle()))
            await asyncio.sleep(0.001)


async def test_a_full_scan_follows_growth_that_waiters_do_not_explain(collecting, monkeypatch):
    cycle = Cycle()
    gone = weakref.ref(cycle)
    await asyncio.sleep(0.2)
    del cycle
    collecting += range(100_000)
    resident_kib = garbage._resident_kib
    monkeypatch.setattr(garbage, "_resident_kib", lambda file: resident_kib(file) + (1 << 20))
    await asyncio.sleep(0.3)
    assert gone() is not None
    collecting.clear()
    async with asyncio.timeout(60):
        while gone() is not None:
            await asyncio.sleep(0.01)


async def test_an_earlier_peak_does_not_put_off_the_next_full_scan(collecting, monkeypatch):
    monkeypatch.setattr(garbage, "_GROWTH_KIB", 32 << 10)
    # Each round stays below this peak.
    new_pages(128).close()
    await asyncio.sleep(0.2)
    for _ in range(3):
        cycle = Cycle()
        gone = weakref.ref(cycle)
        await asyncio.sleep(0.2)
        cycle.text = new_pages(64)
        del cycle
        async with asyncio.timeout(20):
            while gone() is not None:
                await asyncio.sleep(0.01)


async def test_no_full_scan_follows_growth_that_text_explains_or_that_is_free_again(monkeypatch):
    # What is free at the start must not hide later growth once it is given back.
    memory = {"text": 0, "freed": 8 << 30, "garbage": 0}
    monkeypatch.setattr(garbage, "_resident_kib", lambda _: sum(memory.values()) >> 10)
    monkeypatch.setattr(garbage, "_return_free_memory", lambda: memory.update(freed=0))
    monkeypatch.setattr(garbage, "_sample", lambda: asyncio.sleep(0))
    monkeypatch.setattr(garbage, "gc", collector := Mock())
    task = asyncio.create_task(garbage.collect_garbage(bytes_in_hand=lambda: memory["text"]))
    for kind, scans in ("garbage", 1), ("freed", 1), ("text", 1):
        await asyncio.sleep(0.01)
        memory[kind] += 4 << 30 if kind == "garbage" else 1 << 30
        await asyncio.sleep(0.01)
        assert collector.collect.call_count == scans
    task.cancel()
