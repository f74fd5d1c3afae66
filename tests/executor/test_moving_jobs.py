"""A job goes where it can run, with what is known of it and of its servers."""

import pytest
from msgspec.structs import replace
from support.open_bugs import open_bug
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs import kept
from keelhaul.jobs.ledger import setbacks
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.routing.interface import Completion, Failure, Fault, Probe, Send


@pytest.fixture
def partition():
    scripted = ScriptedPartition(pool((6, 4)))
    yield scripted
    assert not scripted.bugs


def test_a_job_whose_request_is_silent_leaves_an_executor_that_has_lost_its_slots(partition):
    node = partition.add_executor(is_runner=False)
    job = partition.submit()
    runner = partition.add_executor()
    partition.run(18)
    assert node.attempts, "it may only be thinking"
    partition.run(3)
    assert not node.runs and not node.attempts
    partition.answer(runner)
    assert partition.state(job).status == "completed"


@pytest.mark.parametrize("stops", [False, True])
def test_a_planned_stop_does_not_shorten_the_pause_that_an_only_slot_is_allowed(stops):
    partition = ScriptedPartition(pool((1, 1)))
    node = partition.add_executor(is_runner=False)
    partition.submit(deadline_s=600)
    (attempt,) = partition.sent
    attempt.first_heard_at = attempt.last_heard_at = began_at = partition.now
    if stops:
        node.drain(partition.now)
        partition.add_executor(is_runner=False)
    partition.run(began_at + 29.9 - partition.now)
    assert attempt in node.attempts


@pytest.mark.parametrize(
    "slots",
    [
        pytest.param(1, marks=open_bug("B174", "was closed before 120 s")),
        pytest.param(2, marks=pytest.mark.control),
    ],
)
def test_a_paused_request_stays_open_for_120_s_if_no_second_can_start(slots):
    partition = ScriptedPartition(pool((1, slots)))
    node = partition.add_executor(is_runner=False)
    for _ in range(slots):
        partition.submit(deadline_s=600)
    attempts = list(partition.sent)
    assert len(attempts) == slots
    for attempt in attempts:
        attempt.first_heard_at = attempt.last_heard_at = partition.now
    partition.run(119)
    assert all(each in node.attempts for each in attempts), "it was closed before 120 s"


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_runner_that_is_cut_off_from_one_model_leaves_its_slots_to_a_node(is_dead):
    partition = ScriptedPartition(pool((3, 4), (3, 4)))
    node, runner = partition.add_executor(is_runner=False), partition.add_executor()
    partition.cuts = {(runner, url) for url in partition.models[1].servers}
    partition.dead = set(partition.models[1].servers if is_dead else ())
    partition.run(15)
    assert (bool(node.assignment.hold.slots), bool(runner.assignment.hold.slots)) == (
        not is_dead,
        is_dead,
    )
    partition.cuts, partition.dead = set(), set()
    for _ in range(3 if is_dead else 0):
        partition.run(1)
        assert not node.assignment.hold.slots
    partition.run(10)
    assert runner.assignment.hold.slots and not node.assignment.hold.slots
    assert not partition.bugs


@pytest.mark.parametrize("priority", ["normal", "background"])
@pytest.mark.parametrize("shape", ["items", "branches"])
def test_a_graph_goes_on_beside_its_long_step_when_a_runner_joins(partition, shape, priority):
    node = partition.add_executor(is_runner=False)
    if shape == "items":
        step = StepRequest(for_each=ForEach(items=tuple(range(60))), needs=())
        record = partition.record(step=step, priority=priority)
    else:
        record = partition.record(steps=32, step=StepRequest(needs=()), priority=priority)
    record = replace(
        record,
        may_be_wide=True,
        is_background=priority == "background",
        timeout_s=600,
        deadline_s=600,
    )
    job = partition.leader.offer(partition.now, 0, record)
    partition.run(1)
    long = partition.sent[0]
    runner = partition.add_executor()
    for _ in range(50):
        long.first_heard_at = long.last_heard_at = partition.now
        for attempt in set(node.attempts) - {long}:
            node.finished(partition.now, attempt, Completion("Because.", "stop", 3))
        partition.run(0.1)
    assert list(node.attempts) == [long] and len(long.task.run.branches) == 1
    partition.submit()
    assert len(runner.runs) == 1
    partition.run(1, answering=True)
    assert partition.state(job).status == "completed" and not node.assignment.hold.slots


