"""Background jobs at a leader, which keeps them out of memory and out of its accounts."""

import gc
import time
from random import Random

import msgspec
import pytest
from msgspec.structs import replace
from support.open_bugs import open_bug
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.admission.account import Account
from keelhaul.admission.controller import Controller, Storage
from keelhaul.consensus.limits import TICK_S
from keelhaul.gateway.naming import new_job_id
from keelhaul.jobs.ledger import LEAST_BACKGROUND_BYTES, Ledger
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.records import Accepted
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.leader.job import JobStage
from keelhaul.leader.protocol import Invite
from keelhaul.routing.interface import Failure, Fault


@pytest.fixture
def partition():
    scripted = ScriptedPartition(pool((1, 2), (1, 2)))
    yield scripted
    assert not scripted.bugs


def submit(partition, count=1, tenant="batch", step=None, text="Why?", **options):
    steps = (step or StepRequest(),) * 2
    request = JobRequest(text, steps, tenant=tenant, priority="background", **options)
    jobs = []
    for _ in range(count):
        key_hash = partition.record().key_hash
        record = Accepted(key_hash, new_job_id(key_hash), tenant, 0.0, pack_request(request))
        timeout_s, deadline_s = request.time_limits_s
        record = replace(record, timeout_s=timeout_s, deadline_s=deadline_s, is_background=True)
        jobs.append(partition.leader.offer(partition.now, 0, record))
    partition.pump()
    return jobs


def statuses(partition, jobs):
    return {partition.state(job).status for job in jobs}


def test_they_wait_with_no_executor_and_run_once_there_is_one(partition):
    jobs = submit(partition, 1100)
    assert {job.stage for job in jobs} == {JobStage.ACCEPTED}
    assert not partition.leader.jobs and not partition.leader.account.total_jobs
    executor = partition.add_executor()
    partition.run(2)
    assert 4 <= len(executor.runs) == len(partition.leader.jobs) < 50
    partition.run(70, answering=True)
    assert statuses(partition, jobs) == {"completed"}
    ledger = partition.replica.shards[0].ledger
    assert not (ledger.background_bytes or ledger.background_packed_bytes or partition.leader.jobs)
    assert not any(row.facts.is_reported for row in ledger.newest_row.values())


def test_a_new_leader_keeps_the_running_ones_and_finds_the_waiting_ones(partition):
    executor, jobs = partition.add_executor(), submit(partition, 100)
    partition.run(2)
    running = set(executor.attempts)
    partition.resign()
    partition.elect()
    partition.run(2)
    assert set(executor.attempts) == running
    partition.kill(executor)
    partition.add_executor()
    partition.run(15, answering=True)
    assert statuses(partition, jobs) == {"completed"}


@pytest.mark.parametrize("is_inherited", [False, True])
def test_a_waiting_one_times_out_on_time_or_is_cancelled(partition, is_inherited):
    (patient,), (cancelled,) = submit(partition), submit(partition)
    hurried = submit(partition, 500, timeout_s=5)
    if is_inherited:
        partition.resign()
        partition.elect()
    leader = partition.leader
    leader.fail(partition.now, leader.find(cancelled.record.key_hash), "cancelled", "")
    partition.run(4.8)
    assert statuses(partition, hurried) == {"accepted"}
    partition.run(3)
    assert {partition.state(job).error.code for job in hurried} == {"timed_out"}
    assert partition.state(cancelled).error.code == "cancelled"
    assert partition.state(patient).status == "accepted"


def test_a_tenants_few_jobs_do_not_wait_behind_anothers_many(partition):
    many, few = submit(partition, 1000), submit(partition, 5, tenant="other")
    partition.add_executor()
    partition.run(5, answering=True)
    assert statuses(partition, few) == {"completed"}
    assert partition.state(many[200]).status == "accepted"


def test_jobs_that_wait_for_a_busy_model_do_not_keep_others_from_an_idle_one(partition):
    executor = partition.add_executor()
    submit(partition, 100, step=StepRequest(min_model="m1"))
    submit(partition, 2, step=StepRequest(max_model="m0"))
    partition.run(20)
    assert sorted(attempt.model for attempt in executor.attempts) == ["m0", "m0", "m1", "m1"]


