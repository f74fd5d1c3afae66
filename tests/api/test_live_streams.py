"""Chats that carry tokens as they come, on real nodes."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

import openai
import pytest
from support.local_cluster import running_cluster
from support.scripted_api import until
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
)

from keelhaul.client import AsyncClient, Client
from keelhaul.config.schema import Model, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config

TUTOR = Path(__file__).parents[2] / "examples/streaming_tutor.py"
TWO_STEPS = Workflow("two", (StepRequest("First."), StepRequest("Second.")))


class Stage:
    """The server plays `scripts` in turn."""

    def __init__(self):
        self.scripts, self.go_on = [], asyncio.Event()

    def play(self, request):
        return reply(200) if request.body is None else self.scripts.pop(0)

    def pausing(self, first, rest):
        # An empty chunk would itself end the body, and leave `END` to spoil the next reply.
        return [HEAD, framed(delta(first)), self.go_on, (framed(rest) if rest else b"") + END]

    async def texts(self, node=0, model="auto", **fields):
        url, messages = f"{self.cluster.urls[node]}/v1", [{"role": "user", "content": "Hello"}]
        async with openai.AsyncOpenAI(base_url=url, api_key="unused", max_retries=0) as client:
            create = client.chat.completions.create
            async for chunk in await create(model=model, messages=messages, stream=True, **fields):
                if text := chunk.choices[0].delta.content:
                    yield text


@pytest.fixture
async def stage(tmp_path):
    stage = Stage()
    async with ScriptedServer(stage.play) as server:
        config = lay_out(3, [Model("m", (server.url,))], workflows=(TWO_STEPS,))
        path = write_config(tmp_path / "keelhaul.toml", config)
        with LocalCluster(path, tmp_path / "data") as stage.cluster:
            stage.cluster.start()
            await asyncio.to_thread(stage.cluster.wait_ready)
            yield stage


async def test_only_the_last_steps_text_comes_and_before_it_is_whole(stage):
    for node in range(3):
        stage.go_on.clear()
        blank = answering(" \n")
        stage.scripts = [
            answering("Hidden"),
            blank,
            stage.pausing("Öne", delta(" two") + finish() + DONE),
        ]
        texts = stage.texts(node, "two", extra_body={"live": True})
        assert await anext(texts) == "Öne"
        stage.go_on.set()
        assert [text async for text in texts] == [" two"]


async def test_a_step_that_breaks_is_tried_again_only_if_nothing_was_sent(stage):
    stage.scripts = [stage.pausing("Half", b""), answering("Whole")]
    texts = stage.texts()
    assert await anext(texts) == "Half"
    stage.go_on.set()
    with pytest.raises(openai.APIError, match=r"Job job_\w+ failed.*begun to stream"):
        await anext(texts)
    assert len(stage.scripts) == 1

    stage.scripts.insert(0, stage.pausing("Half", b""))
    assert [text async for text in stage.texts(extra_body={"live": False})] == ["Whole"]


async def test_a_live_repeat_of_a_chat_that_is_not_live_gets_only_committed_text(stage):
    stage.scripts, key = [stage.pausing("Half", b""), answering("Whole")], {"Idempotency-Key": "k"}
    first = asyncio.create_task(anext(stage.texts(extra_headers=key, extra_body={"live": False})))
    await until(lambda: len(stage.scripts) == 1)
    asyncio.get_running_loop().call_later(1.5, stage.go_on.set)
    assert [text async for text in stage.texts(1, extra_headers=key)] == [await first] == ["Whole"]


async def test_text_from_a_lost_process_is_never_spliced(stage):
    async with AsyncClient(stage.cluster.urls) as client:
        stage.scripts = [stage.pausing("Lost", b""), answering("Found")]
        streams = [stage.texts(node, extra_headers={"Idempotency-Key": "k"}) for node in range(3)]
        assert await asyncio.gather(*map(anext, streams)) == ["Lost"] * 3
        loads = [node.load.jobs_in_flight for node in (await client.status()).nodes]
        stage.cluster.kill(stage.cluster.names[loads.index(1)])
        with pytest.raises(openai.APIError, match="is not the output of job") as raised:
            await anext(streams[loads.index(0)])
        assert (await client.wait(re.search(r"job_\w+", raised.value.message)[0])).output == "Found"
    for stream in streams:
        await stream.aclose()


def test_the_tutor_example_keeps_its_history(tmp_path):
    with running_cluster(tmp_path, nodes=1) as (cluster, _), Client(cluster.urls) as client:
        command, questions = [sys.executable, TUTOR, cluster.urls[0]], "What is x?\nAnd y?\n"
        shown = subprocess.run(command, input=questions, capture_output=True, text=True, check=True)
        second, first = (client.get(job.id, with_request=True) for job in client.jobs().jobs)
    assert shown.stdout == f"{first.output}\n{second.output}\n"
    turns = [message["content"] for message in second.request["messages"][1:]]
    assert turns == ["What is x?", first.output, "And y?"]
