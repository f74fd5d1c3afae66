"""A process's connections to the nodes' copies of one partition, as their guest."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from keelhaul.config.schema import Config, split_address
from keelhaul.jobs.problem import Problem, outcome_unknown, unavailable
from keelhaul.leader.protocol import Notice, Notices, Orders
from keelhaul.node.guests import Guest, Members
from keelhaul.node.identity import Charter, Greeting, peer_security
from keelhaul.node.requests import Request
from keelhaul.peers.calls import CallMessage, Calls, Interrupted
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh, Unwelcome
from keelhaul.runtime.executor_host import ExecutorHost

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
        # What the nodes said that was fixed when their cluster formed.
        self.charter: Charter | None = None
        self.mesh = Mesh(self._addresses, _encode(guest), peer_security(config), self)
        self._calls = Calls(lambda _: report())
        self._guest = guest
        self._config = config
        self._dials = dials
        self._executor = executor
        self._members: dict[str, str] = {}
        # A node's place here is its number in the mesh.
        self._names: list[str] = []
        self._turns = itertools.count()

    async def call(self, request: Request, *, changes: bool) -> msgspec.Raw:
        """Ask a worker of this process's own node or, from a runner, any node that can answer."""
        own, is_runner = self._guest.profile.machine, self._guest.profile.is_runner
        links = [
            link for n, link in self.mesh.outgoing.items() if is_runner or self._names[n] == own
        ]
        who = "No node answers." if is_runner else "One of this node's workers does not answer."
        problem, first = unavailable(who), next(self._turns)
        for turn in range(first, first + len(links)):
            if (link := links[turn % len(links)]).closed:
                continue
            try:
                return await self._calls.call(link, request)
            except Interrupted:
                if changes:
                    raise outcome_unknown() from None
            except Problem as refusal:
                if refusal.code != "unavailable":
                    raise
                problem = refusal
        raise problem

    def identify(self, greeting: bytes) -> int:
        hello = msgspec.msgpack.decode(greeting, type=Greeting)
        name, charter = hello.identity.name, hello.identity.charter
        if charter is None:
            raise Unwelcome("")
        if self._guest.cluster not in (None, charter.id):
            raise Unwelcome("its disk belongs to another cluster")
        if name not in self._names or hello.lane != self._guest.partition:
            raise Unwelcome(f"it answers as partition {hello.lane} of node {name}")
        self.charter = charter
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

    def _addresses(self) -> dict[int, tuple[str, int]]:
        # The file's address for a node wins, since it is how this machine reaches that node.
        listed = {node.name: node.peer for node in self._config().nodes}
        addresses = {}
        for name, peer in (self._members or listed).items():
            if self._dials(name):
                if name not in self._names:
                    self._names.append(name)
                host, port = split_address(listed.get(name, peer))
                addresses[self._names.index(name)] = host, port + self._guest.partition
        return addresses


async def learn_charter(uplink: Uplink) -> Charter:
    """Wait until a node of a formed cluster answers."""
    async with asyncio.TaskGroup() as tasks:
        dialling = tasks.create_task(uplink.mesh.dial())
        while uplink.charter is None:
            await asyncio.sleep(0.02)
        dialling.cancel()
    return uplink.charter
