"""A job's parallel steps follow the first two, once those have shown that they crash nothing."""

import pytest
from support.open_bugs import open_bug
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.request import ForEach, StepRequest
from keelhaul.routing.interface import Failure, Fault

ITEMS = StepRequest(for_each=ForEach(items=tuple(range(10))), needs=())
JOBS = {
    "items": {"step": ITEMS},
    "two steps with items": {"step": ITEMS, "steps": 2},
    "parallel steps": {"step": StepRequest(needs=()), "steps": 10},
}


def crash_servers(job, *, after_text):
    partition = ScriptedPartition(pool((16, 4)))
    executor = partition.add_executor()
    partition.submit(**JOBS[job])
    for _ in range(300):
        for attempt in [each for each in executor.attempts if not each.is_control]:
            if after_text and not attempt.streamed_chars:
                attempt.streamed_chars = 1
            else:
                partition.dead.add(attempt.server)
                executor.failed(partition.now, attempt, Failure(Fault.DISCONNECTED, "reset"))
        partition.run(0.1)
    assert 2 <= len(partition.dead) <= 5, f"it crashed {len(partition.dead)} servers"


@pytest.mark.parametrize("job", JOBS)
def test_a_job_that_crashes_servers_costs_five_at_most(job):
    crash_servers(job, after_text=False)


@open_bug("S105", "it crashed")
def test_so_does_one_that_crashes_them_after_its_first_text():
    crash_servers("items", after_text=True)


@pytest.mark.parametrize("job", ["items", "parallel steps"])
def test_the_rest_follow_at_the_first_text(job):
    partition = ScriptedPartition(pool((16, 4)))
    executor = partition.add_executor()
    submitted = partition.submit(**JOBS[job])

    def steps_sent():
        return len({attempt.inputs.id for attempt in partition.sent})

    partition.run(0.5)
    assert steps_sent() == 2
    partition.sent[0].streamed_chars = 1
    partition.run(0.1)
    assert steps_sent() == 10
    partition.run(3, answering=True)
    assert partition.state(submitted).status == "completed"
    assert not executor.router.router._dispatcher._scouts._parties
