"""What one request may cost, and what it is counted as."""

import pytest
from support.scripted_server import (
    CLOSE,
    DONE,
    HANG,
    HEAD,
    Harness,
    ScriptedServer,
    delta,
    event,
    finish,
    framed,
    reply,
    streamed,
    until,
    usage,
)

from keelhaul.backends.billing import NOTHING, most_prompt_tokens
from keelhaul.backends.inspection import inspect_servers
from keelhaul.config.error import ConfigError
from keelhaul.config.load import load_config
from keelhaul.config.schema import Cost, Model
from keelhaul.jobs.messages import ImagePart, ImageUrl, Message
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Task

PAID = {"cost": Cost(3.0, 15.0), "budget_per_day": 1.0}
ANSWER = streamed(delta("Yes."), finish(), usage(7, 20), DONE)
THOUGHTS = {
    "choices": [],
    "usage": {"prompt_tokens": 20, "completion_tokens": 7, "total_tokens": 90},
}
ENDINGS = {
    "an answer": (ANSWER, (20, 7)),
    "a blank answer": (streamed(delta(" "), finish(), usage(7, 20), DONE), (20, 7)),
    "reasoning only in the total": (
        streamed(delta("Yes."), finish(), event(THOUGHTS), DONE),
        (20, 70),
    ),
    "no usage": (streamed(delta("Yes."), finish(), DONE), None),
    "usage so far, and a break": ([HEAD, framed(usage(1, 20) + delta("Yes")), CLOSE], None),
    "a 429 in the stream": (streamed(delta("Yes"), event({"error": {"code": 429}})), None),
    "429": (reply(429), NOTHING),
    "a 400 in place of a cut output": (reply(400, {"error": "Try a higher max_tokens."}), None),
    "504": (reply(504), None),
    "a 500 that blames an option": (reply(500, {"error": "unsupported stream_options"}), None),
}


@pytest.fixture
async def harness():
    yield (harness := Harness())
    await harness.client.aclose()


@pytest.mark.parametrize("ending", ENDINGS)
async def test_a_request_is_sent_once_and_counted_by_how_it_ended(harness, ending):
    script, billed = ENDINGS[ending]
    async with ScriptedServer(script) as server:
        await harness.outcome(attempt := harness.send(server.url, **PAID))
    assert (harness.client.bills[attempt], len(server.requests)) == (billed, 1)


async def test_a_request_that_is_closed_or_lost_on_a_kept_connection_counts_in_full(harness):
    async with ScriptedServer(ANSWER, [CLOSE], [HEAD, HANG]) as server:
        await harness.run(server.url, **PAID)
        await harness.outcome(lost := harness.send(server.url, **PAID))
        closed = harness.send(server.url, **PAID)
        await until(lambda: len(server.requests) == 3)
        harness.client.close(closed)
    assert [harness.client.bills[each] for each in (lost, closed)] == [None, None]


READ, WRITTEN = "cache_read_input_tokens", "cache_creation_input_tokens"
BOTH, DETAILS = {READ: 400, WRITTEN: 500}, "prompt_tokens_details"


async def charged_for(harness, counts, text):
    closing = event({"choices": [], "usage": counts | {"completion_tokens": 7}})
    task = Task("job", JobRequest(text, (StepRequest(),)), 0.0)
    async with ScriptedServer(streamed(delta("Yes."), finish(), closing, DONE)) as server:
        attempt = harness.send(server.url, task, **PAID)
        assert (await harness.outcome(attempt)).text
    assert harness.client.bills[attempt] == attempt.used_tokens
    return attempt.used_tokens


