"""A leader or an executor that returns from a pause or a cut disturbs no step that runs."""

import pytest
from support.scripted_partition import ScriptedPartition


@pytest.mark.parametrize("trouble", ["lost executor", "pause"])
def test_a_leader_in_doubt_hands_out_nothing_until_it_is_confirmed(monkeypatch, trouble):
    partition = ScriptedPartition()
    first = partition.add_executor()
    job = partition.submit()
    partition.add_executor()
    with monkeypatch.context() as no_majority:
        no_majority.setattr(partition.replica, "is_current", lambda shard, stamp: False)
        if trouble == "pause":
            partition.now += 1.2
            first._release(partition.now, first.runs[job.record.key_hash])
        else:
            partition.kill(first)
        partition.run(2)
        assert len(partition.sent) == 1
    partition.run(0.5)
    assert len(partition.sent) == 2


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_new_leader_prefers_the_later_of_two_hand_outs(has_finished):
    partition = ScriptedPartition()
    stale = partition.add_executor()
    job = partition.submit(live=True)
    partition.pause(stale)
    successor = partition.add_executor()
    partition.run(3)
    if has_finished:
        partition.answer(stale, "Stale.", pump=False)
        stale.take_requests(partition.now)
    partition.delay_orders(successor)
    partition.resign()
    partition.elect()
    partition.resume(stale)
    partition.deliver_orders(successor)
    partition.answer(stale, "Stale.")
    partition.run(0.5)
    partition.answer(successor, "Streamed.")
    assert partition.state(job).progress.results[0].output == "Streamed."
    assert len(partition.sent) == 2


def test_a_claim_that_comes_too_late_does_not_take_a_job_whose_text_is_being_read():
    partition = ScriptedPartition()
    first = partition.add_executor()
    job = partition.submit(live=True)
    partition.pause(first)
    late = partition.add_executor()
    partition.run(3)
    partition.pause(late)
    partition.resign()
    partition.elect()
    partition.resume(first)
    partition.run(6)
    partition.watch(partition.leader.jobs[job.record.key_hash])
    partition.resume(late)
    partition.run(0.5)
    assert first.attempts and not late.attempts
