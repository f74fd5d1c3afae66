"""A conversation's turns go to one executor, whose servers have its prompt cached."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.messages import Message
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import StepRequest

RULES = "Be helpful. " * 100


def chat(conversation, turn):
    opening = (Message("system", RULES), Message("user", f"Question {conversation}"))
    return {"messages": opening + (Message("assistant", "Yes."), Message("user", "Why?")) * turn}


def keyed(conversation, turn):
    return {"text": f"{turn} {RULES}", "prompt_cache_key": str(conversation)}


def document(conversation, turn):
    return {"text": f"{conversation} {RULES} {turn}"}


def three_executors():
    partition = ScriptedPartition(pool((12, 16)))
    for _ in range(3):
        partition.add_executor()
    partition.run(3)
    return partition


@pytest.mark.parametrize("job", [chat, keyed, document])
def test_a_conversation_keeps_its_executor_and_conversations_spread(job):
    partition, homes = three_executors(), []
    for conversation in range(30):
        turns = set()
        for turn in range(3):
            turns.add(partition.submit(**job(conversation, turn)).executor)
            partition.run(0.1, answering=True)
        (home,) = turns
        homes.append(home)
    assert len(set(homes)) == 3


@pytest.mark.parametrize("job", [chat, keyed, document])
def test_a_live_conversation_keeps_its_executor_whichever_process_receives_it(job):
    partition = three_executors()
    holders = partition.leader.executors.dealer.holders
    for conversation in range(12):
        homes = set()
        for turn, holder in enumerate(holders):
            homes.add(partition.submit(**job(conversation, turn), watcher=holder.profile).executor)
            partition.run(0.1, answering=True)
        assert len(homes) == 1


def test_a_live_job_with_no_prefix_to_keep_runs_in_the_process_that_received_it():
    partition = three_executors()
    for holder in partition.leader.executors.dealer.holders[::-1] * 3:
        assert partition.submit(watcher=holder.profile).executor == holder.connection
        partition.run(0.1, answering=True)


def test_chats_that_all_arrive_in_one_process_are_still_spread():
    partition = three_executors()
    own = partition.leader.executors.dealer.holders[0]
    counts = Counter(partition.submit(watcher=own.profile).executor for _ in range(180))
    assert 60 < counts[own.connection] < 80 and min(counts.values()) > 45


def test_conversations_spread_evenly_over_their_homes():
    placer, random = three_executors().leader.executors.placer, Random(1)
    homes = Counter(placer.next_in_turn(random.getrandbits(32) + 1) for _ in range(3000))
    assert 900 < min(homes.values()) <= max(homes.values()) < 1100


def test_tenants_do_not_share_a_key():
    partition, homes = three_executors(), set()
    for tenant in range(20):
        homes.add(partition.submit(**keyed(1, 1), tenant=str(tenant)).executor)
        partition.run(0.1, answering=True)
    assert len(homes) == 3


def test_one_hot_prefix_overloads_no_executor():
    partition = three_executors()
    counts = Counter(partition.submit(**keyed(1, 1)).executor for _ in range(180))
    assert max(counts.values()) < 80


def test_an_open_job_returns_to_its_executor_though_another_is_emptier():
    partition = three_executors()
    opened = replace(partition.record(open=True), open_steps=1)
    job = partition.leader.offer(partition.now, 0, opened)
    first = job.executor
    for turn in range(1, 5):
        partition.run(0.3, answering=True)
        assert job.executor is None
        for _ in range(3 * turn + 1):
            partition.submit()
        body = pack_steps((StepRequest(),))
        record = Appended(job.record.key_hash, job.nonce, turn, 1, False, body)
        assert partition.leader.append(partition.now, job, record)
        partition.pump()
        assert job.executor == first