@pytest.mark.parametrize(
    "counts",
    [
        {"prompt_tokens": 1000, DETAILS: {"cached_tokens": 400, "cache_write_tokens": 500}} | BOTH,
        {"prompt_tokens": 1000, DETAILS: {"cache_creation_tokens": 500}, WRITTEN: 500},
        {"prompt_tokens": 1000, DETAILS: {"cached_tokens": 400}, READ: 400},
        {"prompt_tokens": 600, DETAILS: {"cached_tokens": 400}, READ: 400},
        {"prompt_tokens": 1000, "prompt_tokens_details": {"cached_tokens": 1000}},
        {"prompt_tokens": 100, READ: 400, WRITTEN: 500},
        {"prompt_tokens": 100, READ: 50, WRITTEN: 850},
        {"prompt_tokens": 500, DETAILS: {"cached_tokens": 400}} | BOTH,
        {"prompt_tokens": 900, READ: 100},
        {"prompt_tokens": 0, READ: 1000},
        {"prompt_tokens": 10, READ: 990, "total_tokens": 1007},
        {"prompt_tokens": 10, READ: 990, "prompt_tokens_details": {"cached_tokens": 990}},
        {"prompt_tokens": 950, "prompt_cache_hit_tokens": 50, "total_tokens": 1007},
    ],
)
@pytest.mark.parametrize("word", ["the ", "information "])
async def test_a_cached_prompt_counts_once_however_it_is_reported(harness, counts, word):
    assert await charged_for(harness, counts, word * 1000) == (1000, 7)


@pytest.mark.parametrize("text", ["the " * 1000, "委" * 1900], ids=["English", "Chinese"])
@pytest.mark.parametrize("prompt", [500, 1000])
async def test_a_count_that_may_leave_the_cache_out_is_read_as_the_larger(harness, prompt, text):
    assert await charged_for(harness, {"prompt_tokens": prompt} | BOTH, text) == (prompt + 900, 7)


@pytest.mark.parametrize("words", [100, 1000])
async def test_a_placeholder_is_priced_as_the_worst_case(harness, words):
    task = Task("job", JobRequest("the " * words, (StepRequest(),)), 0.0)
    async with ScriptedServer(ANSWER) as server:
        attempt = harness.send(server.url, task, vouched_for=("low_prompt_counts",), **PAID)
        await harness.outcome(attempt)
    assert harness.client.bills[attempt].prompt > 4 * words and attempt.used_tokens == (words, 7)


async def test_checking_a_paid_server_costs_nothing():
    async with ScriptedServer(reply(200, {"data": []})) as server:
        (finding,) = await inspect_servers((Model("paid", (server.url,), **PAID),), 30)
    assert not finding.errors and [request.method for request in server.requests] == ["GET"]


def bound(text="", messages=None, **step):
    request = JobRequest(text, (StepRequest(**step),), messages=messages)
    return most_prompt_tokens(Task("job", request, 0.0).inputs, Model("paid"))


def test_the_worst_case_allows_for_bytes_templates_schemas_and_images():
    assert bound("\U0001f9ee" * 1000) > 4000
    assert bound("\ufdfa" * 1000) > 33_000
    assert bound("x" * 1000, prompt="{{input}} and {{input}}") > 2000
    schema = {"name": "f", "description": "x" * 5000}
    assert bound(tools=({"type": "function", "function": schema},)) > 11_000
    assert bound(response_format={"type": "json_schema", "json_schema": schema}) > 11_000
    image = ImagePart(ImageUrl("data:image/png;base64," + "A" * 1_000_000))
    assert 100_000 < bound(messages=(Message("user", (image, image)),)) < 101_000


@pytest.mark.parametrize(
    ("lines", "key"),
    [
        ("cost = {input = 3, output = 15}", "budget_per_day"),
        ("budget_per_day = 5", "cost"),
        ("cost = {input = 3}\nbudget_per_day = 5", "output"),
        ("cost = {input = -3, output = 15}\nbudget_per_day = 5", "cost.input"),
        ("cost = {input = 3, output = nan}\nbudget_per_day = 5", "cost.output"),
        ("cost = {input = 3, output = 15}\nbudget_per_day = inf", "budget_per_day"),
        ("cost = {input = 3, output = 15}\nbudget_per_day = 5\nquality = 'judge'", "quality_model"),
    ],
)
def test_a_misuse_in_the_file_names_its_key(tmp_path, lines, key):
    (path := tmp_path / "keelhaul.toml").write_text(
        '[[nodes]]\nname = "a"\napi = "127.0.0.1:7400"\npeer = "127.0.0.1:7500"\n'
        f'[[models]]\nname = "paid"\nservers = ["http://127.0.0.1:9000/v1"]\n{lines}'
    )
    with pytest.raises(ConfigError, match=rf"models\[0\].*{key}"):
        load_config(path)