@pytest.mark.parametrize("priority", ["normal", "background"])
@pytest.mark.parametrize(("jobs", "moves"), [(6, False), (20, True)])
def test_an_executor_keeps_no_slots_for_a_graph_that_new_jobs_need(
    partition, priority, jobs, moves
):
    node = partition.add_executor(is_runner=False)
    step = StepRequest(for_each=ForEach(items=tuple(range(500))))
    record = partition.record(step=step, priority=priority, deadline_s=3000)
    record = replace(record, may_be_wide=True, is_background=priority == "background")
    partition.leader.offer(partition.now, 0, record)
    partition.run(1)
    runner = partition.add_executor()
    for _ in range(jobs):
        partition.submit(tenant="another", deadline_s=3000)
    for _ in range(3):
        partition.run(1)
        partition.answer(node)
    assert sum(attempt.task.run.tenant == "another" for attempt in runner.attempts) >= min(jobs, 12)
    assert bool(node.runs) != moves


@pytest.mark.parametrize("runners", [1, 2])
@pytest.mark.parametrize(
    ("jobs", "after_s", "moves"),
    [
        (12, 2, False),
        (16, 0, True),
        (16, 2, True),
        (12, 0, False),
    ],
)
def test_a_graph_leaves_idle_no_slots_of_a_model_that_it_does_not_use(
    runners, jobs, after_s, moves
):
    partition = ScriptedPartition(pool((1, 16), (1, 16)))
    node = partition.add_executor(is_runner=False)
    step = StepRequest(for_each=ForEach(items=tuple(range(500))), models=("m0",))
    record = replace(partition.record(step=step, deadline_s=3000), may_be_wide=True)
    partition.leader.offer(partition.now, 0, record)
    partition.run(1)
    holders = [partition.add_executor() for _ in range(runners)]
    partition.run(after_s)
    for _ in range(jobs):
        partition.submit(step=StepRequest(models=("m1",)), deadline_s=3000)
    for _ in range(4):
        partition.run(1)
        partition.answer(node)
    assert sum(attempt.model == "m1" for each in holders for attempt in each.attempts) == jobs
    assert bool(node.runs) != moves, "the graph stayed" if node.runs else "the graph moved"


@open_bug("J82", "its items wait beside an idle pool")
def test_a_graph_goes_on_beside_its_long_step_when_its_executor_stops(partition):
    node, other = [partition.add_executor(is_runner=False) for _ in range(2)]
    step = StepRequest(for_each=ForEach(items=tuple(range(60))))
    record = replace(partition.record(step=step, deadline_s=600), may_be_wide=True)
    partition.leader.offer(partition.now, 0, record)
    partition.run(1)
    long = partition.sent[0]
    node.drain(partition.now)
    for _ in range(100):
        long.first_heard_at = long.last_heard_at = partition.now
        for executor in node, other:
            for attempt in set(executor.attempts) - {long}:
                executor.finished(partition.now, attempt, Completion("Because.", "stop", 3))
        partition.run(0.1)
    assert len(partition.sent) >= 60, "its items wait beside an idle pool"


def test_a_step_waits_for_the_servers_that_other_executors_hold():
    partition = ScriptedPartition(pool((6, 2)))
    executors = [partition.add_executor() for _ in range(3)]
    job = partition.submit(deadline_s=600)
    for _ in range(30):
        # Attempts take a second, and the leader half of one to hear of a failure.
        partition.run(0.5)
        for executor in executors:
            partition.stall_notices(executor)
            for attempt in list(executor.attempts):
                executor.failed(partition.now, attempt, Failure(Fault.UNUSABLE, "No JSON."))
        partition.run(0.5)
        for executor in executors:
            partition.deliver_notices(executor)
    assert partition.state(job).status == "failed"
    assert {attempt.server for attempt in partition.sent} == set(partition.models[0].servers)


