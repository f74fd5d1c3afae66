"""Live text that goes straight from a stream to a client in its process is never wrong."""

import asyncio
import contextlib
import json
import random
import socket
import tempfile
from types import SimpleNamespace
from unittest import mock

import aiohttp
import pytest
from aiohttp import web
from support.scripted_server import DONE, END, HEAD, ScriptedServer, delta, finish, framed, until

from keelhaul.api import chat
from keelhaul.api.chat_reply import ChatFormat, Heading, Outcome
from keelhaul.api.chat_stream import ChatStream
from keelhaul.backends import inlet, relays, stream, sweeps
from keelhaul.eventloop import listeners
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.executor.audience import Audience, DraftOutbox
from keelhaul.gateway.sending.draft_feed import DraftFeed
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import Draft
from keelhaul.leader.drafts import Addressee, Drafts
from keelhaul.peers.requests import Read

HERE = Addressee("n1", 0, "n1")
ENDING = [framed(finish() + DONE), END]
SOURCE = 7


@pytest.fixture(autouse=True)
def gathering(monkeypatch):
    monkeypatch.setattr(relays, "MOST_READ_AT_ONCE", 0)
    monkeypatch.setattr(relays, "GATHER_S", 0.003)


class Process:
    """An executor's audience and a feed of drafts, joined as they are within one process."""

    def __init__(self):
        self.outbox, self.pieces, self.clients = DraftOutbox(), [], []
        self.audience = Audience(self.outbox, has_moved=False)
        self.outbox.wake = lambda: asyncio.get_running_loop().call_soon(self.deliver)
        self.audience.renumber(1)
        self.feed = DraftFeed(self.subscribe, lambda: (HERE, 1), CpuQueue())

    async def subscribe(self, request):
        for wanted in request.wanted:
            self.audience.subscribe(0.0, wanted.subscriber)
        self.deliver()

    def drafted(self, offset, text):
        self.pieces.append(text)
        self.audience.add(Draft(0, 1, 0, "", SOURCE), offset, text)
        return self.audience

    def deliver(self):
        while self.outbox:
            self.feed.receive(self.outbox.pop())

    def client(self, is_ready=lambda: True):
        """Returns what it is sent. `is_ready` says whether its socket has room."""
        watcher, sent = self.feed.watch(Read(b"key", "job_1", None)), []

        shortcut = SimpleNamespace(
            send=lambda text: is_ready() and not sent.append(text), lend=lambda *_: False
        )

        async def follow():
            while True:
                sent.append((await watcher.next(shortcut)).text)

        self.clients.append((watcher, asyncio.create_task(follow())))
        return sent

    def close(self):
        for watcher, task in self.clients:
            task.cancel()
            watcher.close()
        assert not listeners.by_source


@pytest.fixture
async def process():
    process = Process()
    yield process
    process.close()


class Writer:
    """A server that sends each event when the test says."""

    def __init__(self, events):
        self.turns = [asyncio.Event() for _ in events]
        pairs = zip(self.turns, map(framed, events), strict=True)
        self.script = [HEAD, *(item for pair in pairs for item in pair), *ENDING]

    async def say(self, is_heard):
        self.turns.pop(0).set()
        await until(is_heard)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_elsewhere", [False, True])
async def test_a_client_gets_exactly_the_answer(harness, process, monkeypatch, seed, is_elsewhere):
    if is_elsewhere:
        monkeypatch.setattr(stream, "listeners", SimpleNamespace(by_source={}))
    monkeypatch.setattr(sweeps, "SWEEP_S", 0.01)
    monkeypatch.setattr(stream, "_LONG_S", 0.1)
    monkeypatch.setattr("keelhaul.backends.answer.RUNAWAY_CHARS", 1 << 20)
    draws = random.Random(seed)
    usual = [delta(text) for text in (" word", "é", "😀", '"\n')]
    odd = [
        b": ping\n\n",
        delta(reasoning="Hm."),
        delta("\ud83d") + delta("\ude00"),
        delta(str([*range(600)])),
    ]
    events = [draws.choice(odd if draws.random() < 0.05 else usual) for _ in range(200)]
    paced = [item for each in events for item in (framed(each), draws.choice([0.0, 0.002]))]
    sent = process.client(lambda: draws.random() < 0.9)
    async with ScriptedServer([HEAD, *paced, *ENDING]) as server:
        harness.client.watch(attempt := harness.send(server.url), process.drafted)
        outcome = await harness.outcome(attempt)
    assert not harness.failures
    text = outcome.text
    assert "".join(process.pieces) == text
    await until(lambda: len("".join(sent)) >= len(text))
    assert "".join(sent) == text


