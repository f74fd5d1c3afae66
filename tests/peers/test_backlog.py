"""Many links share a part of each turn, and nothing is lost or reordered by that."""

import asyncio
from types import SimpleNamespace

import pytest
from support.scripted_server import until

from keelhaul.peers import backlog
from keelhaul.peers.link import SILENCE_S


class FakeLink:
    closed = was_hung_up_on = False

    def close(self):
        self.closed = True


class Process:
    """Each message takes it 20 ms."""

    def __init__(self):
        self.now, self.handled, self.backlog = 0.0, [], backlog.Backlog(self._handle)
        self.backlog._loop = SimpleNamespace(
            time=float, call_soon=asyncio.get_running_loop().call_soon
        )

    def _handle(self, link, message):
        self.now += 0.02
        self.handled.append(bytes(message).decode())

    def receive(self, link, *messages):
        for message in map(memoryview, map(str.encode, messages)):
            if not self.backlog.handle_if_free(link, message):
                self.backlog.add(link, message)


@pytest.fixture
async def process(monkeypatch):
    process = Process()
    monkeypatch.setattr(backlog, "time", SimpleNamespace(monotonic=lambda: process.now))
    return process


async def test_a_turn_takes_a_few_messages_and_the_links_share_the_later_turns(process):
    a, b = FakeLink(), FakeLink()
    process.receive(a, *"1234567")
    process.receive(b, *"xy")
    assert process.handled == list("123") and process.backlog.holds(b)
    await asyncio.sleep(0)
    assert process.handled == list("1234x5")
    process.receive(a, "8")
    await until(lambda: not process.backlog.holds(a))
    assert process.handled == list("1234x5y678")


@pytest.mark.parametrize("hung_up", [True, False])
async def test_only_an_end_that_hung_up_has_its_last_words_read(process, hung_up):
    process.receive(link := FakeLink(), *"12345")
    link.closed, link.was_hung_up_on = True, hung_up
    process.backlog.close(link)
    assert process.handled == list("12345" if hung_up else "123")
    assert process.backlog._bytes == 0


async def test_what_waited_through_a_pause_is_dropped_with_its_link(process):
    process.receive(link := FakeLink(), *"12345")
    process.now += SILENCE_S + 1
    await asyncio.sleep(0)
    assert link.closed and process.handled == list("123")


async def test_no_more_than_the_limit_waits(process, monkeypatch):
    monkeypatch.setattr(backlog, "_MOST_BYTES", 2)
    process.receive(FakeLink(), *"12345678")
    assert process.handled == list("123456")
