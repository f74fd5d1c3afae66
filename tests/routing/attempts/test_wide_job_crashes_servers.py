"""A job whose input crashes servers should cost few, though it has parallel steps."""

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


def crash_servers(job, *, after_text, slots=4):
    partition = ScriptedPartition(pool((16, slots)))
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
    assert len(partition.dead) >= 2
    assert len(partition.dead) <= 5, f"it crashed {len(partition.dead)} servers"


@pytest.mark.parametrize("job", JOBS)
def test_a_job_that_crashes_servers_costs_five_at_most(job):
    crash_servers(job, after_text=False)


def test_so_does_one_that_crashes_them_after_its_first_text():
    crash_servers("items", after_text=True)


@open_bug("S105", "it crashed")
def test_so_does_one_that_needs_the_slots_of_more_than_five():
    crash_servers("items", after_text=False, slots=1)
