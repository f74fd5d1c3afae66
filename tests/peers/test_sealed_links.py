"""What crosses the wire between two meshes, and what a machine in between can do with it."""

import asyncio
import contextlib
import logging
import socket

import pytest

from keelhaul.local.ports import free_ports
from keelhaul.peers import link as link_module
from keelhaul.peers import protocol
from keelhaul.peers.link import FORMAT, framed
from keelhaul.peers.mesh import Mesh, Security
from keelhaul.peers.sealing import Agreement, OneTimeKey, Seal

HOST, SECRET, MIB = "127.0.0.1", b"sixteen-or-more-characters", 1 << 20


class Peer:
    def __init__(self, number, port, dials):
        self.port, self.dials, self.secrets = port, dials, [SECRET]
        self.heard, self.connections, self.spares = [], [], []
        self.mesh = Mesh(
            lambda: {
                n: tuple((HOST, p) for p in (at, *self.spares)) for n, at in self.dials.items()
            },
            lambda: b"private greeting %d" % number,
            Security(lambda: self.secrets),
            self,
        )

    def identify(self, link):
        return int(link.greeting[-1:])

    def connected(self, peer, link):
        self.connections.append(link)

    def received(self, link, message):
        self.heard.append(bytes(message))

    def disconnected(self, link):
        pass


@pytest.fixture
async def start():
    tasks = []

    def start(number, dials=None):
        peer = Peer(number, free_ports(1)[0], dials or {})
        tasks.append(asyncio.create_task(peer.mesh.run(HOST, peer.port)))
        return peer

    yield start
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def until(check):
    async with asyncio.timeout(20):
        while not check():
            await asyncio.sleep(0.01)


@contextlib.asynccontextmanager
async def between(target, change=lambda frame: [frame], change_back=lambda frame: [frame]):
    """Passes frames on to `target`, those of the dialler through `change`. Yields its port."""
    carrying = set()

    async def carry(reader, writer, change):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                frame = await reader.readexactly(int.from_bytes(await reader.readexactly(4)))
                writer.writelines(map(framed, change(frame)))

    async def serve(reader, writer):
        carrying.add(asyncio.current_task())
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            back, onward = await asyncio.open_connection(HOST, target.port)
            await asyncio.gather(carry(reader, onward, change), carry(back, writer, change_back))

    server = await asyncio.start_server(serve, HOST, 0)
    try:
        yield server.sockets[0].getsockname()[1]
    finally:
        server.close()
        for task in carrying:
            task.cancel()


def recording(frames):
    return lambda frame: frames.append(frame) or [frame]


async def test_neither_greetings_nor_messages_can_be_read_on_the_way(start):
    receiver, seen = start(1), []
    async with between(receiver, recording(seen)) as port:
        sender = start(0, {1: port})
        await until(lambda: sender.mesh.outgoing)
        sender.mesh.send([1], b"private text")
        await until(lambda: receiver.heard)
    assert receiver.heard == [b"private text"]
    assert b"private" not in b"".join(seen)


async def test_a_recording_cannot_be_read_once_the_secret_is_known(start, monkeypatch):
    agreed, agree = [], OneTimeKey.agree

    def noting(key, theirs, dialled):
        agreed.append(agree(key, theirs, dialled=dialled))
        return agreed[-1]

    monkeypatch.setattr(OneTimeKey, "agree", noting)
    receiver, sent, answered = start(1), [], []
    async with between(receiver, recording(sent), recording(answered)) as port:
        sender = start(0, {1: port})
        await until(lambda: sender.mesh.outgoing)
        sender.mesh.send([1], b"private text")
        await until(lambda: receiver.heard)
    public_keys = sent[0].removeprefix(FORMAT) + answered[0].removeprefix(FORMAT)

    def read(shared):
        seal = Seal(SECRET, Agreement(public_keys, shared), FORMAT + b"dialler")
        return [seal.open(frame, ()) for frame in sent[1:]]

    # Only what the two ends derived opens it, and that is new for each connection.
    shared = agreed[0].shared
    assert b"private text" in read(shared)
    assert not any(read(b"") + read(bytes(32)))
    assert shared not in b"".join(sent + answered)
    assert OneTimeKey().public not in public_keys


