"""With context shift, llama.cpp's older releases cut a long prompt and count only what is left."""

import pytest
from support.scripted_server import (
    CLOSE,
    DONE,
    RESET,
    ScriptedServer,
    event,
    reply,
    streamed,
    usage,
)

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Completion, Fault, Task

CONTEXT = 512
SETTINGS = "default_generation_settings"
BLOCK = CONTEXT // 2
ANSWER = event(
    {
        "system_fingerprint": "b131-b3be333",
        "choices": [{"delta": {"content": "Hi"}, "finish_reason": "stop"}],
    }
)


def llama_cpp(own_api=None, written=5, props=None):
    """A word is a token, and the first token of a prompt is one that `/tokenize` leaves out."""

    def play(request):
        path = request.path.partition("?")[0]
        if own_api is not None and not path.startswith("/v1/"):
            return own_api
        if path == "/props":
            context = CONTEXT if props != "named" or "model=small" in request.path else 0
            return reply(404 if props == "hidden" else 200, {SETTINGS: {"n_ctx": context}})
        if path == "/tokenize":
            return reply(200, {"tokens": [7] * len(request.body["content"].split())})
        text = request.body["messages"][0]["content"]
        if path == "/apply-template":
            return reply(200, {"prompt": text})
        sent = len(text.split()) + 1
        read = sent if sent < CONTEXT else BLOCK + sent % BLOCK
        return streamed(ANSWER, usage(written, read), DONE)

    return play


def task(words):
    return Task("job_1", JobRequest("word " * words, (StepRequest(),)), 0.0)


@pytest.mark.parametrize("query", ["", "?key=k"])
@pytest.mark.parametrize("words", [200, 400, CONTEXT - 1, 900, 50_000])
async def test_an_answer_to_a_cut_prompt_is_an_overflow(harness, words, query):
    async with ScriptedServer(llama_cpp()) as server:
        outcome = await harness.run(server.url + query, task(words), context_tokens=CONTEXT)
    if words + 1 < CONTEXT:
        assert outcome == Completion("Hi", "stop", 5, words + 1)
    else:
        assert outcome[0] is Fault.CONTEXT and f"of the prompt's {words} tokens" in outcome[1]


async def test_a_prompt_that_is_too_short_to_be_a_cut_one_is_not_counted_again(harness):
    async with ScriptedServer(llama_cpp()) as server:
        assert (await harness.run(server.url, task(100))).text == "Hi"
    assert len(server.requests) == 1


@pytest.mark.parametrize("own_api", [reply(503, b"Loading model"), [RESET]], ids=["503", "reset"])
async def test_an_answer_whose_count_fails_is_not_used(harness, own_api):
    assert not isinstance(await harness.play(llama_cpp(own_api), task=task(900)), Completion)


@pytest.mark.parametrize("own_api", [reply(404, b"Not Found"), reply(200, b"<html>")])
async def test_a_cut_is_noticed_at_a_server_that_offers_only_openais_api(harness, own_api):
    fault, message = await harness.play(llama_cpp(own_api), task=task(900))
    assert fault is Fault.DENIED and "/apply-template" in message


@pytest.mark.parametrize("props", [None, "named"])
@pytest.mark.parametrize(("words", "written"), [(50, 90), (450, 61), (450, 62), (50, 900)])
async def test_an_answer_that_outran_the_servers_own_context_is_an_overflow(
    harness, words, written, props
):
    outcome = await harness.play(llama_cpp(None, written, props), task=task(words))
    is_in_view = words + 1 + written <= CONTEXT
    assert outcome.text == "Hi" if is_in_view else outcome[0] is Fault.CONTEXT


async def test_the_context_must_come_from_the_server_or_the_operator(harness):
    server = llama_cpp(props="hidden")
    assert "/props" in (await harness.play(server, task=task(400)))[1]
    assert (await harness.play(server, task=task(400), context_tokens=CONTEXT)).text == "Hi"


@pytest.mark.parametrize(
    "own_api",
    [[reply(200, {"prompt": "word " * 900})[0][:200], CLOSE], reply(500), reply(408), reply(529)],
    ids=["cut", "500", "408", "529"],
)
async def test_a_count_that_breaks_is_not_taken_for_a_missing_endpoint(harness, own_api):
    assert not isinstance(await harness.play(llama_cpp(own_api), task=task(900)), Completion)


def behind_haproxy(is_refused):
    """It gives the same 503 for a path with no rule as for a server that is down."""
    server, asked = llama_cpp(), []

    def play(request):
        asked.append(request.path)
        if is_refused(asked):
            return reply(503, b"<html><body><h1>503 Service Unavailable</h1></body></html>")
        return server(request)

    return play


async def test_a_path_that_a_proxy_refuses_with_503_is_named(harness):
    proxy = behind_haproxy(lambda asked: not asked[-1].startswith("/v1/"))
    assert "/apply-template" in (await harness.play(proxy, task=task(400)))[1]


@pytest.mark.parametrize("refused", [{2}, {3}, {2, 3}, {2, 3, 4}, {2, 5}])
async def test_a_proxys_passing_503_lets_no_cut_prompt_through(harness, refused):
    proxy = behind_haproxy(lambda asked: len(asked) in refused)
    assert not isinstance(await harness.play(proxy, task=task(900)), Completion)
