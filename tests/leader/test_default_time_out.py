"""With no `timeout_s`, a job times out 900 s after it last got further, or after six hours."""

import pytest
from support.scripted_partition import ScriptedPartition, pool

from keelhaul.jobs import request


def started(**options):
    partition = ScriptedPartition(pool((1, 1)))
    executor = partition.add_executor()
    return partition, executor, partition.submit(**options)


def stream(partition, executor, seconds, *, has_tokens=True):
    for _ in range(seconds // 2):
        for attempt in executor.attempts:
            if has_tokens:
                attempt.first_heard_at = attempt.first_heard_at or partition.now
                attempt.last_heard_at = partition.now
                attempt.streamed_chars += 160
            else:
                attempt.kept_alive_at = partition.now
        partition.run(2)


@pytest.mark.parametrize("has_tokens", [True, False], ids=["tokens", "keep-alives"])
def test_a_long_step_ends_in_one_request_through_a_change_of_leader(has_tokens):
    partition, executor, job = started()
    stream(partition, executor, 1000, has_tokens=has_tokens)
    partition.elect()
    stream(partition, executor, 1000, has_tokens=has_tokens)
    partition.answer(executor)
    assert partition.state(job).status == "completed" and len(partition.sent) == 1


def test_each_commit_starts_the_time_again():
    partition, executor, job = started(steps=5)
    for _ in range(5):
        partition.run(250)
        partition.answer(executor)
    assert partition.state(job).status == "completed"


def test_a_job_that_gets_no_further_times_out():
    partition, executor, job = started()
    stream(partition, executor, 100)
    partition.run(895)
    assert partition.state(job).status != "failed"
    partition.run(6)
    error = partition.state(job).error
    assert error.code == "timed_out" and "no further for 900 s" in error.message


@pytest.mark.parametrize("options", [{"timeout_s": 900}, {"open": True}], ids=str)
def test_other_time_outs_count_from_acceptance(options):
    partition, executor, job = started(**options)
    stream(partition, executor, 902)
    assert "did not end within 900 s" in partition.state(job).error.message


def test_an_endless_stream_is_stopped(monkeypatch):
    monkeypatch.setattr(request, "LONGEST_DEFAULT_S", 1200.0)
    partition, executor, job = started()
    stream(partition, executor, 1202)
    assert "did not end within 1200 s" in partition.state(job).error.message
    assert not executor.attempts
