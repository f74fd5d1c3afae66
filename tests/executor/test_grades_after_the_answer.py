"""A trial's sampled answers are graded once they are committed, so that no caller waits."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended, Score
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.leader.protocol import Hold
from keelhaul.routing.interface import Completion, Failure, Fault

SAMPLED = {"trial": Trial("new", 0.5, {"m0": 1}), "is_sampled": True}


@pytest.fixture
def partition():
    """`m1` is the judge."""
    partition = ScriptedPartition([replace(m, quality="judge") for m in pool((1, 4), (1, 2))])
    partition.executor = partition.add_executor()
    partition.run(2)
    yield partition
    assert not partition.bugs


def scores(partition):
    rows = partition.replica.shards[0].ledger.newest_row.values()
    return [(row.tenant, row.facts) for row in rows if isinstance(row.facts, Score)]


def write(partition, text="Because."):
    """Finishes the open requests of steps, and leaves the judge's."""
    for attempt in [each for each in partition.executor.attempts if each.graded is None]:
        partition.executor.finished(partition.now, attempt, Completion(text, "stop", 3))
    partition.pump()


def test_the_job_ends_before_its_last_output_is_graded(partition):
    job = partition.submit(steps=2, workflow="tutor", **SAMPLED)
    write(partition, "A plan.")
    write(partition, "The answer.")
    assert partition.state(job).status == "completed" and not scores(partition)
    (asked,) = partition.executor.attempts
    assert (asked.model, asked.graded.text) == ("m1", "The answer.")
    assert [each.output for each in asked.inputs.earlier] == ["A plan."]
    partition.run(1)
    partition.answer(partition.executor, "No")
    assert scores(partition) == [("tenant", Score(0.0, "tutor", "new"))]


def test_a_score_that_came_with_the_answer_needs_no_judge(partition):
    partition.submit(**SAMPLED)
    (attempt,) = partition.executor.attempts
    partition.executor.finished(partition.now, attempt, Completion("So.", "stop", 3, 9, 0.7))
    partition.pump()
    assert not partition.executor.attempts
    assert scores(partition) == [("tenant", Score(0.7, "", "new"))]


@pytest.mark.parametrize(
    "job",
    [{"is_sampled": False}, {"priority": "background"}, {"step": StepRequest(models=("m0",))}],
    ids=["not sampled", "background", "may not use the judge"],
)
def test_other_answers_are_not_shown_to_the_judge(partition, job):
    job = partition.submit(**SAMPLED | job)
    partition.run(3, answering=True)
    assert not partition.leader.find(job.record.key_hash)
    assert [attempt.model for attempt in partition.sent] == ["m0"] and not scores(partition)


def test_an_open_jobs_turn_is_graded_only_if_a_model_wrote_in_it(partition):
    record = replace(partition.record(open=True, **SAMPLED), open_steps=1)
    partition.leader.offer(partition.now, 0, record)
    turns = StepRequest(output="A note."), StepRequest(), StepRequest(output="Another.")
    for after, step in enumerate(turns, 1):
        partition.run(1, answering=True)
        more = Appended(record.key_hash, record.nonce, after, 1, False, pack_steps((step,)))
        assert partition.leader.append(partition.now, partition.leader.find(record.key_hash), more)
    partition.run(1, answering=True)
    assert [each.inputs.id for each in partition.sent if each.graded] == [0, 2]


def test_few_answers_wait_for_a_full_judge(partition):
    for _ in range(8):
        partition.submit(**SAMPLED)
        write(partition)
    partition.run(3)
    partition.answer(partition.executor, "Yes")
    partition.answer(partition.executor, "Yes")
    assert len(scores(partition)) == 4 and not partition.executor.attempts


@pytest.mark.parametrize("fault", ["silence", "an error", "a stop", "a new stint"])
def test_a_grade_that_never_comes_leaves_nothing_behind(partition, fault):
    executor = partition.executor
    job = partition.submit(**SAMPLED)
    write(partition)
    (asked,) = executor.attempts
    if fault == "an error":
        executor.failed(partition.now, asked, Failure(Fault.DISCONNECTED, "reset"))
    elif fault == "a stop":
        executor.router.end_grades_by(partition.now + 20)
    elif fault == "a new stint":
        executor.receive(partition.now, "node", [Hold(1 << 20, {}, {})])
    partition.run(11 if fault == "silence" else 0.2)
    assert not executor.attempts and not scores(partition)
    assert not any(load.running for load in executor.router.server_loads(partition.now))
    assert partition.state(job).status == "completed"
