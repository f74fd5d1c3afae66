"""Simulated servers with KV memory, over HTTP."""

import json
from dataclasses import replace
from types import SimpleNamespace

import aiohttp
import pytest

from keelhaul.backends.continuing import Tried, check_after_reasoning
from keelhaul.backends.dialect import USUAL
from keelhaul.backends.gauges import parse_metrics
from keelhaul.backends.prompt import Trial, open_turn
from keelhaul.local.fetch import fetch
from keelhaul.routing.interface import Stem
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.world import QUILLMARK, Traffic, grade
from keelhaul.sim.world.asks import Ask

REQUEST = Traffic(QUILLMARK, 1).next_job().request
PROMPT = f"{REQUEST.input}\n\n{REQUEST.steps[0].instruction}"
TOOLS = [{"type": "function", "function": {"name": "read", "description": "words " * 1000}}]
CONTINUE = {"continue_final_message": True, "add_generation_prompt": False}


@pytest.fixture(scope="module")
def pool():
    small, medium, large = (model.with_kv_memory(160_000) for model in QUILLMARK.models)
    models = (
        replace(small, serving=replace(small.serving, adapters=("legal",))),
        replace(medium, serving=replace(medium.serving, hides_reasoning=True, publishes=False)),
        large,
    )
    spec = PoolSpec.sized(counts=(1, 1, 1), speed=100, model_specs=models, continues=True)
    with LocalPool(spec) as pool:
        yield pool


@pytest.fixture
async def ask(pool):
    async def ask(*texts, on="small", **fields):
        messages = [{"role": "user", "content": text} for text in texts]
        body = {"messages": messages, "stream": True, "stream_options": {"include_usage": True}}
        url = f"{pool.spec.urls(on)[0]}/chat/completions"
        async with http.post(url, json=body | fields) as reply:
            lines = (await reply.text()).splitlines()
        chunks = [json.loads(line[5:]) for line in lines if line.startswith("data: {")]
        deltas = [choice["delta"] for chunk in chunks for choice in chunk["choices"]]
        return SimpleNamespace(
            status=reply.status,
            text="".join(delta.get("content", "") for delta in deltas),
            reasoning="".join(delta.get("reasoning_content", "") for delta in deltas),
            calls=[call for delta in deltas for call in delta.get("tool_calls", ())],
            usage=chunks[-1]["usage"] if chunks else None,
        )

    async with aiohttp.ClientSession() as http:
        yield ask


def cached(reply):
    return reply.usage["prompt_tokens_details"]["cached_tokens"]


async def test_tools_are_part_of_the_prompt_and_of_its_prefix(ask):
    first, second = await ask("one", tools=TOOLS), await ask("two", tools=TOOLS)
    assert first.usage["prompt_tokens"] > 1500
    assert (cached(first), cached(second)) == (0, 1408)


@pytest.mark.parametrize("apart", [{"cache_salt": "tenant"}, {"model": "legal"}])
async def test_a_salt_or_an_adapter_has_a_cache_of_its_own(ask, apart):
    text = f"{apart} " * 200
    replies = [await ask(text, **fields) for fields in ({}, apart, apart, {})]
    assert [cached(reply) > 0 for reply in replies] == [False, False, True, True]


@pytest.mark.parametrize("stem_chars", [10, 30, 60])
async def test_a_stem_is_continued_to_a_whole_answer(ask, stem_chars):
    stem = (await ask(PROMPT)).text[:stem_chars]
    joined = stem + (await ask(PROMPT, stem, **CONTINUE)).text
    assert grade(QUILLMARK, REQUEST, [joined], ["small"]).violation is None


@pytest.mark.parametrize("stem_chars", [10, 30, 120])
async def test_a_stem_after_reasoning_passes_the_checks_and_is_continued(ask, stem_chars):
    prompt = Ask(0, QUILLMARK.kinds[0], 1000, reasoning_share=0.9, calls_tool=False).marker()

    async def send(trial):
        turns = [{"role": "user", "content": prompt}]
        turns += [open_turn(trial.text, trial.reasoning, USUAL)] * bool(trial.text)
        turns += [{"role": "user", "content": "."}] * trial.is_closed
        fields = CONTINUE if trial.text and not trial.is_closed else {}
        reply = await ask(messages=turns, max_tokens=trial.max_tokens, temperature=0, **fields)
        return Tried(reply.text, reply.usage["prompt_tokens"])

    whole = await send(Trial(max_tokens=9000))
    stem = Stem(whole.text[:stem_chars], "small", reasoning="Let me think. " * 9)
    join = await check_after_reasoning(send, stem, backs_off=True)
    rest = await send(Trial(join.given, stem.reasoning, 9000))
    assert join.is_sound(rest.text, rest.read, is_whole=True)
    assert join.given + rest.text == whole.text


async def test_continuing_needs_both_of_vllms_fields(ask):
    assert (await ask(PROMPT, "stem", continue_final_message=True)).status == 400


@pytest.mark.parametrize(("model", "is_shown"), [("small", True), ("medium", False)])
async def test_a_marker_sets_the_reasoning_and_asks_for_a_call(ask, model, is_shown):
    marker = Ask(0, QUILLMARK.kinds[0], 1000, reasoning_share=0.9, calls_tool=True).marker()
    reply = await ask(marker, on=model, tools=TOOLS)
    thought = reply.usage["completion_tokens_details"]["reasoning_tokens"]
    assert thought == int(0.9 * reply.usage["completion_tokens"]) > 500
    assert len(reply.reasoning) == 4 * thought * is_shown
    assert len(reply.text) == 4 * (reply.usage["completion_tokens"] - thought)
    assert [call["function"]["name"] for call in reply.calls] == ["read"]


async def test_the_scheduler_can_read_the_gauges(pool, ask):
    def metrics(model):
        return fetch(pool.spec.urls(model)[0].replace("/v1", "/metrics"))

    before = parse_metrics(metrics("small")[1])
    await ask(PROMPT)
    after = parse_metrics(metrics("small")[1])
    assert (after.kv_tokens, after.running, after.waiting, after.adapter_slots) == (
        160_000,
        0,
        0,
        8,
    )
    assert after.progress > before.progress
    assert metrics("medium")[0] == 404
