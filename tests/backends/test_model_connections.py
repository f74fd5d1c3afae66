"""Connections to model servers: reuse, closing, probes and addresses."""

import asyncio
import socket
import struct
from unittest.mock import AsyncMock

import psutil
import pytest
from support.scripted_server import (
    CLOSE,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    answering,
    delta,
    finish,
    framed,
    reply,
    until,
)

from keelhaul.backends import exchange, listings, pool, stream
from keelhaul.config.schema import Model
from keelhaul.eventloop.lookups import look_up
from keelhaul.routing.interface import Fault

MODEL = Model(name="small", servers=(), api_key="key")


@pytest.fixture
def refusing_url():
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{bound.getsockname()[1]}/v1"


async def test_a_connection_is_reused_then_dropped_before_the_server_would(harness, monkeypatch):
    assert pool.IDLE_S + 1 < 5
    async with ScriptedServer(answering("one"), reply(500), answering("two")) as server:
        assert (await harness.run(server.url)).text == "one"
        assert (await harness.run(server.url))[0] is Fault.BROKEN
        assert (await harness.run(server.url)).text == "two"
        assert server.accepted == 1
        monkeypatch.setattr(pool, "IDLE_S", 0)
        await until(lambda: not server.handlers)


@pytest.mark.parametrize("stale", [[CLOSE], [RESET], [*reply(408), CLOSE]])
async def test_a_stale_connection_is_retried_on_a_fresh_one(harness, monkeypatch, stale):
    monkeypatch.setattr(exchange, "STALE_WITHIN_S", 60)
    async with ScriptedServer(answering("one"), stale, answering("two")) as server:
        await harness.run(server.url)
        assert (await harness.run(server.url)).text == "two"
        assert server.accepted == 2


async def test_a_request_that_got_408_takes_no_tokens_from_its_old_connection(harness, monkeypatch):
    """It reconnects, and that fails only once another request is streaming."""
    monkeypatch.setattr(exchange, "STALE_WITHIN_S", 60)
    may_fail, may_end = asyncio.Event(), asyncio.Event()
    private = [HEAD, framed(delta("Private. ")), may_end, *answering("Done.")[1:]]
    async with ScriptedServer(answering("one"), reply(408), private) as server:
        await harness.run(server.url)
        connect, connects = harness.client._pool.connect, []

        async def refuse_the_first(origin):
            connects.append(origin)
            if len(connects) > 1:
                return await connect(origin)
            await may_fail.wait()
            raise ConnectionRefusedError

        monkeypatch.setattr(harness.client._pool, "connect", refuse_the_first)
        first = harness.send(server.url)
        await until(lambda: connects)
        second = harness.send(server.url)
        await until(lambda: second.streamed_chars)
        may_fail.set()
        assert await harness.outcome(first) == (Fault.BROKEN, "HTTP 408")
        may_end.set()
        assert (await harness.outcome(second)).text == "Private. Done."


@pytest.mark.parametrize(
    ("failure", "within_s", "requests"),
    [([RESET], 60, 3), ([HEAD, 0.01, RESET], 60, 2), ([0.1, RESET], 0.01, 2), (reply(503), 60, 2)],
)
async def test_nothing_else_is_retried(harness, monkeypatch, failure, within_s, requests):
    monkeypatch.setattr(exchange, "STALE_WITHIN_S", within_s)
    async with ScriptedServer(answering("one"), failure) as server:
        await harness.run(server.url)
        fault, _ = await harness.run(server.url)
        assert fault in (Fault.DISCONNECTED, Fault.OVERLOADED)
        assert len(server.requests) == requests


async def test_a_reply_that_nobody_asked_for_is_never_used(harness):
    twice = [b"".join(answering("one") + answering("stray"))]
    late = [*answering("two"), 0.02, b"".join(answering("stray"))]
    async with ScriptedServer(twice, late, answering("three")) as server:
        assert (await harness.run(server.url)).text == "one"
        assert (await harness.run(server.url)).text == "two"
        await until(lambda: not server.handlers)
        assert (await harness.run(server.url)).text == "three"


async def test_a_refused_connection_is_unreachable(harness, refusing_url):
    outcome = await harness.run(refusing_url)
    assert outcome == (Fault.UNREACHABLE, "cannot connect: Connection refused")
    assert not await harness.client.probe(refusing_url, MODEL)


