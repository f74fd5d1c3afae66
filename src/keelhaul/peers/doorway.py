"""Accepts connections on a peer port, and bounds what callers without the secret can take."""

import asyncio
import socket
import ssl
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from keelhaul.peers.link import SILENCE_S, Link

_MAX_STRANGERS = 256
# In one round, from a host where nobody has proved the secret. Its later calls get no handshake.
_MAX_CALLS = 16
_RETRY_S = 0.15


@dataclass
class _Stranger:
    host: str
    end: Callable[[], object]


class Doorway:
    def __init__(self, tls: ssl.SSLContext | None, new_link: Callable[[], Link]) -> None:
        self._tls = tls
        self._new_link = new_link
        # The accepted connections that have proved nothing yet, oldest first.
        self._strangers: dict[Link, _Stranger] = {}
        self._proven_hosts: set[str] = set()
        self._calls: Counter[str] = Counter()

    async def keep_accepting(self, listening: socket.socket, tasks: asyncio.TaskGroup) -> None:
        listening.setblocking(False)
        while True:
            try:
                accepted, (host, *_) = await asyncio.get_running_loop().sock_accept(listening)
            except OSError:
                # This happens when the process is out of file descriptors, for example.
                await asyncio.sleep(_RETRY_S)
                continue
            self._calls[host] += 1
            if self._calls[host] > _MAX_CALLS and host not in self._proven_hosts:
                accepted.close()
            else:
                self._make_room()
                self._let_in(accepted, host, tasks)
            await asyncio.sleep(0)

    @property
    def strangers(self) -> set[Link]:
        return set(self._strangers)

    def new_round(self) -> None:
        self._calls.clear()

    def opened(self, link: Link) -> None:
        if (stranger := self._strangers.get(link)) is not None:
            stranger.end = link.close

    def left(self, link: Link) -> None:
        """Call when a link has proved the secret, or has closed."""
        if (stranger := self._strangers.pop(link, None)) is not None and link.proven:
            self._proven_hosts.add(stranger.host)

    def _make_room(self) -> None:
        """Ends the oldest stranger at the limit, sparing those on peers' hosts if it can."""
        if len(self._strangers) >= _MAX_STRANGERS:
            link = min(self._strangers, key=lambda s: self._strangers[s].host in self._proven_hosts)
            self._strangers.pop(link).end()

    def _let_in(self, accepted: socket.socket, host: str, tasks: asyncio.TaskGroup) -> None:
        link = self._new_link()
        opening = tasks.create_task(self._open(accepted, link))
        # A task that is cancelled before its first step never runs. Its caller would then wait on
        # an open socket, in place of dialling the port's next listener.
        opening.add_done_callback(lambda _: accepted.close())
        self._strangers[link] = _Stranger(host, opening.cancel)

    async def _open(self, untaken: socket.socket, link: Link) -> None:
        # From here on, only this task or the transport may close it.
        accepted, tls = socket.socket(fileno=untaken.detach()), self._tls
        try:
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await asyncio.get_running_loop().connect_accepted_socket(
                lambda: link, accepted, ssl=tls, ssl_handshake_timeout=SILENCE_S if tls else None
            )
        except OSError:
            self.left(link)
            accepted.close()
