"""A conversation's turns go to one executor, whose servers have its prompt cached."""

from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace
from support.lone_dealer import runners
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.admission.load import LoadSignal
from keelhaul.jobs.messages import Message
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import StepRequest
from keelhaul.leader.attached import Attached
from keelhaul.leader.homes import Homes
from keelhaul.leader.job import ACCEPTED, OFFERED
from keelhaul.leader.protocol import Load, Status

RULES = "Be helpful. " * 100


def chat(conversation, turn):
    opening = (Message("system", RULES), Message("user", f"Question {conversation}"))
    return {"messages": opening + (Message("assistant", "Yes."), Message("user", "Why?")) * turn}


def long_chat(conversation, turn):
    messages = chat(conversation, turn)["messages"]
    return {
        "text": "",
        "messages": (
            *messages[:2],
            Message("assistant", "Go on."),
            Message("user", RULES * 80),
            *messages[2:],
        ),
    }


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


def homes_of(holders):
    homes, random = Homes(holders), Random(1)
    return [next(homes.of(random.getrandbits(32) + 1)) for _ in range(4000)]


def test_conversations_spread_by_weight_and_only_those_that_must_move():
    holders = [Attached(0, profile, 0, Status(), 0.0) for profile in runners(4)]
    even, first = homes_of(holders), holders[0]
    assert all(900 < count < 1100 for count in Counter(even).values())
    first.load = Load(weight=1 / 3)
    for homes, kept in (homes_of(holders), range(340, 460)), (homes_of(holders[1:]), [0]):
        assert homes.count(first) in kept
        assert {old for old, new in zip(even, homes, strict=True) if old is not new} == {first}


def run_late(partition, executor, late_s, seconds, *, turns=False):
    load = LoadSignal()
    for tick in range(round(10 * seconds)):
        load.observe(late_s)
        executor.note_load(load)
        if turns and tick % 2:
            partition.submit(**long_chat(100 + tick, 1))
        partition.run(0.1, answering=True)


@pytest.mark.parametrize(("job", "place"), [(long_chat, "home"), (chat, "slow")])
def test_only_a_short_conversation_leaves_a_home_that_is_short_of_cpu(job, place):
    partition = three_executors()
    home = partition.submit(**job(1, 1)).executor
    run_late(partition, partition.executors[home], 0.1, 1)
    assert (partition.submit(**job(1, 2)).executor == home) == (place == "home")
    assert partition.counters.turns_placed == Counter(["home", place])


def test_a_long_conversation_waits_for_its_homes_verdict_but_not_for_ever():
    partition = three_executors()
    home = partition.submit(**long_chat(1, 1)).executor
    run_late(partition, partition.executors[home], 0.1, 1)
    partition.delay_orders(partition.executors[home])
    job = partition.submit(**long_chat(1, 2))
    partition.run(1.5)
    assert (job.executor, job.stage) == (home, OFFERED)
    partition.run(1)
    assert job.executor != home and job.stage is ACCEPTED


def test_a_turn_that_loses_its_executor_goes_where_the_next_turn_will():
    partition = three_executors()
    jobs = [partition.submit(**long_chat(number, 1)) for number in range(24)]
    partition.kill(partition.executors[jobs[0].executor])
    partition.run(0.5)
    places = [job.executor for job in jobs]
    partition.run(1, answering=True)
    assert [partition.submit(**long_chat(number, 2)).executor for number in range(24)] == places


@pytest.mark.parametrize(
    ("turns", "late_s", "do_move"), [(True, 0.1, False), (True, 0.2, True), (False, 0.1, True)]
)
def test_servers_with_long_conversations_leave_only_an_overwhelmed_holder(turns, late_s, do_move):
    partition = three_executors()
    slow, before = next(iter(partition.executors.values())), partition.counters.slots_moved
    run_late(partition, slow, late_s, 9, turns=turns)
    assert (partition.counters.slots_moved > before) == do_move
    assert (
        partition.leader.executors.attached[partition.connection(slow)].load.weight < 1
    ) == do_move


def test_a_new_dealer_leaves_uneven_shares_and_homes_as_they_were():
    def holds():
        return [(each.assignment.hold.slots, each.assignment.hold.weight) for each in executors]

    partition = three_executors()
    slow, *_ = executors = list(partition.executors.values())
    run_late(partition, slow, 0.1, 6)
    before = holds()
    assert before[0][1] < 1
    partition.resign()
    partition.elect()
    partition.run(2)
    assert partition.leader.executors.dealer.is_settled and holds() == before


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
