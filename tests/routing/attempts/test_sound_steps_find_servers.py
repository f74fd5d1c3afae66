"""A step gives up only on evidence about itself, and a sound job's steps start together."""

from collections import Counter

import pytest
from support.scripted_partition import ScriptedPartition, pool
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.routing.interface import Completion, Failure, Fault

BROKEN = Failure(Fault.BROKEN, "HTTP 500", 500)


def wide_job(items, models=None):
    partition = ScriptedPartition(models or pool((16, 4)))
    executor = partition.add_executor()
    step = StepRequest(for_each=ForEach(items=tuple(range(items))), needs=())
    return partition, executor, partition.submit(step=step)


def run_beside(partition, broken, seconds, failure=BROKEN):
    for _ in range(round(10 * seconds)):
        for executor in partition.executors.values():
            for attempt in list(executor.attempts):
                if attempt.server in broken:
                    executor.failed(partition.now, attempt, failure)
            partition.answer(executor)
        partition.run(0.1)


@pytest.mark.parametrize(("items", "servers"), [(3, 3), (12, 3), (13, 4), (64, 16)])
def test_items_all_start_at_once_on_as_few_servers_as_hold_them(items, servers):
    _, executor, _ = wide_job(items)
    sent = [attempt.server for attempt in executor.attempts if not attempt.is_side]
    assert (len(sent), len(set(sent))) == (items, servers)


@pytest.mark.parametrize("is_dead", [False, True], ids=["broken", "dead"])
@pytest.mark.parametrize(("items", "lost"), [(12, 1), (12, 3), (16, 4), (40, 9)])
def test_a_sound_wide_job_outlasts_the_loss_of_its_servers(items, lost, is_dead):
    partition, executor, job = wide_job(items)
    broken = sorted({attempt.server for attempt in executor.attempts})[:lost]
    partition.dead.update(broken if is_dead else ())
    run_beside(partition, broken, 10)
    assert partition.state(job).progress.is_complete and not partition.bugs


def test_a_lone_job_outlasts_the_failure_of_all_its_runners_servers():
    partition = ScriptedPartition(pool((12, 4)))
    executors = [partition.add_executor() for _ in range(4)]
    partition.run(3)
    job = partition.submit()
    broken = set(next(each for each in executors if each.runs).assignment.hold.slots)
    assert len(broken) < 12
    run_beside(partition, broken, 20)
    assert partition.state(job).progress.is_complete and not partition.bugs


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("fault", [Fault.BROKEN, Fault.DENIED])
def test_a_lone_job_finds_the_one_working_server_of_thirty(fault, seed):
    servers = ScriptedPool(models(30, names=("only",)), seed)
    for server in list(servers.servers.values())[1:]:
        server.fault = fault
    servers.submit()
    servers.run(40)
    assert (len(servers.completed), list(servers.messages.values())) == (1, [])


def test_a_job_that_all_its_runners_servers_reject_goes_to_others():
    partition = ScriptedPartition(pool((12, 4)))
    executors = [partition.add_executor() for _ in range(4)]
    partition.run(3)
    job = partition.submit()
    held = set(next(each for each in executors if each.runs).assignment.hold.slots)
    assert len(held) < 8
    run_beside(partition, held, 40, Failure(Fault.REJECTED, "HTTP 400", 400))
    assert partition.state(job).progress.is_complete, "other runners' servers would have taken it"


@pytest.mark.parametrize("fault", [Fault.REJECTED, Fault.UNUSABLE])
@pytest.mark.parametrize(("servers", "slots", "runners"), [(6, 4, 2), (8, 4, 4), (8, 1, 2)])
@pytest.mark.parametrize("sound", [0, 1])
def test_a_step_tries_each_server_whoever_holds_it(fault, servers, slots, runners, sound):
    partition = ScriptedPartition(pool((servers, slots)))
    executors = [partition.add_executor() for _ in range(runners)]
    partition.run(3)
    job = partition.submit()
    every = set(partition.models[0].servers)
    elsewhere = sorted(every - set(next(e for e in executors if e.runs).assignment.hold.slots))
    run_beside(partition, every - set(elsewhere[:sound]), 30, Failure(fault, "No."))
    assert partition.state(job).status == ("completed" if sound else "failed")
    assert len([each for each in partition.sent if not each.is_side]) <= 8 and not partition.bugs
    shares = [Counter(each.assignment.hold.slots) for each in executors]
    assert sum(shares, Counter()) == dict.fromkeys(every, slots)


def real(executor):
    return [attempt for attempt in executor.attempts if not attempt.is_side]


