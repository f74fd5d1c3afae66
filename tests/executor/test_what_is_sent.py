"""A request is sent only as it was checked, and under settings that are no older than its job."""

import pytest
from msgspec.structs import replace
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.backends.prompt import Prompt
from keelhaul.executor.settings_gate import KnownSettings
from keelhaul.jobs.packing import pack_steps
from keelhaul.jobs.records import Appended
from keelhaul.jobs.request import StepRequest


def with_one_executor():
    partition = ScriptedPartition(pool((1, 4)))
    return partition, partition.add_executor()


def test_an_attempt_keeps_its_own_step_after_the_job_has_moved_on_or_ended():
    partition, executor = with_one_executor()
    partition.submit(steps=2)
    partition.answer(executor)
    partition.answer(executor)
    prompts = [Prompt.of(attempt) for attempt in partition.sent]
    assert [(prompt.inputs.id, len(prompt.earlier)) for prompt in prompts] == [(0, 0), (1, 1)]


@pytest.mark.parametrize(
    "change",
    [{"api_key": "new"}, {"servers": ("http://other",)}, {"listed_only": True}, {"id": 9}],
    ids=str,
)
def test_a_request_that_waited_is_closed_if_its_model_has_changed(change):
    partition, executor = with_one_executor()
    partition.submit()
    (attempt,) = partition.sent
    assert executor.router.confirm(partition.now, attempt)
    executor.configure(partition.now, [replace(partition.models[0], **change)])
    assert not executor.router.confirm(partition.now, attempt)
    partition.pump()
    assert attempt not in executor.attempts


def test_an_error_in_a_side_request_frees_its_slot_and_spares_the_job():
    partition, executor = with_one_executor()
    job = partition.submit()
    (attempt,) = partition.sent
    dispatcher = executor.router.router._dispatcher
    dispatcher.sides.test(partition.now, attempt.step, attempt.choice, attempt.host)
    partition.pump()
    executor.raised(partition.now, partition.sent[1], ValueError())
    partition.pump()
    assert [load.running for load in executor.router.server_loads(partition.now)] == [1]
    partition.answer(executor)
    assert partition.state(job).status == "completed"


@pytest.mark.parametrize(
    ("version", "age_s", "version_later"),
    [
        pytest.param(6, 0.2, 7, id="the job's settings are on their way"),
        pytest.param(7, 60.0, 7, id="the executor was cut off"),
        pytest.param(2, 0.2, 2, id="a recovery has set the version back"),
    ],
)
def test_a_job_waits_for_settings_that_are_no_older_than_itself(version, age_s, version_later):
    partition, executor = with_one_executor()
    known = KnownSettings(version, partition.now - age_s)
    executor.settings_gate.known = lambda: known
    partition.submit(settings_version=7)
    partition.run(1)
    assert not partition.sent
    known = KnownSettings(version_later, partition.now)
    partition.run(0.1)
    assert len(partition.sent) == 1


def test_appended_steps_wait_for_the_settings_of_their_append():
    partition, executor = with_one_executor()
    known = KnownSettings(1, partition.now - 0.2)
    executor.settings_gate.known = lambda: known
    record = replace(partition.record(open=True, settings_version=1), open_steps=1)
    job = partition.leader.offer(partition.now, 0, record)
    partition.run(0.5, answering=True)
    body = pack_steps((StepRequest(),), settings_version=2)
    more = Appended(record.key_hash, record.nonce, 1, 1, True, body)
    assert partition.leader.append(partition.now, job, more)
    partition.run(1)
    assert len(partition.sent) == 1
    known = known._replace(version=2)
    partition.run(0.1)
    assert len(partition.sent) == 2


def test_jobs_leave_an_executor_that_gets_no_settings():
    partition, stale = with_one_executor()
    stale.settings_gate.known = lambda: KnownSettings(1, -100.0)
    job = partition.submit()
    sound = partition.add_executor(is_runner=False)
    partition.run(5)
    assert (len(stale.attempts), len(sound.attempts)) == (0, 1)
    partition.run(5, answering=True)
    assert partition.state(job).status == "completed" and not stale.assignment.hold.slots