def test_a_live_step_that_began_slowly_is_not_moved_with_its_slots(partition):
    node = partition.add_executor(is_runner=False)
    job = partition.submit(live=True)
    partition.run(14)
    slow = partition.sent[0]
    assert slow.stalled
    partition.watch(job)
    partition.pump()
    slow.first_heard_at = slow.last_heard_at = partition.now
    node.drafted(slow, 0, "Be")
    partition.add_executor()
    partition.run(30)
    assert list(node.attempts) == [slow]


def test_a_live_step_streams_from_the_attempt_that_replaces_a_silent_one(partition):
    executor = partition.add_executor()
    job = partition.submit(live=True)
    while len(partition.sent) < 2:
        partition.watch(job)
        partition.run(1)
    silent, second = partition.sent
    for attempt, text in (second, "Be"), (silent, "Late"):
        executor.drafted(attempt, 0, text)
        partition.pump()
    assert [piece[4] for piece in executor.attachments[0].drafts.pop().pieces] == ["Be"]


def test_the_servers_that_a_step_has_crashed_still_count_on_the_next_executor(partition):
    def crash_next(executor):
        for _ in range(50):
            partition.run(0 if executor.attempts else 0.1)
        (attempt,) = executor.attempts
        partition.dead.add(attempt.server)
        executor.failed(partition.now, attempt, Failure(Fault.DISCONNECTED, "reset"))
        partition.run(0.2)

    first, job = partition.add_executor(), partition.submit()
    for _ in range(3):
        crash_next(first)
    assert (
        len(setbacks(partition.replica.shards[0].ledger.live[job.record.key_hash])[0].crashes) == 3
    )
    partition.kill(first)
    crash_next(partition.add_executor())
    assert "4 servers crashed" in partition.state(job).error.message


def test_a_server_is_not_shown_as_up_until_its_holder_has_heard_from_it(partition):
    def states(executor):
        return {load.state for load in executor.router.server_loads(partition.now)}

    node = partition.add_executor(is_runner=False)
    partition.submit()
    partition.run(1)
    assert states(node) == {"up"}
    partition.frozen |= set(partition.models[0].servers[1:]) | {partition.sent[0].server}
    runner = partition.add_executor()
    runner.probed(partition.now, Probe("m0", "http://m0-0"), True)
    partition.run(1)
    shown = {load.url: load.state for load in runner.router.server_loads(partition.now)}
    assert {shown[url] for url in partition.frozen} == {"unknown"}
    partition.dead, partition.frozen = partition.frozen, set()
    partition.run(8)
    for executor in node, runner:
        loads = executor.router.server_loads(partition.now)
        assert all(load.state == "down" for load in loads if load.url in partition.dead)


@pytest.mark.parametrize("trouble", ["rejected", "unusable", "too large", "cut"])
def test_a_job_that_moves_after_each_failure_makes_the_attempts_that_it_would_have_made(trouble):
    def failure(attempt):
        if trouble == "too large":
            return Failure(Fault.CONTEXT, "too long") if attempt.max_tokens > 1000 else None
        if trouble == "cut":
            cut = Failure(Fault.CONTEXT, "cut", cut_tokens=attempt.max_tokens)
            return cut if attempt.max_tokens < 32_000 else None
        fault = Fault.REJECTED if trouble == "rejected" else Fault.UNUSABLE
        return None if attempt.model == "m0" else Failure(fault, "no")

    def attempts(*, moves):
        partition = ScriptedPartition(pool((1, 4), (2, 4)))
        executor, job = partition.add_executor(), partition.submit(deadline_s=600)
        for _ in range(40):
            partition.run(1)
            for attempt in list(executor.attempts)[:1]:
                if (failed := failure(attempt)) is None:
                    partition.answer(executor)
                    return partition.state(job).progress.results[0].attempts
                executor.failed(partition.now, attempt, failed)
                partition.pump()
                if moves:
                    partition.kill(executor)
                    partition.elect()
                    executor = partition.add_executor()
        pytest.fail(f"The job is {partition.state(job).status}.")

    assert 1 < attempts(moves=True) == attempts(moves=False)