@pytest.mark.parametrize("items", [10, 12, 16])
@pytest.mark.parametrize("is_dead", [False, True], ids=["rejects", "dead"])
def test_a_wide_job_leaves_a_model_that_fails_it(items, is_dead):
    partition, executor, job = wide_job(items, pool((8, 2), (8, 2)))
    for attempt in set(executor.attempts) - set(real(executor)):
        executor.router.preempt(partition.now, attempt)
    servers = partition.models[1].servers
    assert len({attempt.server for attempt in real(executor)} & set(servers)) >= 5
    partition.dead.update(servers if is_dead else ())
    rejection = Failure(Fault.REJECTED, "Bad template", 400, is_in_stream=True)
    run_beside(partition, servers, 5, BROKEN if is_dead else rejection)
    assert partition.state(job).progress.is_complete and not partition.bugs


def run_beside_hung(partition, executor, is_hung, seconds):
    for _ in range(round(10 * seconds)):
        for attempt in list(executor.attempts):
            if not is_hung(attempt) and attempt in executor.attempts:
                attempt.first_heard_at = attempt.last_heard_at = partition.now
                executor.finished(partition.now, attempt, Completion("Fine.", "stop", 2))
        partition.run(0.1)


@pytest.mark.parametrize("items", [2, 12, 20, 36])
def test_a_wide_job_leaves_servers_that_all_hang(items):
    partition, executor, job = wide_job(items)
    hung = {attempt.server for attempt in executor.attempts}
    run_beside_hung(partition, executor, lambda attempt: attempt.server in hung, 30)
    assert partition.state(job).progress.is_complete and not partition.bugs


@pytest.mark.parametrize(("items", "most"), [(4, 5), (16, 5), (20, 6)])
def test_one_that_hangs_them_itself_costs_five_or_one_more_than_it_filled(items, most):
    partition, executor, _ = wide_job(items)
    run_beside_hung(partition, executor, lambda attempt: not attempt.is_control, 200)
    assert len({attempt.server for attempt in partition.sent if not attempt.is_control}) <= most


def rolling_restart(servers, items, gap_s):
    """Whether a job with no text yet completes, and whether it is blamed as a whole."""
    partition, executor, job = wide_job(items, pool((servers, 4)))
    footprint = real(executor)[0].footprint

    def is_reading(attempt):
        is_young = not attempt.is_control and partition.now - attempt.started_at < 14
        return is_young or attempt.server in partition.dead

    for server in partition.models[0].servers:
        partition.dead = {server}
        for _ in range(round(10 * gap_s)):
            for attempt in [each for each in executor.attempts if each.server == server]:
                executor.failed(partition.now, attempt, Failure(Fault.DISCONNECTED, "reset"))
            run_beside_hung(partition, executor, is_reading, 0.1)
    partition.dead = set()
    run_beside_hung(partition, executor, is_reading, 45)
    assert not partition.bugs and not executor.runs
    return partition.state(job).progress.is_complete, footprint.is_poison


RESTARTS = [
    (servers, items, gap_s)
    for servers, items in [(8, 12), (8, 24), (16, 24), (16, 40)]
    for gap_s in [0.6, 1.2, 2.0, 4.0]
]


@pytest.mark.parametrize("case", RESTARTS, ids=str)
def test_a_wide_job_with_no_text_yet_outlives_a_rolling_restart(case):
    is_complete, is_blamed = rolling_restart(*case)
    assert is_complete and not is_blamed


@pytest.mark.parametrize(("broken_s", "is_done"), [(1, True), (20, True), (400, False)])
def test_a_step_beside_a_busy_server_tries_the_broken_one_but_keeps_attempts(broken_s, is_done):
    partition = ScriptedPartition(pool((2, 1)))
    executor = partition.add_executor()
    partition.submit(timeout_s=900)
    (long,) = executor.attempts
    job = partition.submit(timeout_s=900)
    for second in range(broken_s + 30):
        long.first_heard_at, long.last_heard_at = long.started_at, partition.now
        for attempt in set(executor.attempts) - {long} if second < broken_s else ():
            executor.failed(partition.now, attempt, BROKEN)
        if second < broken_s:
            partition.run(1)
        else:
            run_beside_hung(partition, executor, lambda attempt: attempt is long, 1)
    assert partition.state(job).progress.is_complete == is_done
    partition.run(3, answering=True)
    assert partition.state(job).progress.is_complete and not partition.bugs


@pytest.mark.parametrize("servers", [1, 2])
def test_a_jobs_bad_items_leave_the_server_that_answered_it_in_service(servers):
    partition, executor, _ = wide_job(12, pool((servers, 16)))
    good, *bad = real(executor)
    run_beside_hung(partition, executor, lambda attempt: attempt is not good, 0.1)
    for attempt in bad:
        executor.failed(partition.now, attempt, BROKEN)
        assert good.host.state == "up"
