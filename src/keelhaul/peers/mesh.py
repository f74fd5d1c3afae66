"""A worker's connections to its peers, kept open. It sends on those that it dialled."""

import asyncio
import contextlib
import logging
import random
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Protocol

from keelhaul.clock import PauseAwareClock
from keelhaul.eventloop.sockets import bind
from keelhaul.eventloop.ticks import next_tick
from keelhaul.peers.link import ROUND_S, SILENCE_S, Link, framed

_log = logging.getLogger(__name__)
_REDIAL_S = 0.15
_MAX_STRANGERS = 256


class Unwelcome(Exception):
    """A greeting from a worker that this one must not talk to."""


class Listener(Protocol):
    def identify(self, greeting: bytes) -> int:
        """Say which peer this is, or raise `Unwelcome`."""

    def connected(self, peer: int, link: Link) -> None: ...

    def received(self, link: Link, message: memoryview) -> None: ...

    def disconnected(self, link: Link) -> None: ...


@dataclass(frozen=True)
class Security:
    """The functions are called for each new connection, so that a reload takes effect."""

    secrets: Callable[[], Sequence[bytes]]
    server_tls: ssl.SSLContext | None = None
    client_tls: Callable[[], ssl.SSLContext | None] = lambda: None


class Mesh:
    def __init__(
        self,
        addresses: Callable[[], Mapping[int, tuple[str, int]]],
        greeting: bytes,
        security: Security,
        listener: Listener,
    ) -> None:
        """`addresses` says whom to dial, and may change at any time."""
        # It is sent on each new connection, and the caller may replace it.
        self.greeting = greeting
        self.outgoing: dict[int, Link] = {}
        # By peer: why the last connection to it was refused, by either end.
        self.refusals: dict[int, str] = {}
        self._addresses = addresses
        self._security = security
        self._listener = listener
        self._incoming: dict[int, Link] = {}
        self._links: set[Link] = set()
        self._clock = PauseAwareClock(ROUND_S)
        self._queued: dict[Link, deque[bytes | asyncio.Future[bytes]]] = {}
        # The accepted connections that are not yet known peers, oldest first, and how to end each.
        self._strangers: dict[Link, Callable[[], object]] = {}

    async def run(self, host: str, port: int) -> None:
        """Listen and dial until cancelled."""
        with contextlib.ExitStack() as stack:
            sockets = [stack.enter_context(each) for each in bind(host, port, reuse_port=False)]
            async with asyncio.TaskGroup() as tasks:
                for listening in sockets:
                    tasks.create_task(self._keep_accepting(listening, tasks))
                await self.dial()

    async def dial(self) -> None:
        """Keep a connection to each address until cancelled, without listening."""
        dialling: dict[int, asyncio.Task[None]] = {}
        try:
            async with asyncio.TaskGroup() as tasks:
                while True:
                    wanted = self._addresses().keys()
                    for peer in dialling.keys() - wanted:
                        dialling.pop(peer).cancel()
                        self._drop(peer)
                    for peer in wanted - dialling.keys():
                        dialling[peer] = tasks.create_task(self._keep_dialling(peer))
                    await next_tick(ROUND_S)
                    self._clock.tick(time.monotonic())
                    self.pulse()
                    for link in self._links:
                        link.listen()
        finally:
            for link in list(self._links):
                link.close()

    def pulse(self) -> None:
        """Sends a keep-alive on every connection that has been quiet."""
        now = time.monotonic()
        for link in self._links:
            link.pulse(now)

    def send(self, peers: Iterable[int], message: bytes) -> None:
        """Best effort: a peer with no connection misses the message."""
        data = framed(message)
        for peer in peers:
            if (link := self.outgoing.get(peer)) is None:
                continue
            if self._queued and link in self._queued:
                self._queued[link].append(data)
            else:
                link.write(data)

    def send_when_encoded(self, peer: int, message: asyncio.Future[bytes]) -> None:
        """Sends a message that is still being encoded. Later ones to that peer wait behind it."""
        if (link := self.outgoing.get(peer)) is not None:
            self._queued.setdefault(link, deque()).append(message)
            message.add_done_callback(lambda _: self._send_queued(link))

    def _send_queued(self, link: Link) -> None:
        queue = self._queued.get(link, deque())
        while queue and (isinstance(first := queue[0], bytes) or first.done()):
            queue.popleft()
            if isinstance(first, bytes):
                link.write(first)
            elif not first.cancelled():
                link.write(framed(first.result()))
        if not queue:
            self._queued.pop(link, None)

    def _link(self, *, dialled: bool, on_close: Callable[[Link], None]) -> Link:
        return Link(
            self._security.secrets(),
            self.greeting,
            self._clock,
            dialled=dialled,
            on_open=self._opened,
            on_greeting=self._greeted,
            on_close=on_close,
        )

    async def _keep_accepting(self, listening: socket.socket, tasks: asyncio.TaskGroup) -> None:
        """Anyone can connect, so at the limit the oldest unauthenticated connection is closed."""
        listening.setblocking(False)
        while True:
            try:
                accepted, _ = await asyncio.get_running_loop().sock_accept(listening)
            except OSError:
                # This happens when the process is out of file descriptors, for example.
                await asyncio.sleep(_REDIAL_S)
                continue
            if len(self._strangers) >= _MAX_STRANGERS:
                self._strangers.pop(next(iter(self._strangers)))()
            link = self._link(dialled=False, on_close=self._closed)
            opening = tasks.create_task(self._open(accepted, link))
            self._strangers[link] = opening.cancel
            # The task must start before it can be cancelled, or nothing would close the socket.
            await asyncio.sleep(0)

    async def _open(self, accepted: socket.socket, link: Link) -> None:
        tls = self._security.server_tls
        try:
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: link, accepted, ssl=tls, ssl_handshake_timeout=SILENCE_S if tls else None
            )
        except OSError:
            self._strangers.pop(link, None)
            accepted.close()

    async def _keep_dialling(self, peer: int) -> None:
        while True:
            if (address := self._addresses().get(peer)) is not None:
                with contextlib.suppress(OSError):
                    self._note_refusal(peer, address, await self._connect(*address))
            await asyncio.sleep(_REDIAL_S * random.uniform(0.7, 1.3))

    def _drop(self, peer: int) -> None:
        self.refusals.pop(peer, None)
        for link in [link for link in self._links if link.peer == peer]:
            link.close()

    async def _connect(self, host: str, port: int) -> str:
        """Hold one connection until it ends, and return why it was refused, if it was."""
        ended = asyncio.Event()

        def on_close(link: Link) -> None:
            self._closed(link)
            ended.set()

        try:
            async with asyncio.timeout(SILENCE_S / 2):
                _, link = await asyncio.get_running_loop().create_connection(
                    lambda: self._link(dialled=True, on_close=on_close),
                    host,
                    port,
                    ssl=self._security.client_tls(),
                )
        except ssl.SSLError as error:
            return f"TLS failed: {error}"
        except socket.gaierror as error:
            return f"its host name does not resolve: {error.strerror}"
        await ended.wait()
        if link.challenged and not link.proven:
            return link.refusal or "it hung up on the proof; check that the cluster secrets match"
        return link.refusal

    def _note_refusal(self, peer: int, address: tuple[str, int], refusal: str) -> None:
        if refusal and refusal != self.refusals.get(peer):
            host, port = address
            _log.warning("cannot join a peer", extra={"peer": f"{host}:{port}", "cause": refusal})
        self.refusals[peer] = refusal

    def _opened(self, link: Link) -> None:
        self._links.add(link)
        if link in self._strangers:
            self._strangers[link] = link.close

    def _greeted(self, link: Link, greeting: bytes) -> None:
        try:
            peer = self._listener.identify(greeting)
        except Unwelcome as reason:
            # The dialler hangs up, so that it surely gets the other's greeting first.
            if link.dialled:
                link.close(str(reason))
            return
        self._strangers.pop(link, None)
        links = self.outgoing if link.dialled else self._incoming
        if (older := links.get(peer)) is not None:
            older.close()
        links[peer] = link
        link.peer = peer
        link.on_message = self._listener.received
        self.refusals.pop(peer, None)
        self._listener.connected(peer, link)

    def _closed(self, link: Link) -> None:
        self._links.discard(link)
        self._strangers.pop(link, None)
        if link.peer is None:
            return
        links = self.outgoing if link.dialled else self._incoming
        if links.get(link.peer) is link:
            del links[link.peer]
        self._listener.disconnected(link)
