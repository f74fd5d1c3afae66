"""Agent jobs on three real nodes, in front of a server that plays its part by hand."""

import asyncio
import contextlib
import json
import os
import re
import subprocess
import sys
from pathlib import Path

import aiohttp
import pytest
import pytest_asyncio
from support.scripted_server import (
    DONE,
    END,
    HEAD,
    ScriptedServer,
    answering,
    delta,
    finish,
    framed,
    reply,
    streamed,
)

from keelhaul.client import ApiError, AsyncClient, Draft, JobFailed
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import KEELHAUL

pytestmark = pytest.mark.asyncio(loop_scope="module")

EXAMPLE = Path(__file__).parents[2] / "examples/code_reviewer.py"
GUIDE = Path(__file__).parents[2] / "docs/agent-jobs.md"
CALL = {"id": "c1", "type": "function", "function": {"name": "add", "arguments": "{}"}}
WORKFLOW = """
[[workflows]]
name = "checked"
[[workflows.steps]]
name = "solve"
[[workflows.steps]]
name = "check"
prompt = "say PASS on {{solve}}"
[[workflows.steps]]
instruction = "say revised"
skip_if = { step = "check", starts_with = "PASS", use = "solve" }
"""


class Stage:
    def __init__(self):
        self.go_on = asyncio.Event()

    def play(self, request):
        """Says what follows the last "say", calls a tool if it may, or streams in two parts."""
        if request.body is None:
            return reply(200)
        text = request.body["messages"][-1]["content"]
        if "tools" in request.body:
            return streamed(delta(tool_calls=[CALL]), finish("tool_calls"), DONE)
        if text == "slowly":
            rest = framed(delta(" 😀 two") + finish() + DONE)
            return [HEAD, framed(delta("Öne")), self.go_on, framed(delta(",")), 0.2, rest, END]
        return answering(text.rpartition("say ")[2])


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def stage(tmp_path_factory):
    folder, stage, ports = tmp_path_factory.mktemp("agents"), Stage(), free_ports(51)
    nodes = "".join(
        f'[[nodes]]\nname = "n{n}"\napi = "127.0.0.1:{ports[17 * n]}"\n'
        f'peer = "127.0.0.1:{ports[17 * n + 1]}"\n'
        for n in range(3)
    )
    async with ScriptedServer(stage.play) as stage.server:
        model = f'[[models]]\nname = "m"\nquality = "none"\nservers = ["{stage.server.url}"]\n'
        (folder / "keelhaul.toml").write_text(nodes + model + WORKFLOW)
        with LocalCluster(folder / "keelhaul.toml", folder / "data") as stage.cluster:
            stage.cluster.start()
            await asyncio.to_thread(stage.cluster.wait_ready)
            async with AsyncClient(stage.cluster.urls) as stage.client:
                yield stage


async def refusal(call):
    with pytest.raises(ApiError) as raised:
        await call
    return raised.value.status, raised.value.code


async def test_a_workflow_skips_the_step_that_its_check_makes_needless(stage):
    job = await stage.client.run("say 42", workflow="checked")
    assert [(step.status, step.output) for step in job.steps] == [
        ("completed", "42"),
        ("completed", "PASS on 42"),
        ("skipped", "42"),
    ]
    assert job.output == "42"


async def test_an_open_job_calls_a_tool_and_goes_on_with_its_result(stage):
    client, first = stage.client, {"tools": [{"type": "function", "function": {"name": "add"}}]}
    waiting = await client.run("Add.", [first], open=True, idempotency_key="tool")
    assert (waiting.status, waiting.waiting) == ("in_progress", True)
    steps = [{"output": "4", "tool_call_id": waiting.steps[0].tool_calls[0].id}, {}]
    for _ in range(2):
        appended = await client.append(waiting, steps, close=True)
        assert appended.version > waiting.version and not appended.waiting
        job = await client.wait(waiting.id)
        assert (job.status, job.output, len(job.steps)) == ("completed", "4", 3)
    assert stage.server.requests and job.steps[1].model is None
    chat = next(request for request in reversed(stage.server.requests) if request.body)
    assert [message["role"] for message in chat.body["messages"]] == ["user", "assistant", "tool"]
    assert (await client.submit("Add.", [first], open=True, idempotency_key="tool")).id == job.id
    request = (await client.get(job.id, with_request=True)).request
    assert (request["input"], request["open"], request["steps"]) == ("Add.", True, [first, *steps])
    explain = [*KEELHAUL, "explain", job.id, "--url", stage.cluster.urls[0]]
    explained = await asyncio.to_thread(subprocess.check_output, explain, text=True)
    assert "Called: add {}" in explained and "Text: 4" in explained


async def test_of_rival_appends_one_wins_and_wrong_ones_add_nothing(stage):
    client = stage.client
    job = await client.run("say 1", [{"name": "a"}], open=True)
    for bad in ({"name": "a"}, {"prompt": "{{b}}"}, {"output": "", "tool_call_id": "x"}):
        assert (await refusal(client.append(job, [bad])))[0] == 422
    assert (await refusal(client.append(job, [{}] * 256)))[0] == 422
    rivals = [client.append(job, [{"output": f"rival {n}"}]) for n in range(6)]
    outcomes = await asyncio.gather(*rivals, return_exceptions=True)
    assert sorted(getattr(outcome, "code", "won") for outcome in outcomes) == ["conflict"] * 5 + [
        "won"
    ]
    job = await client.wait(job.id)
    closed = await client.append(job, close=True)
    assert (closed.status, closed.output) == ("completed", job.steps[1].output)
    assert await client.append(job, close=True) == closed
    assert await refusal(client.append(closed, [{}])) == (409, "conflict")
    assert await refusal(client.append(await client.run("say 1", [{}]), [{}])) == (409, "conflict")


