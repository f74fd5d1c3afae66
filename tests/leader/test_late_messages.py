"""Orders and notices that cross on a slow link, or outlive the log that they came from."""

import copy
from collections import Counter, deque

import pytest
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.records import Failed
from keelhaul.leader.job import JobStage
from keelhaul.leader.protocol import Drop, Release
from keelhaul.routing.interface import Failure, Fault, Refusal


@pytest.fixture
def partition():
    scripted = ScriptedPartition(pool((1, 16)))
    yield scripted
    assert not scripted.bugs


def outputs(partition, job):
    return [result.output for result in partition.state(job).progress.results]


def move_away_and_back(partition, job, slow):
    """Another executor commits a step, while `slow` goes on with its own attempt at it."""
    other = partition.add_executor()
    partition.delay_orders(slow)
    partition.leader.receive(partition.now, job.executor, [Release(job.record.key_hash, job.nonce)])
    partition.leader.executors.attached[partition.connection(slow)].is_suspect = True
    partition.pump()
    partition.answer(other, "first")
    partition.kill(other)
    partition.run(0.6)
    assert job.executor == partition.connection(slow)


def test_a_discarded_attempts_failure_does_not_fail_its_job(partition):
    slow = partition.add_executor()
    job = partition.submit(steps=2)
    move_away_and_back(partition, job, slow)
    while slow.runs:
        for attempt in list(slow.attempts):
            slow.failed(partition.now, attempt, Failure(Fault.UNUSABLE, "filtered"))
        partition.run(0.1)
    partition.deliver_orders(slow)
    partition.run(1, answering=True)
    assert outputs(partition, job) == ["first", "Because."]


def test_an_old_refusal_of_a_job_that_was_offered_again_leaves_nothing_behind(partition):
    first, second = partition.add_executor(), partition.add_executor()
    for executor in first, second:
        executor._reporter.refused_at = partition.now
    partition.run(0.6)
    verdicts = {first: [Refusal("No.", 1.0)], second: [Refusal("No.", 1.0)]}
    for executor, left in verdicts.items():
        admit = executor.router.admit
        executor.router.admit = lambda *job, left=left, admit=admit: (
            left.pop() if left else admit(*job)
        )
        partition.delay_orders(executor)
    job = partition.submit()
    asked = partition.executors[job.executor]
    partition.run(0.6)
    while partition.executors[job.executor] is not asked:
        partition.run(0.1)
    for executor in first, second:
        partition.deliver_orders(executor)
    assert job.stage is JobStage.REFUSED
    assert not first.runs and not second.runs


def test_a_job_that_is_cancelled_as_its_executor_attaches_is_dropped(partition):
    executor = partition.add_executor()
    job = partition.submit()
    partition.resign()
    partition.stall_notices(executor)
    partition.elect()
    inherited = partition.leader.jobs[job.record.key_hash]
    partition.leader.fail(partition.now, inherited, "cancelled", "No.")
    partition.deliver_notices(executor)
    assert not executor.runs and not executor.attempts


def test_a_job_that_an_earlier_leaders_record_ends_is_dropped(partition):
    executor = partition.add_executor()
    job = partition.submit()
    partition.replica.propose(
        partition.now, 0, Failed(job.record.key_hash, "cancelled", "No.", job.nonce)
    )
    partition.pump()
    assert not executor.runs and not executor.attempts


@pytest.mark.parametrize("ends_before_it_hears", [False, True])
def test_nothing_is_built_on_a_step_that_a_restore_has_lost(partition, ends_before_it_hears):
    survivor = partition.add_executor()
    job = partition.submit(steps=2)
    backup = copy.deepcopy(partition.replica)
    partition.answer(survivor, "lost")
    (stale,) = survivor.attempts
    connection = partition.connection(survivor)
    survivor.disconnected(partition.now, "node")
    del partition.executors[connection]

    partition.replica = backup
    partition.elect()
    other = partition.add_executor()
    partition.run(1.2)
    partition.answer(other, "kept")
    partition.kill(other)
    partition.executors[connection] = survivor
    partition.delay_orders(survivor)
    partition.leader.executors.connected(connection)
    partition.pump()
    partition.deliver_orders(survivor, 1)
    assert Drop(job.record.key_hash, job.nonce) in partition.late[connection]
    partition.run(0.5)
    if ends_before_it_hears:
        partition.answer(survivor, "built on the lost one")
    partition.deliver_orders(survivor)
    assert stale not in survivor.attempts
    partition.run(1, answering=True)
    assert outputs(partition, job) == ["kept", "Because."]