@pytest.mark.parametrize("first", ["an output", "a tick"])
def test_a_paused_executor_reads_its_orders_before_it_starts_anything(partition, first):
    partition.add_executor(is_runner=False)
    runner = partition.add_executor()
    for _ in range(60):
        partition.submit(deadline_s=3000)
    partition.run(1)
    partition.pause(runner)
    partition.run(30)
    if first == "a tick":
        runner.tick(partition.now)
    partition.answer(runner, pump=False)
    assert not [each for each in runner.take_requests(partition.now) if isinstance(each, Send)]


def test_an_executor_whose_every_tick_is_late_still_starts_steps(partition):
    executor = partition.add_executor()
    executor.tick(partition.now + 2)
    job = partition.submit()
    for late_s in range(4, 12, 2):
        executor.tick(partition.now + late_s)
        partition.pump()
    partition.answer(executor)
    assert partition.state(job).status == "completed"


@pytest.mark.parametrize("rest", ["throttled", "degraded"])
def test_a_server_is_still_left_alone_after_its_slots_have_moved(partition, rest):
    partition.add_executor(is_runner=False)
    runner = partition.add_executor()
    partition.submit()
    (attempt,) = partition.sent
    if rest == "throttled":
        runner.failed(partition.now, attempt, Failure(Fault.OVERLOADED, "429", retry_after_s=60))
    else:
        attempt.host.degrade(partition.now + 60)
    partition.run(2, answering=True)
    partition.kill(runner)
    partition.sent.clear()

    def is_used():
        for _ in range(24):
            partition.submit()
        partition.run(5, answering=True)
        return attempt.server in {each.server for each in partition.sent}

    assert not is_used()
    partition.run(60)
    assert is_used()


def test_an_executor_with_no_slots_and_no_jobs_still_closes_a_silent_side_request():
    partition = ScriptedPartition(pool((2, 16), (2, 16)))
    node = partition.add_executor(is_runner=False)
    while not any(attempt.is_side for attempt in node.attempts):
        partition.answer(node)
        partition.submit()
    for attempt in [attempt for attempt in node.attempts if not attempt.is_side]:
        node.finished(partition.now, attempt, Completion("Because.", "stop", 3))
    partition.add_executor()
    assert node.attempts and not node.runs
    for _ in range(400):
        # Real ticks come a little late.
        partition.now += 0.003
        partition.run(0.1)
    assert not node.attempts


def test_one_tenants_ready_steps_do_not_all_go_before_anothers(partition):
    executor = partition.add_executor()
    for tenant in ["acme"] * 20 + ["birch"]:
        partition.submit(steps=2, tenant=tenant)
    partition.delay_orders(executor)
    partition.answer(executor)
    executor.receive(partition.now, "node", partition.late[partition.connection(executor)])
    assert {executor.ready.pop().run.tenant for _ in range(2)} == {"acme", "birch"}


def test_a_runner_that_starts_obeys_a_retry_after_that_a_node_was_sent():
    partition = ScriptedPartition(pool((1, 16)))
    node = partition.add_executor(is_runner=False)
    partition.submit()
    node.failed(partition.now, partition.sent[0], Failure(Fault.OVERLOADED, "429", 429, 60))
    for _ in range(20):
        partition.submit()
    partition.run(2)
    partition.add_executor()
    partition.run(5)
    assert len(partition.sent) == 1


