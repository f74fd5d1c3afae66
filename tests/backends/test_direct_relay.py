"""Live text that goes straight from a stream to a client in its process is never wrong."""

import asyncio
import random
from types import SimpleNamespace

import pytest
from support.scripted_server import DONE, END, HEAD, ScriptedServer, delta, finish, framed, until

from keelhaul.backends import inlet, relays, stream, sweeps
from keelhaul.eventloop import listeners
from keelhaul.eventloop.cpu_queue import CpuQueue
from keelhaul.executor.audience import Audience, DraftOutbox
from keelhaul.gateway.draft_feed import DraftFeed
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

        def shortcut(text):
            return is_ready() and not sent.append(text)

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