async def test_the_guides_loop_ends_with_the_whole_job(stage):
    (program,) = re.findall(r"```python\n(.*?)```", GUIDE.read_text(), re.S)
    env = os.environ | {"KEELHAUL_URL": stage.cluster.urls[0]}
    command = [sys.executable, "-c", program]
    shown = await asyncio.to_thread(subprocess.check_output, command, env=env, text=True)
    assert shown == "11 what to read next.\n"


async def test_a_client_downloads_each_step_once_and_gives_whole_jobs(stage):
    sizes = []
    async with AsyncClient(stage.cluster.urls) as client:
        request = client._transport.request

        async def counted(*args, **options):
            sizes.append(len(reply := await request(*args, **options)))
            return reply

        client._transport.request = counted
        job = await client.run("say 1", [{}], open=True)
        for n in range(8):
            job = await client.append(job, [{"output": f"{n}" * 10_000}, {"prompt": f"say {n}"}])
            job = await client.wait(job.id)
            async with AsyncClient(stage.cluster.urls[n % 3]) as stranger:
                assert job == await stranger.get(job.id) == await client.get(job.id)
        assert [step.output for step in job.steps[2::2]] == list("01234567")
        assert (await client.append(job, close=True)).steps == job.steps
    assert sum(sizes) < 110_000


async def test_each_event_leaves_out_what_earlier_ones_showed(stage):
    job = await stage.client.run("say 1", [{}, {"output": "2"}], open=True)
    async with (
        aiohttp.ClientSession(stage.cluster.urls[0]) as http,
        http.get(f"/v1/jobs/{job.id}/events?from_step=1") as events,
        contextlib.aclosing(stage.client.events(job.id)) as whole,
    ):
        assert await anext(whole) == job
        for n in range(3, 7):
            await stage.client.append(job, [{"prompt": f"say {n}"}], close=n == 6)
            job = await stage.client.wait(job.id)
        parts = [json.loads(data) for data in re.findall("data: (.*)", await events.text())]
        outputs = [step.get("output") for part in parts for step in part["steps"]]
        assert list(filter(None, outputs)) == list("23456")
        assert [each async for each in whole][-1] == job
        for wrong in ("-1", "x", "257"):
            async with http.get(f"/v1/jobs/{job.id}?from_step={wrong}") as reply:
                assert reply.status == 400 and "from_step" in await reply.text()


async def test_a_waiting_job_times_out_and_a_result_for_no_call_fails(stage):
    job = await stage.client.submit("say 1", [{}], open=True, timeout_s=1)
    assert [job async for job in stage.client.events(job.id)][-1].error.code == "timed_out"
    with pytest.raises(JobFailed, match="tool call"):
        await stage.client.run("say 1", [{}, {"output": "", "tool_call_id": "x"}])


async def test_drafts_come_from_every_node_while_the_step_runs(stage):
    job, begun = await stage.client.submit("slowly", [{}]), asyncio.Barrier(4)

    async def watch(url):
        text = ""
        async with AsyncClient(url) as client, contextlib.aclosing(client.watch(job.id)) as events:
            async for event in events:
                if isinstance(event, Draft):
                    assert (event.step, event.attempt, event.offset) == (0, 1, len(text))
                    text += event.text
                    if not event.offset:
                        await begun.wait()
        assert text.startswith("Öne,") and event.output.startswith(text)

    async with asyncio.timeout(60), asyncio.TaskGroup() as watchers:
        for url in stage.cluster.urls:
            watchers.create_task(watch(url))
        await begun.wait()
        stage.go_on.set()


async def test_a_waiting_job_goes_on_after_every_node_was_killed(stage):
    client = stage.client
    job = await client.run("say 1", [{"name": "a"}], open=True)
    for name in stage.cluster.running():
        stage.cluster.kill(name)
        stage.cluster.start(name)
        await asyncio.to_thread(stage.cluster.wait_ready)
        job = await client.wait(
            (await client.append(job, [{"prompt": f"say {name} {{{{a}}}}"}])).id
        )
    job = await client.append(job, close=True)
    assert [step.output for step in job.steps] == ["1", "n0 1", "n1 1", "n2 1"]


async def test_the_reviewer_example_finishes_though_its_nodes_are_killed(stage, tmp_path):
    def reviewing(request):
        """The first repair is wrong, and is given only once a node has died under it."""
        if request.body is None:
            return reply(200)
        text = request.body["messages"][-1]["content"]
        if "Reply PASS" in text:
            return answering("PASS")
        if "Problems:" in text:
            return answering("```python\ndef double(x): return 2 * x\n```")
        asked.set()
        return [killed, *answering("def double(x): return x")]

    asked, killed, stage.server.scripts = asyncio.Event(), asyncio.Event(), [reviewing]
    (tmp_path / "code.py").write_text("def double(x): return 3")
    (tmp_path / "tests.py").write_text("assert double(2) == 4")
    reviewer = await asyncio.create_subprocess_exec(
        *(sys.executable, EXAMPLE, tmp_path / "code.py", tmp_path / "tests.py"),
        env=os.environ | {"KEELHAUL_URL": ",".join(stage.cluster.urls)},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    await asked.wait()
    for name in stage.cluster.running():
        stage.cluster.kill(name)
        stage.cluster.start(name)
        await asyncio.to_thread(stage.cluster.wait_ready)
    killed.set()
    output, log = await reviewer.communicate()
    assert b"return 2 * x" in output and b"round 2: revision skipped" in log
    assert reviewer.returncode == 0
