"""A leader and its executors, through changes of either."""

from collections import Counter

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.admission.load import LoadSignal
from keelhaul.jobs.packing import pack_request
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.leader.job import JobStage
from keelhaul.leader.protocol import Assign, Offer
from keelhaul.routing.interface import Failure, Fault, Refusal, Search, Stem


@pytest.fixture
def partition():
    scripted = ScriptedPartition()
    yield scripted
    assert not scripted.bugs


def outputs(partition, job):
    return [result.output for result in partition.state(job).progress.results]


def test_a_time_out_names_the_leaders_obstacle_only_for_a_job_that_never_got_a_slot():
    """B161."""
    partition = ScriptedPartition(pool((1, 1)))
    partition.leader.find_obstacle = lambda history: "No money."
    partition.add_executor()
    jobs = []
    for timeout_s in 6, 4:
        body = pack_request(JobRequest("Why?", (StepRequest(),), timeout_s=timeout_s))
        record = replace(partition.record(), body=body, timeout_s=timeout_s)
        jobs.append(partition.leader.offer(partition.now, 0, record))
        partition.run(0.2)
    for _ in range(8):
        partition.sent[0].first_heard_at = partition.sent[0].last_heard_at = partition.now
        partition.run(1)
    assert [partition.state(job).error.message for job in jobs] == [
        "The job did not end within 6 s.",
        "The job did not end within 4 s. No money.",
    ]


@pytest.mark.parametrize("ends", ["before", "between", "after"])
def test_a_running_step_survives_a_change_of_leader(partition, ends):
    executor = partition.add_executor()
    job = partition.submit(steps=2)
    for moment, change in (
        ("before", partition.resign),
        ("between", partition.elect),
        ("after", int),
    ):
        if moment == ends:
            partition.answer(executor, "first", pump=False)
        change()
    partition.pump()
    partition.answer(executor, "second")
    assert outputs(partition, job) == ["first", "second"]
    assert len(partition.sent) == 2
    assert not executor.runs and not partition.leader.jobs


def test_an_output_committed_just_before_an_election_is_known_for_its_makers(partition):
    executor = partition.add_executor()
    job = partition.submit(steps=2)
    partition.answer(executor, "first", pump=False)
    executor.take_requests(partition.now)
    partition.leader.receive(partition.now, job.executor, executor.take_notices())
    partition.resign()
    assert outputs(partition, job) == ["first"] and executor.runs[job.record.key_hash].pending
    partition.elect()
    assert [result.output for result in partition.sent[-1].task.results] == ["first"]
    assert partition.sent[-1].task is partition.sent[0].task


def test_a_paused_executors_output_is_never_built_on_once_another_has_won(partition):
    slow = partition.add_executor()
    job = partition.submit(steps=2)
    other = partition.add_executor()
    partition.pause(slow)
    partition.run(3)
    partition.answer(other, "winner")
    partition.answer(slow, "loser", pump=False)
    partition.resume(slow)
    partition.run(1, answering=True)
    assert outputs(partition, job) == ["winner", "Because."]
    assert not slow.runs
    assert {r.output for attempt in partition.sent for r in attempt.task.results[:1]} == {"winner"}


def test_a_dead_executors_jobs_and_slots_go_to_another_and_the_rest_run_on(partition):
    first, second = partition.add_executor(), partition.add_executor()
    jobs = [partition.submit() for _ in range(8)]
    assert len(first.attempts) == len(second.attempts) == 4
    running = list(second.attempts)
    partition.kill(first)
    assert list(second.attempts)[:4] == running and len(second.attempts) == 8
    assert sum(second.assignment.hold.slots.values()) == 16
    partition.answer(second)
    assert {partition.state(job).status for job in jobs} == {"completed"}


def test_an_offer_that_a_paused_executor_sits_on_goes_to_another(partition):
    paused, other = partition.add_executor(), partition.add_executor()
    partition.pause(paused)
    partition.run(0.8)
    jobs = [partition.submit() for _ in range(2)]
    assert JobStage.OFFERED in [job.stage for job in jobs]
    partition.run(0.6)
    assert [job.stage for job in jobs] == [JobStage.ACCEPTED] * 2
    partition.resume(paused)
    assert (len(paused.runs), len(other.runs)) == (0, 2)