def test_an_executor_whose_orders_are_late_loses_its_slots_until_they_are_on_time(partition):
    node = partition.add_executor(is_runner=False)
    runner = partition.add_executor()
    partition.run(1)
    assert not node.assignment.hold.slots
    partition.delay_orders(runner)
    job = partition.submit()
    partition.run(8, answering=True)
    assert partition.state(job).status == "completed"

    partition.run(8)
    late = partition.late[partition.connection(runner)]
    partition.deliver_orders(runner, len(late))
    partition.run(1)
    assert sum(node.assignment.hold.slots.values()) == 16
    partition.deliver_orders(runner)
    partition.run(1)
    assert sum(runner.assignment.hold.slots.values()) == 16


def run_at_a_distance(partition, seconds, round_trip_s, each_tick):
    """Every order reaches its executor this late."""
    counts = {executor: deque() for executor in partition.executors.values()}
    for executor in counts:
        partition.delay_orders(executor)
    for _ in range(round(10 * seconds)):
        partition.run(0.1)
        each_tick()
        for executor, queue in counts.items():
            queue.append(len(partition.late[partition.connection(executor)]) - sum(queue))
            if len(queue) > 10 * round_trip_s:
                partition.deliver_orders(executor, queue.popleft())


@pytest.mark.parametrize("round_trip_s", [0.6, 2.0])
@pytest.mark.parametrize("runners", [1, 2])
def test_distant_runners_judge_every_job_of_an_overload(partition, runners, round_trip_s):
    def submit():
        if partition.now < until:
            jobs.extend(partition.submit(deadline_s=5) for _ in range(3 * (partition.now > since)))

    for _ in range(runners):
        partition.add_executor()
    jobs, since, until = [], partition.now + 4, partition.now + 24
    run_at_a_distance(partition, 25 + round_trip_s, round_trip_s, submit)
    stages = Counter(job.stage for job in jobs)
    assert stages.keys() == {JobStage.ACCEPTED, JobStage.REFUSED}
    assert stages[JobStage.ACCEPTED] < 150


def test_of_two_runners_whose_outputs_take_9_s_to_cross_one_is_waited_for(partition):
    runners = partition.add_executor(), partition.add_executor()
    job, executors = partition.submit(), partition.leader.executors
    for _ in range(2):
        slow = partition.executors[job.executor]
        partition.stall_notices(slow)
        partition.answer(slow)
        for _ in range(90):
            now = partition.replica.waking_s
            executors.hear_link(now, partition.connection(slow), is_runner=True, is_arriving=True)
            partition.run(0.1)
        partition.deliver_notices(slow)
        partition.run(1)
    assert partition.state(job).status == "completed"
    assert len(partition.sent) == len(runners)


@pytest.mark.parametrize(("is_alive", "wait_s"), [(False, 1), (True, 5)])
def test_a_new_leader_waits_only_so_long_for_a_runner_that_claims_nothing(
    partition, is_alive, wait_s
):
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    partition.submit()
    partition.pause(runner)
    partition.elect()
    began_at, connection = partition.now, partition.connection(runner)
    while not node.runs and partition.now < began_at + 10:
        at = partition.replica.waking_s if is_alive else began_at - 1
        partition.leader.executors.hear_link(at, connection, is_runner=True, is_arriving=False)
        partition.run(0.1)
    assert partition.now - began_at == pytest.approx(wait_s, abs=0.3)
