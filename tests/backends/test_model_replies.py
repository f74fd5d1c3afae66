"""What each kind of reply from a model server turns into."""

import asyncio
import math
import re

import msgspec
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st
from support.scripted_server import (
    CLOSE,
    DONE,
    END,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    framed,
    reply,
    streamed,
    until,
    usage,
)

from keelhaul.backends.answer import MAX_EVENT_BYTES, MAX_OUTPUT_BYTES, Answer
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Model
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Attempt, Completion, Fault, Task

HI = delta("Hi")
ATTEMPT = Attempt(Task("job_1", JobRequest("Why?", (StepRequest(),)), 0.0), "small", "", 100)
OVERFLOWS = [
    (400, "This model's maximum context length is 4096 tokens. However, you requested 5000"),
    (400, "The decoder prompt (length 5000) is longer than the maximum model length of 4096."),
    (400, "The input (5000 tokens) is longer than the model's context length (4096 tokens)."),
    (400, "Input length (5000 tokens) exceeds the maximum allowed length (4090 tokens)."),
    (400, "request (5000 tokens) exceeds the available context size (4096 tokens)"),
    (500, "Context size has been exceeded."),
    (422, "Input validation error: `inputs` tokens + `max_new_tokens` must be <= 4096. Given: 9"),
    (422, "Input validation error: `inputs` must have less than 4096 tokens. Given: 5000"),
]
THINKING = {"type": "thinking", "thinking": [{"type": "text", "text": "Hm"}]}
QUEUE_FULL = event({"error": {"message": "The request queue is full.", "code": 503}})


async def test_the_request_holds_the_chain_so_far_and_nothing_later(harness):
    sampling = {"temperature": 0, "model": "x", "n": 4, "max_tokens": 1, "n_predict": -1}
    second = StepRequest("Solve.", sampling=sampling, response_format={"type": "json_object"})
    steps = (StepRequest("Plan."), second, StepRequest("Check."))
    results = [StepResult(" a plan\n", "small", None, 3, "stop", 1)]
    asked = JobRequest('Why "é"?', steps)
    task = Task("job_1", asked, 0.0, JobProgress(asked, results))
    async with ScriptedServer(answering("Hi")) as server:
        await harness.run(server.url + "/", task, model="org/id", api_key="key")
    (request,) = server.requests
    assert (request.method, request.path) == ("POST", "/v1/chat/completions")
    assert request.headers["authorization"] == "Bearer key"
    assert request.body == {
        "model": "org/id",
        "messages": [{"role": "user", "content": 'Why "é"?\n\n a plan\n\n\nSolve.'}],
        "max_tokens": 100,
        "stream": True,
        "stream_options": {"include_usage": True},
        "temperature": 0,
        "response_format": {"type": "json_object"},
    }


async def test_a_whole_stream_gives_text_usage_and_score(harness):
    events = delta("", role="assistant"), delta(" Hi"), delta("\n"), finish(quality_score=0.8)
    outcome = await harness.play(streamed(*events, usage(7, 5), DONE))
    assert outcome == Completion(" Hi\n", "stop", 7, 5, 0.8)


