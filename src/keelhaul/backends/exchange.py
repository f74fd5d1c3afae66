"""One request and its response, on an idle connection or a new one."""

import abc
import asyncio
import os
import ssl
from collections.abc import Callable

from keelhaul.backends.connection import Connection
from keelhaul.backends.pool import ConnectionPool, Endpoint, Origin

# An idle connection that the server had already closed fails within a round trip. A later failure
# means that the server took the request, and whether to repeat it is then the router's choice.
STALE_WITHIN_S = 1.0
MAX_FETCH_BYTES = 4 << 20
_UNREACHABLE = "cannot connect: "


class Exchange(abc.ABC):
    """Ends in one call of `on_unreachable` or `on_response`, unless it is closed first."""

    __slots__ = (
        "_broken",
        "_connecting",
        "_origin",
        "_pool",
        "_request",
        "_stale_until",
        "connection",
        "is_open",
        "is_patient",
    )

    def __init__(
        self, pool: ConnectionPool, origin: Origin, request: bytes, *, is_patient: bool = False
    ) -> None:
        self.is_patient = is_patient
        self._pool = pool
        self._origin = origin
        self._request = request
        self.is_open = True
        self._stale_until = 0.0
        # The idle connection that failed under the request, and how.
        self._broken: tuple[Connection, str | None] | None = None
        self._connecting: asyncio.Task[None] | None = None
        self.connection: Connection | None = None
        if (idle := pool.take(origin)) is None:
            self._connecting = pool.loop.create_task(self._connect())
        else:
            self._stale_until = pool.loop.time() + STALE_WITHIN_S
            self._send(idle)

    def may_send(self) -> bool:
        """Asked just before the request is written. After a no, the exchange waits to be closed."""
        return True

    @abc.abstractmethod
    def on_unreachable(self, cause: str) -> None: ...

    @abc.abstractmethod
    def on_body(self) -> None: ...

    @abc.abstractmethod
    def on_response(self, connection: Connection, cause: str | None) -> None:
        """The response is over; `cause` says why if it was cut short. Read it before returning."""

    def on_left_open(self, connection: Connection) -> None:
        self._pool.keep(self._origin, connection)

    def close(self) -> None:
        self.is_open = False
        if self._connecting is not None:
            self._connecting.cancel()
            self._connecting = None
        if self.connection is not None:
            self.connection.close()
            self.connection = None

    def on_end(self, *, reusable: bool, cause: str | None) -> None:
        connection, self.connection = self.connection, None
        assert connection is not None
        unheard = not connection.heard_at or connection.status == 408
        if not (reusable := reusable and not unheard):
            connection.close()
        if unheard and self._pool.loop.time() < self._stale_until:
            self._stale_until, self._broken = 0.0, (connection, cause)
            self._connecting = self._pool.loop.create_task(self._connect())
            return
        self.on_response(connection, cause)
        # Only now, since a connection in the pool may carry another tenant's reply at any moment.
        if reusable:
            self.on_left_open(connection)

    async def _connect(self) -> None:
        try:
            connection = await self._pool.connect(self._origin)
        except (OSError, ValueError) as error:
            self._connecting = None
            self._fail_to_connect(_connect_cause(error))
            return
        self._connecting = None
        if connection.is_open:
            self._send(connection)
        else:
            self._fail_to_connect("the server closed the connection at once")

    def _send(self, connection: Connection) -> None:
        if self.may_send():
            self.connection = connection
            connection.send(self._request, self)
        else:
            self._pool.keep(self._origin, connection)

    def _fail_to_connect(self, cause: str) -> None:
        if self._broken is None:
            self.on_unreachable(cause)
        else:
            # The connection was not stale: the server has died, perhaps of this very request.
            self.on_response(*self._broken)


def _connect_cause(error: Exception) -> str:
    if isinstance(error, ssl.SSLCertVerificationError):
        return f"TLS: {error.verify_message}"
    if isinstance(error, ssl.SSLError):
        return f"TLS: {error.reason}"
    if isinstance(error, OSError) and error.errno:
        return os.strerror(error.errno) if error.errno > 0 else str(error.strerror)
    return str(error) or type(error).__name__


class FetchError(Exception):
    pass


class UnreachableError(FetchError):
    """There was no connection, so the server never saw the request."""


class _Fetch(Exchange):
    def __init__(
        self,
        pool: ConnectionPool,
        route: Endpoint,
        body: bytes | None,
        may_send: Callable[[], bool],
        *,
        takes_part: bool,
        most_bytes: int,
    ) -> None:
        self._most_bytes = most_bytes
        self._takes_part, self._may_send = takes_part, may_send
        self.outcome: asyncio.Future[tuple[int, bytes] | str] = pool.loop.create_future()
        super().__init__(pool, route.origin, route.request(body))

    def may_send(self) -> bool:
        return self._may_send()

    def on_unreachable(self, cause: str) -> None:
        self.settle(f"{_UNREACHABLE}{cause}")

    def on_body(self) -> None:
        if self.connection is not None and len(self.connection.body) > self._most_bytes:
            part = self.connection.status, bytes(self.connection.body)
            self.settle(
                part if self._takes_part else f"the reply passed {self._most_bytes >> 20} MiB"
            )

    def on_response(self, connection: Connection, cause: str | None) -> None:
        status = connection.status
        # A refusal says enough by its status, but half of a good reply is none.
        is_cut = not status or (status == 200 and cause is not None)
        self.settle(str(cause) if is_cut else (status, bytes(connection.body)))

    def settle(self, outcome: tuple[int, bytes] | str) -> None:
        self.close()
        if not self.outcome.done():
            self.outcome.set_result(outcome)


async def fetch(
    pool: ConnectionPool,
    route: Endpoint,
    body: bytes | None,
    timeout_s: float,
    *,
    takes_part: bool = False,
    most_bytes: int = MAX_FETCH_BYTES,
    may_send: Callable[[], bool] = lambda: True,
) -> tuple[int, bytes]:
    """The status and the body of a small reply, or with `takes_part` the start of any.

    Raises FetchError. `may_send` is asked just before each write, and after a no it only waits.
    """
    exchange = _Fetch(pool, route, body, may_send, takes_part=takes_part, most_bytes=most_bytes)
    timer = pool.loop.call_later(timeout_s, exchange.settle, f"no reply within {timeout_s:g} s")
    try:
        outcome = await exchange.outcome
    finally:
        timer.cancel()
        exchange.close()
    if isinstance(outcome, str):
        raise (UnreachableError if outcome.startswith(_UNREACHABLE) else FetchError)(outcome)
    return outcome
