"""Where requests go, and the idle connections that lead there."""

import asyncio
import contextlib
import functools
import ssl
from collections.abc import Callable
from typing import NamedTuple
from urllib.parse import urlsplit

from keelhaul.backends.connection import Connection
from keelhaul.backends.poller import Cycle, Poller
from keelhaul.backends.tls import Tls
from keelhaul.eventloop.lookups import look_up

# Idle connections are dropped before model servers close them, which is after 5 s. Expiry is
# checked each second.
IDLE_S = 3.0
MAX_IDLE_PER_ORIGIN = 512
# A batched stream has a connection of its own, which must not mean a name lookup for every step.
ADDRESS_KEPT_S = 30.0
MAX_ROUTES = 16_384


class Origin(NamedTuple):
    host: str
    port: int
    secure: bool


class Endpoint(NamedTuple):
    origin: Origin
    head: bytes

    def request(
        self, body: bytes | None, *, closing: bool = False, traceparent: str | None = None
    ) -> bytes:
        if body is None:
            return self.head + b"\r\n"
        extra = b"Connection: close\r\n" if closing else b""
        if traceparent is not None:
            extra += b"traceparent: %b\r\n" % traceparent.encode()
        return b"%b%bContent-Length: %d\r\n\r\n%b" % (self.head, extra, len(body), body)


@functools.lru_cache(maxsize=MAX_ROUTES)
def route(method: str, base: str, suffix: str, api_key: str | None) -> Endpoint:
    parts = urlsplit(base)
    path = parts.path.rstrip("/") + suffix if suffix else parts.path
    secure = parts.scheme == "https"
    query = f"?{parts.query}" if parts.query else ""
    lines = [
        f"{method} {path or '/'}{query} HTTP/1.1",
        f"Host: {parts.netloc}",
        "User-Agent: keelhaul",
        "Accept-Encoding: identity",
    ]
    if method == "POST":
        lines.append("Content-Type: application/json")
    if api_key:
        lines.append(f"Authorization: Bearer {api_key}")
    origin = Origin(parts.hostname or "", parts.port or (443 if secure else 80), secure)
    return Endpoint(origin, "".join(f"{line}\r\n" for line in lines).encode())


def own_route(method: str, base: str, path: str, api_key: str | None) -> Endpoint:
    """To an endpoint of the server's own API, which lies beside OpenAI's `/v1`."""
    parts = urlsplit(base)
    root = parts._replace(path=parts.path.rstrip("/").removesuffix("/v1"))
    return route(method, root.geturl(), path, api_key)


class ConnectionPool:
    def __init__(self, cycle: Cycle | None = None) -> None:
        self.loop = asyncio.get_running_loop()
        self._idle: dict[Origin, list[tuple[float, Connection]]] = {}
        self._addresses: dict[Origin, tuple[float, str]] = {}
        self._poller = Poller(self.loop, cycle or Cycle())
        self._expiry: asyncio.TimerHandle | None = None

    @functools.cached_property
    def _tls(self) -> ssl.SSLContext:
        return ssl.create_default_context()

    def take(self, origin: Origin) -> Connection | None:
        """Takes the one that has been idle longest, so that spares stay open for a burst."""
        idle = self._idle.get(origin)
        while idle and not idle[0][1].is_open:
            del idle[0]
        for place, (_, connection) in enumerate(idle or ()):
            if connection.is_open and connection.is_established:
                return self._idle[origin].pop(place)[1]
        return None

    def newest(self, origin: Origin) -> Connection | None:
        idle = self._idle.get(origin)
        return idle[-1][1] if idle else None

    async def connect(self, origin: Origin) -> Connection:
        """Raises OSError."""
        now = self.loop.time()
        fresh_until, address = self._addresses.get(origin, (0.0, ""))
        if now < fresh_until:
            return await self._connect_to(origin, address)
        *others, last = await look_up(origin.host)
        for address in others:
            try:
                return await self._connect_to(origin, address)
            except ssl.SSLError:
                raise
            except OSError:
                continue
        return await self._connect_to(origin, last)

    async def _connect_to(self, origin: Origin, address: str) -> Connection:
        outcome: asyncio.Future[Exception | None] = self.loop.create_future()
        connection = None
        try:
            connection = self._open(origin, address, functools.partial(_settle, outcome))
            if (error := await outcome) is not None:
                raise error
        except BaseException:
            self._addresses.pop(origin, None)
            if connection is not None:
                connection.close()
            raise
        if (now := self.loop.time()) >= self._addresses.get(origin, (0.0, ""))[0]:
            if len(self._addresses) >= MAX_ROUTES:
                self._addresses.clear()
            self._addresses[origin] = now + ADDRESS_KEPT_S, address
        return connection

    def _open(
        self,
        origin: Origin,
        address: str,
        on_connected: Callable[[Exception | None], None] | None = None,
    ) -> Connection:
        tls = Tls(self._tls, origin.host) if origin.secure else None
        return Connection(self._poller, address, origin.port, tls, on_connected)

    def connect_ahead(self, origin: Origin) -> None:
        """Have a connection ready, so that the next request need not wait for a handshake."""
        fresh_until, address = self._addresses.get(origin, (0.0, ""))
        if not self._idle.get(origin) and self.loop.time() < fresh_until:
            # A failure is left for the next request to meet and report.
            with contextlib.suppress(OSError):
                self.keep(origin, self._open(origin, address))

    def keep(self, origin: Origin, connection: Connection) -> None:
        idle = self._idle.setdefault(origin, [])
        if len(idle) >= MAX_IDLE_PER_ORIGIN:
            connection.close()
            return
        idle.append((self.loop.time(), connection))
        if self._expiry is None:
            self._expiry = self.loop.call_later(1, self._expire)

    def close(self) -> None:
        if self._expiry is not None:
            self._expiry.cancel()
        self._drop_older_than(float("inf"))

    def _expire(self) -> None:
        self._drop_older_than(self.loop.time() - IDLE_S)
        self._expiry = self.loop.call_later(1, self._expire) if self._idle else None

    def _drop_older_than(self, moment: float) -> None:
        for origin, idle in list(self._idle.items()):
            while idle and idle[0][0] < moment:
                idle.pop(0)[1].close()
            if not idle:
                del self._idle[origin]


def _settle(outcome: asyncio.Future[Exception | None], error: Exception | None) -> None:
    if not outcome.cancelled():
        outcome.set_result(error)