def test_a_late_process_slows_a_batch_down_before_it_refuses_it():
    controller, seen = Controller(Account()), []
    for late_s in 0.002, 0.02, 0.05:
        controller.observe(0.05, late_s)
        refusal = controller.background_refusal(Storage("", False, 0), 0, 0)
        seen.append((controller.background_delay_s > 0, refusal is not None))
    assert seen == [(False, False), (True, False), (True, True)]


def test_one_tenant_may_have_200_000_and_leaves_room_for_another(partition):
    submit(partition, 3)
    ledger = Ledger(partition.replica.shards[0].ledger.image(0))
    assert ledger.background_bytes == {"batch": 3 * LEAST_BACKGROUND_BYTES}
    refusal, storage = Controller(Account()).background_refusal, Storage("", False, 0)
    enough, too_many = 200_000 * LEAST_BACKGROUND_BYTES, 210_000 * LEAST_BACKGROUND_BYTES
    assert refusal(storage, enough, enough) is None
    assert refusal(storage, too_many, too_many) is not None
    assert refusal(storage, 0, too_many) is None
    assert refusal(Storage("The disk is full.", False, 0), 0, 0) is not None


def test_jobs_that_failed_on_a_model_that_is_out_do_not_keep_others_from_an_idle_one(partition):
    executor = partition.add_executor()
    submit(partition, 100, step=StepRequest(min_model="m1"))
    for _ in range(80):
        partition.run(0.1)
        for attempt in list(executor.attempts):
            executor.failed(partition.now, attempt, Failure(Fault.UNREACHABLE, "refused"))
    partition.dead.add("http://m1-0")
    for run in executor.runs.values():
        run.branches[0].failed_on.add("http://m1-0")
    others = submit(partition, tenant="other", step=StepRequest(max_model="m0"))
    partition.run(15)
    assert "m0" in [attempt.model for attempt in executor.attempts]
    assert statuses(partition, others) == {"accepted"}


def test_its_step_on_a_slot_that_has_moved_restarts_only_for_a_normal_job(partition):
    node = partition.add_executor(is_runner=False)
    submit(partition, 4)
    partition.run(2)
    running = list(node.attempts)
    runner = partition.add_executor()
    partition.run(2)
    assert len(running) == 4 and list(node.attempts) == running and not runner.attempts
    normal = partition.submit()
    partition.run(1)
    assert normal.record.key_hash in [attempt.task.run.key_hash for attempt in runner.attempts]


def test_a_batch_with_one_cut_off_times_out_at_over_ten_thousand_a_second(partition):
    jobs = submit(partition, 12_000, timeout_s=5)
    partition.run(4.9)
    assert statuses(partition, jobs[:: len(jobs) - 1]) == {"accepted"}
    partition.run(1.2)
    assert not partition.replica.shards[0].ledger.live


def test_a_traced_batch_times_out_a_part_at_a_time_and_leaves_nothing_counted(partition):
    submit(partition, 3000, timeout_s=5)
    seen, ledger = [], partition.replica.shards[0].ledger
    partition.leader.observe = lambda job, record: seen.append(record.code)
    partition.run(4.9)
    partition.now += 0.2
    for ended in 2400, 3000:
        partition.leader.tick(partition.now, 3600)
        partition.pump()
        assert seen == ["timed_out"] * ended
    assert not (ledger.live_bytes or ledger.background_bytes or ledger.background_packed_bytes)


def test_the_time_outs_of_a_batch_that_never_started_name_its_obstacle(partition):
    partition.leader.find_obstacle = lambda history: "No money."
    for _ in range(2):
        jobs = submit(partition, 1500, timeout_s=5)
        partition.run(7)
        messages = {partition.state(job).error.message for job in jobs}
        assert messages == {"The job did not end within 5 s. No money."}, "some name nothing"


# Not strict, since the clock follows the CPU time that the leaders use.
@pytest.mark.heavy
@pytest.mark.timeout(600)
@open_bug("J10", "s after their time-out", always=False)
def test_the_full_partitions_of_one_worker_time_out_within_ten_seconds(request):
    """Their logs and archives cost nothing here, so a real node is later."""
    # A node collects no garbage while its jobs explain its size.
    gc.disable()
    request.addfinalizer(gc.enable)
    partitions = [ScriptedPartition() for _ in range(4)]
    for each in partitions:
        for _ in range(64):
            submit(each, 4096, timeout_s=5)
        each.run(5)
    late_s = 0.0
    while any(each.replica.shards[0].ledger.live for each in partitions):
        assert late_s <= 10, f"jobs are unfinished {late_s:.1f} s after their time-out"
        began_s = time.process_time()
        for each in partitions:
            each.replica.tick(each.now)
            each.leader.tick(each.now, 3600)
            each.pump()
        late_s += (round_s := max(time.process_time() - began_s, TICK_S))
        for each in partitions:
            each.now += round_s


