"""Ollama drops the start of a prompt without a word. No such answer may be used."""

import json

import msgspec
import pytest
from support.scripted_server import DONE, ScriptedServer, event, reply, streamed, usage

from keelhaul.jobs.messages import Message, ToolCall
from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import StepResult
from keelhaul.routing.interface import Completion, Fault, Task

CONTEXT = 512
# What each version leaves of a prompt that is too long. The last is with `num_keep` at 100.
CUTS = [CONTEXT, CONTEXT - 1, CONTEXT // 2 + 2, CONTEXT // 2 + 50]
ANSWER = event(
    {
        "system_fingerprint": "fp_ollama",
        "choices": [{"delta": {"content": "Hi"}, "finish_reason": "stop"}],
    }
)


def ollama(cut_to, written, tells_context):
    """A word is a token."""

    def play(request):
        if request.path == "/api/ps":
            loaded = {"models": [{"name": "small:latest", "context_length": CONTEXT}]}
            return reply(200, loaded) if tells_context else reply(404, b"404 page not found")
        sent = len(request.body["messages"][0]["content"].split())
        read = sent if sent < CONTEXT else cut_to
        if request.body.get("stream"):
            return streamed(ANSWER, usage(written, read), DONE)
        return reply(200, {"usage": {"prompt_tokens": read}})

    return play


def task(tokens):
    return Task("job_1", JobRequest("word " * tokens, (StepRequest(),)), 0.0)


@pytest.mark.parametrize("tells_context", [True, False])
@pytest.mark.parametrize("cut_to", CUTS)
@pytest.mark.parametrize(
    ("sent", "written", "whole"),
    [
        (20, 10, True),
        *[(as_long_as_a_cut, 10, True) for as_long_as_a_cut in CUTS[2:]],
        (400, 99, True),
        (400, 120, False),
        (20, 600, False),
        (CONTEXT + 1, 1, False),
        (5000, 10, False),
    ],
)
async def test_an_answer_is_used_only_if_its_whole_prompt_was_in_view(
    harness, tells_context, cut_to, sent, written, whole
):
    async with ScriptedServer(ollama(cut_to, written, tells_context)) as server:
        outcome = await harness.run(server.url, task(sent))
    if whole:
        assert outcome == Completion("Hi", "stop", written, sent)
    else:
        assert outcome[0] is Fault.CONTEXT and "OLLAMA_CONTEXT_LENGTH" in outcome[1]


@pytest.mark.parametrize(("oldest_tokens", "whole"), [(100, True), (5000, False)])
async def test_a_chat_that_lost_its_oldest_message_is_not_used(harness, oldest_tokens, whole):
    def drops_messages(request):
        sizes = [len(m["content"].split()) for m in (request.body or {}).get("messages", ())]
        read = sum(sizes) if sum(sizes) < CONTEXT else sum(sizes[1:])
        if sizes and not request.body.get("stream"):
            return reply(200, {"usage": {"prompt_tokens": read}})
        return streamed(ANSWER, usage(5, read), DONE) if sizes else ollama(0, 0, True)(request)

    turns = (
        Message("user", "word " * oldest_tokens),
        Message("assistant", "Hm"),
        Message("user", "So?"),
    )
    chat = Task("job_1", JobRequest(steps=(StepRequest(),), messages=turns), 0.0)
    async with ScriptedServer(drops_messages) as server:
        outcome = await harness.run(server.url, chat)
    assert outcome.text == "Hi" if whole else outcome[0] is Fault.CONTEXT


def keeping_the_newest(context, *, listed, thoughts=0):
    """As real Ollama does: a message for each part, and only `system` is spared.

    For a format, it counts a thinking model's thoughts as part of the prompt.
    """

    def play(request):
        if not (body := request.body):
            return reply(200, {"models": [{"name": "small:latest", "context_length": listed}]})
        turns = []
        for message in body["messages"]:
            content = "call" if "tool_calls" in message else message["content"]
            parts = [content] if isinstance(content, str) else [part["text"] for part in content]
            turns += [(message["role"], part.split()) for part in parts]
        for start in range(len(turns)):
            kept = [turn for turn in turns[:start] if turn[0] == "system"] + turns[start:]
            if len(seen := [word for role, words in kept for word in (role, *words)]) <= context:
                break
        seen = seen[-context:]
        if not body.get("stream"):
            return reply(200, {"usage": {"prompt_tokens": len(seen)}})
        said = {"content": json.dumps({"saw": "PELICAN" in seen})}
        choices = [{"delta": said, "finish_reason": "stop"}]
        read = len(seen) + thoughts * ("response_format" in body)
        answer = event({"system_fingerprint": "fp_ollama", "choices": choices})
        return streamed(answer, usage(5, read), DONE)

    return play


def parts(*texts):
    return {"role": "user", "content": [{"type": "text", "text": text} for text in texts]}


CALL = {"id": "call_1", "type": "function", "function": {"name": "read", "arguments": "{}"}}
ASKED = {"role": "user", "content": "What is the word?"}
CALLED = {"role": "assistant", "tool_calls": [CALL]}
ANSWERED = {"role": "tool", "tool_call_id": "call_1", "content": "ok " * 300}
SHAPES = {
    "input": lambda text: {"input": text},
    "two parts": lambda text: {"messages": [parts(text, "What is the word?")]},
    "a part and an instruction": lambda text: {"messages": [parts(text)]},
    "developer": lambda text: {"messages": [{"role": "developer", "content": text}, ASKED]},
    "a call first": lambda text: {"messages": [CALLED, ANSWERED | {"content": text}, ASKED]},
    "input and a tool's result": lambda text: {"input": text},
}


@pytest.mark.parametrize("thoughts", [0, 60])
@pytest.mark.parametrize("listed", [1024, 32_768], ids=["listed truly", "listed too large"])
@pytest.mark.parametrize("words", [4, 500, 1500])
@pytest.mark.parametrize("shape", SHAPES)
async def test_a_document_is_seen_or_the_attempt_overflows(harness, shape, words, listed, thoughts):
    step = {"instruction": "Say it."}
    step |= {"response_format": {"type": "json_object"}} if thoughts else {}
    steps, results = [step], []
    if "tool" in shape:
        steps = [{}, {"tool_call_id": "call_1", "output": ANSWERED["content"]}, step]
        calls = (msgspec.convert(CALL, ToolCall),)
        results = [StepResult("", "small", None, 1, "tool_calls", 1, tool_calls=calls)]
        results.append(StepResult(ANSWERED["content"], "small", None, 1, "stop", 1))
    fields = SHAPES[shape]("PELICAN " + "word " * words) | {"steps": steps}
    request = msgspec.convert(fields, JobRequest)
    asked = Task("job_1", request, 0.0, JobProgress(request, results))
    outcome = await harness.play(
        keeping_the_newest(1024, listed=listed, thoughts=thoughts), task=asked
    )
    assert outcome.text == '{"saw": true}' if words < 1024 else outcome[0] is Fault.CONTEXT


async def test_a_short_prompt_is_not_counted_again(harness):
    async with ScriptedServer(ollama(CONTEXT, 10, tells_context=True)) as server:
        await harness.run(server.url, task(20))
    assert [request.path for request in server.requests] == ["/v1/chat/completions", "/api/ps"]


@pytest.mark.parametrize(
    "scripts",
    [
        [streamed(ANSWER, DONE)],
        [streamed(ANSWER, usage(1, 20), DONE), reply(500)],
        [streamed(ANSWER, usage(1, 20), DONE), reply(200, b"<html>")],
    ],
)
async def test_an_answer_that_cannot_be_checked_is_not_used(harness, scripts):
    async with ScriptedServer(*scripts) as server:
        assert (await harness.run(server.url))[0] is Fault.BROKEN
