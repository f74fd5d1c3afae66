"""A leader's side of clients' requests, on one node whose disk and network take no time."""

import asyncio
import time
from random import Random

import pytest
from msgspec.structs import replace
from support.lone_leader import LoneLeader

from keelhaul.admission import controller
from keelhaul.gateway.leading import leader_requests
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs.packing import pack_result
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.records import StepDone
from keelhaul.jobs.result import StepResult
from keelhaul.peers.requests import Accept, Cancel, Erase, Label, Read
from keelhaul.routing.interface import Refusal


@pytest.fixture
async def alone():
    return LoneLeader()


async def test_text_that_packs_well_counts_at_its_whole_size(alone, monkeypatch):
    monkeypatch.setattr(controller, "_UNPACKED_BYTES", 1_500_000)
    jobs = [await alone.accept("a" * 1_000_000) for _ in range(2)]
    with pytest.raises(Problem, match="Too much text"):
        await alone.accept("a")
    for job in jobs:
        await alone.requests.serve(Cancel(*job))
    assert not alone.leader.account.text_bytes
    await alone.accept("a")


@pytest.mark.parametrize("limit", ["_UNPACKED_BYTES", "_PACKED_BYTES"])
async def test_one_tenant_cannot_take_all_the_room_for_text(alone, monkeypatch, limit):
    monkeypatch.setattr(controller, limit, 1_000_000)
    text = Random(0).randbytes(10_000).hex()
    for tenant in "first", "second":
        with pytest.raises(Problem) as refusal:
            for _ in range(200):
                await alone.accept(text, tenant)
        assert (refusal.value.status, refusal.value.code) == (429, "busy")
    assert alone.leader.account.jobs["first"] >= 35
    assert alone.leader.account.jobs["second"] >= 5
    await alone.accept(text, "third")


async def test_an_owner_that_cannot_confirm_a_refusal_sends_the_caller_on(alone):
    alone.router.admit.return_value = Refusal("Full.", 1.0)
    await alone.accept("This shows the executor to have no room.")
    alone.trouble = "No majority."
    with pytest.raises(Problem) as refusal:
        await alone.accept("Why?", keyed=True)
    assert refusal.value.code == leader_requests.NOT_LEADER


async def test_a_repeated_label_counts_once_and_a_correction_counts(alone):
    job = await alone.accept("Why?")
    result = pack_result(StepResult("Because.", "small", None, 2, "stop", 1))
    alone.replica.propose(alone.now, 0, StepDone(job[1], 0, True, result))
    alone.settle()
    for correct in True, True, False, True, False:
        await alone.serve_confirmed(Label(*job, correct))
    assert [call.args[2] for call in alone.router.feedback.call_args_list] == [True, False]


async def test_the_loop_turns_between_the_readers_of_a_large_job(alone):
    shard, key_hash, job_id = await alone.accept("a" * 1_500_000)
    read = Read(key_hash, job_id, None)
    readers = [asyncio.create_task(alone.jobs.load(shard, read)) for _ in range(10)]
    done = [0]
    while done[-1] < len(readers):
        await asyncio.sleep(0)
        done.append(sum(reader.done() for reader in readers))
    assert set(done) == set(range(11))


async def test_a_job_whose_caller_gave_up_before_the_verdict_is_never_saved(alone):
    alone.pause(alone.executor)
    alone.run(1)
    accepting = asyncio.create_task(alone.accept("Why?"))
    await asyncio.sleep(0)
    accepting.cancel()
    await asyncio.sleep(0)
    alone.resume(alone.executor)
    assert not (alone.replica.shards[0].ledger.live or alone.leader.jobs or alone.executor.runs)


async def test_an_impossible_deadline_does_not_pass_for_a_process_that_is_behind(alone):
    _, key_hash, _ = await alone.accept("Why?", deadline_s=0.01)
    alone.executor.ready.add(0.0, alone.executor.runs[key_hash].branches[0])
    assert alone.executor.ready.lag(0.05) == pytest.approx(0.01)


async def test_a_try_that_was_overtaken_finds_its_job_or_creates_nothing(alone):
    first = alone.record("Why?", 1)
    late = Accept(0, replace(first, job_id=new_job_id(first.key_hash)), keyed=False)
    job = 0, first.key_hash, (await alone.requests.serve(Accept(0, first, keyed=False)))[0]
    await alone.requests.serve(Cancel(*job))
    assert (await alone.requests.serve(late))[0] == first.job_id

    names = [0]
    for _ in range(2):
        await alone.requests.serve(Erase(*job))
        for follows in names.copy():
            with pytest.raises(Problem) as refusal:
                await alone.serve_confirmed(replace(late, follows=follows))
            assert (refusal.value.code, alone.jobs.live(*job[:2])) == ("key_ended", None)
        names.append(int(refusal.value.members["follows"]))
        again = Accept(0, replace(first, job_id=new_job_id(first.key_hash)), True, 0, names[-1])
        job = 0, first.key_hash, (await alone.requests.serve(again))[0]
        assert job[2] == again.record.job_id
        await alone.requests.serve(Cancel(*job))


async def test_a_job_is_created_after_the_last_whatever_the_wall_clock_says(alone):
    earlier = replace(alone.record("Why?", 1), created_at=time.time() + 60)
    alone.replica.propose(alone.now, 0, earlier)
    alone.settle()
    shard, key_hash, _ = await alone.accept("How?")
    assert alone.jobs.live(shard, key_hash)[0].record.created_at > earlier.created_at


async def test_a_refusal_answers_all_who_waited_with_its_key_and_no_later_caller(alone):
    accept = Accept(0, alone.record("Why?", 1), keyed=True)
    alone.router.admit.return_value = Refusal("Full.", 1.0)
    alone.pause(alone.executor)
    alone.run(1)
    crowd = [asyncio.create_task(alone.requests.serve(accept)) for _ in range(20)]
    await asyncio.sleep(0)
    alone.resume(alone.executor)
    alone.settle()
    await asyncio.sleep(0)
    alone.router.admit.return_value = None
    calls = asyncio.gather(*crowd, alone.requests.serve(accept), return_exceptions=True)
    while not calls.done():
        await asyncio.sleep(0)
        alone.run(0.1)
        alone.settle()
    *refusals, later = calls.result()
    assert [getattr(refusal, "code", None) for refusal in refusals] == ["busy"] * 20
    assert later[0] == accept.record.job_id


@pytest.mark.parametrize("code", ["not_ended", "key_ended"])
async def test_a_crowds_refusals_wait_for_their_read_index_together(alone, monkeypatch, code):
    job = await alone.accept("Why?")
    late_try = Accept(0, alone.record("Why not?", 1, "tenant"), True, follows=7)
    waiting, confirmed = [], asyncio.Event()
    monkeypatch.setattr(
        alone.read_barrier, "catch_up", lambda *_: waiting.append(None) or confirmed.wait()
    )
    request = Erase(*job) if code == "not_ended" else late_try
    crowd = asyncio.gather(*map(alone.requests.serve, [request] * 20), return_exceptions=True)
    await asyncio.sleep(0.01)
    together = len(waiting)
    confirmed.set()
    assert ([refusal.code for refusal in await crowd], together) == ([code] * 20, 20)


async def test_a_leader_that_may_be_deposed_sends_repeated_feedback_on(alone):
    job = await alone.accept("Why?")
    await alone.requests.serve(Cancel(*job))
    await alone.requests.serve(Label(*job, True))
    alone.trouble = "No majority."
    with pytest.raises(Problem) as refusal:
        await alone.requests.serve(Label(*job, True))
    assert refusal.value.code == leader_requests.NOT_LEADER