@pytest.mark.parametrize("key", [bytes(32), b"short"])
async def test_a_public_key_that_is_unfit_ends_the_link(start, key):
    node = start(0)
    await asyncio.sleep(0.05)
    reader, writer = await asyncio.open_connection(HOST, node.port)
    writer.write(framed(FORMAT + key))
    with contextlib.suppress(ConnectionError), contextlib.closing(writer):
        assert len(await asyncio.wait_for(reader.read(), 2.5)) <= 4 + len(FORMAT) + 32


@pytest.mark.parametrize(
    ("change", "arrives"),
    [
        (lambda frame: [frame[:-1] + bytes([frame[-1] ^ 1])], []),
        (lambda frame: [], []),
        (lambda frame: [b"a forged message", frame], []),
        (lambda frame: [b"", frame], []),
        (lambda frame: [frame, frame], [b"x" * 1000]),
    ],
    ids=["changed", "dropped", "forged", "forged keep-alive", "repeated"],
)
async def test_any_meddling_ends_the_link(start, change, arrives):
    receiver = start(1)
    async with between(receiver, lambda f: change(f) if len(f) > 1000 else [f]) as port:
        sender = start(0, {1: port})
        await until(lambda: sender.mesh.outgoing)
        link = sender.mesh.outgoing[1]
        link.write(b"x" * 1000)
        link.write(b"later")
        await until(lambda: link.closed)
    assert receiver.heard == arrives


async def test_a_handshake_that_is_passed_on_to_another_node_displaces_no_link(start):
    other = start(1)
    async with between(other) as port:
        dialler = start(0, {1: other.port, 2: port})
        await until(lambda: dialler.mesh.refusals.get(2) and dialler.mesh.outgoing)
        await asyncio.sleep(0.5)
    assert "another node answers" in dialler.mesh.refusals[2]
    assert [link.closed for link in dialler.connections + other.connections] == [False, False]


async def test_of_two_processes_under_one_name_the_one_at_its_address_counts(start, caplog):
    node = start(0)
    old = start(1, {0: node.port})
    await until(lambda: old.mesh.outgoing)
    new = start(1, {0: node.port})
    node.dials[1] = new.port
    await until(lambda: new.mesh.outgoing and "another process" in old.mesh.refusals.get(0, ""))
    link = new.mesh.outgoing[0]
    await asyncio.sleep(1)
    assert not link.closed and not old.mesh.outgoing
    assert any(
        "second process" in r.message for r in caplog.records if r.levelno >= logging.WARNING
    )


async def test_a_link_moves_with_its_peers_address(start):
    old, new = start(1), start(1)
    node = start(0, {1: old.port})
    await until(lambda: old.connections)
    node.dials[1] = new.port
    await until(lambda: new.connections and old.connections[0].closed)


async def test_a_peer_at_a_spare_address_counts_only_while_none_is_at_the_first(start):
    spare, first = start(1), start(1)
    first.secrets = [b"not-yet-the-right-one"]
    node = start(0, {1: first.port})
    node.spares = [spare.port]
    await until(lambda: spare.connections)
    first.secrets = [SECRET]
    await until(lambda: first.connections)
    await asyncio.sleep(0.6)
    assert [link.closed for link in spare.connections + first.connections] == [True, False]


@pytest.mark.parametrize("opening", [b"", framed(FORMAT + b"n" * 32)])
@pytest.mark.parametrize("rest", [bytes(4), (1000).to_bytes(4)])
async def test_a_stranger_is_hung_up_on_at_its_first_wrong_frame(start, opening, rest):
    node = start(0)
    await asyncio.sleep(0.05)
    reader, writer = await asyncio.open_connection(HOST, node.port)
    writer.write(opening + rest)
    with contextlib.suppress(ConnectionError), contextlib.closing(writer):
        # Sooner than silence would end it.
        assert len(await asyncio.wait_for(reader.read(), 2.5)) <= 4 + len(FORMAT) + 32


