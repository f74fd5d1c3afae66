import asyncio
import json
import time
from contextlib import suppress
from types import SimpleNamespace

import aiohttp
import pytest
from support.local_cluster import eventually

from keelhaul.local.fetch import fetch
from keelhaul.local.usage import usage_by_group
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.control import ControlError
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.record import digest, read_records
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.world import QUILLMARK, Traffic, grade

REQUEST = Traffic(QUILLMARK, 1).next_job().request
PROMPT = f"{REQUEST.input}\n\n{REQUEST.steps[0].instruction}"


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    folder = tmp_path_factory.mktemp("records")
    spec = PoolSpec.sized(counts=(1, 1, 1), speed=20, slots=2, record_dir=folder, record_text=True)
    with LocalPool(spec) as pool:
        yield pool


@pytest.fixture
async def server(pool):
    url = pool.spec.urls("small")[0]
    began = time.time()

    async def post(prompt=PROMPT, headers=None, **fields):
        body = {
            "messages": [{"role": "user", "content": prompt}],
            "stream": True,
            "max_tokens": 8192,
            "stream_options": {"include_usage": True},
        }
        return await session.post(f"{url}/chat/completions", json=body | fields, headers=headers)

    def records():
        return [each for each in read_records(pool.spec.record_dir) if each.started > began]

    async with aiohttp.ClientSession() as session:
        yield SimpleNamespace(
            url=url,
            post=post,
            records=lambda: eventually(records),
            become=lambda **fields: pool.control.set(url, Condition(**fields)),
            counters=lambda: pool.control.counters()[url],
        )
    pool.control.set(url, Condition(fault="dead"))
    pool.control.set(url, Condition())


async def read(response):
    raw = await response.read()
    events = []
    for line in raw.split(b"\n\n"):
        with suppress(ValueError):
            events.append(json.loads(line.removeprefix(b"data: ")))
    choices = [event["choices"][0] for event in events if event.get("choices")]
    return SimpleNamespace(
        raw=raw,
        pieces=[piece for each in choices if (piece := each["delta"].get("content"))],
        text="".join(each["delta"].get("content", "") for each in choices),
        finish=next((each["finish_reason"] for each in choices if each["finish_reason"]), None),
        score=next((each["quality_score"] for each in events if "quality_score" in each), None),
        usage=next((each["usage"] for each in events if "usage" in each), None),
    )


def is_whole(text):
    return grade(QUILLMARK, REQUEST, [text], ["small"]).violation is None


async def test_an_answer_is_whole_chunked_counted_and_recorded(server):
    before = server.counters()
    reply = await read(await server.post())
    assert is_whole(reply.text) and reply.finish == "stop" and 0 < reply.score < 1
    assert {len(piece) for piece in reply.pieces[:-1]} == {16 * 4}
    assert reply.usage["completion_tokens"] * 4 == len(reply.text)
    assert reply.raw.endswith(b"data: [DONE]\n\n")
    (seen,) = server.records()
    assert (seen.prompt, seen.text, seen.outcome, seen.step) == (PROMPT, reply.text, "stop", 0)
    assert (seen.job, seen.digest) == (digest(REQUEST.input), digest(reply.text))
    after = server.counters()
    assert (after.requests - before.requests, after.open_streams) == (1, 0)
    assert after.busy_s > before.busy_s


async def test_messages_of_any_shape_make_one_prompt(server):
    messages = [
        {"role": "system", "content": "Be brief."},
        {"role": "assistant", "content": None, "tool_calls": []},
        {"role": "user", "content": [{"type": "text", "text": PROMPT}]},
    ]
    assert (await read(await server.post(messages=messages))).finish == "stop"
    assert server.records()[0].prompt == f"Be brief.\n\n\n\n{PROMPT}"


async def test_a_server_with_a_cache_reports_the_prefix_that_it_found():
    with LocalPool(PoolSpec.sized(counts=(1, 1, 1), world="library", speed=50)) as pool:
        url, found = f"{pool.spec.urls('small')[0]}/chat/completions", []
        body = {"stream": True, "max_tokens": 20, "stream_options": {"include_usage": True}}
        async with aiohttp.ClientSession() as session:
            for prompt in ("word" * 300 + "one" * 200, "word" * 300 + "two" * 200, "other" * 400):
                messages = [{"role": "user", "content": prompt}]
                reply = await read(await session.post(url, json=body | {"messages": messages}))
                found.append(reply.usage["prompt_tokens_details"]["cached_tokens"])
    assert found == [0, 256, 0]


async def test_max_tokens_cuts_the_answer_and_usage_must_be_asked_for(server):
    reply = await read(await server.post(max_tokens=13, stream_options=None))
    assert (len(reply.text), reply.finish, reply.usage) == (52, "length", None)


@pytest.mark.parametrize(
    ("fault", "finish", "sign"),
    [
        ("error_event", None, b'data: {"error"'),
        ("error_field", None, b'error: {"error"'),
        ("no_finish_reason", None, b"[DONE]"),
        ("abort", "abort", b"[DONE]"),
        ("repetition", "repetition", b"[DONE]"),
        ("garbage", "stop", b"\xff"),
        ("reasoning_only", "length", b'"reasoning":'),
    ],
)
async def test_a_spoiled_stream_still_says_200(server, fault, finish, sign):
    server.become(fault=fault)
    response = await server.post()
    reply = await read(response)
    assert (response.status, reply.finish, is_whole(reply.text)) == (200, finish, False)
    assert sign in reply.raw
    assert server.records()[0].outcome == fault