async def begin(harness, process, server, writer):
    sent = process.client()
    harness.client.watch(attempt := harness.send(server.url), process.drafted)
    for count in range(1, 6):
        await writer.say(lambda count=count: "".join(sent) == "a" * count)
    return attempt, sent


async def test_a_second_watcher_gets_all_the_text_at_once(harness, process, monkeypatch):
    monkeypatch.setattr(sweeps, "SWEEP_S", 3600)
    writer = Writer([delta("a")] * 7)
    async with ScriptedServer(writer.script) as server:
        _, first = await begin(harness, process, server, writer)
        assert (len(process.pieces) < 5) is inlet.IS_NATIVE
        second = process.client()
        await until(lambda: second)
        await writer.say(lambda: "".join(first) == "".join(second) == "a" * 6)


async def test_the_executor_gets_all_the_text_of_a_stream_that_pauses(
    harness, process, monkeypatch
):
    monkeypatch.setattr(sweeps, "SWEEP_S", 0.1)
    writer = Writer([delta("a")] * 7)
    async with ScriptedServer(writer.script) as server:
        await begin(harness, process, server, writer)
        await until(lambda: "".join(process.pieces) == "a" * 5)


async def test_no_text_goes_out_once_the_job_has_moved(harness, process):
    writer = Writer([delta("a")] * 7)
    async with ScriptedServer(writer.script) as server:
        attempt, sent = await begin(harness, process, server, writer)
        ((watcher, _),) = process.clients
        process.feed.receive(Drafts(HERE, [([watcher.number], 0, 0, 0, "", SOURCE)], handout=2))

        await writer.say(lambda: attempt.streamed_chars == 6)
        await asyncio.sleep(0.02)
        assert "".join(sent) == "a" * 5


class Door:
    """The API's own streaming of one chat, to a client whose socket holds little."""

    def __init__(self, process, monkeypatch):
        self.process, self.ending, self.loans = process, asyncio.Future(), []
        self.settings = SimpleNamespace(keyring=object(), is_current=True)
        self.settings.outwait_doubt = asyncio.Event().wait
        self.is_key_valid, self.text, self.may_read = True, "", asyncio.Event()
        self.may_read.set()
        monkeypatch.setattr(chat, "_outcome", self._outcome)
        monkeypatch.setattr(stream, "_LONG_S", 0.0)
        monkeypatch.setattr(sweeps, "SWEEP_S", 0.05)
        monkeypatch.setattr("keelhaul.backends.answer.RUNAWAY_CHARS", 1 << 30)

    async def _outcome(self, call, waiting, heartbeat):
        self.heartbeat = heartbeat
        self.output = (await self.ending)()
        return Outcome(self.output, (), False, None)

    async def _handle(self, request):
        own = request.transport.get_extra_info("socket")
        own.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1)
        job, call = Read(b"key", "job_1", None), mock.Mock(http=request, keys=self.settings.keyring)

        def check_key():
            if not self.is_key_valid:
                raise Problem(401, "unauthorized", "The key was removed.")
            call.keys = self.settings.keyring

        call.check_key, call.send = check_key, lambda reply, events: reply.write(events)
        call.connection.transport, call.shared.streams = request.transport, {}
        call.service.settings = self.settings
        call.service.watch = lambda *_, **__: self.process.feed.watch(job)
        form = ChatFormat(Heading("job_1", 0, "m", 0), with_usage=False, shows_reasoning=False)
        return await chat._stream(call, chat._Chat("job_1", [], form, 0, False, False, 0))

    async def _read(self, path):
        connector = aiohttp.UnixConnector(path)
        async with (
            aiohttp.ClientSession(connector=connector, read_bufsize=4096) as session,
            session.get("http://localhost/") as reply,
        ):
            rest = b""
            async for data in reply.content.iter_any():
                *events, rest = (rest + data).split(b"\n\n")
                for event in filter(lambda event: event != b"data: [DONE]", events):
                    delta = json.loads(event.removeprefix(b"data: "))["choices"][0]["delta"]
                    self.text += delta.get("content", "")
                await self.may_read.wait()

    @contextlib.asynccontextmanager
    async def serving(self):
        lend = ChatStream.lend

        def note_loan(own, *arguments):
            if is_lent := lend(own, *arguments):
                self.loans.append(own)
            return is_lent

        await (runner := web.ServerRunner(web.Server(self._handle))).setup()
        # TCP would wait for its own timers after each time that so small a socket was full.
        folder = tempfile.TemporaryDirectory()
        await web.UnixSite(runner, path := f"{folder.name}/door").start()
        self.reading = asyncio.create_task(self._read(path))
        try:
            with mock.patch.object(ChatStream, "lend", note_loan):
                await until(lambda: not self.process.audience.has_left(0.0))
                yield self
        finally:
            self.ending.cancel()
            self.reading.cancel()
            await runner.cleanup()
            folder.cleanup()

    @property
    def is_lent(self):
        return bool(self.loans) and self.loans[0]._loan is not None


