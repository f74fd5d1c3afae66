"""An attempt continues another's text only where that is sure to be right."""

import asyncio
import itertools
import math
from dataclasses import replace

import pytest
from support.scripted_server import (
    CLOSE,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    delta,
    event,
    framed,
    is_probe,
    reply,
    until,
)
from support.toy_model import ToyModel, is_whole, token, tokens_of, writers

from keelhaul.backends import stream, sweeps
from keelhaul.config.schema import Cost, Model
from keelhaul.jobs.messages import Message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.transcript import MARK, TranscriptReader
from keelhaul.routing.interface import Attempt, Fault, Stem, Task

THINKS = 40
TOOL = {"type": "function", "function": {"name": "add"}}


def serving(script):
    server = ScriptedServer(script)
    server.plays_probes = True
    return server


def reasoning_of(writer, thinks=THINKS):
    return "".join(token(place, writer) for place in range(-thinks, 0))


def stem_of(length, thinks=0):
    reasoning = reasoning_of(0, thinks)
    return Stem("".join(token(place, 0) for place in range(length)), "small", reasoning=reasoning)


def send(harness, url, stem=None, *, step=None, messages=None, shows=False, **settings):
    """Returns the attempt, and the list of the text that its watcher gets."""
    step = step or StepRequest()
    text = "" if messages else "Why?"
    request = JobRequest(text, (step,), messages=messages, live=True, shows_reasoning=shows)
    task = Task("job_1", request, 0.0)
    attempt, shown = Attempt(task, "small", url, step.max_tokens or 100, stem=stem), []
    harness.client.send(attempt, Model("small", (url,), **settings))
    harness.client.watch(attempt, lambda _, text: shown.append(text))
    return attempt, shown


async def run(harness, script, stem=None, **options):
    async with serving(script) as server:
        attempt, shown = send(harness, server.url, stem, **options)
        return attempt, await harness.outcome(attempt), "".join(shown)


@pytest.mark.parametrize("trims", [False, True])
@pytest.mark.parametrize("cut", [1, 7, 10, 28])
async def test_the_joined_answer_counts_as_one_requests(harness, cut, trims):
    options = {"quality": "logprobs"}
    _, unbroken, _ = await run(harness, ToyModel(), **options)
    broken, _, seen = await run(harness, ToyModel(stops_at=cut, logprob=0.0), **options)
    assert broken.next_stem.text == seen and is_whole(seen, cut)
    second = ToyModel(trims=trims, logprob=math.log(0.5))
    _, answer, shown = await run(harness, second, broken.next_stem, **options)
    assert answer.text == shown and shown.startswith(seen) and is_whole(shown, 30)
    assert (answer.prompt_tokens, answer.output_tokens) == (unbroken.prompt_tokens, 30)
    assert answer.quality_score == pytest.approx((cut + (30 - cut) / 2) / 30, abs=0.02)
    assert len(writers(shown)) == 2


@pytest.mark.parametrize("shows", [False, True])
@pytest.mark.parametrize("thinks_in", ["field", "text"])
@pytest.mark.parametrize("cut", [1, 7, 10, 20])
async def test_text_after_reasoning_is_continued_with_it(harness, cut, thinks_in, shows):
    """Its watcher gets the reasoning even unasked, since another executor would need it."""
    model = ToyModel(thinks=THINKS, thinks_in=thinks_in)
    _, unbroken, _ = await run(harness, model)
    broken, _, seen = await run(harness, replace(model, stops_at=cut), shows=shows)
    stem = broken.next_stem
    assert TranscriptReader().split(seen) == (stem.reasoning, stem.text)
    assert stem.reasoning.split() == reasoning_of(*writers(stem.text)).split()
    assert is_whole(stem.text, cut)
    _, answer, shown = await run(harness, model, stem, shows=shows)
    assert shown == MARK + stem.reasoning + MARK + answer.text and shown.startswith(seen)
    assert is_whole(answer.text, 30) and len(writers(answer.text)) == 2
    assert model.answered[-1]["messages"][-1]["reasoning_content"] == stem.reasoning.strip()
    assert (answer.prompt_tokens, answer.output_tokens) == (6, unbroken.output_tokens)
    assert answer.reasoning_tokens == len(tokens_of(stem.reasoning.strip()))
    assert answer.reasoning == (stem.reasoning if shows else None)