@pytest.mark.parametrize(
    ("fault", "holds"),
    [
        ("no_usage", lambda reply: reply.usage is None),
        ("no_score", lambda reply: reply.score is None),
        ("lying_score", lambda reply: reply.score == 1),
        ("reasoning", lambda reply: b'"reasoning":' in reply.raw),
        ("reasoning_content", lambda reply: b'"reasoning_content":' in reply.raw),
        ("think_tags", lambda reply: reply.text.startswith("<think>")),
    ],
)
async def test_a_quirk_leaves_the_answer_whole(server, fault, holds):
    server.become(fault=fault)
    reply = await read(await server.post())
    assert holds(reply) and is_whole(reply.text.rpartition("</think>")[2])


@pytest.mark.parametrize(
    ("condition", "prompt", "status", "probe"),
    [
        ({"fault": "http_500"}, PROMPT, 500, 200),
        ({"fault": "http_500", "share": 0}, PROMPT, 200, 200),
        ({"fault": "http_503"}, PROMPT, 503, 200),
        ({"fault": "loading"}, PROMPT, 503, 503),
        ({"api_key": "sesame"}, PROMPT, 401, 200),
        ({}, "long " * 50_000, 400, 200),
        ({"fault": "overflow_500"}, "long " * 50_000, 500, 200),
    ],
    ids=lambda value: str(value)[:30],
)
async def test_refusals(server, condition, prompt, status, probe):
    server.become(**condition)
    async with await server.post(prompt) as response:
        assert (response.status, fetch(f"{server.url}/models")[0]) == (status, probe)


async def test_resets(server):
    server.become(fault="reset_on_reuse")
    assert is_whole((await read(await server.post())).text)
    with pytest.raises(aiohttp.ClientError):
        await server.post()
    server.become(fault="reset")
    with pytest.raises(aiohttp.ClientError):
        await read(await server.post())


async def test_death_breaks_streams_and_closes_the_port_until_healed(server):
    server.become(fault="endless")
    response = await server.post()
    server.become(fault="dead")
    with pytest.raises(aiohttp.ClientError):
        await read(response)
    assert fetch(f"{server.url}/models")[0] == 0
    assert [each.outcome for each in server.records()] == ["dead"]
    server.become()
    assert is_whole((await read(await server.post())).text)


@pytest.mark.parametrize(("fault", "probe"), [("frozen", 0), ("stuck", 200)])
async def test_a_hang_holds_requests_until_healed(server, fault, probe):
    server.become(fault=fault)

    async def ask():
        return await read(await server.post())

    asking = asyncio.create_task(ask())
    await asyncio.sleep(0.3)
    assert not asking.done()
    assert fetch(f"{server.url}/models", timeout_s=10 if probe else 0.2)[0] == probe
    server.become()
    assert is_whole((await asking).text)


async def test_a_request_past_the_slots_waits_for_a_closed_one(server):
    server.become(fault="endless")
    first, _second = await server.post(), await server.post()
    server.become()
    third = asyncio.create_task(read(await server.post()))
    await asyncio.sleep(0.3)
    assert not third.done() and server.counters().open_streams == 3
    first.close()
    assert is_whole((await third).text)
    assert server.records()[0].outcome == "closed"


async def test_a_server_that_ignores_a_cancel_keeps_the_slot(server):
    server.become(fault="ignores_cancel", speed=0.001)
    (await server.post()).close()
    await asyncio.sleep(0.2)
    assert server.counters().open_streams == 1


def test_an_unknown_server_is_named(pool):
    with pytest.raises(ControlError, match="no server elsewhere"):
        pool.control.set("elsewhere", Condition())


def test_each_server_is_a_process(pool):
    assert usage_by_group([pool.child.pid])[pool.child.pid].processes == 1 + 3


def test_hosts_share_out_the_pool():
    parts = [PoolSpec.sized(600, first_port=9000, hosts=("a", "b", "c"), part=i) for i in range(3)]
    assert parts[0].counts == (360, 180, 60)
    assert parts[0].jobs_per_s() == pytest.approx(500)
    urls = [each.url for part in parts for each in part.placements_here()]
    assert sorted(urls) == sorted(set(parts[0].urls())) and len(urls) == 600
    assert {each.host for each in parts[1].placements_here()} == {"b"}


async def test_most_servers_heed_a_requests_interval_after_the_first_token():
    spec = PoolSpec.sized(counts=(4, 1, 1), speed=20, servers_per_process=6, tokens_per_chunk=1)
    body = {"messages": [{"content": PROMPT}], "stream": True, "max_tokens": 20}

    async def sizes(url, **more):
        reply = await session.post(f"{url}/chat/completions", json=body | more)
        return [len(piece) // 4 for piece in (await read(reply)).pieces[:2]]

    with LocalPool(spec):
        async with aiohttp.ClientSession() as session:
            asked = [await sizes(url, stream_interval=8) for url in spec.urls("small")]
            assert asked == [[1, 8]] * 3 + [[1, 1]]
            assert await sizes(spec.urls()[0]) == [1, 1]
