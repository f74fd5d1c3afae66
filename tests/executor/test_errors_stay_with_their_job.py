"""An error planted at any point of a job's path fails that job, and no other."""

import pytest
from support.scripted_partition import ScriptedPartition

from keelhaul.executor import run as run_module
from keelhaul.executor.run import RunningJob
from keelhaul.leader.handout import Handout
from keelhaul.leader.job import JobStage, LiveJob
from keelhaul.leader.leader import Leader
from keelhaul.routing.attempts import requests
from keelhaul.routing.router import PolicyRouter


def plant(monkeypatch, owner, name, is_poisoned):
    sound = getattr(owner, name)

    def planted(*arguments, **options):
        if is_poisoned(*arguments):
            raise ZeroDivisionError
        return sound(*arguments, **options)

    monkeypatch.setattr(owner, name, planted)


def crowd(partition):
    """The poisoned job waits for a slot, so that a bystander's output is what sets it off."""
    jobs = [partition.submit(steps=2, deadline_s=9999) for _ in range(20)]
    return jobs, partition.submit("poison", 2, "poisoner", deadline_s=9999)


def assert_only_the_poisoned_job_fails(partition, bystanders, poisoned):
    partition.run(6, answering=True)
    assert partition.state(poisoned).error.code == "internal_error"
    assert {partition.state(job).status for job in bystanders} == {"completed"}
    assert partition.bugs and {type(bug) for bug in partition.bugs} == {ZeroDivisionError}


@pytest.mark.parametrize(
    ("owner", "name", "is_poisoned"),
    [
        (requests, "send", lambda _, now, step, *rest: step.job.task.request.tenant == "poisoner"),
        (PolicyRouter, "advance", lambda _, now, task: task.request.tenant == "poisoner"),
        (
            PolicyRouter,
            "finished",
            lambda _, now, attempt, text: attempt.task.request.tenant == "poisoner",
        ),
        (Leader, "_propose_output", lambda _, now, job, notice: job.record.tenant == "poisoner"),
        (Handout, "tell_committed", lambda _, job, attempt: job.record.tenant == "poisoner"),
    ],
)
def test_an_error_in_running_a_job(monkeypatch, owner, name, is_poisoned):
    partition = ScriptedPartition()
    partition.add_executor()
    plant(monkeypatch, owner, name, is_poisoned)
    assert_only_the_poisoned_job_fails(partition, *crowd(partition))


@pytest.mark.parametrize(
    ("owner", "name", "is_poisoned"),
    [
        (LiveJob, "of", lambda record, *_: record.tenant == "poisoner"),
        (RunningJob, "from_history", lambda history, _: history[0].record.tenant == "poisoner"),
    ],
)
def test_an_error_in_taking_a_job_over(monkeypatch, owner, name, is_poisoned):
    partition = ScriptedPartition()
    first = partition.add_executor()
    jobs = crowd(partition)
    partition.kill(first)
    partition.resign()
    plant(monkeypatch, owner, name, is_poisoned)
    partition.elect()
    partition.add_executor()
    assert_only_the_poisoned_job_fails(partition, *jobs)


def test_an_error_in_packing_an_output(monkeypatch):
    partition = ScriptedPartition()
    executor = partition.add_executor()
    plant(monkeypatch, run_module, "pack_result", lambda result: result.output == "poison")
    poisoned = partition.submit()
    partition.answer(executor, "poison")
    assert_only_the_poisoned_job_fails(partition, [partition.submit()], poisoned)


@pytest.mark.parametrize(
    ("owner", "name", "is_poisoned"),
    [
        (PolicyRouter, "admit", lambda _, now, task: task.request.tenant == "poisoner"),
        (Handout, "offer", lambda _, job: job.record.tenant == "poisoner"),
    ],
)
def test_an_error_in_admitting_a_job_saves_nothing_and_restarts_no_step(
    monkeypatch, owner, name, is_poisoned
):
    partition = ScriptedPartition()
    executor = partition.add_executor()
    plant(monkeypatch, owner, name, is_poisoned)
    bystanders, poisoned = crowd(partition)
    partition.run(1)
    assert (poisoned.stage, poisoned.refusal) == (JobStage.REFUSED, None)
    assert list(executor.attempts) == partition.sent
    assert len(partition.replica.shards[0].ledger.live) == len(bystanders)
