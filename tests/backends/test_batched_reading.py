"""A server that sends a chunk for every token is read in batches, with the same results."""

import asyncio
import time
from types import SimpleNamespace

import pytest
from support.scripted_server import (
    CLOSE,
    DONE,
    END,
    HANG,
    HEAD,
    RESET,
    ScriptedServer,
    answering,
    delta,
    finish,
    framed,
    until,
)

from keelhaul.backends import batching, poller, relays, stream, sweeps
from keelhaul.backends.batching import Batching
from keelhaul.backends.connection import Connection
from keelhaul.routing.interface import Fault

BURST = [f"{n:x>500}" for n in range(1000)]
CLOSING_HEAD = HEAD.replace(b"\r\n", b"\r\nConnection: close\r\n", 1)
ENDING = framed(finish() + DONE) + END


def tokens(count):
    return [item for n in range(count) for item in (framed(delta(f"{n} ")), 0.002)]


def text(count):
    return "".join(f"{n} " for n in range(count))


@pytest.fixture
def batched(monkeypatch):
    monkeypatch.setattr(batching, "CONNECTION_COST_READS", -1000)


@pytest.mark.parametrize(
    ("chunks", "duration_s", "worth"),
    [(300, 3.0, True), (19, 3.0, False), (300, 0.001, False), (300, 300 * batching.SWEEP_S, False)],
)
def test_batching_pays_only_for_many_quick_chunks(chunks, duration_s, worth):
    learned = Batching(streams=())
    learned.observe_pace("a", chunks, duration_s)
    assert [learned.pays(model, "url", secure=False) for model in "ab"] == [worth, False]


@pytest.mark.parametrize(("duration_s", "worth"), [(0.3, False), (3.0, True)])
def test_a_late_process_batches_only_streams_that_last_many_turns(duration_s, worth):
    learned = Batching(streams=(), read_gap_s=lambda: 0.03)
    learned.observe_pace("a", 300, duration_s)
    assert learned.pays("a", "url", secure=False) is worth


@pytest.mark.parametrize(
    ("streams", "chunks", "worth"), [(500, 300, True), (5, 300, False), (500, 60, False)]
)
def test_over_tls_it_also_takes_a_busy_worker_and_longer_streams(streams, chunks, worth):
    learned = Batching(range(streams))
    learned.observe_pace("a", chunks, 1.0)
    assert learned.pays("a", "url", secure=True) is worth


def test_only_so_many_servers_are_remembered():
    learned = Batching(streams=())
    for number in range(batching.MOST_SERVERS):
        learned.observe_close(f"gone {number}", prompt=True)
        learned.observe_close("in use", prompt=True)
    assert learned.closed_promptly("in use") and not learned.closed_promptly("gone 0")


@pytest.fixture
def batched_tls(monkeypatch, tls):
    monkeypatch.setattr(batching, "SECURE_CONNECTION_COST_READS", -1000)
    monkeypatch.setattr(batching, "SECURE_FROM_STREAMS", 0)
    monkeypatch.setenv("SSL_CERT_FILE", tls[1])
    return tls[0]


async def test_a_tls_stream_shows_progress_and_is_whole_after_few_reads(
    harness, batched_tls, monkeypatch
):
    reads, receive = [], Connection.receive
    monkeypatch.setattr(Connection, "receive", lambda *a: reads.append(receive(*a)))
    more, burst = asyncio.Event(), framed(b"".join(map(delta, BURST)))
    script = [CLOSING_HEAD, *tokens(100), more, burst, ENDING, CLOSE]
    async with ScriptedServer(script, ssl=batched_tls) as server:
        attempt = harness.send(server.url)
        await until(lambda: attempt.streamed_chars == len(text(100)))
        assert len(reads) < 25
        more.set()
        assert (await harness.outcome(attempt)).text == text(100) + "".join(BURST)


