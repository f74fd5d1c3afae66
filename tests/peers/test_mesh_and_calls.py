import asyncio
import contextlib
import gc
import socket
import ssl
import time
import weakref
from unittest.mock import Mock

import msgspec
import pytest
import uvloop
from support.certificates import self_signed

from keelhaul.jobs.problem import Problem, busy
from keelhaul.local.ports import free_ports
from keelhaul.peers.calls import CallMessage, Calls, Interrupted
from keelhaul.peers.link import FORMAT, SILENCE_S, framed
from keelhaul.peers.mesh import Mesh, Security

SECRET = b"sixteen-or-more-characters"


class Ask(msgspec.Struct):
    text: str


class End:
    def __init__(self, number, ports, secret):
        self.hanging, self.abandoned = asyncio.Event(), asyncio.Event()
        self.calls = Calls(self.serve)
        self.addresses = other = {1 - number: (("127.0.0.1", ports[1 - number]),)}
        greeting = f"private greeting {number}".encode()
        self.secrets = [secret]
        self.mesh = Mesh(lambda: other, lambda: greeting, Security(self.secrets.copy), self)
        self.task = asyncio.create_task(self.mesh.run("127.0.0.1", ports[number]))

    async def serve(self, raw):
        text = msgspec.msgpack.decode(raw, type=Ask).text
        if text == "refuse":
            raise busy("Full.", 2.0, over_share=True)
        if text == "hang":
            self.hanging.set()
            try:
                await asyncio.Future()
            finally:
                self.abandoned.set()
        return text.upper()

    def identify(self, link):
        return int(link.greeting[-1:])

    def received(self, link, message):
        self.calls.received(link, msgspec.msgpack.decode(message, type=CallMessage))

    def connected(self, peer, link):
        pass

    def disconnected(self, link):
        self.calls.disconnected(link)

    async def ask(self, text):
        await until(lambda: self.mesh.outgoing)
        return msgspec.msgpack.decode(await self.calls.call(self.mesh.outgoing[1], Ask(text)))


async def until(check):
    async with asyncio.timeout(20):
        while not check():
            await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def pair(second_secret=SECRET):
    ports = free_ports(2)
    ends = End(0, ports, SECRET), End(1, ports, second_secret)
    try:
        yield *ends, ports
    finally:
        for end in ends:
            end.task.cancel()
        await asyncio.gather(*(end.task for end in ends), return_exceptions=True)


async def test_calls_of_any_size_get_their_own_replies_and_refusals():
    async with pair() as (first, _, _):
        texts = ["a", "b" * 5_000_000, "c" * 70_000, "d"]
        assert await asyncio.gather(*map(first.ask, texts)) == [text.upper() for text in texts]
        with pytest.raises(Problem) as refusal:
            await first.ask("refuse")
        assert (refusal.value.status, refusal.value.retry_after_s) == (429, 2.0)


@pytest.mark.parametrize("turns", range(-6, 6))
def test_a_listener_that_stops_hangs_up_on_whoever_calls_just_then(turns):
    """Another listener takes the port after a growth, and the caller must dial that one at once."""

    def has_ended(caller):
        try:
            return not caller.recv(1024)
        except OSError as error:
            return not isinstance(error, BlockingIOError)

    async def call_and_stop(caller):
        end = End(0, ports := free_ports(2), SECRET)
        await until(lambda: end.mesh._wanted)
        steps = [end.task.cancel, lambda: caller.connect_ex(("127.0.0.1", ports[0]))]
        first, second = steps if turns < 0 else steps[::-1]
        first()
        for _ in range(abs(turns)):
            await asyncio.sleep(0)
        second()
        await asyncio.wait([end.task])
        caller.setblocking(False)
        await until(lambda: has_ended(caller))

    with socket.socket() as caller:
        uvloop.run(call_and_stop(caller))


async def test_a_caller_that_gives_up_frees_the_peer():
    async with pair() as (first, second, _):
        asking = asyncio.create_task(first.ask("hang"))
        await until(second.hanging.is_set)
        await first.ask("after it")
        asking.cancel()
        await until(second.abandoned.is_set)


async def test_a_broken_connection_leaves_the_outcome_open():
    async with pair() as (first, second, _):
        asking = asyncio.create_task(first.ask("hang"))
        await until(second.hanging.is_set)
        await first.ask("after it")
        second.task.cancel()
        with pytest.raises(Interrupted):
            await asking


