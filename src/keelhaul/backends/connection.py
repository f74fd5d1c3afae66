"""One HTTP/1.1 connection, which carries one request at a time."""

import asyncio
import contextlib
import os
import re
import socket
import struct
from typing import Protocol, cast

import httptools

from keelhaul.eventloop.sockets import borrowed

# A reader hears at once when this much of a body is waiting, so that a fast sender is bounded.
HIGH_WATER_BYTES = 64 << 10
# How much the kernel holds back for a batched connection before it wakes the loop.
LOW_WATER_BYTES = 32 << 10
MAX_HEAD_BYTES = 16 << 10
# Linux's `struct tcp_info`, as far as `tcpi_last_data_recv`, which is in milliseconds.
_LAST_DATA = struct.Struct("52xI")

_FRAMING = "(?:transfer-encoding|content-length)"


class Reader(Protocol):
    def on_body(self) -> None: ...

    def on_end(self, *, reusable: bool, cause: str | None) -> None:
        """The response is over. `cause` says why if it was cut short."""


class Connection(asyncio.Protocol):
    """Gathers the body in `body` without waking the reader, unless the reader asks for that."""

    __slots__ = (
        "_closed",
        "_complete",
        "_head",
        "_keep_alive",
        "_parser",
        "_reader",
        "_socket",
        "_time",
        "_transport",
        "body",
        "eager",
        "heard_at",
        "is_batched",
        "is_collecting",
        "on_body",
        "status",
    )

    def __init__(self, loop: asyncio.AbstractEventLoop) -> None:
        self.body = bytearray()
        self.status = 0
        self.heard_at = 0.0  # 0 until the first byte of this response
        self.eager = True
        self.is_batched = False
        # Whether what comes next was fetched by a sweep, and would not have woken the loop.
        self.is_collecting = False
        # httptools calls this for each piece of the body, and so runs no Python code for it.
        self.on_body = self.body.extend
        self._time = loop.time
        # The reply's first bytes. Headers are rarely needed, so they are not parsed one by one.
        self._head = b""
        self._reader: Reader | None = None
        self._closed = False
        self._complete = False
        self._keep_alive = False
        self._parser = httptools.HttpResponseParser(self)

    @property
    def is_open(self) -> bool:
        # A reset closes the transport a turn before `connection_lost` says so.
        return not self._closed and not self._transport.is_closing()

    def send(self, request: bytes, reader: Reader) -> None:
        self.body.clear()
        self.status = 0
        self._head = b""
        self.heard_at = 0.0
        self.eager = True
        self._complete = False
        self._reader = reader
        self._transport.write(request)

    def close(self) -> None:
        """The reader hears no more."""
        self._reader = None
        if not self._closed:
            self._closed = True
            self._transport.abort()

    def header(self, name: str) -> str:
        head = self._head.partition(b"\r\n\r\n")[0].decode("latin-1")
        match = re.search(rf"(?im)^{name}:(.*)$", head)
        return match[1].strip() if match else ""

    def batch(self, *, known_to_close: bool) -> None:
        """Stop waking for each chunk, if the server will close at the end."""
        if (self._keep_alive and not known_to_close) or self.is_batched or not self.is_open:
            return
        self._keep_alive = False
        self._socket = borrowed(self._transport.get_extra_info("socket"))
        self._set_low_water(LOW_WATER_BYTES)
        self.is_batched = True

    def stop_batching(self) -> None:
        self.eager = True
        if self.is_batched:
            self.is_batched = self.is_collecting = False
            self._set_low_water(1)

    def collect(self, now: float) -> None:
        """Bring `body` up to date. Ends and errors still come through the loop."""
        # Once the transport closes, the number may already belong to another file.
        if self.is_batched and self.is_open:
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
            self.fetch_held(max(now - _LAST_DATA.unpack(info)[0] / 1000, self.heard_at))

    def fetch_held(self, came_at: float = 0.0) -> None:
        """As `collect`, for a reader that comes too often to care when the bytes arrived."""
        if not (self.is_batched and self.is_open):
            return
        try:
            data = os.read(self._socket.fileno(), LOW_WATER_BYTES)
        except BlockingIOError:
            return
        except OSError:
            # The error is reported only once, so the transport would take it for a proper end.
            self._lose("the connection was reset")
            return
        if data:
            self.is_collecting = True
            self.data_received(data, came_at)
            self.is_collecting = False

    def _set_low_water(self, size: int) -> None:
        if self.is_open:
            with contextlib.suppress(OSError):
                self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes, came_at: float = 0.0) -> None:
        reader = self._reader
        if reader is None:
            self.close()  # nothing was asked, so the next reply could not be trusted
            return
        self.heard_at = came_at or self._time()
        if not self.status:
            self._head = (self._head + data)[:MAX_HEAD_BYTES]
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._reader = None
            reader.on_end(reusable=False, cause="the reply is not valid HTTP")
            return
        if self._complete:
            self._reader = None
            unsent = self._transport.get_write_buffer_size()
            reader.on_end(reusable=self._keep_alive and not unsent, cause=None)
        elif len(self.body) > (0 if self.eager or self.is_collecting else HIGH_WATER_BYTES):
            reader.on_body()

    def eof_received(self) -> None:
        # A body with no length and no chunks has no other way to end.
        is_proper = self._reader is not None and self.status and not self.header(_FRAMING)
        self._lose(None if is_proper else "the server closed the connection")

    def connection_lost(self, exc: Exception | None) -> None:
        del self._parser  # it points back here, and cycles wait for the garbage collector
        self._lose("the connection was reset")

    def _lose(self, cause: str | None) -> None:
        reader = self._reader
        self.close()
        if reader is not None:
            reader.on_end(reusable=False, cause=cause)

    def on_headers_complete(self) -> None:
        if self._complete:
            raise httptools.HttpParserError("two replies to one request")
        status = self._parser.get_status_code()
        if status >= 200:
            self.status = status
            self._keep_alive = self._parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self._complete = self.status != 0  # not after an interim reply such as 100 Continue


class SecureConnection(Connection):
    """Only the transport can decrypt, so a sweep has the kernel wake it once."""

    __slots__ = ("_came_at",)

    def fetch_held(self, came_at: float = 0.0) -> None:
        if self.is_batched:
            self._came_at, self.is_collecting = came_at, True
            self._set_low_water(1)

    def data_received(self, data: bytes, came_at: float = 0.0) -> None:
        if not self.is_collecting:
            super().data_received(data)
            return
        super().data_received(data, self._came_at)
        self.is_collecting = False
        if self.is_batched:
            self._set_low_water(LOW_WATER_BYTES)