def endless(is_over, texts, draws):
    yield HEAD
    while not is_over():
        yield from (framed(delta(draws.choice(texts))), draws.choice([0.0, 0.001]))
    yield from ENDING


@pytest.mark.parametrize("seed", range(3))
async def test_a_lent_socket_gets_exactly_the_answer(harness, process, monkeypatch, seed):
    """Its client reads in fits and starts, the keys change, and heartbeats come between."""
    draws, door, turns = random.Random(seed), Door(process, monkeypatch), []
    texts = " word", "é", "😀", '"\n', "%b", "\\", "é" * 450
    script = endless(lambda: len(turns) == 24, texts, random.Random(seed))
    async with door.serving(), ScriptedServer(lambda _: script) as server:
        harness.client.watch(attempt := harness.send(server.url), process.drafted)
        while len(turns) < 24:
            await until(lambda: door.is_lent or not inlet.IS_NATIVE)
            await asyncio.sleep(draws.uniform(0, 0.01))
            if (turn := draws.choice(["beat", "keys", "stall"])) == "beat":
                await door.heartbeat()
            elif turn == "keys":
                door.settings.keyring = object()
            else:
                door.may_read.clear()
                await asyncio.sleep(0.04)
                door.may_read.set()
            turns.append(turn)
        text = (await harness.outcome(attempt)).text
        door.ending.set_result(lambda: text)
        await door.reading
    assert door.text == text


@pytest.mark.parametrize("cause", ["revoked", "doubted", "moved", "ended"])
async def test_a_lent_socket_gets_no_more_once_it_may_not(harness, process, monkeypatch, cause):
    door = Door(process, monkeypatch)
    script = endless(lambda: False, ["a"], random.Random(0))
    async with door.serving(), ScriptedServer(lambda _: script) as server:
        harness.client.watch(attempt := harness.send(server.url), process.drafted)
        (watcher,) = process.feed._watchers.values()
        # The client has text that only the inlet knows of.
        await until(lambda: len(door.text) > watcher._offset * inlet.IS_NATIVE)
        source = harness.client._streams[attempt]

        def text_so_far():
            return "a" * (source._answer.chars + source.connection.inlet.chars)

        written = len(text_so_far())
        if cause == "revoked":
            door.settings.keyring, door.is_key_valid = object(), False
        elif cause == "doubted":
            door.settings.is_current = False
        elif cause == "moved":
            process.feed.receive(Drafts(HERE, [([watcher.number], 0, 0, 0, "", SOURCE)], handout=2))
        else:
            # More may be relayed before the handler wakes, and a real output would hold that too.
            door.ending.set_result(text_so_far)
            await door.reading
            written = len(door.output)
        await until(lambda: attempt.streamed_chars > written + 50)
        assert len(door.text) <= written and not door.is_lent
        if cause in ("moved", "ended"):
            sent = written if cause == "ended" else watcher._offset
            await until(lambda: door.text == "a" * sent)
        harness.client.close(attempt)
