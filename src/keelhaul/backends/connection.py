"""One HTTP/1.1 connection, which carries one request at a time."""

import contextlib
import os
import re
import socket
import ssl
import struct
from collections.abc import Callable
from typing import Protocol

import httptools

from keelhaul.backends.inlet import HIGH_WATER_BYTES, IS_NATIVE, READ_BYTES, Inlet
from keelhaul.backends.poller import Poller
from keelhaul.backends.tls import Tls

# How much the kernel holds back for a batched connection before it wakes the loop.
LOW_WATER_BYTES = 32 << 10
MAX_HEAD_BYTES = 16 << 10
# Linux's `struct tcp_info`, as far as `tcpi_last_data_recv`, which is in milliseconds.
_LAST_DATA = struct.Struct("52xI")
_FRAMING = "(?:transfer-encoding|content-length)"
_NOTHING = memoryview(b"")


class Reader(Protocol):
    # Whether even the start of its reply can wait for the poller's cycle.
    is_patient: bool

    def on_body(self) -> None: ...

    def on_end(self, *, reusable: bool, cause: str | None) -> None:
        """The response is over. `cause` says why if it was cut short."""


class Connection:
    """Gathers a reply in `inlet` and `body`. An eager reader hears of each read, a lazy one not."""

    __slots__ = (
        "_complete",
        "_head",
        "_is_between_chunks",
        "_is_lazy",
        "_is_reset",
        "_keep_alive",
        "_on_connected",
        "_parser",
        "_poller",
        "_reader",
        "_socket",
        "_tls",
        "_unsent",
        "body",
        "inlet",
        "is_batched",
        "is_collecting",
        "is_established",
        "is_open",
        "on_body",
        "status",
    )

    def __init__(
        self,
        poller: Poller,
        address: str,
        port: int,
        tls: Tls | None,
        on_connected: Callable[[Exception | None], None] | None = None,
    ) -> None:
        """Begins to connect to an IP address, or raises OSError. `on_connected` gets any error."""
        self._poller, self._tls, self._on_connected = poller, tls, on_connected
        self._socket = _connecting_socket(address, port)
        self.body = bytearray()
        self.inlet = Inlet(self._socket.fileno(), self.body)
        self.status = 0
        self.is_open, self.is_established = True, False
        self.is_batched = False
        # Whether what comes next was fetched by a sweep, and would not have woken the loop.
        self.is_collecting = False
        # httptools calls this for each piece of the body, and so runs no Python code for it.
        self.on_body = self.body.extend
        # The reply's first bytes. Headers are rarely needed, so they are not parsed one by one.
        self._head = b""
        self._unsent = _NOTHING
        self._reader: Reader | None = None
        self._complete = self._keep_alive = self._is_between_chunks = False
        self._is_lazy = self._is_reset = False
        self._parser = httptools.HttpResponseParser(self)
        poller.add(self.inlet.fd, self)

    @property
    def heard_at(self) -> float:
        """0 until the first byte of this response."""
        return self.inlet.heard_at

    def send(self, request: bytes, reader: Reader) -> None:
        # A new inlet holds nothing of the last reply, which may have been another tenant's.
        self.body.clear()
        self.inlet = Inlet(self.inlet.fd, self.body)
        self.status, self._head, self._complete, self._reader = 0, b"", False, reader
        if self._tls is not None:
            self._tls.encrypt(request)
            request = self._tls.outgoing.read()
        self._write(request)
        self._choose_pace()

    def close(self) -> None:
        """The reader hears no more."""
        self._reader = self._on_connected = None
        if self.is_open:
            self._poller.remove(self.inlet.fd)
            self._socket.close()
            # The socket's number may now pass to another file.
            self.is_open, self.inlet.fd = False, -1
            del self._parser  # it points back here, and cycles wait for the garbage collector

    def header(self, name: str) -> str:
        head = self._head.partition(b"\r\n\r\n")[0].decode("latin-1")
        match = re.search(rf"(?im)^{name}:(.*)$", head)
        return match[1].strip() if match else ""

    def read_lazily(self) -> None:
        """From now on, the reader hears only of the reply's end, or of a large body."""
        self._is_lazy = True
        self.inlet.is_skimming = self._is_between_chunks
        if self.is_open and not self.is_batched and not self._unsent:
            self._poller.pace(self.inlet.fd)

    def read_eagerly(self) -> None:
        self._poller.make_prompt(self.inlet.fd)
        self._stop_gathering()

    def _choose_pace(self) -> None:
        """A socket keeps its pace between requests, since most readers are patient."""
        if self._reader is not None and self._reader.is_patient and not self._unsent:
            self._poller.pace(self.inlet.fd)
        else:
            self._poller.make_prompt(self.inlet.fd)

    def _stop_gathering(self) -> None:
        self._is_lazy = self.inlet.is_skimming = False
        if self.is_batched:
            self.is_batched = False
            self._set_low_water(1)

    def batch(self, *, known_to_close: bool) -> None:
        """Stop waking for each chunk, if the server will close at the end."""
        if known_to_close or not self._keep_alive:
            self._keep_alive = False
            self.hold()

    def hold(self) -> None:
        """Have the kernel hold bytes back until they are many, or the connection closes."""
        if self.is_open and not self.is_batched:
            self.is_batched = True
            self._set_low_water(LOW_WATER_BYTES)

    def collect(self, now: float) -> None:
        """Read what the kernel has held back, dated by its arrival. That may end the reply."""
        if self.is_batched and self.is_open:
            info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
            self.is_collecting = True
            self.receive(max(now - _LAST_DATA.unpack(info)[0] / 1000, self.inlet.heard_at))
            self.is_collecting = False

    def _set_low_water(self, size: int) -> None:
        with contextlib.suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)

    def _write(self, data: bytes) -> None:
        if self._unsent:
            self._unsent = memoryview(bytes(self._unsent) + data)
            return
        self._unsent = memoryview(data)
        if not self._flush():
            self._poller.await_room(self.inlet.fd, True)

    def _flush(self) -> bool:
        """True once nothing is left to send."""
        try:
            self._unsent = self._unsent[self._socket.send(self._unsent) :] or _NOTHING
        except BlockingIOError:
            pass
        except OSError:
            # Reads find the end, after any refusal that the server sent before it.
            self._unsent, self._is_reset = _NOTHING, True
        return not self._unsent

    def on_writable(self) -> None:
        if not self.is_open:
            return
        if self._unsent:
            if self._flush():
                self._poller.await_room(self.inlet.fd, False)
                self._choose_pace()
        elif code := self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            self.lose(OSError(code, os.strerror(code)))
        else:
            self._poller.await_room(self.inlet.fd, False)
            if self._tls is None:
                self._establish()
            else:
                self._write(self._tls.outgoing.read())

    def _establish(self) -> None:
        self.is_established = True
        on_connected, self._on_connected = self._on_connected, None
        if on_connected is not None:
            on_connected(None)

    def receive(self, now: float) -> None:
        if not self.is_open:
            return
        try:
            rest = self.inlet.read(now) if self._tls is None else self._read_tls(self._tls, now)
        except (OSError, EOFError) as error:
            self.lose(error)
            return
        if rest is not None:
            self.take(rest)
        if self._tls is not None and self._tls.has_ended:
            self.lose(EOFError())

    def take(self, rest: bytes) -> None:
        """Takes the bytes that the inlet left."""
        try:
            self._parse(rest)
        except Exception as bug:
            self.lose(bug)  # Part of the reply may be lost, so the rest must not be used.
            raise

    @property
    def may_relay(self) -> bool:
        """Whether its inlet can read the socket whenever that suits a client."""
        return IS_NATIVE and self.is_batched and self._tls is None

    def _read_tls(self, tls: Tls, now: float) -> bytes | None:
        try:
            received = self._socket.recv(READ_BYTES)
        except BlockingIOError:
            return None
        if not received:
            raise EOFError
        data = tls.decrypt(received)
        if tls.outgoing.pending:
            self._write(tls.outgoing.read())
        if tls.is_established and not self.is_established:
            self._establish()
        return self.inlet.feed(data, now) if data else None

    def _parse(self, rest: bytes) -> None:
        reader = self._reader
        if reader is None:
            self.close()  # nothing was asked, so the next reply could not be trusted
            return
        if not self.status:
            self._head = (self._head + rest)[:MAX_HEAD_BYTES]
        try:
            self._parser.feed_data(rest)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._reader = None
            reader.on_end(reusable=False, cause="the reply is not valid HTTP")
            return
        # The parser reports neither of these for part of a size line, which has no line break.
        if rest and not rest.endswith(b"\n"):
            self._is_between_chunks = False
        self.inlet.is_skimming = self._is_lazy and self._is_between_chunks
        if self._complete:
            self._end(reader)
        elif not rest or len(self.body) > HIGH_WATER_BYTES * self._is_lazy:
            reader.on_body()

    def _end(self, reader: Reader) -> None:
        self._reader = None
        self._is_between_chunks = False
        if self._keep_alive:
            self._stop_gathering()
        is_spoiled = self._unsent or self._is_reset
        reader.on_end(reusable=self._keep_alive and not is_spoiled, cause=None)

    def lose(self, error: Exception) -> None:
        reader, on_connected = self._reader, self._on_connected
        self.close()
        if on_connected is not None:
            is_closed = isinstance(error, EOFError)
            on_connected(
                OSError("the server closed the connection at once") if is_closed else error
            )
        elif reader is None:
            return
        elif self._is_reset or not isinstance(error, EOFError):
            is_tls = isinstance(error, ssl.SSLError)
            cause = "the reply is not valid TLS" if is_tls else "the connection was reset"
            reader.on_end(reusable=False, cause=cause)
        elif self.status and not self.header(_FRAMING):
            # A body with no length and no chunks has no other way to end.
            reader.on_end(reusable=False, cause=None)
        else:
            reader.on_end(reusable=False, cause="the server closed the connection")

    def on_headers_complete(self) -> None:
        if self._complete:
            raise httptools.HttpParserError("two replies to one request")
        status = self._parser.get_status_code()
        if status >= 200:
            self.status = status
            self._keep_alive = self._parser.should_keep_alive()

    def on_chunk_header(self) -> None:
        self._is_between_chunks = False

    def on_chunk_complete(self) -> None:
        self._is_between_chunks = True

    def on_message_complete(self) -> None:
        self._complete = self.status != 0  # not after an interim reply such as 100 Continue


def _connecting_socket(address: str, port: int) -> socket.socket:
    family, target = socket.AF_INET, (address, port)
    if ":" in address:
        # This reads the interface of a link-local address, and looks no name up.
        family, *_, target = socket.getaddrinfo(address, port, flags=socket.AI_NUMERICHOST)[0]  # type: ignore[assignment]
    new = socket.socket(family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    try:
        new.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        new.connect(target)
    except BlockingIOError:
        pass
    except OSError:
        new.close()
        raise
    return new
