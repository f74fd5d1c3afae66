import asyncio
import gc
import weakref

import pytest

from keelhaul.eventloop import garbage


class Cycle:
    def __init__(self):
        self.itself = self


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
    grown_kib = garbage._resident_kib() + (1 << 20)
    monkeypatch.setattr(garbage, "_resident_kib", lambda: grown_kib)
    await asyncio.sleep(0.3)
    assert gone() is not None
    collecting.clear()
    async with asyncio.timeout(60):
        while gone() is not None:
            await asyncio.sleep(0.01)