def test_an_executor_is_asked_only_when_it_is_full_or_has_lately_refused(partition):
    executor = partition.add_executor()
    partition.pause(executor)
    assert [partition.submit().stage for _ in range(17)] == [JobStage.ACCEPTED] * 16 + [
        JobStage.OFFERED
    ]
    partition.resume(executor)
    partition.run(1, answering=True)
    executor.router.admit = lambda now, task: Refusal("No.", 1.0)
    jobs = [partition.submit() for _ in range(3)]
    assert [job.stage for job in jobs] == [JobStage.ACCEPTED, JobStage.REFUSED, JobStage.REFUSED]
    partition.answer(executor)
    assert partition.state(jobs[0]).status == "completed"


def test_a_draining_executor_finishes_its_steps_and_no_slot_is_used_twice(partition):
    leaving = partition.add_executor()
    jobs = [partition.submit(steps=2, deadline_s=9999) for _ in range(20)]
    staying = partition.add_executor()
    leaving.drain(partition.now)
    partition.run(0.5)
    assert (len(leaving.runs), len(leaving.attempts)) == (16, 16)
    assert (len(staying.runs), len(staying.attempts)) == (4, 0)
    partition.answer(leaving)
    partition.run(0.3)
    assert leaving.is_idle and not leaving.runs
    assert max(Counter(attempt.server for attempt in staying.attempts).values()) == 4
    partition.run(1, answering=True)
    assert {partition.state(job).status for job in jobs} == {"completed"}
    assert len(partition.sent) == 40


def test_slots_that_a_draining_executor_fills_stay_taken_through_a_change_of_leader(partition):
    leaving = partition.add_executor()
    for _ in range(20):
        partition.submit(deadline_s=9999)
    staying = partition.add_executor()
    leaving.drain(partition.now)
    partition.run(0.5)
    partition.resign()
    partition.stall_notices(leaving)
    partition.elect()
    partition.run(0.3)
    assert (len(leaving.attempts), len(staying.attempts)) == (16, 0)
    partition.deliver_notices(leaving)
    partition.answer(leaving)
    partition.run(0.3)
    assert len(staying.attempts) == 4


def test_the_only_executor_keeps_its_jobs_while_it_drains(partition):
    executor = partition.add_executor()
    job = partition.submit(steps=3)
    executor.drain(partition.now)
    partition.run(1, answering=True)
    assert partition.state(job).status == "completed"


def test_nodes_run_no_jobs_once_there_are_enough_runners(partition):
    node = partition.add_executor(is_runner=False)
    assert node.assignment.hold.slots
    runner = partition.add_executor()
    for _ in range(5):
        partition.submit()
    assert (node.assignment.hold.slots, len(node.runs), len(runner.runs)) == ({}, 0, 5)


def test_a_small_pool_has_a_router_for_each_eight_slots(partition):
    nodes = [partition.add_executor(is_runner=False) for _ in range(3)]
    assert [sum(node.assignment.hold.slots.values()) for node in nodes] == [8, 8, 0]


def test_a_reload_restarts_no_step(partition):
    executors = [partition.add_executor() for _ in range(2)]
    for _ in range(16):
        partition.submit()
    partition.models = pool((5, 4))
    partition.leader.executors.configure(partition.models)
    for executor in executors:
        executor.configure(partition.now, partition.models)
    partition.run(1)
    assert [attempt for e in executors for attempt in e.attempts] == [
        attempt
        for e in executors
        for attempt in partition.sent
        if attempt.task.run.key_hash in e.runs
    ]
    assert [sum(e.assignment.hold.slots.values()) for e in executors] == [12, 8]


def test_a_cancelled_jobs_request_is_closed(partition):
    executor = partition.add_executor()
    job = partition.submit()
    partition.leader.fail(partition.now, job, "cancelled", "No.")
    partition.pump()
    assert not executor.attempts and not executor.runs


def test_a_time_out_says_what_held_the_job_up(partition):
    executor = partition.add_executor()
    job = partition.submit(timeout_s=2)
    (attempt,) = executor.attempts
    executor.failed(partition.now, attempt, Failure(Fault.OVERLOADED, "The quota is spent."))
    partition.run(3)
    assert partition.state(job).error.message.endswith("2 s. Model m0 said: The quota is spent.")


