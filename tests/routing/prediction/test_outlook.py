"""How routers and executors treat jobs with parallel steps and loops."""

from collections import Counter
from itertools import groupby
from random import Random

import pytest
from support.scripted_partition import ScriptedPartition, pool
from support.scripted_pool import ScriptedPool

from keelhaul.executor import run
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import ForEach, JobRequest, Repeat, StepRequest, Until
from keelhaul.jobs.result import StepResult
from keelhaul.routing.backlog import Backlog
from keelhaul.routing.interface import Task
from keelhaul.routing.prediction.outlook import Outlook


def ahead(steps, step=0, outlook=None, slots=1000, *, is_whole=False):
    """The path's tokens and the work, if every step has 100 tokens."""
    request = JobRequest("Why?", steps)
    task = Task("job", request, 0.0, JobProgress(request), step)
    path, breadth = (outlook or Outlook()).ahead(
        task, [100.0] * len(steps), slots, is_whole=is_whole
    )
    return round(sum(path)), round(breadth * sum(path))


def wide(count, **fields):
    return StepRequest(for_each=ForEach(tuple(range(count))), **fields)


def loop(most):
    return StepRequest(name="a"), StepRequest(repeat=Repeat("a", Until("PASS"), most))


def test_time_goes_by_each_steps_own_longest_path_and_the_work_is_counted_once():
    steps = (
        StepRequest(name="a"),
        StepRequest(name="b"),
        StepRequest(name="c"),
        StepRequest(name="aside", needs=()),
        StepRequest(needs=("c", "aside")),
    )
    assert ahead(steps, is_whole=True) == (400, 500)
    assert (ahead(steps, 0), ahead(steps, 3)) == ((400, 250), (200, 250))


def test_items_take_as_long_as_their_slowest_or_as_the_slots_allow():
    (quick, work), (slow, _) = (ahead((wide(30),), slots=n, is_whole=True) for n in (100, 3))
    assert 100 < quick < 300 and (slow, work) == (1000, 3000)


def test_a_loop_is_priced_by_the_rounds_that_such_loops_take_and_not_by_its_limit():
    assert ahead(loop(1)) == (200, 200)
    assert ahead(loop(16))[1] < 1.1 * ahead(loop(3))[1]
    for verdicts, rounds in (["PASS"], 1), (["No", "No", "PASS"], 3):
        outlook = Outlook()
        for _ in range(200):
            progress = JobProgress(JobRequest("Why?", loop(16)))
            for text in (text for verdict in verdicts for text in ("Draft", verdict)):
                (step,) = progress.ready()
                progress.commit(step, StepResult(text, "small", None, 1, "stop", 1))
                outlook.observe(progress, step)
        assert ahead(loop(16), outlook=outlook)[1] == pytest.approx(200 * rounds, rel=0.05)


@pytest.mark.parametrize(("items", "admits_all"), [(1, True), (200, False)])
def test_admission_weighs_the_items_that_are_yet_to_start(items, admits_all):
    scripted = ScriptedPool()
    scripted.run(20, jobs_per_s=2)
    request = JobRequest("Why?", (StepRequest(), wide(items)), deadline_s=60)
    tasks = [Task(f"wide_{n}", request, scripted.now) for n in range(20)]
    refusals = [scripted.router.admit(scripted.now, task) for task in tasks]
    assert refusals[0] is None and (not any(refusals)) == admits_all


def test_one_wide_job_leaves_another_tenant_its_share():
    partition = ScriptedPartition(pool((2, 4)))
    executor = partition.add_executor()
    partition.submit(tenant="wide", step=wide(256), deadline_s=600)
    for _ in range(256):
        partition.submit(tenant="plain", deadline_s=700)
    for _ in range(20):
        partition.run(1)
        partition.answer(executor)
    tenants = Counter(attempt.task.request.tenant for attempt in partition.sent[40:])
    assert tenants["plain"] > 0.3 * tenants.total() > 20


def test_a_large_job_runs_fewer_items_at_once(monkeypatch):
    monkeypatch.setattr(run, "_BRANCHES_BYTES", 55_000)
    partition = ScriptedPartition()
    executor = partition.add_executor()
    job = partition.submit("x" * 10_000, step=wide(12))
    assert len(executor.attempts) == 5
    partition.run(1, answering=True)
    assert (partition.state(job).status, len(partition.sent)) == ("completed", 12)


def test_two_jobs_items_do_not_mix_although_estimates_drift_as_they_fan_out(monkeypatch):
    drift = Random(0).uniform
    monkeypatch.setattr(Backlog, "run_s", lambda backlog, job: drift(1.0, 1.1))
    partition = ScriptedPartition(pool((1, 4)))
    partition.add_executor()
    for _ in range(3):
        partition.submit(step=wide(20), deadline_s=600)
    partition.run(3, answering=True)
    later = [attempt.task.id for attempt in partition.sent[20:]]
    assert len(later) == 40 and len(list(groupby(later))) <= 4


def test_a_new_branch_is_predicted_from_the_lengths_of_its_jobs_earlier_steps():
    scripted, predicted = ScriptedPool(), []
    request = JobRequest("Why?", (StepRequest(), wide(2)))
    for tokens in 10, 1000:
        progress = JobProgress(request, [StepResult("Plan", "small", None, tokens, "stop", 1)])
        task = Task(f"job_{tokens}", request, scripted.now, progress, progress.ready()[1])
        scripted.router.advance(scripted.now, task)
        predicted.append(scripted.router.state.backlog.jobs[task].step_tokens[0])
    assert predicted[1] > 3 * predicted[0]