async def test_a_peer_with_another_secret_is_never_joined_and_the_cause_is_named():
    async with pair(b"another-secret-altogether") as (first, second, _):
        await until(lambda: first.mesh.refusals.get(1))
        assert "secret" in first.mesh.refusals[1]
        assert not first.mesh.outgoing
        assert not second.mesh.outgoing


@pytest.mark.parametrize(
    "sent", [b"GET / HTTP/1.1\r\n\r\n", framed(FORMAT + b"n" * 32) + framed(b"p" * 32 + b"0")]
)
async def test_a_stranger_gets_only_a_public_key(sent):
    async with pair() as (first, _, ports):
        await first.ask("up")
        reader, writer = await asyncio.open_connection("127.0.0.1", ports[0])
        heard = await reader.readexactly(4 + len(FORMAT) + 32)
        writer.write(sent)
        with contextlib.suppress(ConnectionError):
            heard += await reader.read()
        writer.close()
        assert len(heard) == 4 + len(FORMAT) + 32


@pytest.mark.parametrize("has_tls", [False, True])
async def test_a_crowd_at_the_port_is_bounded_and_the_oldest_goes(has_tls, tmp_path, monkeypatch):
    monkeypatch.setattr("keelhaul.peers.doorway._MAX_STRANGERS", 4)
    tls = None
    if has_tls:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(*self_signed(tmp_path))
    (port,) = free_ports(1)
    mesh = Mesh(dict, bytes, Security(lambda: [SECRET], tls), Mock())
    running = asyncio.create_task(mesh.run("127.0.0.1", port))
    await asyncio.sleep(0.05)
    crowd = [await asyncio.open_connection("127.0.0.1", port) for _ in range(10)]

    async def is_hung_up(reader):
        with contextlib.suppress(ConnectionError):
            await reader.read()

    ends = [asyncio.create_task(is_hung_up(reader)) for reader, _ in crowd]
    await asyncio.wait(ends[:6])
    assert not any(end.done() for end in ends[6:])
    running.cancel()
    await asyncio.gather(running, *ends, return_exceptions=True)
    for _, writer in crowd:
        writer.close()


async def test_a_crowd_at_the_port_keeps_no_peer_out(monkeypatch):
    monkeypatch.setattr("keelhaul.peers.doorway._MAX_STRANGERS", 4)
    async with pair() as (first, _, ports):
        await first.ask("up")
        crowd = [await asyncio.open_connection("127.0.0.1", ports[1]) for _ in range(10)]
        older = first.mesh.outgoing[1]
        older.close()
        await until(lambda: first.mesh.outgoing.get(1, older) is not older)
        assert await first.ask("again") == "AGAIN"
        for _, writer in crowd:
            writer.close()


async def test_a_connection_that_was_shut_unannounced_is_dropped_and_dialled_again():
    async with pair() as (first, _, _):
        await first.ask("up")
        link = first.mesh.outgoing[1]
        real, link._transport = link._transport, Mock(**{"is_closing.return_value": False})
        link._transport.write.side_effect = RuntimeError("the handler is closed")
        with pytest.raises(Interrupted):
            await first.ask("lost")
        assert await first.ask("again") == "AGAIN"
        real.abort()


@pytest.mark.parametrize("pulses", [True, False])
async def test_connections_outlast_a_long_turn_only_if_it_showed_life(monkeypatch, pulses):
    async with pair() as (first, second, _):
        await first.ask("up")
        link, now = first.mesh.outgoing[1], time.monotonic
        for long_s in range(1, 10):
            clock = Mock(monotonic=lambda ahead_s=long_s: now() + ahead_s)
            monkeypatch.setattr("keelhaul.peers.link.time", clock)
            monkeypatch.setattr("keelhaul.peers.mesh.time", clock)
            for end in (first, second) if pulses else ():
                end.mesh.pulse()
        with contextlib.suppress(Interrupted):
            await first.ask("after it")
        assert link.closed != pulses


async def test_a_peer_that_falls_silent_loses_its_connection(monkeypatch):
    monkeypatch.setattr("keelhaul.peers.mesh.ROUND_S", 0.01)
    async with pair() as (first, _, _):
        await until(lambda: first.mesh.outgoing)
        link = first.mesh.outgoing[1]
        link._transport.pause_reading()
        await until(lambda: link.closed)


async def test_dialling_follows_the_addresses_as_they_change():
    async with pair() as (first, _, _):
        await until(lambda: first.mesh.outgoing)
        address = first.addresses.pop(1)
        await until(lambda: not first.mesh.outgoing)
        first.addresses[1] = address
        assert await first.ask("again") == "AGAIN"


