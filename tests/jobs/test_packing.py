import base64
import hashlib
import json
import math
import os
from concurrent.futures import ThreadPoolExecutor
from importlib import resources
from random import Random

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from keelhaul.jobs import packing
from keelhaul.jobs.bodies import StepBody
from keelhaul.jobs.history import JobState, history_of
from keelhaul.jobs.ledger import Ledger
from keelhaul.jobs.messages import Message
from keelhaul.jobs.records import Accepted, Entry, Facts, Failed, RetrySpent, StepDone
from keelhaul.jobs.request import JobRequest, SkipIf, StepRequest
from keelhaul.jobs.result import Decision, Option, StepResult

SLOT = b"s" * 16
OPTIONS = (Option("small", 0.843, 231, 0.48, 0.00292), Option("é", 1.0, 0, 1e-9, 3e20))
DECISION = Decision("small", "http://a/v1", "first", "committed", 0.1, 2.0, 9, 1 / 3, OPTIONS, 0.5)
RESULT = StepResult('[\0"\\\n😀', "small", None, 3, "stop", 2, (DECISION, replace(DECISION)))


def job(text, steps=3):
    request = JobRequest(text, (StepRequest("Think."),) * steps, overrides_digest=bytes(16))
    accepted = Accepted(SLOT, "job_12345678", "acme", 1.0, packing.pack_request(request))
    body = packing.pack_result(replace(RESULT, output=text))
    return [accepted] + [
        StepDone(SLOT, n, n + 1 == steps, body, accepted.nonce, 7) for n in range(steps)
    ]


def row_of(records, *, by_a_leader, late=None):
    """`late` is committed between the proposal of the last record and its commit."""
    ledger = Ledger()
    for index, record in enumerate(records, 1):
        entry = (ledger.new_entry if by_a_leader else Entry)(5, 10.0 * index, record)
        if late and record is records[-1]:
            ledger.apply(index, Entry(5, 10.0 * index, late))
        ledger.apply(index, entry)
    return ledger.newest_row[SLOT]


def state_of(row):
    state = JobState.from_history(history_of(row), with_input=True)
    return state.request, state.progress.results, state.render()


def test_a_result_comes_back_exactly():
    assert packing.unpack_result(packing.pack_result(RESULT)) == RESULT


def test_a_prediction_that_is_not_finite_does_not_make_a_job_unreadable():
    wild = replace(DECISION, options=(Option("small", math.nan, 1, math.inf, 0.0),))
    body = packing.pack_result(replace(RESULT, routing=(wild,), quality_score=math.nan))
    accepted, last = job("x", steps=1)
    shown = json.loads(
        state_of(row_of([accepted, replace(last, body=body)], by_a_leader=True))[2].json
    )
    assert shown["steps"][0]["routing"][0]["options"][0]["predicted_s"] is None


@pytest.mark.parametrize("fails", [False, True])
def test_a_repacked_job_reads_the_same_and_is_smaller(fails):
    records = job(Random(0).randbytes(500).hex())
    records.insert(1, RetrySpent(SLOT, records[0].nonce, 0, 1))
    if fails:
        records[-1] = Failed(SLOT, "cancelled", "No.", records[0].nonce)
    plain, repacked = (row_of(records, by_a_leader=way) for way in (False, True))
    assert state_of(repacked) == state_of(plain)
    assert len(repacked.records) < len(plain.records) / 2


def test_a_step_that_commits_just_before_a_failure_is_kept():
    accepted, first, second, _ = job("x")
    records = [accepted, first, Failed(SLOT, "cancelled", "No.", accepted.nonce)]
    assert len(state_of(row_of(records, by_a_leader=True, late=second))[1]) == 2


@pytest.mark.parametrize("text", ["x" * 5_000_000, os.urandom(20_000).hex()], ids=["bomb", "big"])
def test_a_large_job_is_left_as_it_is(text):
    records = job(text)
    assert row_of(records, by_a_leader=True) == row_of(records, by_a_leader=False)


LONG = "é\n😀" + Random(1).randbytes(100_000).hex()
TOOLS = ({"type": "function", "function": {"name": "f", "description": LONG, "z": 10**30}},)
LARGE = {
    "input": JobRequest(LONG, (StepRequest(),)),
    "messages": JobRequest("", (StepRequest(),), messages=(Message("user", LONG),)),
    "tools": JobRequest("Hi", (StepRequest(), StepRequest(tools=TOOLS), StepRequest(tools=()))),
}


@pytest.mark.parametrize("large", LARGE)
def test_a_large_request_ends_and_is_shown_without_its_frames_being_read(large):
    request = replace(LARGE[large], workflow="w", metadata={"a": 1})
    accepted = replace(job("x")[0], body=packing.pack_request(request))
    failure = Failed(SLOT, "cancelled", "No.", accepted.nonce)
    assert packing.expanded_bytes(accepted.body) >= len(msgspec.json.encode(request)) - 30
    with pytest.MonkeyPatch.context() as patch:
        patch.delattr(packing, "_decode_frames")
        row = row_of([accepted, failure], by_a_leader=True)
        state = JobState.from_history(history_of(row))
        shown = state.render()
    assert shown == state_of(row)[2] and row.facts.workflow == "w" and accepted.body in row.records
    assert msgspec.json.encode(state.submitted) == msgspec.json.encode(request)