def test_inherited_patient_jobs_neither_count_as_lag_nor_delay_urgent_ones(partition):
    first = partition.add_executor()
    for _ in range(600):
        partition.submit(deadline_s=30_000, timeout_s=30_000)
    assert len(first.runs) == 600
    histories = partition.replica.shards[0].ledger.live.values()
    second = partition.add_executor()
    partition.kill(first)
    for history in histories:
        second._inherit(partition.now, second.attachments[0], Assign(history, partition.now, 0))
    assert second.ready.lag(partition.now + 60) == 0
    urgent = partition.record(deadline_s=20)
    second.receive(partition.now, "node", [Offer(urgent, is_binding=True)])
    assert second.ready.pop().run.key_hash == urgent.key_hash


def test_waiting_jobs_spread_to_a_new_executor_and_new_ones_go_to_both(partition):
    first = partition.add_executor()
    for _ in range(600):
        partition.submit(deadline_s=30_000, timeout_s=30_000)
    second = partition.add_executor()
    partition.run(2)
    assert 250 < len(second.runs) < 350
    before = len(first.runs)
    for _ in range(40):
        partition.submit(deadline_s=30_000, timeout_s=30_000)
    assert 12 < len(first.runs) - before < 28


def test_an_executor_with_cpu_to_spare_economizes_while_its_leader_refuses_jobs(partition):
    executor, told = partition.add_executor(), []
    executor.router.economize = told.append
    for is_refusing in True, False:
        partition.leader.executors.economize(is_refusing)
        partition.pump()
        executor.note_load(LoadSignal())
    assert told == [True, False]


def test_one_refusing_leader_of_four_does_not_cost_the_whole_pool_its_second_drafts(partition):
    executor, told = partition.add_executor(), []
    executor.router.economize = told.append
    for refusing in range(4):
        for number in range(4):
            executor.attachments[number].economizes = number < refusing
        executor.note_load(LoadSignal())
    assert told == [False, False, True, True]


def test_a_job_is_overdue_under_any_leader_unless_it_waits_for_its_client(partition):
    executor = partition.add_executor()
    partition.submit(deadline_s=1, timeout_s=600, open=True)
    partition.answer(executor)
    partition.submit(deadline_s=1, timeout_s=600)
    partition.submit(deadline_s=100, timeout_s=600)
    partition.run(3)
    assert partition.leader.count_overdue(partition.now, 60) == 1
    partition.resign()
    partition.elect()
    assert partition.leader.count_overdue(partition.now, 60) == 1
    assert partition.leader.count_overdue(partition.now + 60, 60) == 0


def test_a_search_for_a_server_includes_a_holder_that_is_slow_to_answer():
    partition = ScriptedPartition(pool((8, 16)))
    executors = [partition.add_executor() for _ in range(2)]
    partition.run(3)
    job = partition.submit()
    first, slow = sorted(executors, key=lambda executor: not executor.runs)
    partition.delay_orders(slow)
    partition.leader.executors.attached[partition.connection(slow)].is_suspect = True
    stems = {0: Stem("So far", "m0", search=Search())}
    first.hand_over(partition.now, first.runs[job.record.key_hash], stems)
    partition.pump()
    (order,) = partition.late[partition.connection(slow)]
    assert job.executor == partition.connection(slow) and not order.stems[0].search.is_over


@pytest.mark.parametrize("do_servers_move", [False, True])
def test_a_search_returns_to_a_holder_only_if_it_has_other_servers_since(do_servers_move):
    def give_up(executor, search):
        stems = {0: Stem("So far", "m0", search=search)}
        executor.hand_over(partition.now, executor.runs[job.record.key_hash], stems)
        partition.pump()

    partition = ScriptedPartition(pool((8, 16)))
    executors = [partition.add_executor() for _ in range(2)]
    partition.run(3)
    job = partition.submit()
    first, second = sorted(executors, key=lambda executor: not executor.runs)
    give_up(first, Search())
    search = job_stem(second.runs[job.record.key_hash]).search
    if do_servers_move:
        partition.models = pool((12, 16))
        for each in executors:
            each.configure(partition.now, partition.models)
        partition.leader.executors.configure(partition.models)
        partition.pump()
    for each in executors:
        partition.delay_orders(each)
    give_up(second, search)
    assign = partition.late[job.executor][-1]
    assert assign.stems[0].search.is_over != do_servers_move


def job_stem(run):
    return run.stems.get(0) or run.branches[0].stem
