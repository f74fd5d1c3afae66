"""Each model's choice of quality signal, and reasoning tags inside the content."""

import math
import runpy
from pathlib import Path

import pytest
from aiohttp.test_utils import TestServer
from support.scripted_server import (
    CLOSE,
    DONE,
    HANG,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    reply,
    streamed,
    until,
)

from keelhaul.routing.interface import Fault


def with_logprobs(*logprobs, field="content"):
    chances = {"content": [{"token": "x", "logprob": logprob} for logprob in logprobs]}
    return event({"choices": [{"delta": {field: "x"}, "logprobs": chances}]})


async def test_logprobs_give_the_mean_chance_of_the_answers_tokens(harness):
    script = streamed(
        with_logprobs(-5.0, field="reasoning"),
        with_logprobs(0, math.log(0.5)),
        with_logprobs(-9999, None, -math.inf),
        finish(quality_score=0.9),
        DONE,
    )
    async with ScriptedServer(script) as server:
        outcome = await harness.run(server.url, quality="logprobs")
    assert outcome.quality_score == pytest.approx(1.5 / 4)
    assert server.requests[0].body["logprobs"] is True


@pytest.mark.parametrize("quality", ["logprobs", "none"])
async def test_the_field_counts_only_if_it_is_the_chosen_signal(harness, quality):
    script = streamed(delta("Hi"), finish(quality_score=0.9), DONE)
    assert (await harness.play(script, quality=quality)).quality_score is None


async def test_a_scoring_url_sees_the_step_but_not_the_models_key(harness):
    async with ScriptedServer(reply(200, {"quality_score": 0.25})) as scorer:
        url = scorer.url + "/score/?rubric=1"
        outcome = await harness.play(answering("Hi"), quality="url", quality_url=url, api_key="k")
    assert (outcome.text, outcome.quality_score) == ("Hi", 0.25)
    (request,) = scorer.requests
    assert request.path == "/v1/score/?rubric=1"
    assert "authorization" not in request.headers
    sent = [request.body[name] for name in ("input", "earlier_outputs", "instruction", "output")]
    assert sent == ["Question", [], "Answer.", "Hi"]


@pytest.mark.parametrize(
    "script", [reply(500), reply(200, [1]), reply(200, {"quality_score": 7}), [CLOSE], [HANG]]
)
async def test_a_failing_scorer_costs_only_the_score(harness, script, caplog):
    async with ScriptedServer(script) as scorer:
        outcome = await harness.play(
            answering("Hi"), quality="url", quality_url=scorer.url, quality_timeout_s=0.2
        )
    assert (outcome.text, outcome.quality_score) == ("Hi", None)
    assert "quality_url failed" in caplog.text


async def test_closing_an_attempt_stops_its_scoring(harness):
    async with ScriptedServer([HANG]) as scorer, ScriptedServer(answering("Hi")) as server:
        attempt = harness.send(server.url, quality="url", quality_url=scorer.url)
        await until(lambda: scorer.requests)
        harness.client.close(attempt)
        await until(lambda: not scorer.handlers)
    assert harness.outcomes == {}


@pytest.mark.parametrize(
    ("pieces", "tag", "text"),
    [
        (["<think>Hm</think>\n\nHi"], "", "<think>Hm</think>\n\nHi"),
        (["\n<thi", "nk>Hm</think>\n\nHi"], None, "Hi"),
        (["Hm</think>Hi"], None, "Hm</think>Hi"),
        (["<thi", "nk>Hm</th", "ink>\n\n", "  Hi"], "think", "  Hi"),
        (["Hm</think>Hi"], "think", "Hi"),
        (["<think></think>Write </think>."], "think", "Write </think>."),
        (["Write <think>a</think> b."], None, "Write <think>a</think> b."),
        (["\nHi"], "think", "\nHi"),
    ],
)
async def test_a_leading_block_of_reasoning_is_cut(harness, pieces, tag, text):
    script = streamed(*map(delta, pieces), finish(), DONE)
    assert (await harness.play(script, reasoning_tag=tag)).text == text


@pytest.mark.parametrize("content", ["<think>Hm, so", "<think>Hm</think>\n"])
async def test_tags_with_no_answer_are_unusable(harness, content):
    assert (await harness.play(answering(content), reasoning_tag="think"))[0] is Fault.UNUSABLE


async def test_the_example_scorer_works(harness):
    example = runpy.run_path(Path(__file__).parents[2] / "examples/scorer.py")
    output = "```python\nx = 1\n```\n```python\nx = = 1\n```\n```python\npass\n```"
    async with TestServer(example["application"]()) as scorer:
        url = str(scorer.make_url("/score"))
        outcome = await harness.play(answering(output), quality="url", quality_url=url)
    assert outcome.quality_score == pytest.approx(2 / 3)
