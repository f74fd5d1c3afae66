"""A chat's job is cancelled once no request waits for it."""

import pytest
from support.scripted_partition import ScriptedPartition

from keelhaul.consensus.outbox import HANDED_OVER
from keelhaul.leader.attendance import FIRST_ATTENDANT, LEASE_S

REPEAT = 77


@pytest.fixture
def partition():
    scripted = ScriptedPartition()
    scripted.add_executor()
    yield scripted
    assert not scripted.bugs


def attend(partition, job, seconds, attendant=FIRST_ATTENDANT):
    for _ in range(seconds):
        partition.leader.attend(partition.leader.find(job.record.key_hash), attendant, LEASE_S)
        partition.run(1)


def is_cancelled(partition, job):
    error = partition.state(job).error
    return error is not None and error.code == "cancelled"


@pytest.mark.parametrize("loses_leader", [False, True])
def test_a_chat_is_cancelled_soon_after_its_process_falls_silent(partition, loses_leader):
    chat, plain = partition.submit(attended=True), partition.submit()
    attend(partition, chat, 12)
    if loses_leader:
        partition.resign()
        partition.elect()
    partition.run(5)
    assert not is_cancelled(partition, chat)
    partition.run(3)
    assert is_cancelled(partition, chat) and not is_cancelled(partition, plain)
    (executor,) = partition.executors.values()
    assert list(executor.runs) == [plain.record.key_hash]


def test_so_is_one_whose_node_restarts_and_is_given_the_lead_back(partition):
    orphan, served = partition.submit(attended=True), partition.submit(attended=True)
    partition.run(0.5)
    for cause in "", HANDED_OVER:
        assert not is_cancelled(partition, orphan)
        partition.resign()
        partition.elect(cause)
        partition.run(1.6)
        attend(partition, served, 3)
    assert is_cancelled(partition, orphan) and not is_cancelled(partition, served)


@pytest.mark.parametrize("returns", [False, True])
def test_a_chat_is_only_suspended_at_first_if_some_process_has_fallen_silent(partition, returns):
    (holder,) = partition.executors.values()
    paused = partition.add_executor(is_runner=False)
    chat = partition.submit(attended=True)
    attend(partition, chat, 2)
    partition.pause(paused)
    partition.run(8)
    assert not holder.attempts and not partition.state(chat).ended
    partition.run(40)
    attend(partition, chat, int(returns))
    partition.run(25, answering=True)
    assert is_cancelled(partition, chat) != returns and partition.state(chat).ended


def test_a_chat_is_cancelled_if_its_process_never_heard_of_its_job(partition):
    chat = partition.submit(attended=True)
    partition.run(8)
    assert is_cancelled(partition, chat)


@pytest.mark.parametrize("is_repeat_first", [False, True])
def test_a_proxys_repeat_outlasts_the_try_that_hung_up(partition, is_repeat_first):
    chat = partition.submit(attended=True)
    attend(partition, chat, int(is_repeat_first), REPEAT)
    partition.leader.attend(chat, FIRST_ATTENDANT, 2.0)
    partition.run(1.5)
    attend(partition, chat, 10, REPEAT)
    assert not is_cancelled(partition, chat)
    partition.leader.attend(chat, REPEAT, 2.0)
    partition.run(2.7)
    assert is_cancelled(partition, chat)


def test_a_new_leader_lets_a_repeat_speak_before_it_cancels(partition):
    chat = partition.submit(attended=True)
    partition.resign()
    partition.elect()
    partition.leader.attend(partition.leader.find(chat.record.key_hash), FIRST_ATTENDANT, 0.0)
    partition.run(4)
    attend(partition, chat, 10, REPEAT)
    assert not is_cancelled(partition, chat)


def test_a_chat_that_was_let_go_runs_on_under_any_leader(partition):
    chat = partition.submit(attended=True)
    partition.leader.let_go(partition.now, chat)
    partition.run(8)
    partition.resign()
    partition.elect()
    partition.run(8)
    partition.run(1, answering=True)
    assert partition.state(chat).status == "completed"


def test_a_job_that_waits_for_its_client_needs_no_attendant(partition):
    chat = partition.submit(attended=True)
    chat.is_open, chat.total_steps = True, 1
    partition.run(20, answering=True)
    assert chat.is_waiting and not is_cancelled(partition, chat)


@pytest.mark.parametrize(("leaderless_s", "stops"), [(0, False), (1, False), (3, True)])
def test_a_cut_off_process_stops_the_step_of_a_chat_that_it_has_given_up(
    partition, leaderless_s, stops
):
    chat, other = partition.submit(attended=True), partition.submit(attended=True)
    (executor,) = partition.executors.values()
    partition.run(3)
    if leaderless_s:
        partition.resign()
        partition.run(leaderless_s)
    executor.give_up(partition.now, chat.record.key_hash)
    partition.pump()
    assert len(executor.attempts) == 2 - stops and other.record.key_hash in executor.runs
