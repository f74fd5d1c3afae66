import asyncio

import pytest

from keelhaul.eventloop import room as module
from keelhaul.eventloop.room import Room
from keelhaul.jobs.problem import Problem

MIB = 1 << 20


async def test_a_crowd_holds_up_neither_another_tenant_nor_its_own_small_reads():
    room, order, held = Room(2 * MIB), [], []

    async def read(tenant, size):
        async with room.holding(tenant, size):
            held.append(size)
            assert len(held) == 1 or sum(held) <= 2 * MIB
            order.append((tenant, size))
            await asyncio.sleep(0)
            held.remove(size)

    others = [("crowd", 100), ("other", MIB), ("huge", 9 * MIB)]
    await asyncio.gather(*(read(*each) for each in [("crowd", MIB)] * 100 + others))
    assert set(others) <= set(order[:16])
    assert room.is_free(2 * MIB)


async def test_a_waiter_that_gives_up_leaves_nothing_behind(monkeypatch):
    monkeypatch.setattr(module, "_MOST_WAIT_S", 0.01)
    room = Room(10)
    await room.take("a", 10)
    with pytest.raises(Problem, match="too many large reads"):
        await room.take("a", 1)
    for is_granted_first in False, True:
        waiter = asyncio.create_task(room.take("a", 10))
        await asyncio.sleep(0)
        if is_granted_first:
            room.release(10)
        waiter.cancel()
        await asyncio.gather(waiter, return_exceptions=True)
    await room.take("a", 1)
    assert room.is_free(9)