@pytest.mark.parametrize("head", [CLOSING_HEAD, HEAD])
async def test_a_tls_server_that_leaves_the_socket_open_is_no_longer_batched(
    harness, batched_tls, monkeypatch, head
):
    """Like uvicorn, this one waits for the client's side of the TLS goodbye."""
    monkeypatch.setattr(batching, "LATE_CLOSES_IN_A_ROW", 1)
    async with ScriptedServer([head, *tokens(9), ENDING, CLOSE], ssl=batched_tls) as server:
        assert (await harness.run(server.url)).text == text(9)
        await asyncio.sleep(2 * batching.CLOSING_S)
        await harness.run(server.url)
    assert [request.headers.get("connection") for request in server.requests] == ["close", None]


async def test_the_client_learns_to_batch(harness):
    async with ScriptedServer([HEAD, *tokens(150), ENDING], answering("Hi")) as server:
        await harness.run(server.url)
        await harness.run(server.url)
    assert [request.headers.get("connection") for request in server.requests] == [None, "close"]


@pytest.mark.parametrize(("head", "last"), [(CLOSING_HEAD, CLOSE), (HEAD, HANG)])
async def test_the_end_is_seen_without_a_sweep(harness, batched, monkeypatch, head, last):
    """The second server ignores `Connection: close`, so it must not be batched."""
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    assert (await harness.play([head, *tokens(20), ENDING, last])).text == text(20)


async def test_sweeps_see_progress_and_an_end_with_no_close(harness, batched):
    more, end = asyncio.Event(), asyncio.Event()
    script = [CLOSING_HEAD, *tokens(1), more, *tokens(3), end, ENDING, HANG]
    async with ScriptedServer(script) as server:
        attempts = [harness.send(server.url) for _ in range(120)]
        await until(lambda: all(attempt.streamed_chars == 2 for attempt in attempts))
        more.set()
        await until(lambda: all(attempt.streamed_chars == 8 for attempt in attempts))
        end.set()
        assert {(await harness.outcome(attempt)).text for attempt in attempts} == {"0 0 1 2 "}


@pytest.mark.parametrize(("last", "then_asked"), [(CLOSE, "close"), (HANG, None)])
async def test_a_server_that_lingers_before_closing_is_no_longer_batched(
    harness, batched, monkeypatch, last, then_asked
):
    monkeypatch.setattr(sweeps, "SWEEP_S", 0.05 if last is HANG else 3600)
    end = asyncio.Event()
    async with ScriptedServer([CLOSING_HEAD, *tokens(1), end, ENDING, last]) as server:
        attempts = [harness.send(server.url) for _ in range(batching.LATE_CLOSES_IN_A_ROW)]
        await until(lambda: all(attempt.streamed_chars for attempt in attempts))
        end.set()
        assert {(await harness.outcome(attempt)).text for attempt in attempts} == {text(1)}
        await harness.run(server.url)
    assert server.requests[-1].headers.get("connection") == then_asked


@pytest.mark.parametrize(("last", "closes"), [(CLOSE, True), (HANG, False)])
async def test_a_server_that_does_not_confirm_is_judged_by_what_it_does(
    harness, batched, monkeypatch, last, closes
):
    reads, receive = [], Connection.receive
    monkeypatch.setattr(Connection, "receive", lambda *a: reads.append(receive(*a)))
    monkeypatch.setattr(batching, "LATE_CLOSES_IN_A_ROW", 1)
    monkeypatch.setattr(stream, "CLOSING_S", 0.4)
    async with ScriptedServer([HEAD, *tokens(60), ENDING, last]) as server:
        await harness.run(server.url)
        await asyncio.sleep(0.5)
        reads.clear()
        assert (await harness.run(server.url)).text == text(60)
    assert (server.requests[1].headers.get("connection") == "close") is closes
    assert (len(reads) < 15) is closes


async def test_a_slow_loop_does_not_stretch_the_sweeps(harness):
    """Or a starved node would take its own lateness for the servers' silence."""
    more = asyncio.Event()
    async with ScriptedServer([HEAD, *tokens(1), more, framed(delta("x")), HANG]) as server:
        attempts = [harness.send(server.url) for _ in range(300)]
        await until(lambda: all(attempt.streamed_chars for attempt in attempts))
        more.set()
        for _ in range(5):
            time.sleep(batching.SWEEP_S * 0.6)
            await asyncio.sleep(0.001)
        assert {attempt.streamed_chars for attempt in attempts} == {3}