@pytest.mark.parametrize(
    "script",
    [
        streamed(HI, finish()),
        streamed(HI, finish().rstrip()),
        streamed(b": ping\n\n", HI, b"event: message\nid: 1\n" + finish(), DONE),
        streamed((HI + finish() + DONE).replace(b"\n", b"\r\n")),
        streamed((HI + finish() + DONE).replace(b"\n", b"\r")),
        streamed((HI + finish() + DONE).replace(b"data: ", b"data:")),
        streamed(HI.replace(b"[", b"[\ndata: "), finish(), DONE),
        streamed(HI, finish(), DONE, delta("more")),
        streamed(delta(reasoning="Hm"), delta(reasoning_content="Hm"), HI, finish(), DONE),
        streamed(HI, finish(usage="lots", error=None), DONE),
        [b"HTTP/1.1 100 Continue\r\n\r\n", *answering("Hi")],
        [b"HTTP/1.0 200 OK\r\n\r\n", HI, finish(), DONE, CLOSE],
        reply(200, HI + finish() + DONE),
        [HEAD, framed(HI + finish() + DONE), HANG],
        [b"HTTP/1.0 200 OK\r\n\r\n", HI, finish(), CLOSE],
        [HEAD, framed(HI + finish() + usage(1, 1)), HANG],
        [HEAD, framed(HI + finish() + usage(1, 1)), CLOSE],
        streamed(delta([{"type": "text", "text": "H"}, "i"]), finish(), DONE),
        streamed(delta([THINKING]), delta([{"type": "text", "text": "Hi"}]), finish(), DONE),
    ],
)
async def test_every_framing_gives_the_same_answer(harness, script):
    outcome = await harness.play(script)
    assert (outcome.text, outcome.finish_reason) == ("Hi", "stop")
    assert outcome.output_tokens >= 1


@pytest.mark.parametrize(
    ("fields", "cached"),
    [
        ({"usage": {"prompt_tokens_details": {"cached_tokens": 0}}}, 0),
        ({"usage": {"prompt_tokens_details": None}, "timings": {"cache_n": 7}}, 7),
        ({"usage": {}}, None),
    ],
)
async def test_cached_tokens_and_the_model_id_are_read(harness, fields, cached):
    unnamed = event({"model": "", "choices": []})
    outcome = await harness.play(streamed(unnamed, HI, finish(model="m-1", **fields), DONE))
    assert (outcome.cached_tokens, outcome.model_id) == (cached, "m-1")


