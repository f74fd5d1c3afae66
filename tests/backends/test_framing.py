"""A stream is read whole and its end is seen at once, however its bytes arrive."""

import asyncio
import random

import pytest
from support.scripted_server import (
    CLOSE,
    DONE,
    END,
    HEAD,
    RESET,
    ScriptedServer,
    delta,
    finish,
    framed,
    reply,
)

from keelhaul.backends import sweeps
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.routing.interface import Fault, Task

UNFRAMED_HEAD = b"HTTP/1.1 200 OK\r\n\r\n"
LARGE_INPUT = "word " * 1_500_000


@pytest.fixture(params=["http", "https"])
def context(request, monkeypatch, tls):
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    monkeypatch.setenv("SSL_CERT_FILE", tls[1])
    return tls[0] if request.param == "https" else None


def large_task():
    return Task("job_1", JobRequest(LARGE_INPUT, (StepRequest(),)), 0.0)


def cut_anywhere(data, draws):
    cuts = sorted([*draws.sample(range(1, len(data)), 12), len(data) - draws.randint(1, 9)])
    pieces = [data[start:end] for start, end in zip([0, *cuts], [*cuts, None], strict=True)]
    return [item for piece in pieces for item in (piece, draws.choice([0.0, 0.006]))]


@pytest.mark.parametrize("framing", ["chunks", "trailer", "length", "close"])
async def test_the_end_is_seen_at_once_however_the_bytes_are_cut(harness, context, framing):
    def script(request):
        draws = random.Random(request.body["messages"][0]["content"])
        events = [*(delta(f"{n} ") for n in range(40)), finish(), DONE]
        if framing == "length":
            return cut_anywhere(reply(200, b"".join(events))[0], draws)
        if framing == "close":
            return [*cut_anywhere(UNFRAMED_HEAD + b"".join(events), draws), CLOSE]
        whole = draws.randrange(len(events))
        rest = b"".join(map(framed, events[whole:]))
        end = END if framing == "chunks" else b"0\r\nTook: 1\r\n\r\n"
        start = [item for event in events[:whole] for item in (framed(event), 0.002)]
        return [HEAD, *start, *cut_anywhere(rest + end, draws)]

    async with ScriptedServer(script, ssl=context) as server:
        tasks = [Task("job_1", JobRequest(str(n), (StepRequest(),)), 0.0) for n in range(30)]
        outcomes = await asyncio.gather(*(harness.run(server.url, task) for task in tasks))
    assert {outcome.text for outcome in outcomes} == {"".join(f"{n} " for n in range(40))}


async def test_a_request_and_a_reply_larger_than_the_sockets_buffers(harness, context):
    texts = [f"{n:x>900}" for n in range(1000)]
    burst = HEAD + framed(b"".join(map(delta, texts)) + finish() + DONE) + END
    async with ScriptedServer([burst], ssl=context) as server:
        for _ in range(2):
            assert (await harness.run(server.url, large_task())).text == "".join(texts)
    assert [r.body["messages"][0]["content"] for r in server.requests] == [LARGE_INPUT] * 2
    assert server.accepted == 1


async def test_a_reset_is_not_the_proper_end_of_an_unframed_body(harness, context):
    script = [UNFRAMED_HEAD, delta("Half"), 0.02, delta(" of it") + finish(), RESET]
    async with ScriptedServer(script, ssl=context) as server:
        assert (await harness.run(server.url))[0] is Fault.DISCONNECTED


async def test_a_refusal_that_comes_before_the_request_has_gone(harness):
    writers = []

    async def refuse(reader, writer):
        await reader.readline()
        writer.transport.pause_reading()
        writer.write(reply(503)[0])
        writers.append(writer)

    async with await asyncio.start_server(refuse, "127.0.0.1", 0) as server:
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/v1"
        for _ in range(2):
            assert (await harness.run(url, large_task()))[0] is Fault.OVERLOADED
        assert len(writers) == 2
        for writer in writers:
            writer.transport.abort()