def test_a_batch_times_out_unadopted_and_a_request_that_meets_one_finds_it_ending(partition):
    jobs, leader = submit(partition, 10, timeout_s=5), partition.leader
    partition.run(4.9)
    partition.now += 0.2
    leader.tick(partition.now, 3600)
    assert not leader.jobs
    assert leader.find(jobs[0].record.key_hash).ending
    partition.pump()
    assert statuses(partition, jobs) == {"failed"} and not leader.jobs
    assert leader._counters.jobs_failed == {"timed_out": 10}
    assert (leader._counters.background_jobs_failed, leader.background_jobs_waiting) == (10, 0)
    ledger = partition.replica.shards[0].ledger
    assert not (ledger.live_bytes or ledger.background_bytes or ledger.background_packed_bytes)


def test_a_job_that_only_a_busy_model_can_do_keeps_its_attempts_for_it(partition):
    executor = partition.add_executor()
    jobs = submit(partition, 100)
    too_long = Failure(Fault.CONTEXT, "long", 400, context_tokens=100, prompt_tokens=5000)
    for _ in range(600):
        partition.run(0.1)
        for attempt in [each for each in executor.attempts if each.model == "m0"]:
            executor.failed(partition.now, attempt, too_long)
        for attempt in executor.attempts:
            attempt.last_heard_at = partition.now
    assert statuses(partition, jobs) == {"accepted"}


def test_jobs_that_wait_after_a_refusal_do_not_keep_others_from_the_server(partition):
    def run(seconds):
        for _ in range(10 * seconds):
            partition.run(0.1)
            for attempt in [
                each for each in executor.attempts if each.task.request.tenant == "batch"
            ]:
                executor.failed(partition.now, attempt, said[attempt.model])

    too_long = Failure(Fault.CONTEXT, "long", 400, context_tokens=100, prompt_tokens=5000)
    said = {"m0": too_long, "m1": Failure(Fault.OVERLOADED, "HTTP 503", 503)}
    executor = partition.add_executor()
    submit(partition, 200)
    run(10)
    submit(partition, tenant="other")
    run(15)
    assert "other" in [attempt.task.request.tenant for attempt in executor.attempts]


def test_a_batch_of_large_background_jobs_does_not_cut_off_a_runner_on_a_narrow_link():
    partition = ScriptedPartition(pool((1, 64)))
    runner = partition.add_executor()
    connection, credit = partition.connection(runner), 0
    partition.delay_orders(runner)
    for number in range(80):
        submit(partition, text=Random(number).randbytes(150_000).hex())
    while len(partition.sent) < 160 and partition.now < 60:
        partition.run(0.1, answering=True)
        # 10 Mbit/s.
        orders = partition.late[connection]
        credit = credit + 125_000 if orders else 0
        while orders and (size := len(msgspec.msgpack.encode(orders[0]))) <= credit:
            credit -= size
            assert not isinstance(orders[0], Invite)
            partition.deliver_orders(runner, 1)
            orders = partition.late[connection]
    assert len(partition.sent) == 160


@pytest.mark.parametrize("retry_after_s", [None, 20])
def test_one_tenants_jobs_that_always_get_429_do_not_keep_out_anothers(retry_after_s):
    def run(seconds):
        for _ in range(10 * seconds):
            partition.run(0.1)
            for attempt in [
                each for each in executor.attempts if each.task.request.tenant == "acme"
            ]:
                executor.failed(
                    partition.now,
                    attempt,
                    Failure(Fault.OVERLOADED, "too large", 429, retry_after_s),
                )
            partition.answer(executor)

    partition = ScriptedPartition(pool((1, 16)))
    executor = partition.add_executor()
    submit(partition, 1500, "acme")
    run(10)
    for _ in range(4):
        jobs = submit(partition, 20, "birch")
        run(10)
        assert statuses(partition, jobs) == {"completed"}
