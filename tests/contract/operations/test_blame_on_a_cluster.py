"""Bad servers, tenants and jobs on real nodes, against servers that play scripted replies."""

import asyncio
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager

import aiohttp
from support.scripted_server import (
    DONE,
    HANG,
    ScriptedServer,
    answering,
    delta,
    event,
    finish,
    reply,
    streamed,
)

from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

ANSWER = [0.2, *answering("An answer.")]
CONTROL = "This is a health check.\n\nSay OK."
CUT_SHORT = streamed(delta("OK"), finish("length"), DONE)
BAD_SCHEMA = streamed(event({"error": {"type": "BadRequestError", "code": 400}}), DONE)


class Mock(ScriptedServer):
    """Answers probes, and plays `self.script(self, prompt)` for each step."""

    def __init__(self, script):
        super().__init__(self._reply)
        self.script, self.crashed = script, False

    def _reply(self, request):
        if request.method == "GET":
            return reply(200, {"data": []})
        return self.script(self, request.body["messages"][-1]["content"])

    def crash(self):
        self.crashed = True
        self._server.close()
        for handler in self.handlers:
            handler.cancel()
        return [HANG]


class Caller:
    def __init__(self, session, url):
        self._session, self._url = session, url

    async def get(self, path):
        async with self._session.get(self._url + path) as response:
            return await response.json()

    async def run(self, text, **fields):
        """The ended job, or the refusal."""
        body = {"input": text, "steps": [{"instruction": "Answer."}], **fields}
        async with self._session.post(self._url + "/v1/jobs", json=body) as response:
            job = await response.json()
        return await self.get(f"/v1/jobs/{job['id']}?wait=60") if "id" in job else job

    async def ends(self, count, text="Hello.", **fields):
        jobs = await asyncio.gather(*[self.run(text, **fields) for _ in range(count)])
        return Counter((job["error"] or {}).get("code") if "id" in job else "busy" for job in jobs)

    async def states(self):
        return [server["state"] for server in (await self.get("/v1/pool"))["servers"]]

    async def warning(self, *words):
        async with asyncio.timeout(30):
            while True:
                warnings = map(str, (await self.get("/v1/status"))["warnings"])
                if any(all(word in warning for word in words) for warning in warnings):
                    return
                await asyncio.sleep(0.2)


@asynccontextmanager
async def cluster_on(folder, *scripts):
    async with AsyncExitStack() as stack:
        mocks = [await stack.enter_async_context(Mock(script)) for script in scripts]
        model = Model("only", tuple(mock.url for mock in mocks), slots=8)
        config = write_config(folder / "keelhaul.toml", lay_out(3, [model]))
        cluster = stack.enter_context(LocalCluster(config, folder / "data"))
        cluster.start()
        await asyncio.to_thread(cluster.wait_ready)
        session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
        yield Caller(await stack.enter_async_context(session), cluster.urls[0]), mocks


def always(script):
    return lambda mock, prompt: script


async def test_one_tenants_bad_jobs_cost_another_nothing(tmp_path):
    def script(mock, prompt):
        return BAD_SCHEMA if "schema" in prompt else reply(500) if "boom" in prompt else ANSWER

    async with cluster_on(tmp_path, script, script) as (caller, _):
        assert await caller.ends(16, tenant="good") == {None: 16}
        floods = asyncio.gather(
            caller.ends(50, "schema", tenant="bad"), caller.ends(200, "boom", tenant="bad")
        )
        while not floods.done():
            job = await caller.run("Hello.", tenant="good")
            assert (job["status"], job["steps"][0]["attempts"]) == ("completed", 1)
            assert await caller.states() == ["up", "up"]
        rejected, broken = floods.result()
        assert rejected.keys() - {"busy"} == {"rejected"}
        assert broken.keys() - {"busy"} == {"attempts_exhausted"}


async def test_servers_that_want_payment_or_give_blanks_fail_no_job_and_are_named(tmp_path):
    scripts = [reply(402, {"error": "No credit."})] * 2 + [answering("\n\n"), ANSWER]
    async with cluster_on(tmp_path, *map(always, scripts)) as (caller, mocks):
        jobs = await asyncio.gather(*[caller.run("Hello.") for _ in range(60)])
        assert Counter(job["output"] for job in jobs) == {"An answer.": 60}
        await caller.warning(mocks[0].url, "402")
        await caller.warning(mocks[2].url)
        assert await caller.states() == ["failing", "failing", "failing", "up"]


async def test_a_spent_quota_is_named_and_its_retry_after_obeyed(tmp_path):
    quota = reply(429, {"error": {"code": "insufficient_quota"}}, b"Retry-After: 60\r\n")
    async with cluster_on(tmp_path, always(quota)) as (caller, (mock,)):
        for _ in range(2):
            error = (await caller.run("Hello.", timeout_s=1.5))["error"]
            assert error["code"] == "timed_out"
            assert "insufficient_quota" in error["message"]
        await caller.warning(mock.url, "insufficient_quota")
        assert sum(request.method == "POST" for request in mock.requests) <= 2


async def test_a_job_that_crashes_servers_is_stopped_and_its_neighbours_complete(tmp_path):
    def script(mock, prompt):
        return mock.crash() if "poison" in prompt else [1.0, *ANSWER]

    async with cluster_on(tmp_path, *[script] * 10) as (caller, mocks):
        assert await caller.ends(40) == {None: 40}
        neighbours = asyncio.create_task(caller.ends(40))
        await asyncio.sleep(0.4)
        poison = await caller.run("poison", timeout_s=15)
        assert "crashed" in poison["error"]["message"], await caller.states()
        assert await neighbours == {None: 40}
        assert sum(mock.crashed for mock in mocks) == 4


async def test_a_job_that_kills_engines_behind_their_front_ends_costs_an_idle_pool_four(tmp_path):
    def script(mock, prompt):
        mock.crashed |= "poison" in prompt
        if mock.crashed:
            return reply(500)
        return CUT_SHORT if prompt == CONTROL else ANSWER

    async with cluster_on(tmp_path, *[script] * 10) as (caller, mocks):
        poison = await caller.run("poison", timeout_s=50)
        assert poison["error"]["code"] == "attempts_exhausted"
        assert sum(mock.crashed for mock in mocks) == 4
        bodies = [each.body for mock in mocks for each in mock.requests if each.method == "POST"]
        controls = [body for body in bodies if "poison" not in str(body)]
        assert controls and all(body["max_tokens"] == 1 for body in controls)
        assert all(body["messages"] == [{"role": "user", "content": CONTROL}] for body in controls)
        assert await caller.ends(10) == {None: 10}