async def test_a_message_that_is_still_being_encoded_is_not_overtaken():
    async with pair() as (sender, receiver, _):
        heard, mesh = [], sender.mesh
        receiver.received = lambda link, message: heard.append(bytes(message))
        await until(lambda: mesh.outgoing)
        slow, quick = asyncio.Future(), asyncio.Future()
        mesh.send([1], b"0")
        mesh.send_when_encoded(1, slow)
        mesh.send([1], b"2")
        mesh.send_when_encoded(1, quick)
        quick.set_result(b"3")
        await until(lambda: heard)
        slow.set_result(b"1")
        mesh.send([1], b"4")
        await until(lambda: len(heard) == 5)
        mesh.send([1], b"5")
        await until(lambda: len(heard) == 6)
        assert b"".join(heard) == b"012345"


async def test_a_closed_link_is_freed_without_a_collection():
    gc.disable()
    try:
        async with pair() as (first, _, _):
            await until(lambda: first.mesh.outgoing)
            link = weakref.ref(first.mesh.outgoing[1])
            link().close()
            await until(lambda: link() is None)
    finally:
        gc.enable()


async def on_standby(first, second):
    """Both ends of the link that the first has dialled."""
    assert await first.ask("hello") == "HELLO"
    dialled, accepted = first.mesh.outgoing[1], second.mesh._incoming[0]
    dialled.stand_by()
    await until(lambda: accepted.is_on_standby)
    return dialled, accepted


async def test_a_link_on_standby_outlasts_its_usual_silence_and_wakes_for_a_call():
    async with pair() as (first, second, _):
        dialled, accepted = await on_standby(first, second)
        for end in first, second:
            end.mesh._clock.waking_s += 2 * SILENCE_S
            end.mesh._review_links()
        assert not (dialled.closed or accepted.closed) and dialled.silent_s == 0
        assert await first.ask("again") == "AGAIN"
        assert first.mesh.outgoing[1] is dialled
        assert not (dialled.is_on_standby or accepted.is_on_standby)


async def test_either_end_can_wake_it_even_as_the_other_stands_by():
    async with pair() as (first, second, _):
        dialled, accepted = await on_standby(first, second)
        dialled.wake()
        await until(lambda: not accepted.is_on_standby)
        reply = second.calls.call(accepted, Ask("crossing"))
        dialled.stand_by()
        assert msgspec.msgpack.decode(await reply) == "CROSSING"
        assert not (dialled.is_on_standby or accepted.is_on_standby)


@pytest.mark.parametrize("how", ["is doubted", "was stopped"])
async def test_a_link_on_standby_closes_if_it(how):
    async with pair() as (first, second, _):
        dialled, _ = await on_standby(first, second)
        clock = first.mesh._clock
        if how == "is doubted":
            dialled.wake(silent_s=SILENCE_S + 1)
        else:
            clock.ticked_at = time.monotonic() - SILENCE_S - 1
        first.mesh._review_links()
        assert dialled.closed


async def test_the_kernel_watches_both_ends_of_a_link_on_standby():
    async with pair() as (first, second, _):
        for link in await on_standby(first, second):
            own = link._transport.get_extra_info("socket")
            assert own.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)


async def test_the_listening_end_can_ask_a_link_on_standby_for_life():
    async with pair() as (first, second, _):
        dialled, accepted = await on_standby(first, second)
        accepted.wake(silent_s=1.0)
        await until(lambda: accepted.silent_s < 1.0)
        assert not (accepted.closed or dialled.is_on_standby)


async def test_a_link_on_standby_follows_a_rotation_and_closes_on_a_removed_secret():
    async def use(end, secrets, for_s):
        end.secrets[:] = secrets
        end.mesh._review_links()
        end.mesh._clock.waking_s += for_s
        end.mesh._review_links()

    async with pair() as (first, second, _):
        dialled, accepted = await on_standby(first, second)
        await use(second, [SECRET, b"new"], 0)
        await use(first, [b"new", SECRET], 2.5)
        await until(lambda: accepted._inward.secret == b"new")
        assert dialled.is_on_standby and accepted.is_on_standby
        await use(first, [b"new"], 5.5)
        assert dialled.closed


async def test_a_peer_that_is_away_is_dialled_as_soon_as_it_is_back():
    async with pair() as (first, _, _):
        assert await first.ask("hello") == "HELLO"
        first.mesh.note_away([1])
        first.mesh.outgoing[1].close()
        await asyncio.sleep(0.5)
        assert 1 not in first.mesh.outgoing
        first.mesh.note_away([])
        assert await first.ask("again") == "AGAIN"
