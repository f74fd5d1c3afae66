"""Callers that are under way when a node stops, or when their key is removed."""

import asyncio
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace
from support.local_cluster import eventually
from support.mock_cluster import ask, mock_cluster
from support.scripted_api import JOB, scripted_api, until
from support.scripted_server import HANG, answering

from keelhaul.config.schema import Cluster, Key, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.local.layout import write_config

WORKFLOWS = (Workflow("two", (StepRequest("Plan."), StepRequest("Do."))),)
CHAT = {"model": "two", "messages": [{"role": "user", "content": "Why?"}]}


def posts(servers):
    return sum(request.method == "POST" for request in servers["small"].requests)


@pytest.mark.parametrize(("nodes", "workers", "chats"), [(1, 1, 2), (1, 4, 2), (3, 2, 8)])
def test_sigterm_lets_chats_finish(tmp_path, nodes, workers, chats):
    settings = {"nodes": nodes, "workflows": WORKFLOWS, "cluster": Cluster(workers=workers)}
    with (
        mock_cluster(tmp_path, lambda _: [2.0, *answering("Because.")], **settings) as running,
        ThreadPoolExecutor(chats) as threads,
    ):
        cluster, servers = running
        url = cluster.urls[0]
        replies = [
            threads.submit(ask, f"{url}/v1/chat/completions", CHAT | {"stream": number % 2 == 0})
            for number in range(chats)
        ]
        eventually(lambda: posts(servers) >= chats)
        began = time.monotonic()
        cluster.children["n1"].signal(signal.SIGTERM)
        eventually(lambda: ask(f"{url}/readyz")[0] == 503)
        assert ask(f"{url}/healthz")[0] == 200
        for status, text in (reply.result() for reply in replies):
            assert status == 200 and "Because." in text and "error" not in text
        eventually(lambda: not cluster.children["n1"].alive)
        assert cluster.stop("n1") == [0] and time.monotonic() - began < 30


async def test_a_chat_that_outlasts_the_stop_is_told_its_job_which_goes_on(api):
    chat = {"model": "review", "messages": CHAT["messages"]}
    chatting = asyncio.create_task(api.ask("POST", "/v1/chat/completions", json=chat))
    await until(lambda: api.service.waiters)
    await api.server.drain(0)
    late = await api.ask("POST", "/v1/chat/completions", json=chat)
    assert (late.data["code"], late.headers["Connection"]) == ("unavailable", "close")
    await api.server.stop()
    reply = await chatting
    assert (reply.status, reply.headers["X-Should-Retry"]) == (504, "false")
    assert "/v1/jobs/job_0000" in reply.data["error"]["message"]
    assert [job.status for job in api.service.jobs.values()] == ["accepted"]


async def test_a_chat_that_a_stopping_node_sends_on_is_no_refused_job(api):
    await api.server.drain(0)
    chat = CHAT | {"model": "review"}
    assert (await api.ask("POST", "/v1/chat/completions", json=chat)).status == 503
    counters = api.service.counters
    assert (counters.requests_refused, counters.jobs_refused) == ({"unavailable": 1}, 0)


async def test_a_chat_ends_whose_key_went_while_it_was_submitted():
    async with scripted_api(keys=(Key("kept"), Key("gone", "acme"))) as api:
        api.service.submit_gate = gate = asyncio.Event()
        chat, key = CHAT | {"model": "review"}, {"Authorization": "Bearer gone"}
        asking = api.ask("POST", "/v1/chat/completions", json=chat, headers=key)
        chatting = asyncio.create_task(asking)
        await until(lambda: gate._waiters)
        api.service.config = replace(api.service.config, keys=(Key("kept"),))
        # The server looks at its keys meanwhile.
        assert not (await asyncio.wait([chatting], timeout=1.5))[0]
        gate.set()
        assert (await asyncio.wait_for(chatting, 5)).status == 401


