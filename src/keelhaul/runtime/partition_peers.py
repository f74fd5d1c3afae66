"""A partition's peers: the same partition on the other nodes, and its guests."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from keelhaul.config.schema import Config, split_address
from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.membership import Membership
from keelhaul.consensus.messages import Message
from keelhaul.disk.troubles import DiskTrouble
from keelhaul.leader.protocol import Notices
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.identity import (
    Identity,
    encode_greeting,
    peer_address,
    peer_security,
    read_greeting,
)
from keelhaul.peers.calls import Abandon, Call, CallMessage, Calls, Refused, Reply
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh, Unwelcome
from keelhaul.peers.requests import Request
from keelhaul.runtime.guests import Guests, read_guest

_ASK_ALL_S = 1.0
_decode = msgspec.msgpack.Decoder(Message | CallMessage | DiskTrouble | Notices).decode
_decode_request = msgspec.msgpack.Decoder(Request).decode


class PartitionPeers:
    """Peer n is node n's copy of this partition. Guests have negative numbers."""

    def __init__(
        self,
        identity: Identity,
        partition: int,
        config: Callable[[], Config],
        guests: Guests,
        *,
        detector: FailureDetector,
        serve: Callable[[Request], Awaitable[Any]],
        on_message: Callable[[int, Message | DiskTrouble], None],
        on_disconnect: Callable[[int], None],
        on_membership: Callable[[Membership], None],
    ) -> None:
        self.calls = Calls(lambda request: serve(_decode_request(request)))
        greeting = encode_greeting(identity, partition)
        self.mesh = Mesh(self._addresses, greeting, peer_security(config), self)
        self._identity = identity
        self._partition = partition
        self._guests = guests
        self._config = config
        self._detector = detector
        self._on_message = on_message
        self._on_disconnect = on_disconnect
        self._on_membership = on_membership
        self._address_book = AddressBook(config)

    async def run(self) -> None:
        await self.mesh.run(*peer_address(self._config(), self._identity.name, self._partition))

    def members(self) -> dict[str, str]:
        """The peer address of every member of the cluster, by name."""
        members = self._detector.membership.members.values()
        return self._address_book.addresses(
            {m.name: m.peer or self._identity.addresses.get(m.name, "") for m in members}
        )

    def introduce(self, identity: Identity) -> None:
        """Greet new connections with this, which tells a stale peer of the membership."""
        self.mesh.greeting = encode_greeting(identity, self._partition)

    async def ask_all(self, request: Request) -> list[msgspec.Raw]:
        """The answers of the other nodes in reach, leaving out those that are slow."""
        links = [self.mesh.outgoing.get(node) for node in self._detector.in_reach()]
        return await self.ask([link for link in links if link is not None], request)

    async def ask(self, links: list[Link], request: Request) -> list[msgspec.Raw]:
        replies = [self.calls.call(link, request) for link in links]
        if not replies:
            return []
        try:
            done, _ = await asyncio.wait(replies, timeout=_ASK_ALL_S)
        finally:
            for reply in replies:
                reply.cancel()
        return [reply.result() for reply in done if reply.exception() is None]

    def identify(self, greeting: bytes) -> int:
        if (guest := read_guest(greeting)) is not None:
            return self._guests.identify(guest)
        own, hello = self._identity, read_greeting(greeting)
        peer = hello.identity
        if peer.layout is None or own.layout is None:
            raise Unwelcome("")
        own.layout.require_same(peer.layout)
        self._on_membership(peer.current)
        if peer.number not in self._detector.membership.members or peer.is_removed:
            raise Unwelcome("it was removed from the cluster")
        if self._detector.membership.has_removed(own.number):
            raise Unwelcome("")
        if peer.name != own.name and hello.partition == self._partition:
            return peer.number
        raise Unwelcome(f"it answers as partition {hello.partition} of node {peer.name}")

    def connected(self, peer: int, link: Link) -> None:
        if peer < 0:
            self._guests.connected(peer, link)

    def received(self, link: Link, message: memoryview) -> None:
        decoded = _decode(message)
        if isinstance(decoded, (Call, Reply, Refused, Abandon)):
            self.calls.received(link, decoded)
        elif link.peer is None:
            return
        elif isinstance(decoded, Notices):
            self._guests.received(link.peer, decoded)
        else:
            self._on_message(link.peer, decoded)

    def disconnected(self, link: Link) -> None:
        self.calls.disconnected(link)
        if link.peer is not None:
            (self._guests.disconnected if link.peer < 0 else self._on_disconnect)(link.peer)

    def _addresses(self) -> dict[int, tuple[str, int]]:
        by_name, members = self.members(), self._detector.membership.members
        names = {node: members[node].name for node in self._detector.others}
        bases = {node: split_address(by_name[n]) for node, n in names.items() if n in by_name}
        return {node: (host, port + self._partition) for node, (host, port) in bases.items()}
