"""A step gives up only on evidence about itself, and a sound job's steps start together."""

import pytest
from support.scripted_partition import ScriptedPartition, pool
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.routing.interface import Failure, Fault

BROKEN = Failure(Fault.BROKEN, "HTTP 500", 500)


def wide_job(items):
    partition = ScriptedPartition(pool((16, 4)))
    executor = partition.add_executor()
    step = StepRequest(for_each=ForEach(items=tuple(range(items))), needs=())
    return partition, executor, partition.submit(step=step)


def run_beside(partition, broken, seconds):
    for _ in range(10 * seconds):
        for executor in partition.executors.values():
            for attempt in list(executor.attempts):
                if attempt.server in broken:
                    executor.failed(partition.now, attempt, BROKEN)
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
