"""A process's connections to the nodes' copies of one partition, as their guest."""

from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from keelhaul.config.schema import Config, split_address
from keelhaul.gateway.relay import Relay
from keelhaul.leader.protocol import Notice, Notices, Orders
from keelhaul.membership.address_book import AddressBook
from keelhaul.membership.identity import ClusterLayout, peer_security, read_greeting
from keelhaul.peers.calls import CallMessage, Calls
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh, Unwelcome
from keelhaul.runtime.executor_host import ExecutorHost
from keelhaul.runtime.guests import Guest, Members

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(CallMessage | Orders | Members).decode


class Uplink:
    def __init__(
        self,
        guest: Guest,
        config: Callable[[], Config],
        dials: Callable[[str], bool],
        executor: ExecutorHost | None,
        report: Callable[[], Awaitable[Any]],
    ) -> None:
        """`dials` picks nodes by name. `report` answers the only call that a node makes."""
        # The cluster's layout, as the nodes gave it.
        self.layout: ClusterLayout | None = None
        self.mesh = Mesh(self._addresses, _encode(guest), peer_security(config), self)
        self._calls = Calls(lambda _: report())
        self._guest = guest
        self._config = config
        self._dials = dials
        self._executor = executor
        self._members: dict[str, str] = {}
        self._address_book = AddressBook(config)
        # A node's place here is its number in the mesh.
        self._names: list[str] = []
        is_runner = guest.profile.is_runner
        absent = "No node answers." if is_runner else "One of this node's workers does not answer."
        self.relay = Relay(self._calls, self._serving_links, absent)

    def identify(self, greeting: bytes) -> int:
        hello = read_greeting(greeting)
        name, layout = hello.identity.name, hello.identity.layout
        if layout is None:
            raise Unwelcome("")
        (self._guest.layout or layout).require_same(layout)
        if name not in self._names or hello.partition != self._guest.partition:
            raise Unwelcome(f"it answers as partition {hello.partition} of node {name}")
        self.layout = layout
        return self._names.index(name)

    def connected(self, number: int, link: Link) -> None:
        def send(notices: list[Notice]) -> None:
            self.mesh.send([number], _encode(Notices(notices)))

        if self._executor is not None:
            self._executor.senders[self._names[number]] = send

    def received(self, link: Link, message: memoryview) -> None:
        decoded = _decode(message)
        if isinstance(decoded, Members):
            self._members = decoded.peers or self._members
        elif not isinstance(decoded, Orders):
            self._calls.received(link, decoded)
        elif self._executor is not None and link.peer is not None:
            self._executor.receive(self._names[link.peer], decoded.orders)

    def disconnected(self, link: Link) -> None:
        self._calls.disconnected(link)
        if self._executor is not None and link.peer is not None:
            self._executor.disconnected(self._names[link.peer])

    def _serving_links(self) -> dict[int, Link]:
        """A node answers its clients itself, so its workers ask only one another."""
        profile, links = self._guest.profile, self.mesh.outgoing
        if profile.is_runner:
            return links
        return {n: link for n, link in links.items() if self._names[n] == profile.machine}

    def _addresses(self) -> dict[int, tuple[str, int]]:
        listed = {node.name: node.peer for node in self._config().nodes}
        addresses = {}
        for name, peer in (self._address_book.addresses(self._members) or listed).items():
            if self._dials(name):
                if name not in self._names:
                    self._names.append(name)
                host, port = split_address(peer)
                addresses[self._names.index(name)] = host, port + self._guest.partition
        return addresses
