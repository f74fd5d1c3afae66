"""Ollama drops the start of a prompt without a word. No such answer may be used."""

import pytest
from support.scripted_server import DONE, ScriptedServer, event, reply, streamed, usage

from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest, StepRequest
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