@pytest.mark.parametrize(
    "flaw", [{"continues": False}, {"with_reasoning": "drops"}, {"with_reasoning": "misfiles"}]
)
async def test_a_server_that_mistakes_reasoning_is_not_sent_the_step(harness, flaw):
    async with serving(ToyModel(**flaw)) as server:
        attempt, shown = send(harness, server.url, stem_of(7, THINKS))
        await harness.outcome(attempt)
    assert harness.failures[0].cannot_continue and not shown and not server.requests


async def test_reasoning_as_short_as_the_end_of_a_turn_is_not_continued(harness):
    """A server that dropped it and started again might report the very same count."""
    _, _, shown = await run(harness, ToyModel(cheats=True), stem_of(7, thinks=3))
    assert harness.failures[0].cannot_continue and not shown


async def test_the_steps_limit_covers_the_reasoning_too(harness):
    step = StepRequest(max_tokens=THINKS + 2 + 12)
    _, answer, _ = await run(harness, ToyModel(), stem_of(7, THINKS), step=step)
    assert is_whole(answer.text, 12) and answer.output_tokens == step.max_tokens


async def test_a_cut_after_the_last_token_needs_no_more_text(harness):
    whole = stem_of(25)
    _, answer, _ = await run(harness, ToyModel(length=25), whole)
    assert (answer.text, answer.finish_reason, answer.output_tokens) == (whole.text, "stop", 25)


@pytest.mark.parametrize("cut", [5, 11, 12])
async def test_the_steps_limit_holds_across_the_join(harness, cut):
    step = StepRequest(max_tokens=12)
    _, answer, _ = await run(harness, ToyModel(), stem_of(cut), step=step)
    assert is_whole(answer.text, 12)
    assert (answer.finish_reason, answer.output_tokens) == ("length", 12)


@pytest.mark.parametrize(
    "script",
    [ToyModel(continues=False), reply(400), reply(500), [RESET], [HEAD, framed(b"data: {"), RESET]],
)
async def test_a_server_that_fails_the_probe_is_not_sent_the_step(harness, script):
    async with serving(script) as server:
        attempt, shown = send(harness, server.url, stem_of(7))
        await harness.outcome(attempt)
    assert harness.failures[0].cannot_continue and not shown
    assert not server.requests


@pytest.mark.parametrize("error", [reply(500), [HEAD, RESET]])
async def test_a_count_is_sent_again_after_a_passing_error(harness, error):
    model, counts = ToyModel(), itertools.count()

    def script(request):
        is_count = request.body and request.body["max_tokens"] == 1 and not is_probe(request.body)
        return error if is_count and next(counts) % 2 == 0 else model(request)

    _, answer, shown = await run(harness, script, stem_of(7))
    assert is_whole(answer.text, 30) and shown == answer.text and next(counts) == 8


async def test_a_stem_ends_where_a_call_began(harness):
    call = {"index": 0, "id": "c", "function": {"name": "add", "arguments": "{"}}
    events = delta("Let me add."), delta(tool_calls=[call]), delta(" And then")
    script = [HEAD, *map(framed, events), CLOSE]
    attempt, _, shown = await run(harness, script, step=StepRequest(tools=(TOOL,)))
    assert attempt.next_stem.text == shown == "Let me add."


async def test_a_busy_server_may_be_tried_again(harness):
    _, outcome, _ = await run(harness, reply(503), stem_of(7))
    assert outcome[0] is Fault.OVERLOADED and not harness.failures[0].cannot_continue


async def test_a_server_that_changes_after_its_probe_is_found_out(harness):
    async with serving(model := ToyModel()) as server:
        attempts = [send(harness, server.url, stem_of(7))[0] for _ in range(5)]
        assert all([is_whole((await harness.outcome(each)).text, 30) for each in attempts])
        assert (len(server.probes), len(server.requests)) == (3, 5 * 5)
        model.continues = False
        attempt, shown = send(harness, server.url, stem_of(7))
        await harness.outcome(attempt)
    assert harness.failures[0].cannot_continue and not shown and len(model.answered) == 5


