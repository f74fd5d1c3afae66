"""A tenant's requests are charged for their CPU, and wait once it is past its share."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from support.virtual_loop import VirtualLoop

from keelhaul.eventloop import cpu_queue
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.jobs.problem import Problem


async def spend(cpu_s):
    await asyncio.sleep(0)
    until = time.thread_time() + cpu_s
    while time.thread_time() < until:
        pass
    return cpu_s


async def must_wait(cpu, tenant):
    """For longer than the next turn of the loop."""
    turn = asyncio.ensure_future(cpu.take_turn(tenant))
    for _ in range(4):
        await asyncio.sleep(0)
    return turn.cancel()


@pytest.mark.parametrize("tenants", ["a", "ab", "abcd", "abcdefgh"])
def test_a_late_process_gives_its_busy_tenants_a_quarter_of_its_time(monkeypatch, tenants):
    loop, cpu, spent = VirtualLoop(), CpuQueue(lambda: 0.2), dict.fromkeys(tenants, 0.0)
    clocks = SimpleNamespace(monotonic=loop.time, thread_time=lambda: sum(spent.values()))
    monkeypatch.setattr(cpu_queue, "time", clocks)
    monkeypatch.setattr(cpu_queue, "_BURST_S", min(0.02, 0.04 / len(tenants)))

    async def request(tenant):
        await asyncio.sleep(0)
        spent[tenant] += 0.002
        loop.now += 0.002

    async def poll(tenant):
        while True:
            await cpu.take_turn(tenant)
            await cpu.measure(request(tenant), lambda: tenant)

    async def crowd():
        polls = [asyncio.create_task(poll(tenant)) for tenant in tenants * 10]
        await asyncio.sleep(3)
        assert not await must_wait(cpu, "calm")
        assert all(each.cancel() for each in polls)

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(crowd())
    assert sum(spent.values()) < 0.25 * loop.now + 0.15
    assert min(spent.values()) > 0.2 * loop.now / len(tenants)


async def test_a_turn_begins_only_so_much_and_a_crowd_holds_up_nobody_else():
    cpu, order = CpuQueue(), []

    async def work(payer):
        await cpu.take_turn(payer, cost_s=0.0021)
        order.append(payer)

    everyone = asyncio.gather(*map(work, ["crowd"] * 100 + ["other"]))
    await asyncio.sleep(0)
    assert len(order) == 4
    await everyone
    assert order.index("other") < 6


async def test_work_is_charged_once_and_only_to_a_payer():
    cpu = CpuQueue(lambda: 0.2)

    async def nested():
        return await cpu.measure(spend(0.4), lambda: "inner")

    await cpu.measure(nested(), lambda: None)
    assert not await must_wait(cpu, "inner")
    assert await cpu.measure(nested(), lambda: "a") == 0.4
    newer = asyncio.create_task(cpu.take_turn("a"))
    await asyncio.sleep(0)
    with pytest.raises(Problem, match="share of the node's CPU"):
        await cpu.take_turn("a", waited_s=4.5)
    assert newer.cancel(), "one that is out of time does not wait for those before it"


async def test_measured_work_can_time_out():
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(0.01):
            await CpuQueue().measure(asyncio.sleep(60), lambda: "a")


async def test_only_so_many_tenants_keep_an_account(monkeypatch):
    monkeypatch.setattr(cpu_queue, "_MOST_ACCOUNTS", 10)
    cpu = CpuQueue()
    for tenant in range(30):
        await cpu.measure(spend(0), lambda tenant=tenant: tenant)
    assert list(cpu._accounts) == list(range(20, 30))
