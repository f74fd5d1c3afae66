"""A socket to a model server, with or without TLS. `connection.py` speaks HTTP over it."""

import abc
import asyncio
import contextlib
import errno
import os
import socket
import ssl
import struct
from typing import Any, NamedTuple

from keelhaul.backends.poller import Poller

_READ_BYTES = 256 << 10
# Every socket is read into this, and what came is copied out at once.
_BUFFER = memoryview(bytearray(_READ_BYTES))
_BUFFERS = [_BUFFER]
# Linux's `struct tcp_info`, as far as `tcpi_last_data_recv`, which is in milliseconds.
_LAST_DATA = struct.Struct("52xI")


class Address(NamedTuple):
    family: int
    location: tuple[Any, ...]


class Tls(NamedTuple):
    context: ssl.SSLContext
    host: str


class Transport(abc.ABC):
    """Raises OSError if connecting fails at once. `write` never calls back."""

    __slots__ = (
        "_descriptor",
        "_has_failed",
        "_location",
        "_poller",
        "_session",
        "_socket",
        "_unsent",
        "is_closed",
        "is_open",
        "opening",
    )

    def __init__(self, poller: Poller, address: Address, tls: Tls | None) -> None:
        self.is_open = self.is_closed = self._has_failed = False
        # Settled once the handshakes are done or have failed, if somebody waits for that.
        self.opening: asyncio.Future[None] | None = None
        self._poller = poller
        self._location: tuple[Any, ...] | None = address.location
        self._unsent: memoryview | None = None
        self._session = None if tls is None else _Session(tls)
        self._socket = socket.socket(address.family, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._descriptor = self._socket.fileno()
        try:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._connect()
            poller.add(self._descriptor, self)
        except Exception:
            self._socket.close()
            raise

    @abc.abstractmethod
    def on_data(self, data: bytes, came_at: float) -> None: ...

    @abc.abstractmethod
    def on_close(self, is_reset: bool, /) -> None:
        """The server has ended an open connection."""

    @property
    def has_unsent(self) -> bool:
        return self._unsent is not None or self._has_failed

    def write(self, data: bytes) -> None:
        self._send(data if self._session is None else self._session.encrypt(data))

    def close(self) -> None:
        if not self.is_closed:
            self.is_open, self.is_closed, self._unsent = False, True, None
            self._poller.forget(self._descriptor)
            self._socket.close()

    def set_low_water(self, size: int) -> None:
        """The socket is reported only once this much is waiting, or it has been closed."""
        with contextlib.suppress(OSError):
            self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
        if size == 1:
            self._poller.look_again(self._descriptor)

    def silent_s(self) -> float:
        """Since the kernel last received data, whether or not that has been read."""
        info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA.size)
        return float(_LAST_DATA.unpack(info)[0]) / 1000

    def on_ready(self, now: float) -> None:
        if self._unsent is not None:
            self._send(b"")
        if not self.is_open:
            self._open()
            if not self.is_open:
                return
        try:
            data = self._read()
        except BlockingIOError:
            return
        except OSError:
            data, self._has_failed = b"", True
        if not data:
            self.on_close(self._has_failed)
        elif self._session is None:
            self.on_data(data, now)
        else:
            self._on_records(self._session, data, now)

    def _read(self) -> bytes:
        size = os.readv(self._descriptor, _BUFFERS)
        if size == _READ_BYTES:
            self._poller.look_again(self._descriptor)
        return _BUFFER[:size].tobytes()

    def _on_records(self, session: "_Session", records: bytes, now: float) -> None:
        data, error = session.decrypt(records)
        self._send(session.outgoing.read())
        if data:
            self.on_data(data, now)
        if error is not None and self.is_open:
            self.on_close(not isinstance(error, ssl.SSLZeroReturnError))

    def _send(self, data: bytes) -> None:
        unsent, self._unsent = self._unsent, None
        whole: bytes | memoryview = data
        if unsent is not None:
            whole = bytes(unsent) + data if data else unsent
        try:
            sent = self._socket.send(whole) if whole else 0
        except BlockingIOError:
            sent = 0
        except OSError:
            # The server may have replied before it hung up, so the next read decides the outcome.
            self._has_failed = True
            self._poller.look_again(self._descriptor)
            return
        if sent < len(whole):
            self._unsent = memoryview(whole)[sent:]

    def _connect(self) -> None:
        """Each call after the first tells how far the attempt has got."""
        if self._location is not None:
            code = self._socket.connect_ex(self._location)
            if code in (0, errno.EISCONN):
                self._location = None
            elif code not in (errno.EINPROGRESS, errno.EALREADY):
                raise OSError(code, os.strerror(code))

    def _open(self) -> None:
        failure = None
        try:
            self._connect()
            if self._location is not None or (self._session and not self._greet(self._session)):
                return
            self.is_open = True
        except OSError as error:
            failure = error.with_traceback(None)
            self.close()
        opening, self.opening = self.opening, None
        if opening is None or opening.done():
            return
        if failure is None:
            opening.set_result(None)
        else:
            opening.set_exception(failure)

    def _greet(self, session: "_Session") -> bool:
        """Take the TLS handshake as far as it can go. True once it is done."""
        with contextlib.suppress(BlockingIOError):
            if not (records := self._read()):
                raise OSError(errno.ECONNRESET, os.strerror(errno.ECONNRESET))
            session.incoming.write(records)
        is_done = False
        with contextlib.suppress(ssl.SSLWantReadError):
            session.state.do_handshake()
            is_done = True
        self._send(session.outgoing.read())
        return is_done


class _Session:
    """TLS in memory, so that one read of the socket takes all the records that have gathered."""

    __slots__ = ("incoming", "outgoing", "state")

    def __init__(self, tls: Tls) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.state = tls.context.wrap_bio(self.incoming, self.outgoing, server_hostname=tls.host)

    def encrypt(self, data: bytes) -> bytes:
        self.state.write(data)
        return self.outgoing.read()

    def decrypt(self, records: bytes) -> tuple[bytes, ssl.SSLError | None]:
        """The text of the whole records, and what ended the session after them, if anything."""
        self.incoming.write(records)
        pieces, error = [], None
        try:
            while self.incoming.pending or self.state.pending():
                if not (piece := self.state.read(16 << 10)):
                    raise ssl.SSLZeroReturnError
                pieces.append(piece)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as raised:
            error = raised.with_traceback(None)
        return b"".join(pieces), error
