"""Where a connection's bytes come in. `Inlet` is the type in C, if this machine compiled it.

While an inlet is *skimming*, it may take whole HTTP chunks itself and add their data to the body.
Events that fit the envelope which it expects are not added there: their text joins its *run*, which
comes before anything in the body. It returns all other bytes, for the parser of HTTP.

An inlet may take as little as it likes, so `PlainInlet` takes nothing and gives the same answers.
"""

import os
import zlib
from pathlib import Path

HIGH_WATER_BYTES = 64 << 10
READ_BYTES = 256 << 10


class PlainInlet:
    __slots__ = ("chars", "fd", "heard_at", "is_skimming", "shown_chars")

    def __init__(self, fd: int, body: bytearray) -> None:
        self.fd = fd
        # Set only while the next byte to come is the first of a chunk.
        self.is_skimming = False
        self.heard_at = 0.0
        # The code points in the run, and in the part of it that `show` has returned.
        self.chars = self.shown_chars = 0

    def read(self, now: float) -> bytes | None:
        """Feeds itself what the socket has. Raises EOFError at its end, or OSError."""
        try:
            data = os.read(self.fd, READ_BYTES)
        except BlockingIOError:
            return None
        if not data:
            raise EOFError
        return self.feed(data, now)

    def feed(self, data: bytes, now: float) -> bytes | None:
        """The bytes that it did not take. None if it took all, and holds under the high water."""
        self.heard_at = now
        return data

    def expect(self, *envelope: bytes) -> None:
        """Takes an envelope's `before` and `after`, or nothing to expect none."""

    def show(self) -> bytes:
        """What has joined the run since the last call, as a valid JSON string. It stays there."""
        return b'""'

    def take_run(self) -> tuple[bytes, int]:
        """Removes the run, and returns it as a valid JSON string, with its count of events."""
        return b'""', 0

    def borrow(self, fd: int, before: bytes, after: bytes, permit: object) -> None:
        """Takes the socket of a client that has all the text which was shown."""

    def relay(self, now: float, permit: object) -> bytes | None:
        """As `read`, and writes what joined the run to that socket, between `before` and `after`.

        That text counts as shown. Once this has returned bytes, even none, or the run has been
        shown or taken, it writes no more. Nor does it under another permit than the socket's.
        """
        return b""

    def give_back(self) -> tuple[bytes, bytes]:
        """The text that it wrote, as a JSON string, and any bytes that the socket is still owed."""
        return b'""', b""


try:
    from keelhaul.backends._inlet import Inlet as Inlet
except ImportError:
    Inlet = PlainInlet  # type: ignore[misc]
else:
    from keelhaul.backends import _inlet

    # In a clone, a pull changes the source and leaves the compiled module as it was.
    _source = Path(__file__).with_name("_inlet.c")
    if getattr(_inlet, "SOURCE_CRC", None) != zlib.crc32(_source.read_bytes()):
        raise ImportError(f"{_source} has changed since it was compiled. Run `make install`.")

IS_NATIVE = Inlet is not PlainInlet
