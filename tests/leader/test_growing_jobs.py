"""Open jobs that have been accepted can finish, whichever limit they run into."""

import tracemalloc
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace
from support.lone_leader import LoneLeader

from keelhaul.admission import controller
from keelhaul.jobs import growth_order
from keelhaul.jobs.ledger import Ledger, held_bytes, is_waiting, open_steps
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import BOOKKEEPING_TAG, StepRequest
from keelhaul.peers.requests import Accept, AddSteps

LIMIT = 2_000_000
TEXT = Random(0).randbytes(10_000).hex()


def memory_of(history):
    is_packed = is_waiting(history) and not history[0].record.is_background
    return sum(len(e.record.body) if is_packed else held_bytes(e.record) for e in history)


class Sessions(LoneLeader):
    def __init__(self):
        super().__init__()
        self.ledger = self.replica.shards[0].ledger
        self.most_bytes = 0

    async def begin(self, tenant, priority="normal", tags=()):
        """None if it is refused."""
        record = self.record(
            TEXT, 1, tenant, StepRequest(output="hi"), open=True, priority=priority
        )
        is_background = priority == "background"
        record = replace(record, timeout_s=9e5, open_steps=1, is_background=is_background)
        record = replace(record, tags=tags)
        return record if await self._is_taken(Accept(0, record, False)) else None

    async def fill(self, tenants, priority="normal"):
        jobs = []
        while begun := [job for t in tenants if (job := await self.begin(t, priority))]:
            jobs += begun
        return jobs

    def steps(self, job):
        return open_steps(self.ledger.live[job.key_hash])

    async def append(self, job, *, close=False, text=TEXT):
        body = pack_steps((StepRequest(output=text),))
        record = Appended(job.key_hash, job.nonce, self.steps(job), 1, close, body)
        return await self._is_taken(AddSteps(0, job.key_hash, job.job_id, record))

    async def take_turns(self, jobs, steps):
        """Returns the jobs that are left once none can go on."""
        while jobs := [job for job in jobs if job.key_hash in self.ledger.live]:
            taken = [await self.append(job, close=self.steps(job) + 1 == steps) for job in jobs]
            self.run(0.5)
            self.most_bytes = max(self.most_bytes, sum(map(memory_of, self.ledger.live.values())))
            if not any(taken):
                break
        return jobs

    async def _is_taken(self, request):
        try:
            await self.serve_confirmed(request)
        except Problem as problem:
            assert problem.code == "busy"
            return False
        return True