def test_waits_streams_and_chats_end_with_their_key(tmp_path):
    keys = (Key("kept", "acme"), Key("gone", "acme"))
    with (
        mock_cluster(
            tmp_path, lambda _: [HANG], nodes=1, keys=keys, workflows=WORKFLOWS
        ) as running,
        ThreadPoolExecutor(5) as threads,
    ):
        cluster, servers = running
        url, job = cluster.urls[0], {"input": "Why?", "workflow": "two"}
        path = f"{url}/v1/jobs/{json.loads(ask(f'{url}/v1/jobs', job, token='gone')[1])['id']}"
        kept = threads.submit(ask, f"{path}/events", token="kept")
        calls = [
            (f"{path}?wait=300", None),
            (f"{path}/events", None),
            (f"{url}/v1/chat/completions", CHAT),
            (f"{url}/v1/chat/completions", CHAT | {"stream": True}),
        ]
        revoked = [threads.submit(ask, *call, token="gone") for call in calls]
        eventually(lambda: posts(servers) >= 3)
        write_config(cluster.config_path, replace(cluster.config, keys=keys[:1]))
        cluster.reload()
        wait, events, chat, chat_stream = (call.result(8) for call in revoked)
        assert (wait[0], chat[0]) == (401, 401)
        assert "accepted" in events[1] and "unauthorized" in chat_stream[1]
        assert not kept.done()
        ask(f"{path}/cancel", {}, token="kept")
        assert "cancelled" in kept.result(20)[1]


@pytest.mark.parametrize(("sent", "status"), [(0, b"202"), (-5, b"202"), (-5, b"503")])
async def test_a_request_that_is_arriving_as_the_node_stops_is_answered(api, sent, status):
    body = json.dumps(JOB).encode()
    request = b"POST /v1/jobs HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body)
    reader, writer = await api.connect(request[:sent])
    stopping = asyncio.create_task(api.server.stop())
    await asyncio.sleep(0.05)
    if status == b"202":
        writer.write(request[sent:])
    reply = await reader.readline()
    writer.close()
    await stopping
    assert (reply[9:12], len(api.service.jobs)) == (status, status == b"202")


async def test_a_stop_waits_for_a_slow_upload(api):
    body = json.dumps(JOB).encode()
    reader, writer = await api.connect(
        b"POST /v1/jobs HTTP/1.0\r\nContent-Length: %d\r\n\r\n" % len(body)
    )
    draining = asyncio.create_task(api.server.drain(20))
    assert not (await asyncio.wait([draining], timeout=1.3))[0]
    writer.write(body)
    assert b" 202 " in await reader.readline()
    writer.close()
    await draining


async def test_a_change_that_outlasts_the_stop_gets_a_504(api, monkeypatch):
    monkeypatch.setattr("keelhaul.api.server._GRACE_S", 0.6)
    api.service.submit_gate = asyncio.Event()
    asking = asyncio.create_task(api.ask("POST", "/v1/jobs", json=JOB))
    await until(lambda: api.service.submit_gate._waiters)
    await api.server.stop()
    assert (await asking).data["code"] == "outcome_unknown"


async def test_a_read_that_outlasts_the_stop_gets_a_503(api, monkeypatch):
    monkeypatch.setattr("keelhaul.api.server._GRACE_S", 0.6)
    never = asyncio.Event()
    monkeypatch.setattr(api.service, "report", lambda *_, **__: never.wait(), raising=False)
    asking = asyncio.create_task(api.ask("GET", "/v1/report"))
    await until(lambda: never._waiters)
    await api.server.stop()
    assert (await asking).status == 503


@pytest.mark.parametrize("path", ["?wait=20", "/events"])
async def test_a_caller_that_waits_gets_no_text_once_the_keys_are_in_doubt(api, path, monkeypatch):
    monkeypatch.setattr("keelhaul.api.events._PATIENCE_S", 0.0)
    job_id = (await api.ask("POST", "/v1/jobs", json=JOB)).data["id"]
    waiting = asyncio.create_task(api.ask("GET", f"/v1/jobs/{job_id}{path}"))
    await until(lambda: api.service.waiters)
    api.service.settings.is_current = False
    for _ in JOB["steps"]:
        api.service.commit_step(job_id)
    reply = await waiting
    assert reply.status == (200 if path == "/events" else 503) and "step 0" not in str(reply.data)