async def test_a_reply_that_starts_again_is_not_passed_on(harness):
    greedy = StepRequest(sampling={"temperature": 0})
    _, outcome, shown = await run(harness, ToyModel(cheats=True), stem_of(7), step=greedy)
    assert outcome[0] is Fault.UNUSABLE and not shown


@pytest.mark.parametrize("counts_early", [None, "vllm", "llama.cpp"])
async def test_a_reply_whose_count_shows_a_closed_turn_is_no_answer(harness, counts_early):
    """Its opening differs from the stem's, so only its count can show that."""
    model = ToyModel(cheats=True, counts_early=counts_early, gap_s=0.001)
    attempt, outcome, shown = await run(harness, model, stem_of(7))
    assert outcome[0] is Fault.UNUSABLE and not shown and attempt.next_stem is None


@pytest.mark.parametrize("stem", [stem_of(7), Stem(stem_of(7).text + ".\n", "small")])
@pytest.mark.parametrize("trims", [False, True])
async def test_no_order_of_unlike_servers_behind_one_address_gives_wrong_text(harness, stem, trims):
    """From some request on, or for just one or two, the server is one that starts again."""
    sound, unable = ToyModel(trims=trims), ToyModel(trims=trims, continues=False)
    strays, asked = set(), []

    def balance(request):
        if request.method == "POST" and not is_probe(request.body):
            asked.append(request)
            return (unable if len(asked) - 1 in strays else sound)(request)
        return sound(request)

    places = range(12)
    orders = [*(places[first:] for first in places), *itertools.combinations(places, 2)]
    async with serving(balance) as server:
        for strays in [*orders, ()]:
            asked.clear()
            attempt, shown = send(harness, server.url, stem)
            outcome = await harness.outcome(attempt)
            for text in filter(None, ["".join(shown), getattr(outcome, "text", "")]):
                assert text.startswith(stem.text), strays
                assert is_whole(text.replace(".\n\n", " n7x0 n8x0\n"), 30), (strays, text)
    assert unable.answered and len(asked) <= len(places)
    assert shown or (trims and stem.text.endswith("\n"))


@pytest.mark.parametrize("flaw", [{"continues": False}, {"with_reasoning": "drops"}])
async def test_nor_does_any_order_after_reasoning(harness, flaw):
    stem, sound, unable = stem_of(7, THINKS), ToyModel(), ToyModel(**flaw)
    strays, asked = set(), []

    def balance(request):
        if request.method == "POST" and not is_probe(request.body):
            asked.append(request)
            return (unable if len(asked) - 1 in strays else sound)(request)
        return sound(request)

    places = range(8)
    orders = [each for n in range(8, -1, -1) for each in itertools.combinations(places, n)]
    async with serving(balance) as server:
        for strays in orders:
            asked.clear()
            unable.answered.clear()
            attempt, shown = send(harness, server.url, stem)
            if text := getattr(await harness.outcome(attempt), "text", ""):
                assert is_whole(text, 30) and text.startswith(stem.text), strays
                assert not unable.answered, strays
            assert "".join(shown) == (text and MARK + stem.reasoning + MARK + text), strays
    assert shown and len(asked) == len(places)


@pytest.mark.parametrize("counts_early", ["vllm", "llama.cpp"])
async def test_text_flows_as_soon_as_its_own_request_has_been_counted(harness, counts_early):
    pause = (model := ToyModel(counts_early=counts_early)).pause_at(15)
    async with serving(model) as server:
        attempt, shown = send(harness, server.url, stem_of(7))
        await until(lambda: is_whole("".join(shown), 15))
        pause.set()
        answer = await harness.outcome(attempt)
    assert is_whole(answer.text, 30) and (answer.prompt_tokens, answer.output_tokens) == (6, 30)


async def test_text_that_was_never_counted_is_neither_shown_nor_continued(harness):
    attempt, outcome, shown = await run(harness, ToyModel(stops_at=20), stem_of(7))
    assert outcome[0] is Fault.DISCONNECTED and not shown and attempt.next_stem is None