async def test_a_burst_past_the_low_water_mark_is_whole(harness, batched):
    burst = framed(b"".join(map(delta, BURST)))
    outcome = await harness.play([CLOSING_HEAD, *tokens(3), burst, 0.3, burst, ENDING, CLOSE])
    assert outcome.text == text(3) + 2 * "".join(BURST)


@pytest.mark.parametrize("death", [CLOSE, RESET])
async def test_a_death_is_seen_without_a_sweep(harness, batched, monkeypatch, death):
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    assert (await harness.play([CLOSING_HEAD, *tokens(20), death]))[0] is Fault.DISCONNECTED


async def test_the_next_connection_is_made_before_it_is_needed(harness, batched):
    async with ScriptedServer([CLOSING_HEAD, *tokens(3), ENDING, CLOSE]) as server:
        for requests in (1, 2, 3):
            assert (await harness.run(server.url)).text == text(3)
            await until(lambda requests=requests: server.accepted > requests)
        assert (len(server.requests), server.accepted) == (3, 4)


@pytest.mark.parametrize("head", [CLOSING_HEAD, HEAD])
async def test_watched_streams_gather_text_only_while_they_are_many(
    harness, batched, monkeypatch, head
):
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    monkeypatch.setattr(relays, "MOST_READ_AT_ONCE", 2)
    seen, last = [[], [], []], asyncio.Event()
    async with ScriptedServer([head, *tokens(100), last, framed(delta("end")), HANG]) as server:
        attempts = [harness.send(server.url) for _ in seen]
        for attempt, texts in zip(attempts, seen, strict=True):
            harness.client.watch(attempt, lambda _, text, texts=texts: texts.append(text))
        await until(lambda: all("".join(texts) == text(100) for texts in seen))
        assert all(len(texts) < 50 for texts in seen)
        for attempt in attempts[1:]:
            harness.client.close(attempt)
        await asyncio.sleep(3 * relays.GATHER_S)
        last.set()
        await until(lambda: seen[0][-1] == "end")


async def test_text_gathers_for_longer_only_while_cpu_is_short(monkeypatch):
    now_s, cpu_s, is_late, periods_ms = 0, 0.0, False, []
    clocks = SimpleNamespace(monotonic=lambda: now_s, process_time=lambda: cpu_s)
    monkeypatch.setattr(relays, "time", clocks)
    watched = relays.Relays(lambda: is_late)
    for share in 0.4, 0.6, 0.4, 0.2, 0.1, 0.1:
        now_s, cpu_s, is_late = now_s + 1, cpu_s + share, now_s == 4
        watched._relay_later()
        periods_ms.append(round(1000 * watched.period_s))
    assert periods_ms == [45, 80, 80, 45, 80, 45]


@pytest.mark.parametrize("paced_from", [0, 1000])
async def test_the_router_sees_the_reply_and_its_keep_alives(harness, monkeypatch, paced_from):
    monkeypatch.setattr(sweeps, "SWEEP_S", 0.02)
    monkeypatch.setattr(poller, "PACED_FROM_CONNECTIONS", paced_from)
    ping, steps = framed(b": ping\n\n"), [asyncio.Event() for _ in range(4)]
    script = [HEAD, steps[0], ping, steps[1], *tokens(9), steps[2], 0.01, ping, steps[3], ENDING]
    async with ScriptedServer(script) as server:
        attempt = harness.send(server.url)
        await until(lambda: attempt.replied_at)
        assert attempt.kept_alive_at is None
        steps[0].set()
        await until(lambda: attempt.kept_alive_at)
        assert attempt.last_heard_at is None
        steps[1].set()
        await until(lambda: attempt.streamed_chars == len(text(9)))
        heard_at = attempt.last_heard_at
        steps[2].set()
        await until(lambda: attempt.kept_alive_at > heard_at)
        assert attempt.last_heard_at == heard_at
        steps[3].set()
        assert (await harness.outcome(attempt)).text == text(9)
        assert (await harness.run(server.url)).text == text(9)
        assert server.accepted == 1
