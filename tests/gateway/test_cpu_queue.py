"""A tenant's requests are charged for their CPU, and wait once it is past its share."""

import asyncio
import time
from collections import defaultdict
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


def read_steadily(monkeypatch, cores_by_tenant, kind="reads", is_refunded=False):
    """For 40 s at a late process. Returns when jobs and reads were refused, by tenant."""
    loop, cpu, spent = VirtualLoop(), CpuQueue(lambda: 0.2), [0.0]
    clocks = SimpleNamespace(monotonic=loop.time, thread_time=lambda: spent[0])
    monkeypatch.setattr(cpu_queue, "time", clocks)
    jobs, reads = defaultdict(list), defaultdict(list)

    async def work():
        spent[0] += 0.0014

    async def read(tenant):
        if cpu.are_reads_at_risk(tenant):
            jobs[tenant].append(loop.now)
        try:
            await cpu.take_turn((tenant, kind))
        except Problem:
            reads[tenant].append(loop.now)
            return
        await cpu.measure(work(), lambda: (tenant, kind))
        if is_refunded:
            cpu.refund((tenant, kind))

    async def send(group, tenant, cores):
        while loop.now < 40:
            group.create_task(read(tenant))
            await asyncio.sleep(0.0015 / cores)

    async def everyone():
        async with asyncio.TaskGroup() as group:
            for each in cores_by_tenant.items():
                group.create_task(send(group, *each))
        await asyncio.sleep(1.1)
        assert not any(map(cpu.are_reads_at_risk, cores_by_tenant))

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(everyone())
    return jobs, reads


@pytest.mark.parametrize("cores", [0.2, 0.35, 0.5])
def test_tenants_that_each_read_moderately_are_refused_nothing(monkeypatch, cores):
    weights = {f"t{rank}": 1 / rank for rank in range(1, 9)}
    wanted = {name: cores * weight / sum(weights.values()) for name, weight in weights.items()}
    assert read_steadily(monkeypatch, wanted) == ({}, {})


@pytest.mark.parametrize("hog", ["hog", None])
def test_a_tenants_new_jobs_are_refused_before_its_reads(monkeypatch, hog):
    jobs, reads = read_steadily(monkeypatch, {hog: 0.8, "calm": 0.02})
    assert jobs[hog][0] < reads[hog][0] - 1 and jobs[hog][-1] > 39.9
    assert "calm" not in reads and "calm" not in jobs


def test_a_flood_of_lists_gets_no_job_refused(monkeypatch):
    jobs, reads = read_steadily(monkeypatch, {"hog": 0.8}, "lists")
    assert reads and not jobs


@pytest.mark.parametrize(("cores", "is_served"), [(0.55, True), (0.95, False)])
def test_reads_that_are_part_of_their_jobs_get_more_but_not_all(monkeypatch, cores, is_served):
    jobs, reads = read_steadily(monkeypatch, {"only": cores}, is_refunded=True)
    assert bool(jobs) == bool(reads) != is_served


@pytest.mark.parametrize("jobs_s", [0.01, 0.06, 0.2])
def test_requests_get_their_share_however_long_jobs_make_a_turn(monkeypatch, jobs_s):
    loop, cpu, waits_s = VirtualLoop(), CpuQueue(lambda: jobs_s), []
    clocks = SimpleNamespace(monotonic=loop.time, thread_time=loop.time)
    monkeypatch.setattr(cpu_queue, "time", clocks)

    async def work():
        loop.now += 0.0003

    async def request(payer, sent_at):
        await cpu.take_turn(payer)
        await cpu.measure(work(), lambda: payer if payer[1] == "reads" else None)
        waits_s.append(loop.now - sent_at)

    async def turns():
        sent = 0
        async with asyncio.TaskGroup() as group:
            while loop.now < 20:
                loop.now += jobs_s
                # Reads want a sixth of the core.
                while sent < 500 * loop.now:
                    sent += 1
                    payer = f"t{sent % 3}", "reads" if sent % 7 else "new jobs"
                    group.create_task(request(payer, loop.now))
                await asyncio.sleep(0)

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(turns())
    assert max(waits_s) < 1


@pytest.mark.parametrize("jobs_s", [0.06, 0.2])
def test_reads_that_were_let_in_are_unpacked_however_long_jobs_make_a_turn(monkeypatch, jobs_s):
    loop, cpu, waits_s = VirtualLoop(), CpuQueue(lambda: jobs_s), []
    clocks = SimpleNamespace(monotonic=loop.time, thread_time=loop.time)
    monkeypatch.setattr(cpu_queue, "time", clocks)

    async def unpack(sent_at):
        await cpu.take_turn(("t", "unpacking"))
        waits_s.append(loop.now - sent_at)

    async def turns():
        async with asyncio.TaskGroup() as group:
            while loop.now < 10:
                loop.now += jobs_s
                for _ in range(round(600 * jobs_s)):
                    group.create_task(unpack(loop.now))
                await asyncio.sleep(0)

    with asyncio.Runner(loop_factory=lambda: loop) as runner:
        runner.run(turns())
    assert max(waits_s) < 1


async def test_a_wave_of_waits_that_end_does_not_make_the_next_reads_look_dear(monkeypatch):
    cpu, payer, spent, ended = CpuQueue(), ("a", "reads"), [0.0], asyncio.Event()
    clocks = SimpleNamespace(monotonic=time.monotonic, thread_time=lambda: spent[0])
    monkeypatch.setattr(cpu_queue, "time", clocks)

    async def wait():
        await ended.wait()
        spent[0] += 0.0003

    waits = asyncio.gather(*(read(cpu, payer, wait) for _ in range(500)))
    for _ in range(50):
        await asyncio.sleep(0)
    ended.set()
    await waits
    await cpu.take_turn(payer)
    assert not cpu.is_full


async def read(cpu, payer, work):
    await cpu.take_turn(payer)
    await cpu.measure(work(), lambda: payer)