async def test_white_space_at_the_cut_is_written_again_by_the_model(harness):
    _, answer, _ = await run(harness, model := ToyModel(), stem_of(10))
    assert model.answered[0]["messages"][-1]["content"] == stem_of(9).text
    assert is_whole(answer.text, 30)


async def test_if_it_writes_another_end_the_whole_stem_is_sent(harness):
    stem = Stem(stem_of(7).text + ".\n", "small")
    _, answer, shown = await run(harness, model := ToyModel(), stem)
    assert [each["messages"][-1]["content"] for each in model.answered] == [
        stem_of(7).text,
        stem.text,
    ]
    assert shown == answer.text and shown.startswith(stem.text + "\n n10x")


async def test_a_trimmed_end_that_is_not_written_again_is_not_passed_on(harness):
    stem = Stem(stem_of(7).text + ".\n", "small")
    _, outcome, shown = await run(harness, ToyModel(trims=True), stem)
    assert outcome[0] is Fault.UNUSABLE and not shown


async def test_no_request_is_written_once_the_step_may_not_be_sent(harness):
    asked = []
    harness.client.may_send = lambda attempt: asked.append(attempt)
    async with serving(ToyModel()) as server:
        attempt, _ = send(harness, server.url, stem_of(7))
        await until(lambda: asked)
        harness.client.close(attempt)
    assert not server.requests


@pytest.mark.parametrize(
    ("options", "has_stem"),
    [
        ({"step": StepRequest(sampling={"top_p": 0.9, "presence_penalty": 0.0})}, True),
        ({"step": StepRequest(sampling={"presence_penalty": 0.5})}, False),
        ({"step": StepRequest(sampling={"stop": ["END"]})}, False),
        ({"step": StepRequest(response_format={"type": "json_object"})}, False),
        ({"step": StepRequest(tools=(TOOL,))}, True),
        ({"step": StepRequest(tools=(TOOL,), tool_choice="required")}, False),
        ({"messages": (Message("user", "Why?"), Message("assistant", "So"))}, False),
        ({"cost": Cost(1.0, 1.0)}, False),
    ],
)
async def test_only_plain_steps_leave_a_stem(harness, options, has_stem):
    attempt, _, _ = await run(harness, ToyModel(stops_at=7), **options)
    assert (attempt.next_stem is not None) is has_stem


@pytest.mark.parametrize(
    ("events", "stem"),
    [
        ([delta(reasoning="Hm."), delta("So")], "So"),
        ([delta(reasoning="Hm."), delta("So"), delta(reasoning="Or"), delta(" then")], None),
        ([delta("<think>Hm.</think>\n"), delta("So")], "So"),
        ([delta("<think>Hm."), delta(" So")], None),
        ([delta("<think>\n</think>\n"), delta("So")], None),
        ([delta("So"), delta("\ud83d")], "So"),
        ([delta("So"), event({"choices": [{"delta": {"content": "Oops"}, "error": "No"}]})], "So"),
    ],
)
async def test_a_stem_holds_only_whole_text_of_the_models(harness, events, stem):
    is_shown = asyncio.Event()
    async with serving(
        [HEAD, *map(framed, events[:-1]), is_shown, framed(events[-1]), CLOSE]
    ) as server:
        attempt, _ = send(harness, server.url)
        await until(lambda: attempt.streamed_chars)
        is_shown.set()
        await harness.outcome(attempt)
    assert (attempt.next_stem and attempt.next_stem.text) == stem


async def test_a_stream_has_a_stem_only_while_it_is_paused(harness, monkeypatch):
    monkeypatch.setattr(sweeps, "SWEEP_S", 0.02)
    monkeypatch.setattr(stream, "_PAUSED_S", 0.01)
    pause = (model := ToyModel()).pause_at(7)
    async with serving(model) as server:
        attempt, shown = send(harness, server.url)
        await until(lambda: attempt.next_stem and is_whole(attempt.next_stem.text, 7))
        monkeypatch.setattr(stream, "_PAUSED_S", 3600)
        model.stops_at, model.then = 21, HANG
        pause.set()
        await until(lambda: is_whole("".join(shown), 21))
        assert attempt.next_stem is None
