"""A real node in front of scripted servers, of which one at a time goes wrong."""

import asyncio
import json

import aiohttp
import pytest
from support.machines import machines_in
from support.scripted_server import DONE, ScriptedServer, delta, finish, reply, streamed, usage

from keelhaul.client import AsyncClient
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports

KEY = "sk-0Zq7xWvut9Kjm"
GOOD = '{"answer": 42}'
STEP = {"instruction": "Answer.", "max_tokens": 5000, "response_format": {"type": "json_object"}}


def saying(text, reason="stop", tokens=10, model="alias"):
    return streamed(delta(text), finish(reason, model=model), usage(tokens, 20), DONE)


WRONG = {
    "blank": saying("\n\n"),
    "loop": saying("#" * 5000, "length", 5000),
    "prose": saying("The answer is 42."),
    "stub": saying('{"answer": 4}', "length"),
    "filtered": saying('{"answer": 4}', "content_filter"),
}


class Pool:
    def __init__(self, servers, cluster):
        self.servers, self.cluster = servers, cluster

    def play(self, number, script):
        self.servers[number].scripts = [lambda request: script if request.body else reply(200)]

    async def run(self, jobs):
        async with AsyncClient(self.cluster.urls) as client:
            accepted = [await client.submit("Why?", [STEP]) for _ in range(jobs)]
            return [await client.wait(job.id) for job in accepted]

    async def warnings(self):
        _, body = await asyncio.to_thread(fetch, f"{self.cluster.urls[0]}/v1/status")
        return json.dumps(json.loads(body)["warnings"])


@pytest.fixture
def quality():
    return 'quality = "none"'


@pytest.fixture
async def pool(tmp_path, quality):
    api, peer = free_ports(17)[:2]
    async with ScriptedServer(saying(GOOD)) as first, ScriptedServer(saying(GOOD)) as second:
        (tmp_path / "keelhaul.toml").write_text(
            f'[[nodes]]\nname = "a"\napi = "127.0.0.1:{api}"\npeer = "127.0.0.1:{peer}"\n'
            f'[[models]]\nname = "small"\napi_key = "{KEY}"\n{quality}\n'
            f'servers = ["{first.url}", "{second.url}"]\n'
        )
        with LocalCluster(tmp_path / "keelhaul.toml", tmp_path / "data") as cluster:
            cluster.start()
            await asyncio.to_thread(cluster.wait_ready)
            yield Pool([first, second], cluster)


async def test_no_job_completes_on_what_is_no_answer(pool):
    for name, script in WRONG.items():
        pool.play(0, script)
        pool.play(1, saying(GOOD))
        assert {job.output for job in await pool.run(10)} == {GOOD}, name
        pool.play(1, script)
        (job,) = await pool.run(1)
        assert job.error.code == "unusable_output", name


async def test_a_changed_model_is_refused_and_shown_until_a_reload(pool):
    await pool.run(30)
    pool.play(0, saying('{"answer": "new"}', model="other"))
    assert {job.output for job in await pool.run(30)} == {GOOD}
    async with asyncio.timeout(30):
        while "other" not in await pool.warnings():
            await asyncio.sleep(0.1)
        pool.cluster.reload()
        while {job.output for job in await pool.run(10)} == {GOOD}:
            await asyncio.sleep(0.1)


async def test_a_jobs_error_quotes_neither_key_nor_address(pool):
    for number, server in enumerate(pool.servers):
        pool.play(
            number, reply(400, {"error": f"Key {KEY[:7]}...{KEY[-4:]} is bad at {server.url}"})
        )
    (job,) = await pool.run(1)
    assert job.error.code == "rejected"
    assert job.error.message.endswith("Key [hidden] is bad at [hidden]")


async def test_a_tool_call_is_committed_and_the_trace_is_passed_on(pool):
    call = {"id": "a", "type": "function", "function": {"name": "add", "arguments": "{}"}}
    for number in range(2):
        pool.play(number, streamed(delta(tool_calls=[call]), finish("tool_calls"), DONE))
    body = {
        "input": "Add.",
        "steps": [{"tools": [{"type": "function", "function": {"name": "add"}}]}],
    }
    traces = [f"00-{'a' * 32}-{digit * 16}-01" for digit in "12"]
    async with aiohttp.ClientSession(pool.cluster.urls[0]) as http:
        for trace in traces:
            headers = {"traceparent": trace, "Idempotency-Key": "k"}
            job = await (await http.post("/v1/jobs", json=body, headers=headers)).json()
        (step,) = (await (await http.get(f"/v1/jobs/{job['id']}?wait=30")).json())["steps"]
    assert (step["tool_calls"], step["finish_reason"]) == ([call], "tool_calls")
    chats = [request for server in pool.servers for request in server.requests if request.body]
    assert {request.headers["traceparent"] for request in chats} == {traces[0]}


class TestSlowScorer:
    @pytest.fixture
    async def quality(self):
        async with ScriptedServer([5.0, *reply(200, {"quality_score": 1})]) as scorer:
            yield f'quality = "url"\nquality_url = "{scorer.url}"\nquality_timeout_s = 30'

    async def test_its_time_is_not_taken_for_a_servers_silence(self, pool):
        (job,) = await pool.run(1)
        assert job.steps[0].quality_score == 1
        assert "stalled" not in {decision.reason for decision in job.steps[0].routing}


async def test_tokens_are_counted_by_tenant_and_model_also_when_discarded(pool):
    for number in range(2):
        pool.play(number, WRONG["stub"])
    await pool.run(1)
    attempts = sum(bool(request.body) for server in pool.servers for request in server.requests)
    _, body = await asyncio.to_thread(fetch, f"{pool.cluster.urls[0]}/metrics")
    for name, each in ("prompt", 20), ("output", 10):
        series = f'keelhaul_{name}_tokens_used_total{{model="small",tenant="default",worker="0"}}'
        assert attempts > 1 and f"{series} {float(each * attempts)}" in body.decode()


@pytest.mark.parametrize(
    ("limit", "status"), [(4000, "failed"), (1100, "failed"), (1024, "completed")]
)
def test_a_servers_own_cap_is_told_from_the_steps_limit_without_usage(tmp_path, limit, status):
    words = b"".join(delta(f" {n % 89}{chr(97 + n % 23)}") for n in range(1024))
    with machines_in(tmp_path, 1, answer=lambda _: streamed(words, finish("length"), DONE)) as m:
        job = m.call("n1", "/v1/jobs", {"input": "Why?", "steps": [{"max_tokens": limit}]})[1]
        assert m.call("n1", f"/v1/jobs/{job['id']}?wait=60", timeout_s=75)[1]["status"] == status