@pytest.mark.parametrize("seed", range(40))
def test_base64_comes_back_exactly_whatever_stands_at_the_edges_of_its_frames(seed):
    random = Random(seed)
    text = base64.b64encode(random.randbytes(600_000 + seed)).decode()
    # The last letters of "QR==" and "QUJ=" have bits that decoding drops.
    flaws = ["QQ==", "QR==", "QUI=", "QUJ=", "=", "====", "\n", "\r\n", " ", "-_", "é", "", "", ""]
    for edge in range(packing._FRAME_BYTES, len(text), packing._FRAME_BYTES):
        flaw = random.choice(flaws)
        before = len(msgspec.json.encode([[None], text[:edge]])) - len('"]') - edge
        end = edge - before + random.choice([0, 0, 0, 1, 4, -4, -random.randrange(60_000)])
        text = text[: end - len(flaw)] + flaw + text[end:]
    request = JobRequest(text, (StepRequest(),))
    assert packing.unpack_request(packing.pack_request(request)) == request


def test_only_the_ends_of_an_image_are_compressed_and_it_takes_no_more_room_for_that():
    text = base64.b64encode(Random(0).randbytes(1_000_000)).decode()
    body = packing.pack_request(JobRequest(text, (StepRequest(),)))
    assert len(body) < 1_001_000
    # The head, the first frame and the last.
    assert body.count(zstandard.FRAME_HEADER) == 3


@pytest.mark.parametrize("letters", ["x", "ACGT", "0123456789abcdef"])
def test_text_that_only_looks_like_base64_is_still_compressed(letters):
    text = "".join(Random(0).choices(letters, k=500_000))
    assert len(packing.pack_request(JobRequest(text, (StepRequest(),)))) < 0.6 * len(text)


@pytest.mark.parametrize("text", ["Short.", LONG], ids=["short", "long"])
@pytest.mark.parametrize("choice", ["required", {"type": "function", "function": {"name": "f"}}])
def test_a_clients_steps_are_stored_and_shown_with_their_tools(text, choice):
    sent = {"tools": [{"type": "function", "function": {"name": "f"}}], "tool_choice": choice}
    request = JobRequest(text, (msgspec.convert(sent, StepBody),))
    accepted = replace(job("x")[0], body=packing.pack_request(request))
    shown = JobState.from_history([Entry(0, 0.0, accepted)]).render(with_request=True)
    assert json.loads(shown.json)["request"] == {"input": text, "steps": [sent]}


def test_a_skipped_step_shows_a_large_input():
    step = StepRequest(skip_if=SkipIf("input", "input", contains="é"))
    accepted, done = job("x", steps=1)
    accepted = replace(accepted, body=packing.pack_request(JobRequest(LONG, (step,))))
    done = replace(done, body=packing.pack_result(StepResult(LONG, "", None, 0, "skipped", 0)))
    state = JobState.from_history(history_of(row_of([accepted, done], by_a_leader=True)))
    assert json.loads(state.render().json)["output"] == LONG


def test_a_job_with_an_unreadable_record_can_still_be_failed_and_counted():
    accepted, *_ = job("x")
    failure = Failed(SLOT, "internal", "No.", accepted.nonce)
    row = row_of([replace(accepted, body=accepted.body[:-3]), failure], by_a_leader=True)
    assert row.failed and row.facts == Facts("", 10_000, False, {})


def test_many_threads_can_pack_and_unpack_at_once():
    """A worker replays its partitions' logs on threads."""

    def round_trips(seed):
        words = [f"word{n}" for n in range(3000)]
        text = " ".join(Random(seed).choices(words, k=2000))
        in_format_1 = zstandard.compress(text.encode())
        return all(
            packing.expand(in_format_1) == text.encode()
            and state_of(row_of(job(text), by_a_leader=True))[0].input == text
            for _ in range(100)
        )

    with ThreadPoolExecutor(8) as threads:
        assert all(threads.map(round_trips, range(8)))


def test_the_dictionary_never_changes():
    content = resources.files("keelhaul.jobs").joinpath("dictionary_1.zstd").read_bytes()
    assert hashlib.sha256(content).hexdigest()[:32] == "9da36d2691bb1d1b70511c49e069fd0d"


@pytest.mark.parametrize(
    ("struct", "stored"),
    [
        (Option, "model confidence predicted_tokens predicted_s price"),
        (StepResult, "output model quality_score output_tokens finish_reason attempts routing"),
        (
            Decision,
            "model server reason outcome started_s ended_s job_remaining_tokens quality_score "
            "options queued_s held_s",
        ),
    ],
)
def test_fields_that_are_stored_by_position_keep_their_places(struct, stored):
    assert " ".join(struct.__struct_fields__).startswith(stored)


def test_a_stored_request_opens_with_unknown_fields_and_past_the_limits_of_a_new_one():
    later = {"later": 1}
    part = {"type": "text", "text": "Why?"} | later
    call = {"id": "c", "type": "function", "function": {"name": "f", "arguments": ""} | later}
    step = {"kind": "k" * 999, "skip_if": {"step": "a", "use": "a"} | later} | later
    stored = {
        "messages": [{"role": "user", "content": [part], "tool_calls": [call | later]} | later],
        "steps": [step] * 40,
        "trial": {"name": "t", "share": 1, "split": {}} | later,
    }
    request = packing.unpack_request(msgspec.json.encode(stored | later))
    assert (request.input_text, len(request.steps), request.trial.name) == ("Why?", 40, "t")
    assert packing.unpack_steps(msgspec.json.encode([step])) == request.steps[:1]
