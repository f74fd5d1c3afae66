"""What an executor has found out about a job outlasts the leader that it first told."""

import pytest
from support.scripted_partition import ScriptedPartition

from keelhaul.jobs.ledger import setbacks
from keelhaul.routing.interface import Failure, Fault


@pytest.fixture
def partition():
    scripted = ScriptedPartition()
    yield scripted
    assert not scripted.bugs


def fail_attempts(partition, executor):
    for attempt in list(executor.attempts):
        executor.failed(partition.now, attempt, Failure(Fault.UNUSABLE, "filtered"))
    partition.run(0.1)


def lose_leader_and_notices(partition, executor):
    del partition.stalled[partition.connection(executor)]
    partition.resign()
    partition.elect()


@pytest.mark.parametrize("committed_steps", [0, 1])
def test_a_failure_that_its_leader_never_heard_fails_the_job(partition, committed_steps):
    executor = partition.add_executor()
    job = partition.submit(steps=2)
    if committed_steps:
        partition.answer(executor)
    partition.stall_notices(executor)
    while executor.runs:
        fail_attempts(partition, executor)
    assert not executor.is_idle and not partition.state(job).ended
    sent = len(partition.sent)
    lose_leader_and_notices(partition, executor)
    partition.run(3, answering=True)
    assert partition.state(job).status == "failed" and len(partition.sent) == sent
    assert executor.is_idle


def test_an_executor_keeps_a_failure_until_it_is_committed(partition, monkeypatch):
    executor = partition.add_executor()
    job = partition.submit()
    with monkeypatch.context() as patch:
        patch.setattr(type(partition.replica), "propose", lambda *_: None)
        while executor.runs:
            fail_attempts(partition, executor)
    assert job.ending
    partition.resign()
    partition.elect()
    partition.run(3, answering=True)
    assert partition.state(job).status == "failed"


def test_a_failed_attempt_is_counted_under_the_next_leader(partition):
    executor = partition.add_executor()
    job = partition.submit()
    partition.stall_notices(executor)
    fail_attempts(partition, executor)
    lose_leader_and_notices(partition, executor)
    assert setbacks(partition.replica.shards[0].ledger.live[job.record.key_hash])[0].failures == 1
