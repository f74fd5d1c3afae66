"""Where requests go, and the idle connections that lead there."""

import asyncio
import contextlib
import functools
import socket
import ssl
from typing import NamedTuple
from urllib.parse import urlsplit

from keelhaul.backends.connection import Connection
from keelhaul.backends.poller import Poller
from keelhaul.backends.transport import Address, Tls

# Model servers close theirs after 5 s. Expiry is checked each second.
IDLE_S = 3.0
MAX_IDLE_PER_ORIGIN = 512
# A batched stream has a connection of its own, which must not mean a name lookup for every step.
ADDRESS_KEPT_S = 30.0
MAX_ROUTES = 16_384


class Origin(NamedTuple):
    host: str
    port: int
    secure: bool


class Route(NamedTuple):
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
def route(method: str, base: str, suffix: str, api_key: str | None) -> Route:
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
    return Route(origin, "".join(f"{line}\r\n" for line in lines).encode())


class Pool:
    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self._idle: dict[Origin, list[tuple[float, Connection]]] = {}
        self._addresses: dict[Origin, tuple[float, Address]] = {}
        self._poller = Poller(self.loop)
        self._expiry: asyncio.TimerHandle | None = None

    @functools.cached_property
    def _tls(self) -> ssl.SSLContext:
        return ssl.create_default_context()

    def take(self, origin: Origin) -> Connection | None:
        """The longest idle, so that spares stay open for the next burst."""
        idle = self._idle.get(origin)
        # One that is still opening stays for a later request.
        while idle and (idle[0][1].is_open or idle[0][1].is_closed):
            _, connection = idle.pop(0)
            if connection.is_open:
                return connection
        return None

    async def connect(self, origin: Origin) -> Connection:
        """Raises OSError."""
        if (address := self._known_address(origin)) is not None:
            try:
                return await self._open(origin, address)
            except BaseException:
                self._addresses.pop(origin, None)
                raise
        found = await self.loop.getaddrinfo(origin.host, origin.port, type=socket.SOCK_STREAM)
        *first, last = [Address(family, location) for family, *_, location in found]
        for address in first:
            with contextlib.suppress(OSError):
                return await self._open(origin, address)
        return await self._open(origin, last)

    def connect_ahead(self, origin: Origin) -> None:
        """Have a connection ready, so that the next request need not wait for a handshake."""
        if not self._idle.get(origin) and (address := self._known_address(origin)) is not None:
            # A failure is left for the next request to meet and report.
            with contextlib.suppress(OSError):
                self.keep(origin, self._dial(origin, address))

    def _known_address(self, origin: Origin) -> Address | None:
        fresh_until, address = self._addresses.get(origin, (0.0, None))
        return address if self.loop.time() < fresh_until else None

    def _dial(self, origin: Origin, address: Address) -> Connection:
        tls = Tls(self._tls, origin.host) if origin.secure else None
        return Connection(self._poller, address, tls)

    async def _open(self, origin: Origin, address: Address) -> Connection:
        connection = self._dial(origin, address)
        connection.opening = self.loop.create_future()
        try:
            await connection.opening
        except BaseException:
            connection.close()
            raise
        if self._known_address(origin) is None:
            if len(self._addresses) >= MAX_ROUTES:
                self._addresses.clear()
            self._addresses[origin] = self.loop.time() + ADDRESS_KEPT_S, address
        return connection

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
        self._poller.close()

    def _expire(self) -> None:
        self._drop_older_than(self.loop.time() - IDLE_S)
        self._expiry = self.loop.call_later(1, self._expire) if self._idle else None

    def _drop_older_than(self, moment: float) -> None:
        for origin, idle in list(self._idle.items()):
            while idle and idle[0][0] < moment:
                idle.pop(0)[1].close()
            if not idle:
                del self._idle[origin]