async def test_a_host_without_the_secret_gets_few_handshakes_and_keeps_no_peer_out(start):
    node = start(0)
    await asyncio.sleep(0.05)
    with contextlib.ExitStack() as stack:
        calls = [
            stack.enter_context(socket.create_connection((HOST, node.port), 5, ("127.0.0.2", 0)))
            for _ in range(200)
        ]
        peer = start(1, {0: node.port})
        await until(lambda: peer.mesh.outgoing)
        assert sum(bool(call.recv(100)) for call in calls) < 100


async def test_messages_around_the_size_of_a_piece_arrive_whole_and_in_order(start):
    receiver = start(1)
    sender = start(0, {1: receiver.port})
    await until(lambda: sender.mesh.outgoing)
    sizes = [MIB - 1, 1, MIB, MIB + 1, 2, 2 * MIB, 9 * MIB + 5, 3]
    messages = [bytes([number]) * size for number, size in enumerate(sizes)]
    for message in messages:
        sender.mesh.send([1], message)
    await until(lambda: len(receiver.heard) == len(messages))
    assert receiver.heard == messages


@pytest.mark.parametrize(
    ("count", "are_checkpoints", "is_closed"),
    [(1, False, False), (4, True, False), (4, False, True)],
)
async def test_only_a_backlog_of_ordinary_messages_closes_a_link(
    start, monkeypatch, count, are_checkpoints, is_closed
):
    monkeypatch.setattr(link_module, "_MAX_UNSENT_BYTES", MIB)
    receiver = start(1)
    sender = start(0, {1: receiver.port})
    await until(lambda: sender.mesh.outgoing)
    link = sender.mesh.outgoing[1]
    for _ in range(count):
        link.write(bytes(20 * MIB), is_checkpoint=are_checkpoints)
    link.write(b"a heartbeat")
    await until(lambda: link.closed or len(receiver.heard) == count + 1)
    assert link.closed == is_closed


async def test_a_message_counts_as_arriving_only_while_it_grows(start):
    receiver, held = start(1), []

    def hold_from_second_piece(frame):
        if len(frame) > MIB or held:
            held.append(frame)
        return [frame] if len(held) < 2 else []

    async with between(receiver, hold_from_second_piece) as port:
        sender = start(0, {1: port})
        await until(lambda: sender.mesh.outgoing)
        sender.mesh.send([1], b"short")
        await until(lambda: receiver.heard)
        assert receiver.mesh.arriving([0]) == []
        sender.mesh.send([1], bytes(3 * MIB))
        await until(lambda: receiver.mesh.arriving([0]) == [0])
        await until(lambda: receiver.mesh.arriving([0]) == [])


async def test_a_secret_rotates_on_open_links_and_a_removed_one_ends_them(start, monkeypatch):
    monkeypatch.setattr(link_module, "_NEW_SECRET_S", 0.3)
    monkeypatch.setattr(link_module, "_OLD_SECRET_S", 1.5)
    other, new = start(1), b"the-secret-that-follows"
    node = start(0, {1: other.port})
    await until(lambda: node.mesh.outgoing)
    link = node.mesh.outgoing[1]
    for secrets in [SECRET, new], [new, SECRET], [new]:
        for peer in node, other:
            peer.secrets = secrets
            await asyncio.sleep(0.3)
    await asyncio.sleep(2)
    link.write(b"under the new secret")
    await until(lambda: other.heard)
    assert not link.closed

    # This end still seals with what the other accepts, so only its own check can end the link.
    monkeypatch.setattr(link_module, "_NEW_SECRET_S", 60)
    other.secrets = [b"a-secret-after-a-leak"]
    await until(lambda: link.closed and "secret" in node.mesh.refusals.get(1, ""))


@pytest.mark.parametrize("is_dialler", [True, False])
async def test_an_open_link_closes_once_its_peer_is_too_old(start, is_dialler):
    receiver = start(1)
    sender = start(0, {1: receiver.port})
    await until(lambda: sender.connections and receiver.connections)
    upgraded, old = (sender, receiver) if is_dialler else (receiver, sender)
    upgraded.mesh.require(protocol.NEWEST)
    assert not upgraded.connections[0].closed
    upgraded.mesh.require(protocol.NEWEST + 1)
    assert upgraded.connections[0].closed
    await until(lambda: "too old" in sender.mesh.refusals.get(1, ""))
    assert len(old.connections) == 1