@pytest.mark.parametrize(
    ("script", "fault", "words"),
    [
        (streamed(HI, DONE), Fault.BROKEN, "without a finish_reason"),
        ([HEAD, framed(HI + DONE), HANG], Fault.BROKEN, "without a finish_reason"),
        (streamed(HI, finish("abort"), DONE), Fault.BROKEN, "abort"),
        (streamed(HI, event({"error": {"message": "OOM"}}), DONE), Fault.BROKEN, "OOM"),
        (streamed(HI, event({"error": "OOM"}), finish(), DONE), Fault.BROKEN, "OOM"),
        (streamed(HI, b'error: {"message": "OOM"}\n\n', finish(), DONE), Fault.BROKEN, "OOM"),
        (streamed(HI, b"event: error\ndata: OOM\n\n", finish(), DONE), Fault.BROKEN, "OOM"),
        (streamed(event({"error": {"message": OVERFLOWS[0][1]}})), Fault.CONTEXT, "4096"),
        (streamed(event({"error": OVERFLOWS[-1][1]})), Fault.CONTEXT, "4096"),
        (streamed(HI, finish(), usage(1, 32768), DONE), Fault.CONTEXT, "cut the prompt"),
        (streamed(QUEUE_FULL, DONE), Fault.OVERLOADED, "queue is full"),
        (streamed(HI, QUEUE_FULL, DONE), Fault.BROKEN, "queue is full"),
        (streamed(event({"error": "Model is overloaded"})), Fault.OVERLOADED, "overloaded"),
        (streamed(event({"error": "Input validation error: `top_p`"})), Fault.REJECTED, "top_p"),
        (streamed(event({"error": {"message": "Dead", "code": 500}})), Fault.BROKEN, "Dead"),
        (streamed(event({"error": {"message": "Bad", "code": 400}})), Fault.REJECTED, "Bad"),
        (streamed(event({"message": "Bad", "code": "400"}), DONE), Fault.REJECTED, "Bad"),
        (streamed(HI, event({"error": {"message": "Dead", "code": 400}})), Fault.BROKEN, "Dead"),
        (reply(402, {"error": "No credit"}), Fault.DENIED, "No credit"),
        (streamed(HI, b"event: error\n\n", finish(), DONE), Fault.BROKEN, "unexplained"),
        (streamed(delta(refusal="I cannot."), finish(), DONE), Fault.UNUSABLE, "refusal"),
        (streamed(HI, finish("insufficient_system_resource")), Fault.BROKEN, "insufficient"),
        (streamed(delta(tool_calls=[{}]), finish("tool_calls")), Fault.UNUSABLE, "no name"),
        (streamed(HI, HI[:30] + b"\n\n", finish(), DONE), Fault.BROKEN, "malformed"),
        (streamed(b"data: " + b"[" * 100_000 + b"\n\n"), Fault.BROKEN, "malformed"),
        ([HEAD, framed(HI), CLOSE], Fault.DISCONNECTED, "closed the connection"),
        ([HEAD, framed(HI), 0.02, RESET], Fault.DISCONNECTED, "before the stream ended"),
        ([CLOSE], Fault.DISCONNECTED, "before a reply"),
        ([b"SSH-2.0-OpenSSH\r\n", HANG], Fault.DISCONNECTED, "not valid HTTP"),
        (reply(200, b"<html></html>"), Fault.BROKEN, "without a finish_reason"),
        (reply(500), Fault.BROKEN, "HTTP 500"),
        (reply(502, b"so " * 100_000), Fault.BROKEN, "..."),
        ([b"HTTP/1.1 500 X\r\nContent-Length: 9\r\n\r\nhalf", HANG], Fault.BROKEN, "half"),
        (reply(503, {"error": {"message": "Loading model"}}), Fault.OVERLOADED, "Loading model"),
        (reply(429), Fault.OVERLOADED, "HTTP 429"),
        (reply(401, {"error": "bad key hunter2"}), Fault.DENIED, "refused the api_key"),
        (reply(404, {"detail": "Not Found"}), Fault.DENIED, "Not Found"),
        (reply(307, headers=b"Location: /elsewhere\r\n"), Fault.DENIED, "redirects"),
        (reply(400, {"message": "hunter2 sent a bad top_p"}), Fault.REJECTED, "bad top_p"),
        (reply(500, {"error": {"type": "exceed_context_size_error"}}), Fault.CONTEXT, "HTTP 500"),
        *[(reply(s, {"error": {"message": m}}), Fault.CONTEXT, m) for s, m in OVERFLOWS],
        (streamed(delta(reasoning="Hm"), finish()), Fault.UNUSABLE, "all reasoning"),
        (
            [HEAD, framed(b"".join(delta(f"{n:x>1024}") for n in range(1025))), HANG],
            Fault.UNUSABLE,
            "passed 1 MiB",
        ),
        (streamed(delta("é" * 600_000), finish()), Fault.UNUSABLE, "passed 1 MiB"),
        ([HEAD, framed(b"x" * (MAX_EVENT_BYTES + 1)), HANG], Fault.UNUSABLE, "one event"),
    ],
)
async def test_each_failure_has_its_fault_and_a_short_message(harness, script, fault, words):
    got, message = await harness.play(script, api_key="hunter2")
    assert got is fault
    assert words in message
    assert len(message) <= 240
    assert "hunter2" not in message


async def test_an_output_at_the_limit_is_kept(harness):
    assert len((await harness.play(answering("x" * MAX_OUTPUT_BYTES))).text) == MAX_OUTPUT_BYTES


@pytest.mark.parametrize(
    ("sent", "kept"),
    [(0, 0.0), (1, 1.0), (1.5, None), (-0.1, None), ("0.5", None), (True, None), (math.nan, None)],
)
async def test_a_score_must_be_a_number_from_0_to_1(harness, sent, kept):
    outcome = await harness.play(streamed(HI, finish(quality_score=sent), DONE))
    assert (outcome.text, outcome.quality_score) == ("Hi", kept)


