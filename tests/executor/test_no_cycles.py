"""The collector rarely runs, so reference counts alone must free a job and its text."""

import gc

import pytest
from support.scripted_partition import ScriptedPartition

from keelhaul.executor.run import RunningJob
from keelhaul.routing.interface import Failure, Fault


@pytest.mark.parametrize("ending", ["answered", "cancelled", "broken", "cancelled later"])
@pytest.mark.parametrize("is_live", [False, True])
def test_an_ended_job_is_freed_at_once(ending, is_live):
    partition, tenant = ScriptedPartition(), f"{ending} {is_live}"
    executor = partition.add_executor()
    gc.disable()
    try:
        jobs = [partition.submit(tenant=tenant, live=is_live) for _ in range(5)]
        for job in jobs:
            partition.watch(job)
        partition.pump()
        for attempt in partition.sent:
            executor.drafted(attempt, 0, "Be")
            if ending == "broken":
                executor.failed(partition.now, attempt, Failure(Fault.DISCONNECTED, "reset"))
        if ending == "cancelled later":
            policy = executor._guard.router.policy
            policy.is_content = lambda step: False
            policy.try_again = lambda now, step, choices: choices[0]
            partition.answer(executor)
        for job in jobs if ending.startswith("cancelled") else ():
            partition.leader.fail(partition.now, job, "cancelled", "The job was cancelled.")
        partition.run(5, answering=True)
        assert all(partition.state(job).ended for job in jobs)
        partition.sent.clear()
        del attempt

        def kept():
            return sum(type(o) is RunningJob and o.tenant == tenant for o in gc.get_objects())

        before = kept()
        gc.collect()
        assert kept() == before
    finally:
        gc.enable()
