"""Servers are asked for longer events only where that cannot change or cost an answer."""

import asyncio

import pytest
from support.scripted_server import (
    DONE,
    END,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    delta,
    finish,
    framed,
    reply,
    streamed,
    until,
    usage,
)

from keelhaul.backends.intervals import ASK_AGAIN_S, Intervals
from keelhaul.backends.prompt import Prompt
from keelhaul.config.schema import Model
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Completion, Task

WORDS = [f"{n} " for n in range(48)]
TEXT = "".join(WORDS)
TOOLS = ({"type": "function", "function": {"name": "now"}},)


def by_token(*first, counted=True):
    events = [*first, *map(delta, WORDS)]
    ending = finish() + usage(len(WORDS), 5) * counted + DONE
    return [HEAD, *(item for e in events for item in (framed(e), 0.001)), framed(ending) + END]


def unless_asked(script):
    return lambda request: script if "stream_interval" in request.body else by_token()


def task(live=False, **fields):
    return Task("job_1", JobRequest("Question", (StepRequest("Go.", **fields),), live=live), 0.0)


def asked(server):
    return ["stream_interval" in request.body for request in server.requests]


async def test_a_server_that_heeds_the_field_keeps_its_connection(harness):
    rest = framed(delta(TEXT[1:]) + finish() + usage(48, 5) + DONE) + END
    async with ScriptedServer(unless_asked([HEAD, framed(delta(TEXT[0])), 0.1, rest])) as server:
        for _ in range(3):
            assert (await harness.run(server.url)).text == TEXT
    assert asked(server) == [False, True, True]
    assert [each.headers.get("connection") for each in server.requests] == [None, "close", None]


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        (by_token(), [False, True, False]),
        (reply(400), [False, True, False, False]),
        (reply(403), [False, True, False, False]),
        (reply(404), [False, True, False, False]),
        (reply(422, {"detail": "Extra inputs are not permitted"}), [False, True, False, False]),
        (reply(500, {"error": "bad keyword stream_interval"}), [False, True, False, False]),
        (
            streamed(delta("so. " + TEXT, reasoning="I think"), finish(), usage(52, 5), DONE),
            [False, True, False, False],
        ),
    ],
    ids=["ignores", "400", "403", "404", "refuses", "crashes", "leaks reasoning"],
)
async def test_any_other_server_gives_every_answer_and_is_asked_once(harness, script, expected):
    async with ScriptedServer(unless_asked(script)) as server:
        for _ in range(3):
            assert (await harness.run(server.url)).text == TEXT
    assert asked(server) == expected


async def test_a_server_that_hangs_on_the_field_gets_it_once(harness):
    async with ScriptedServer(unless_asked([HANG])) as server:
        await harness.run(server.url)
        for _ in range(3):
            harness.send(server.url)
        await until(lambda: len(server.requests) == 4)
    assert sum(asked(server)) == 1


@pytest.mark.parametrize(
    "script",
    [reply(500), reply(503), reply(429), [RESET], streamed(delta("half")), streamed(finish())],
    ids=["500", "503", "429", "reset", "cut", "blank"],
)
async def test_any_other_failure_is_left_to_the_routers_retry_which_does_not_ask(harness, script):
    async with ScriptedServer(unless_asked(script)) as server:
        outcomes = [await harness.run(server.url) for _ in range(3)]
    assert (len(harness.failures), outcomes[2].text) == (1, TEXT)
    # A reset on a kept connection is repeated once on a new one.
    assert asked(server) == [False, *[True] * (2 if script == [RESET] else 1), False]


@pytest.mark.parametrize(
    ("script", "second", "settings"),
    [
        (by_token(), task(tools=TOOLS), {}),
        (by_token(), task(live=True), {}),
        (by_token(), task(sampling={"reasoning_effort": "low"}), {}),
        (by_token(), task(), {"reasoning_tag": "think"}),
        (by_token(delta(reasoning="Hm.")), task(), {}),
        (by_token(counted=False), task(), {}),
    ],
    ids=["tools", "live", "effort", "tag", "has reasoned", "counts no tokens"],
)
async def test_it_is_not_asked_where_long_events_could_do_harm(harness, script, second, settings):
    async with ScriptedServer(script) as server:
        await harness.run(server.url)
        await harness.run(server.url, second, **settings)
    assert asked(server) == [False, False]


async def test_a_server_whose_event_is_overdue_is_not_asked_by_the_next_attempt(
    harness, monkeypatch
):
    monkeypatch.setattr("keelhaul.backends.stream.OVERDUE_S", 0.01)
    monkeypatch.setattr("keelhaul.backends.sweeps.SWEEP_S", 0.05)
    async with ScriptedServer(unless_asked([HEAD, framed(delta("0")), HANG])) as server:
        await harness.run(server.url)
        slow = harness.send(server.url)
        await until(lambda: slow.streamed_chars)
        for _ in range(4):
            await asyncio.sleep(0.05)
        harness.send(server.url)
        await until(lambda: len(server.requests) == 3)
    assert asked(server) == [False, True, False]


def test_the_interval_falls_at_once_with_a_servers_pace_and_rises_slowly():
    intervals, model, prompt, chosen = Intervals(), Model("m", ()), Prompt("", task().inputs, 9), []
    for seconds in 3, 10, 3, 100:
        intervals.observe(0, "m", "url", None, Completion("", "stop", 300, 5), 300, seconds)
        chosen.append(intervals.choose(0, prompt, model, "url"))
        intervals.note_text("m", "url")
    assert chosen == [40, 12, 13, None]


def test_a_server_that_refused_is_asked_again_much_later():
    intervals, model, prompt = Intervals(), Model("m", ()), Prompt("", task().inputs, 9)
    intervals.observe(0, "m", "url", None, Completion("", "stop", 300, 5), 300, 3)
    intervals.note_failure(0, "m", "url")
    assert [intervals.choose(at, prompt, model, "url") for at in (60, ASK_AGAIN_S)] == [None, 40]
