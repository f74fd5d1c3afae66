"""The checksummed frames that the archive's files consist of.

Each file has a random mark, which begins its frames, so that they can be found again after damage.
A checksum is seeded with the mark and the offset, so a frame is valid nowhere else.
"""

import os
import secrets
import struct
from collections.abc import Iterator
from enum import IntEnum
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from keelhaul.storage import files
from keelhaul.storage.errors import is_unreadable

# The mark, the kind, the payload's length, and the checksum.
HEADER = struct.Struct("<QBIQ")
_WINDOW_BYTES = 1 << 20
_SECTOR_BYTES = 512


class Kind(IntEnum):
    DATA = 1
    # Zeros, where a row was.
    ERASED = 2
    # Describes the frames before it.
    END = 3


class Frame(NamedTuple):
    start: int
    end: int
    # None for a stretch that is damaged or cannot be read.
    kind: int | None
    payload: bytes = b""
    # Whether a read error may be all that is wrong with that stretch.
    is_unread: bool = False


def new_mark() -> int:
    return secrets.randbits(63) | 1


def pack(mark: int, offset: int, payload: bytes, kind: int = Kind.DATA) -> bytes:
    checksum = xxh3_64_intdigest(payload, mark + 4 * offset + kind)
    return HEADER.pack(mark, kind, len(payload), checksum) + payload


def unpack(mark: int, offset: int, content: bytes | memoryview) -> tuple[int | None, memoryview]:
    """The kind and payload of one whole frame. The kind is None if it is damaged."""
    payload = memoryview(content)[HEADER.size :]
    if len(content) < HEADER.size:
        return None, payload
    found, kind, length, checksum = HEADER.unpack_from(content)
    expected = mark, len(payload), xxh3_64_intdigest(payload, mark + 4 * offset + kind)
    return kind if (found, length, checksum) == expected else None, payload


def scan(path: Path, mark: int, start: int = 0) -> Iterator[Frame]:
    """Accounts for every byte from `start` on. A missing file has none."""
    if not path.exists():
        return
    with files.opened(path, os.O_RDONLY) as descriptor:
        window = _Window(descriptor)
        while start < (size := window.size):
            header = window.read(start, HEADER.size).ljust(HEADER.size)
            found, _, length, _ = HEADER.unpack(header)
            end, kind = start + HEADER.size + length, None
            if found == mark and end <= size:
                kind, payload = unpack(mark, start, window.read(start, end - start))
            if kind is None:
                end = window.find(mark.to_bytes(8, "little"), start + 1, size)
                yield Frame(start, end, None, is_unread=window.has_failed)
            else:
                yield Frame(start, end, kind, bytes(payload))
            start = end


def write_all(descriptor: int, content: bytes, offset: int) -> None:
    written = 0
    while written < len(content):
        written += os.pwrite(descriptor, memoryview(content)[written:], offset + written)


class _Window:
    """Reads ahead, and gives zeros for a sector that cannot be read."""

    def __init__(self, descriptor: int) -> None:
        self.size = os.fstat(descriptor).st_size
        self.has_failed = False
        self._descriptor = descriptor
        self._start, self._content = 0, b""

    def read(self, offset: int, size: int) -> bytes:
        if not self._start <= offset <= self._start + len(self._content) - size:
            ahead = min(_WINDOW_BYTES, self.size - offset)
            self._start, self._content = offset, self._read(offset, max(size, ahead))
        return self._content[offset - self._start : offset - self._start + size]

    def find(self, text: bytes, start: int, end: int) -> int:
        step = 16 * _SECTOR_BYTES
        for offset in range(start, end, step):
            if (at := self.read(offset, step + len(text)).find(text)) >= 0:
                return offset + at
        return end

    def _read(self, offset: int, size: int) -> bytes:
        try:
            return os.pread(self._descriptor, size, offset)
        except OSError as error:
            if not is_unreadable(error):
                raise
        if size <= _SECTOR_BYTES:
            self.has_failed = True
            return bytes(size)
        return self._read(offset, size // 2) + self._read(offset + size // 2, size - size // 2)