async def test_a_connection_that_is_never_made_is_given_up(harness, monkeypatch):
    monkeypatch.setattr(stream, "CONNECT_TIMEOUT_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as mute:  # it never answers the TLS handshake
        outcome = await harness.run(f"https://127.0.0.1:{mute.getsockname()[1]}/v1")
    assert outcome == (Fault.UNREACHABLE, "cannot connect: timed out")


async def test_abandoned_attempts_give_back_their_descriptors(harness):
    moments = {
        "awaiting headers": [HANG],
        "mid-stream": [HEAD, framed(delta("Hi")), HANG],
        "last chunk": [HEAD, framed(delta("Hi") + finish()[:-9]), HANG],
        "reset": [HEAD, framed(delta("Hi")), RESET],
    }
    async with ScriptedServer(reply(500, headers=b"Connection: close\r\n")) as server:
        await harness.run(server.url)  # the loop opens descriptors of its own on first use
        await until(lambda: not server.handlers)
        baseline = psutil.Process().num_fds()
        for turns in [0, 1, 2, 3] * 50:
            connecting = harness.send(server.url)
            server.scripts = [[HANG]]
            for _ in range(turns):
                await asyncio.sleep(0)
            harness.client.close(connecting)
        for moment, script in moments.items():
            await until(lambda: not server.handlers)
            server.scripts, server.requests = [script], []
            attempts = [harness.send(server.url) for _ in range(200)]
            await until(lambda: len(server.requests) >= 200)
            for attempt in attempts:
                if moment == "reset":
                    assert (await harness.outcome(attempt))[0] is Fault.DISCONNECTED
                elif moment != "awaiting headers":
                    await until(lambda attempt=attempt: attempt.streamed_chars)
                harness.client.close(attempt)
                harness.client.close(attempt)
        await until(lambda: not server.handlers and psutil.Process().num_fds() <= baseline)
        assert len(harness.outcomes) == 1 + 200
        server.scripts = [answering("well")]
        assert (await harness.run(server.url)).text == "well"


@pytest.mark.parametrize(
    ("script", "alive"),
    [(reply(200, {"data": []}), True), (reply(503), False), (reply(403), True), ([CLOSE], False)],
)
async def test_probe(harness, script, alive):
    async with ScriptedServer(script) as server:
        assert await harness.client.probe(server.url, MODEL) is alive
    (request,) = server.requests
    assert (request.method, request.path) == ("GET", "/v1/models")
    assert request.headers["authorization"] == "Bearer key"


async def test_the_cause_of_failed_probes_is_logged_once(harness, caplog, refusing_url):
    for _ in range(3):
        await harness.client.probe(refusing_url, MODEL)
    logged = [(record.server, record.cause) for record in caplog.records]
    assert logged == [(refusing_url, "cannot connect: Connection refused")]


async def test_a_silent_probe_gives_up_and_closes(harness, monkeypatch):
    monkeypatch.setattr(listings, "TIMEOUT_S", 0.1)
    async with ScriptedServer([HANG]) as server:
        assert not await harness.client.probe(server.url, MODEL)
        await until(lambda: server.accepted and not server.handlers)


async def test_https_needs_a_trusted_certificate(harness, tls):
    async with ScriptedServer(answering("Hi"), ssl=tls[0]) as server:
        fault, message = await harness.run(server.url)
    assert fault is Fault.UNREACHABLE
    assert "self-signed certificate" in message


async def test_https_by_host_name_ignores_proxy_settings(harness, tls, monkeypatch, refusing_url):
    monkeypatch.setenv("SSL_CERT_FILE", tls[1])
    monkeypatch.setenv("https_proxy", refusing_url)
    async with ScriptedServer(answering("Hi"), ssl=tls[0]) as server:
        assert (await harness.run(f"https://localhost:{server.port}/v1")).text == "Hi"
    assert server.requests[0].headers["host"] == f"localhost:{server.port}"


async def test_ipv6(harness):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback")
    async with ScriptedServer(answering("Hi"), host="::1") as server:
        assert (await harness.run(server.url)).text == "Hi"
    assert server.requests[0].headers["host"] == f"[::1]:{server.port}"


async def test_sending_in_the_same_turn_as_a_reset_of_the_idle_connection(harness):
    loop = asyncio.get_running_loop()
    sent = loop.create_future()
    trigger, watched = socket.socketpair()
    with socket.create_server(("127.0.0.1", 0)) as listener, trigger, watched:
        listener.setblocking(False)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}/v1"

        async def answer(attempt, text):
            accepted, _ = await loop.sock_accept(listener)
            await loop.sock_recv(accepted, 1 << 16)
            accepted.sendall(b"".join(answering(text)))
            assert (await harness.outcome(attempt)).text == text
            return accepted

        def send():
            loop.remove_reader(watched)
            sent.set_result(harness.send(url))

        loop.add_reader(watched, send)
        idle = await answer(harness.send(url), "one")
        idle.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        idle.close()
        trigger.send(b"now")  # so the loop wakes to the reset, and then at once to this
        (await answer(await asyncio.wait_for(sent, 10), "two")).close()


async def test_a_host_name_is_not_looked_up_for_every_connection(harness, monkeypatch):
    spy, lookups = AsyncMock(wraps=look_up), []
    monkeypatch.setattr("keelhaul.backends.pool.look_up", spy)
    async with ScriptedServer([CLOSE]) as server:
        url = f"http://localhost:{server.port}/v1"
        for _ in range(2):
            assert (await harness.run(url))[0] is not Fault.UNREACHABLE
            lookups.append(spy.call_count)
    for _ in range(2):
        assert (await harness.run(url))[0] is Fault.UNREACHABLE
        lookups.append(spy.call_count)
    assert lookups == [1, 1, 1, 2]
