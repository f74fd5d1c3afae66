"""A live stream stays valid when its answer or its reader is slow, and ends with its reader."""

import asyncio
import gc
import json
import socket
from types import SimpleNamespace

import pytest
from aiohttp import web
from msgspec.structs import replace
from support.scripted_api import until

from keelhaul.api import limits
from keelhaul.api.chat_stream import ChatStream
from keelhaul.jobs.problem import outcome_unknown, unavailable
from keelhaul.jobs.view import Draft

BODY = json.dumps({"model": "auto", "input": "Why?", "stream": True}).encode()
HEAD = b"POST /v1/responses HTTP/1.0\r\nContent-Length: %d\r\n\r\n" % len(BODY)


@pytest.fixture
def drafts(api, monkeypatch):
    queue = asyncio.Queue()
    watcher = SimpleNamespace(next=lambda *_: queue.get(), close=lambda: None)
    monkeypatch.setattr(api.service, "watch", lambda *_, **__: watcher)
    return queue


def complete(api, text):
    api.service.commit_step("job_0000")
    job = api.service.jobs["job_0000"]
    job.output, job.steps[0] = text, replace(job.steps[0], output=text)


def events_in(data):
    return [json.loads(line[6:]) for line in data.splitlines() if line.startswith(b"data: ")]


async def test_no_heartbeat_takes_back_the_text_of_a_response(api, drafts, monkeypatch):
    monkeypatch.setattr(limits, "HEARTBEAT_S", 0.05)
    drafts.put_nowait(Draft(0, 1, 0, "Because"))
    reader, writer = await api.connect(HEAD + BODY)
    await reader.readuntil(b"Because")
    await reader.readuntil(b"\n\n")
    heartbeat = await reader.readuntil(b"\n\n")
    complete(api, "Because.")
    *events, last = events_in(heartbeat + await reader.read())
    writer.close()
    assert not [event for event in events if "response" in event]
    assert last["type"] == "response.completed"


async def test_a_reader_that_is_behind_when_the_job_completes_gets_it_all(api, drafts):
    narrow = socket.socket()
    narrow.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    narrow.connect(("127.0.0.1", api.port))
    narrow.sendall(HEAD + BODY)
    pieces = [f"{number:09} " * 100_000 for number in range(8)]
    for number, piece in enumerate(pieces):
        drafts.put_nowait(Draft(0, 1, number * len(piece), piece))
    await until(lambda: api.server.shared.waiting)
    (call,) = api.server.shared.waiting
    await until(lambda: call.connection.writing_paused)
    complete(api, "".join(pieces))
    await until(lambda: not api.server.shared.waiting)

    reader, writer = await asyncio.open_connection(sock=narrow)
    events = events_in(await reader.read())
    writer.close()
    assert "".join(event.get("delta", "") for event in events) == "".join(pieces)
    assert events[-1]["type"] == "response.completed"


async def test_a_chat_whose_caller_hangs_up_in_an_outage_is_left_to_its_lease(api, monkeypatch):
    async def cancel_in_the_outage(*_):
        raise unavailable("Cut off.")

    monkeypatch.setattr(api.service, "cancel", cancel_in_the_outage)
    _, writer = await api.connect(HEAD + BODY)
    await until(lambda: api.service.attended)
    writer.close()
    await until(lambda: not api.service.attended)
    assert api.service.requests["job_0000"].attended


async def test_so_is_one_whose_submit_is_in_doubt(api):
    api.service.refusals = [outcome_unknown()]
    reader, writer = await api.connect(HEAD + BODY)
    assert b" 504 " in await reader.readline()
    writer.close()
    assert api.service.requests["job_0000"].attended and not api.service.attended


async def test_a_stream_with_no_room_for_its_answer_names_its_job(api):
    replies = api.server.shared.capacity.memory
    replies.add(None, 2 * replies.limit)
    reader, writer = await api.connect(HEAD + BODY)
    await until(lambda: api.server.shared.waiting)
    complete(api, "x" * 2**20)
    *_, last, failed = events_in(await reader.read())
    assert failed["type"] == "response.failed"
    writer.close()
    replies.add(None, -2 * replies.limit)
    assert last.get("code") == "outcome_unknown" and "/v1/jobs/job_0000" in last["message"]


@pytest.mark.parametrize("is_completed", [False, True])
async def test_a_chat_whose_write_fails_is_freed_without_a_collection(
    api, drafts, monkeypatch, is_completed
):
    def count_streams():
        return sum(type(each) is ChatStream for each in gc.get_objects())

    async def fail(*_):
        await reset.wait()
        raise ConnectionResetError

    gc.collect()
    reset, before = asyncio.Event(), count_streams()
    monkeypatch.setattr(web.StreamResponse, "write", fail)
    gc.disable()
    try:
        drafts.put_nowait(Draft(0, 1, 0, "Because"))
        reader, writer = await api.connect(HEAD + BODY)
        await reader.readuntil(b"\r\n\r\n")
        assert count_streams() == before + 1
        if is_completed:
            # The last write then queues behind the one that fails.
            complete(api, "Because.")
            await until(lambda: not api.server.shared.waiting)
        writer.close()
        await writer.wait_closed()
        reset.set()
        await until(lambda: count_streams() == before)
    finally:
        gc.enable()
