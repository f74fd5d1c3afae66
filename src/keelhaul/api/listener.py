"""Accepts every connection that is waiting.

uvloop takes one in each turn of the loop. At a busy node, a thousand clients that move over from a
dead one would wait ten seconds for theirs.
"""

import asyncio
import contextlib
import functools
import socket
import ssl
from collections.abc import Callable

from keelhaul.api import limits
from keelhaul.api.connection import Connection

# More than `Arrivals` lets begin in a turn, or in a flood the new ones would wait longest of all.
_MOST_A_TURN = 1024
_OUT_OF_FILES_PAUSE_S = 0.1


class Listener:
    def __init__(
        self,
        sockets: list[socket.socket],
        connect: Callable[[], Connection],
        tls: ssl.SSLContext | None,
        most_connections: int,
    ) -> None:
        self._loop = asyncio.get_running_loop()
        self._sockets = sockets
        self._connect = connect
        self._tls = tls
        # An evicted connection keeps its descriptor for a few more turns of the loop.
        self._most_a_turn = min(_MOST_A_TURN, most_connections // 16 + 1)
        self._opening: set[asyncio.Task[None]] = set()
        for listening in sockets:
            listening.setblocking(False)
            self._watch(listening)

    @property
    def is_opening(self) -> bool:
        return bool(self._opening)

    def close(self) -> None:
        while self._sockets:
            listening = self._sockets.pop()
            # The kernel would reset those that it has queued, whose requests may be sent already.
            self._accept(listening)
            self._loop.remove_reader(listening)
            listening.close()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            self._loop.add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        for _ in range(self._most_a_turn):
            try:
                accepted, _ = listening.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError:
                self._loop.remove_reader(listening)
                self._loop.call_later(_OUT_OF_FILES_PAUSE_S, self._watch, listening)
                return
            connection = self._connect()
            connection.opening = task = self._loop.create_task(self._open(accepted, connection))
            self._opening.add(task)
            task.add_done_callback(functools.partial(self._opened, accepted, connection))

    async def _open(self, accepted: socket.socket, connection: Connection) -> None:
        # A client that hangs up or fails its handshake is not worth a log line.
        with contextlib.suppress(OSError):
            accepted.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(
                lambda: connection,
                accepted,
                ssl=self._tls,
                ssl_handshake_timeout=limits.HANDSHAKE_S if self._tls else None,
            )

    def _opened(
        self, accepted: socket.socket, connection: Connection, task: asyncio.Task[None]
    ) -> None:
        self._opening.discard(task)
        connection.opening = None
        if not connection.connected:
            connection.release()
            accepted.close()
