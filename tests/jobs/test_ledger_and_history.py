import json

import pytest
from msgspec.structs import replace

from keelhaul.gateway.naming import hash_key, key_hash_of_id, new_job_id
from keelhaul.jobs.history import JobState, history_of
from keelhaul.jobs.ledger import Ledger, setbacks
from keelhaul.jobs.packing import pack_request, pack_result
from keelhaul.jobs.records import Accepted, Deleted, Entry, Failed, RetrySpent, StepDone
from keelhaul.jobs.repeated_requests import is_repeat
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult

SLOT = b"s" * 16
REQUEST = JobRequest("why?", (StepRequest("a", "plan"), StepRequest("b", "solve")))
ACCEPTED = Accepted(SLOT, "job_1", "acme", 1.0, pack_request(REQUEST))


def step(number, output):
    result = StepResult(output, "small", 0.5, 3, "stop", 1)
    return StepDone(SLOT, number, number == 1, pack_result(result))


def ledger_after(*records):
    ledger = Ledger()
    for index, record in enumerate(records, 1):
        ledger.apply(index, Entry(1, float(index), record))
    return ledger


def shown(ledger):
    history = ledger.live.get(SLOT) or history_of(ledger.newest_row[SLOT])
    return json.loads(JobState.from_history(history).render().json)


@pytest.mark.parametrize(
    ("records", "status", "version", "output"),
    [
        ([], "accepted", 1, None),
        ([RetrySpent(SLOT)], "accepted", 1, None),
        ([step(0, "x")], "in_progress", 2, None),
        ([step(0, "x"), step(1, "y")], "completed", 3, "y"),
        ([step(0, "x"), Failed(SLOT, "cancelled", "No.")], "failed", 3, None),
    ],
)
def test_status_and_version_follow_the_records(records, status, version, output):
    job = shown(ledger_after(ACCEPTED, *records))
    assert (job["status"], job["version"], job["output"]) == (status, version, output)


def test_the_first_output_of_a_step_wins_and_an_ended_job_never_changes():
    late = [step(1, "late"), Failed(SLOT, "timed_out", "Late.")]
    ledger = ledger_after(ACCEPTED, step(0, "first"), step(0, "second"), step(1, "end"), *late)
    job = shown(ledger)
    assert [s["output"] for s in job["steps"]] == ["first", "end"]
    assert job["status"] == "completed"
    assert (ledger.live, ledger.live_bytes) == ({}, 0)


def test_spent_retries_count_only_for_the_current_step():
    spent = RetrySpent(SLOT)
    ledger = ledger_after(ACCEPTED, spent, spent, step(0, "x"), spent)
    assert {s: spent.failures for s, spent in setbacks(ledger.live[SLOT]).items()} == {1: 1}


def test_a_late_record_does_not_touch_the_job_that_reused_its_key():
    output = replace(step(0, "x"), nonce="job_0")
    late = [output, RetrySpent(SLOT, "job_0", 0, 1), Failed(SLOT, "rejected", "No.", "job_0")]
    assert len(ledger_after(ACCEPTED, *late).live[SLOT]) == 1
    assert shown(ledger_after(ACCEPTED, replace(output, nonce=ACCEPTED.nonce)))["version"] == 2


def test_a_repeated_or_late_count_of_failures_changes_nothing():
    first, second, third = (RetrySpent(SLOT, ACCEPTED.nonce, 0, n) for n in (1, 2, 3))
    history = ledger_after(ACCEPTED, first, first, second, first).live[SLOT]
    assert (len(history), setbacks(history)[0].failures) == (3, 2)
    history = ledger_after(ACCEPTED, first, step(0, "x"), third).live[SLOT]
    assert not setbacks(history)


def test_a_deletion_hides_the_row_until_both_are_archived():
    ledger = ledger_after(ACCEPTED, step(0, "x"), step(1, "y"), Deleted(SLOT))
    ledger.forget_rows(3)
    assert ledger.newest_row[SLOT].records == b""
    ledger.forget_rows(4)
    assert (ledger.newest_row, ledger.row_bytes) == ({}, 0)


def test_an_image_does_not_change_with_its_ledger():
    ledger = ledger_after(ACCEPTED)
    image = ledger.image(0)
    ledger.apply(2, Entry(1, 2.0, step(0, "x")))
    assert shown(Ledger(image))["version"] == 1


def test_bodies_are_the_same_whatever_the_order_of_keys_but_not_across_types():
    def with_metadata(metadata):
        return JobRequest("x", REQUEST.steps, metadata=metadata)

    assert is_repeat(with_metadata({"a": 1, "b": 2}), with_metadata({"b": 2, "a": 1}))
    assert not is_repeat(with_metadata({"a": 1}), with_metadata({"a": True}))


def test_a_key_is_scoped_to_its_tenant_and_a_reused_key_gets_a_new_id():
    key_hash = hash_key(b"cluster", "ab", "c")
    assert key_hash != hash_key(b"cluster", "a", "bc")
    assert key_hash_of_id(new_job_id(key_hash)) == key_hash
    assert new_job_id(key_hash) != new_job_id(key_hash)
    assert key_hash_of_id(new_job_id(key_hash) + "\n") is None
