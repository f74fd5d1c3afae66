"""The documented API, through real nodes and simulated model servers."""

import asyncio
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import aiohttp
import pytest
from support.local_cluster import running_cluster
from support.scripted_api import Api, assert_problem

from keelhaul.client import AsyncClient
from keelhaul.config.schema import Workflow
from keelhaul.jobs.request import StepRequest

ROOT = Path(__file__).parents[2]
STEPS = [{"kind": kind, "instruction": "Go on.", "max_tokens": 50} for kind in ("plan", "solve")]
JOB = {"input": "Why does my loop never end?", "steps": STEPS}
LONG_JOB = JOB | {"steps": [{"kind": "solve"}] * 32}
REVIEW = Workflow("code-review", tuple(StepRequest(**step) for step in STEPS))

pytestmark = pytest.mark.xdist_group("api-cluster")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder, settings = tmp_path_factory.mktemp("cluster"), {"workflows": (REVIEW,)}
    with running_cluster(folder, speed=40, settings=settings) as (cluster, _):
        yield cluster


@pytest.fixture
async def nodes(cluster):
    async with aiohttp.ClientSession() as http:
        yield [Api(None, None, http, int(url.rpartition(":")[2])) for url in cluster.urls]


async def test_a_job_is_the_same_at_every_node_until_it_is_deleted(nodes):
    metadata = {"z": 2**70, "a": [None, 1.5, "\x00é\n"]}
    key = {"Idempotency-Key": "same"}
    replies = await asyncio.gather(
        *(n.ask("POST", "/v1/jobs", json=JOB | {"metadata": metadata}, headers=key) for n in nodes)
    )
    assert sorted(reply.status for reply in replies) == [200, 200, 202]
    (path,) = {reply.headers["Location"] for reply in replies}
    ended = [(await node.ask("GET", f"{path}?wait=60")).data for node in nodes]
    job = ended[0]
    assert ended == [job] * 3
    assert (job["status"], job["error"], job["metadata"]) == ("completed", None, metadata)
    assert job["output"] == job["steps"][-1]["output"] != ""

    reordered = {"metadata": dict(sorted(metadata.items()))} | JOB
    assert (await nodes[1].ask("POST", "/v1/jobs", json=reordered, headers=key)).data == job
    assert_problem(await nodes[2].ask("POST", "/v1/jobs", json=JOB, headers=key), 422, "key_reused")
    other = await nodes[0].ask("POST", "/v1/jobs", json=JOB | {"tenant": "other"}, headers=key)
    assert other.status == 202

    assert (await nodes[0].ask("POST", f"{path}/cancel")).data == job
    assert (await nodes[1].ask("POST", f"{path}/feedback", json={"correct": True})).status == 204
    assert (await nodes[2].ask("DELETE", path)).status == 204
    assert_problem(await nodes[2].ask("GET", path), 404, "not_found")
    ended = await nodes[0].ask("POST", "/v1/jobs", json=JOB, headers=key)
    assert_problem(ended, 412, "key_ended")
    key["Keelhaul-Follows"] = ended.data["follows"]
    assert (await nodes[0].ask("POST", "/v1/jobs", json=JOB, headers=key)).status == 202


async def test_a_quiet_event_stream_has_heartbeats_and_then_its_news(nodes):
    path = (await nodes[0].ask("POST", "/v1/jobs", json=JOB | {"open": True})).headers["Location"]
    async with nodes[1].http.get(f"{nodes[1].url}{path}/events") as events:
        before = await events.content.readuntil(b": waiting\n\n")
        assert b"data: \n" not in before
        await nodes[2].ask("POST", f"{path}/cancel")
        assert b'"code":"cancelled"' in (await events.read()).splitlines()[-2]


async def test_a_running_job_can_be_cancelled_but_not_deleted(nodes):
    path = (await nodes[0].ask("POST", "/v1/jobs", json=LONG_JOB)).headers["Location"]
    waiting = asyncio.create_task(nodes[1].ask("GET", f"{path}?wait=300"))
    assert_problem(await nodes[2].ask("DELETE", path), 409, "not_ended")
    cancelled = (await nodes[2].ask("POST", f"{path}/cancel")).data
    assert (cancelled["status"], cancelled["error"]["code"]) == ("failed", "cancelled")
    assert (await waiting).data == cancelled


async def test_jobs_that_cannot_finish_fail_with_their_reason(cluster):
    async with AsyncClient(cluster.urls) as client:
        late = await client.submit(**LONG_JOB, timeout_s=0.01)
        huge = await client.submit("word " * 2**20, STEPS)
        codes = [(await client.wait(job.id)).error.code for job in (late, huge)]
    assert codes == ["timed_out", "context_exceeded"]


async def test_pages_hold_one_tenants_jobs_once_each(cluster):
    async with AsyncClient(cluster.urls) as client:
        ids = [(await client.submit(**JOB, tenant="paged")).id for _ in range(5)]
        first = await client.jobs(tenant="paged", limit=3)
        rest = await client.jobs(tenant="paged", limit=3, cursor=first.next_cursor)
    assert ([job.id for job in first.jobs + rest.jobs], rest.next_cursor) == (ids[::-1], None)


async def test_every_node_shows_the_whole_pool_and_cluster(cluster, nodes):
    urls = [url for model in cluster.config.models for url in model.servers]
    for node in nodes:
        pool = (await node.ask("GET", "/v1/pool")).data
        assert [server["url"] for server in pool["servers"]] == urls
        members = (await node.ask("GET", "/v1/cluster")).data["nodes"]
        assert [member["name"] for member in members] == cluster.names
        assert b"keelhaul_ready 1.0" in (await node.ask("GET", "/metrics")).data


def examples(page, language):
    return re.findall(rf"^```(?:{language})\n(.*?)^```", (ROOT / page).read_text(), re.M | re.S)


def run(command, example, cluster, folder):
    url = cluster.urls[1]
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    done = subprocess.run(
        [*command, re.sub(r"(http://)?(127\.0\.0\.1|localhost):740\d", url, example)],
        env=os.environ | {"PATH": path, "KEELHAUL_URL": url},
        cwd=folder,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.skipif(shutil.which("curl") is None, reason="needs curl")
@pytest.mark.parametrize("page", ["README.md", "docs/tutorial.md", "docs/api.md", "docs/client.md"])
def test_the_shell_examples_run(cluster, tmp_path, page):
    blocks = examples(page, "sh|bash")
    if page == "README.md":
        blocks = [block for block in blocks if "curl " in block]
    shown = run(["bash", "-euo", "pipefail", "-c"], "".join(blocks), cluster, tmp_path)
    assert "completed" in shown


@pytest.mark.parametrize("page", ["docs/tutorial.md", "docs/client.md"])
def test_the_python_examples_run(cluster, tmp_path, page):
    assert run([sys.executable, "-c"], "".join(examples(page, "python")), cluster, tmp_path)


async def test_the_client_follows_a_job_through_the_death_of_its_node(cluster):
    async with AsyncClient(cluster.urls) as client:
        victim = cluster.names[client._transport.current]
        versions = []
        async for job in client.events((await client.submit(**JOB | {"steps": STEPS * 16})).id):
            if not versions:
                cluster.kill(victim)
            versions.append(job.version)
    cluster.start(victim)
    cluster.wait_ready()
    assert job.status == "completed"
    assert len(versions) > 1 and versions == sorted(set(versions))
