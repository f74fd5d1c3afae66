"""After an outage of all servers, a waiting step finds the one that works, whoever holds it."""

from random import Random

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.routing.interface import Completion, Failure, Fault

SERVERS = 6
OUT = Failure(Fault.OVERLOADED, "Loading.", 503)


def serve(partition, seconds, working):
    for _ in range(round(seconds / 0.1)):
        partition.run(0.1)
        for executor in partition.executors.values():
            for attempt in list(executor.attempts):
                if attempt.server == working:
                    attempt.first_heard_at = attempt.last_heard_at = partition.now
                    executor.finished(partition.now, attempt, Completion("Because.", "stop", 3))
                else:
                    executor.failed(partition.now, attempt, OUT)
    partition.pump()


@pytest.mark.parametrize("back", range(SERVERS))
@pytest.mark.parametrize(("runners", "slots", "jobs"), [(1, 2, 13), (3, 2, 13), (3, 2, 1)])
def test_a_waiting_step_finds_the_server_that_has_recovered(runners, slots, jobs, back):
    partition = ScriptedPartition(pool((SERVERS, slots)))
    for _ in range(runners):
        partition.add_executor()
    records = [replace(partition.record(deadline_s=600), timeout_s=600) for _ in range(jobs)]
    job, *others = [partition.leader.offer(partition.now, 0, record) for record in records]
    serve(partition, 6, None)
    for other in others:
        partition.leader.fail(partition.now, other, "cancelled", "")
    serve(partition, 5 * back, None)
    # That is one try for each server, at the longest back-off.
    serve(partition, 6 * SERVERS, partition.models[0].servers[back])
    assert partition.state(job).status == "completed" and not partition.bugs


@pytest.mark.parametrize("seed", [192, 367, 495, 595])
def test_it_also_tests_the_failing_servers_while_another_only_refuses_it(seed):
    partition = ScriptedPartition(pool((SERVERS, 2)))
    partition._random.setstate(Random(seed).getstate())
    for _ in range(3):
        partition.add_executor()
    records = [replace(partition.record(deadline_s=600), timeout_s=600) for _ in range(13)]
    job, *others = [partition.leader.offer(partition.now, 0, record) for record in records]
    serve(partition, 6, None)
    for other in others:
        partition.leader.fail(partition.now, other, "cancelled", "")
    serve(partition, 60, partition.models[0].servers[seed % SERVERS])
    assert partition.state(job).status == "completed" and not partition.bugs