def test_an_append_to_an_old_job_waits_behind_a_job_that_is_due_sooner():
    partition = ScriptedPartition(pool((1, 1)))
    partition.add_executor()
    record = replace(partition.record("Old.", open=True, deadline_s=60), open_steps=1)
    old = partition.leader.offer(partition.now, 0, record)
    partition.run(200, answering=True)
    partition.submit("Running.")
    partition.submit("Fresh.", deadline_s=50)
    more = Appended(record.key_hash, old.nonce, 1, 1, False, pack_steps((StepRequest(),)))
    assert partition.leader.append(partition.now, old, more)
    partition.pump()
    partition.run(0.5, answering=True)
    assert [attempt.task.request.input for attempt in partition.sent[-2:]] == ["Fresh.", "Old."]


def open_job(partition):
    record = replace(partition.record("In.", open=True, deadline_s=60), open_steps=1)
    job = partition.leader.offer(partition.now, 0, record)
    partition.run(1, answering=True)
    return job


def take_turn(partition, job):
    """Returns the step that it sent to a server."""
    job, steps = (
        partition.leader.find(job.record.key_hash),
        (StepRequest(output="Tool."), StepRequest()),
    )
    more = Appended(job.record.key_hash, job.nonce, job.total_steps, 2, False, pack_steps(steps))
    appended_at = partition.now
    assert partition.leader.append(appended_at, job, more)
    partition.run(3, answering=True)
    state, task = partition.state(job), partition.sent[-1].task
    assert state.waiting and task.progress.results == state.progress.results
    assert task.run.due_at == pytest.approx(appended_at + 60, abs=0.2)
    return task


def test_an_open_job_is_unpacked_only_once(partition):
    partition.add_executor()
    job = open_job(partition)
    run = partition.sent[0].task.run
    assert [take_turn(partition, job).run for _ in range(3)] == [run] * 3


@pytest.mark.parametrize("event", ["idle", "full", "election", "death"])
def test_an_open_job_goes_on_though_it_is_parked_no_more(partition, monkeypatch, event):
    monkeypatch.setattr(kept, "IDLE_S", 5 if event == "idle" else 300)
    monkeypatch.setattr(kept, "MOST_BYTES", 0 if event == "full" else 1 << 20)
    executor = partition.add_executor()
    job = open_job(partition)
    if event == "election":
        partition.elect()
    elif event == "death":
        partition.kill(executor)
        executor = partition.add_executor()
    partition.run(6)
    assert not executor.parked
    assert take_turn(partition, job).run is not partition.sent[0].task.run


def test_a_parked_jobs_text_goes_when_the_job_ends(partition):
    executor = partition.add_executor()
    job = open_job(partition)
    assert executor.parked
    partition.leader.fail(partition.now, job, "cancelled", "")
    partition.run(0.5)
    assert not executor.parked


@pytest.mark.parametrize("event", ["the holder stops", "the leader changes"])
def test_a_retry_after_is_obeyed_though_the_slots_move_in_its_first_moment(event):
    partition = ScriptedPartition(pool((1, 16)))
    holder = partition.add_executor(is_runner=False)
    other = partition.add_executor(is_runner=False)
    partition.submit()
    holder.failed(partition.now, partition.sent[0], Failure(Fault.OVERLOADED, "429", 429, 60))
    if event == "the holder stops":
        holder.drain(partition.now)
    else:
        partition.elect()
        partition.kill(holder)
    partition.run(5)
    assert other.runs and len(partition.sent) == 1


def test_a_retry_after_is_obeyed_by_every_holder_of_the_server():
    partition = ScriptedPartition(pool((1, 16)))
    holder, other = partition.add_executor(), partition.add_executor()
    while not holder.attempts:
        partition.answer(other)
        partition.submit()
    holder.failed(partition.now, partition.sent[-1], Failure(Fault.OVERLOADED, "429", 429, 60))
    partition.run(2)
    sent = len(partition.sent)
    for _ in range(8):
        partition.submit()
    partition.run(5)
    assert other.runs and len(partition.sent) == sent