@pytest.fixture
async def sessions(monkeypatch):
    monkeypatch.setattr(growth_order, "FIRST_BYTES", LIMIT // 40)
    monkeypatch.setattr(growth_order, "LEADING_BYTES", LIMIT // 5)
    sessions = Sessions()
    # The leader keeps the time of the script.
    sessions.requests._now = lambda: sessions.now
    return sessions


@pytest.mark.parametrize("tenants", ["a", "abcd"])
@pytest.mark.parametrize("limit", ["_UNPACKED_BYTES", "_BACKGROUND_BYTES"])
async def test_sessions_that_outgrow_a_limit_all_finish(sessions, monkeypatch, limit, tenants):
    monkeypatch.setattr(controller, limit, LIMIT)
    jobs = await sessions.fill(tenants, "background" if "BACKGROUND" in limit else "normal")
    assert len(jobs) > 50
    assert not await sessions.take_turns(jobs, steps=4)
    assert sessions.most_bytes < 1.35 * LIMIT


async def test_only_the_disk_holds_bookkeeping_back(sessions, monkeypatch):
    monkeypatch.setattr(controller, "_BACKGROUND_BYTES", LIMIT)
    await sessions.fill("a", "background")
    monkeypatch.setattr(controller.Controller, "is_refusing", True)
    assert not await sessions.begin("b", "background")
    record = await sessions.begin("a", "background", (BOOKKEEPING_TAG,))
    assert record and await sessions.append(record)
    sessions.disk_trouble = "The disks are full."
    assert not await sessions.begin("a", "background", (BOOKKEEPING_TAG,))


async def test_sessions_that_outgrow_the_limit_on_packed_text_all_finish(sessions, monkeypatch):
    monkeypatch.setattr(controller, "_PACKED_BYTES", LIMIT // 2)
    assert not await sessions.take_turns(await sessions.fill("ab"), steps=4)


async def test_a_session_counts_in_full_only_while_it_runs(sessions, monkeypatch):
    monkeypatch.setattr(controller, "_UNPACKED_BYTES", LIMIT)
    jobs, lines = [await sessions.begin("a") for _ in range(30)], "A line of code.\n" * 6000
    for job in jobs * 3:
        assert await sessions.append(job, text=lines)
        sessions.run(0.1)
    account = sessions.leader.account
    waiting_bytes = account.total_text_bytes
    slow = Appended(jobs[0].key_hash, jobs[0].nonce, 4, 1, False, pack_steps((StepRequest(),)))
    assert sessions.leader.append(sessions.now, sessions.leader.find(slow.key_hash), slow)
    assert account.total_text_bytes > waiting_bytes + 3 * len(lines)


def test_packed_text_takes_only_its_own_size_in_memory():
    steps = (StepRequest(output="A line of code.\n" * 60_000),)
    tracemalloc.start()
    try:
        kept = [pack_steps(steps) for _ in range(20)]
        assert tracemalloc.get_traced_memory()[0] < 500_000 + sum(map(len, kept))
    finally:
        tracemalloc.stop()


async def test_a_tenant_at_its_share_finishes_beside_anothers_steady_work(sessions, monkeypatch):
    monkeypatch.setattr(controller, "_UNPACKED_BYTES", LIMIT)
    crowd, others = await sessions.fill(["crowd"]), []
    for _ in range(400):
        if not (crowd := [job for job in crowd if job.key_hash in sessions.ledger.live]):
            break
        for job in crowd:
            await sessions.append(job, close=sessions.steps(job) == 3)
        # These are the last to grow, and then wait for their client.
        for job in others:
            assert await sessions.append(job, close=True)
        others = [await sessions.begin("steady") for _ in range(2)]
        assert all(others) and all([await sessions.append(job) for job in others])
    assert not crowd


async def test_abandoned_sessions_at_the_limit_hold_up_no_other(sessions, monkeypatch):
    monkeypatch.setattr(controller, "_UNPACKED_BYTES", LIMIT)
    own, others = await sessions.begin("a"), await sessions.begin("b")
    abandoned = await sessions.fill("a")
    while await sessions.append(abandoned.pop()):
        pass
    sessions.run(6)
    assert not await sessions.take_turns([own, others], steps=8)


async def test_appends_may_use_what_a_nearly_full_disk_keeps_for_outputs(sessions):
    job = await sessions.begin("a")
    sessions.disk_trouble = "The disk is failing."
    assert not await sessions.append(job)
    sessions.disk_trouble = "The disk is nearly full."
    sessions.leader.limit_outputs(30_000)
    assert not await sessions.begin("a")
    assert [await sessions.append(job), await sessions.append(job)] == [True, False]


async def test_the_limit_on_jobs_refuses_only_new_ones(sessions):
    jobs = [await sessions.begin("a") for _ in range(100)]
    for tick in range(100):
        sessions.admission.observe(0.05 * tick, 0.2)
    assert not await sessions.begin("a")
    assert not await sessions.take_turns(jobs, steps=2)


async def test_the_same_jobs_are_first_after_a_restart(sessions):
    jobs = [await sessions.begin(tenant) for tenant in "ab" * 10]
    for job in Random(0).choices(jobs, k=30):
        await sessions.append(job)
        sessions.run(0.1)
    before, after = (
        [ledger.growth_order.standing(job.key_hash, 0.0) for job in jobs]
        for ledger in (sessions.ledger, Ledger(sessions.ledger.image(0)))
    )
    assert before == after
    assert len(Counter(before)) > 2


async def test_only_an_append_that_is_new_stands_for_a_read_index(sessions):
    """A repeat proves nothing of who leads, so its sender must not read at that entry's index."""
    job = await sessions.begin("tenant")
    record = Appended(job.key_hash, job.nonce, 1, 1, False, pack_steps((StepRequest(output="a"),)))
    request = AddSteps(0, job.key_hash, job.job_id, record)
    shard = sessions.replica.shards[0]

    index = await sessions.serve_confirmed(request)

    assert index <= shard.commit
    assert shard.log.after(index - 1)[0].record == record
    assert await sessions.serve_confirmed(request) is None