async def test_only_tokens_are_progress(harness):
    think, speak = asyncio.Event(), asyncio.Event()
    idle = framed(b": ping\n\n" + delta("", role="assistant"))
    script = [HEAD, idle, think, framed(delta(reasoning="Hmm")), speak, framed(HI), 0.5, idle, HANG]
    async with ScriptedServer(script) as server:
        attempt = harness.send(server.url)
        await asyncio.sleep(0.3)
        assert (attempt.streamed_chars, attempt.first_heard_at) == (0, None)
        think.set()
        await until(lambda: attempt.streamed_chars == 3)
        await asyncio.sleep(0.01)
        speak.set()
        await until(lambda: attempt.streamed_chars == 5)
        heard_at = attempt.last_heard_at
        await asyncio.sleep(0.8)
        assert attempt.first_heard_at < heard_at == attempt.last_heard_at


async def test_a_reply_sent_byte_by_byte_is_whole(harness):
    raw = '{"choices":[{"delta":{"content":"é😀"}}]}'
    whole = HEAD + framed(f"data: {raw}\n\n".encode() + finish() + DONE) + END
    script = [item for byte in whole for item in (bytes([byte]), 0.001)]
    assert (await harness.play(script)).text == "é😀"


@settings(derandomize=True, deadline=None, max_examples=200)
@given(
    st.lists(st.text() | st.sampled_from(["data: [DONE]\n\n", "\ndata:", "\ufeff", "😀"])),
    st.integers(1, 9),
    st.integers(1, 400),
    st.sampled_from([b"\n", b"\r\n"]),
)
def test_text_is_unchanged_however_it_is_split(words, units, read_size, line_end):
    text = "".join([*words, "."])
    utf16 = text.encode("utf-16-le")  # cut between any two units, so also inside a pair
    cuts = [utf16[start : start + 2 * units] for start in range(0, len(utf16), 2 * units)]
    events = b"".join(delta(cut.decode("utf-16-le", "surrogatepass")) for cut in cuts)
    wire = (events + finish() + DONE).replace(b"\n", line_end)
    answer, buffer = Answer(Prompt.of(ATTEMPT), Model(name="small", servers=())), bytearray()
    for start in range(0, len(wire), read_size):
        buffer += wire[start : start + read_size]
        answer.read(buffer)
    answer.read_last(buffer)
    assert answer.completion().text == text


JUNK = st.recursive(
    st.sampled_from([None, True, 0, -1, 10**400, 0.5, math.nan, math.inf, "", "x", "\ud83d"]),
    lambda inner: (
        st.lists(inner, max_size=2)
        | st.dictionaries(
            st.sampled_from(
                ["message", "error", "completion_tokens", "code", "thinking", "cache_n"]
            ),
            inner,
        )
    ),
    max_leaves=4,
)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.sampled_from(
        [
            "content",
            "reason",
            "logprob",
            "usage",
            "quality_score",
            "error",
            "delta",
            "model",
            "arguments",
            "timings",
        ]
    ),
    JUNK | st.integers(1, 1000).map(lambda depth: f"NESTED{depth}"),
    st.sampled_from(["field", "logprobs"]),
)
@example("reason", "\ud83d", "field")
def test_junk_in_any_field_gives_a_fault_or_a_storable_answer(field, junk, quality):
    """Any other exception would stop the node."""
    value = {"content": "Hi", "reason": "stop", "logprob": -1, field: junk}
    calls = [{"function": {"name": "f", "arguments": junk}}] if field == "arguments" else None
    choice = {
        "delta": value.get("delta", {"content": value["content"], "tool_calls": calls}),
        "finish_reason": value["reason"],
        "logprobs": {"content": [{"logprob": value["logprob"]}]},
    }
    wire = event({"choices": [choice], field: junk})
    wire = re.sub(rb'"NESTED(\d+)"', lambda n: b"[" * int(n[1]) + b"]" * int(n[1]), wire)
    answer = Answer(Prompt.of(ATTEMPT), Model(name="small", servers=(), quality=quality))
    try:
        answer.read(bytearray(wire))
        outcome = answer.completion()
    except AttemptError as error:
        outcome = error.failure(Model(name="small", servers=()), 100)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(outcome), type=type(outcome)) == outcome
