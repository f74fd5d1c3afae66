"""One HTTP/1.1 connection, which carries one request at a time."""

import re
from typing import Protocol

import httptools

from keelhaul.backends.poller import Poller
from keelhaul.backends.transport import Address, Tls, Transport

# A reader hears at once when this much of a body is waiting, so that a fast sender is bounded.
HIGH_WATER_BYTES = 64 << 10
# How much the kernel holds back for a batched connection before it wakes the loop.
LOW_WATER_BYTES = 32 << 10
MAX_HEAD_BYTES = 16 << 10
# The end of an event and of its HTTP chunk. The last chunk of a body ends otherwise.
_MID_STREAM = b"\n\n\r\n"
# At most this many reads, each under this size, are put by unparsed.
_MOST_PUT_BY, _LARGEST_PUT_BY = 32, 2048

_FRAMING = "(?:transfer-encoding|content-length)"


class Reader(Protocol):
    def on_body(self) -> None: ...

    def on_end(self, *, reusable: bool, cause: str | None) -> None:
        """The response is over. `cause` says why if it was cut short."""


class Connection(Transport):
    """Gathers the body in `body` without waking the reader, unless the reader asks for that."""

    __slots__ = (
        "_complete",
        "_head",
        "_keep_alive",
        "_parser",
        "_reader",
        "_unparsed",
        "body",
        "eager",
        "heard_at",
        "is_batched",
        "is_collecting",
        "on_body",
        "status",
    )

    def __init__(self, poller: Poller, address: Address, tls: Tls | None) -> None:
        self.body = bytearray()
        self.status = 0
        self.heard_at = 0.0  # 0 until the first byte of this response
        self.eager = True
        self.is_batched = False
        # Whether what comes next was fetched by a sweep, and would not have woken the loop.
        self.is_collecting = False
        # httptools calls this for each piece of the body, and so runs no Python code for it.
        self.on_body = self.body.extend
        # The reply's first bytes. Headers are rarely needed, so they are not parsed one by one.
        self._head = b""
        self._unparsed: list[bytes] = []
        self._reader: Reader | None = None
        self._complete = False
        self._keep_alive = False
        super().__init__(poller, address, tls)
        self._parser = httptools.HttpResponseParser(self)

    def send(self, request: bytes, reader: Reader) -> None:
        self.body.clear()
        self.status = 0
        self._head = b""
        self.heard_at = 0.0
        self.eager = True
        self._complete = False
        self._reader = reader
        self.write(request)

    def close(self) -> None:
        """The reader hears no more."""
        self._reader = None
        if not self.is_closed:
            del self._parser  # it points back here, and cycles wait for the garbage collector
            super().close()

    def header(self, name: str) -> str:
        head = self._head.partition(b"\r\n\r\n")[0].decode("latin-1")
        match = re.search(rf"(?im)^{name}:(.*)$", head)
        return match[1].strip() if match else ""

    def batch(self, *, known_to_close: bool) -> None:
        """Stop waking for each chunk, if the server will close at the end."""
        if (known_to_close or not self._keep_alive) and not self.is_batched:
            self._keep_alive = False
            self.set_low_water(LOW_WATER_BYTES)
            self.is_batched = True

    def stop_batching(self) -> None:
        self.eager = True
        if self.is_batched:
            self.is_batched = False
            self.set_low_water(1)

    def collect(self, now: float) -> None:
        """Bring `body` up to date, even with what the kernel has held back."""
        self.is_collecting = True
        if self.is_batched:
            self.on_ready(max(now - self.silent_s(), self.heard_at))
        if self._unparsed:
            self._parse()
        self.is_collecting = False

    def on_data(self, data: bytes, came_at: float) -> None:
        self.heard_at = came_at
        unparsed = self._unparsed
        unparsed.append(data)
        # Most reads end here, having touched as little memory as they could.
        if (
            self.eager
            or not data.endswith(_MID_STREAM)
            or len(data) >= _LARGEST_PUT_BY
            or len(unparsed) >= _MOST_PUT_BY
        ):
            self._parse()

    def on_close(self, is_reset: bool, /) -> None:
        # Finding the close is no sign that the server was late with it.
        self.is_collecting = False
        if self._unparsed:
            self._parse()
        reader, cause = self._reader, None
        self.close()
        if reader is None:
            return
        if is_reset:
            cause = "the connection was reset"
        # A body with no length and no chunks has no other way to end.
        elif not self.status or self.header(_FRAMING):
            cause = "the server closed the connection"
        reader.on_end(reusable=False, cause=cause)

    def _parse(self) -> None:
        reader, data = self._reader, b"".join(self._unparsed)
        self._unparsed.clear()
        if reader is None:
            self.close()  # nothing was asked, so the next reply could not be trusted
            return
        if not self.status:
            self._head = (self._head + data)[:MAX_HEAD_BYTES]
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self._reader = None
            reader.on_end(reusable=False, cause="the reply is not valid HTTP")
            return
        if self._complete:
            self._reader, self.eager = None, True
            reader.on_end(reusable=self._keep_alive and not self.has_unsent, cause=None)
        elif len(self.body) > (0 if self.eager else HIGH_WATER_BYTES):
            reader.on_body()

    def on_headers_complete(self) -> None:
        if self._complete:
            raise httptools.HttpParserError("two replies to one request")
        status = self._parser.get_status_code()
        if status >= 200:
            self.status = status
            self._keep_alive = self._parser.should_keep_alive()

    def on_message_complete(self) -> None:
        self._complete = self.status != 0  # not after an interim reply such as 100 Continue
