"""Tells whether each page of an SQLite database is the version that was last written.

A page's own checksum cannot: if a disk loses a write, the earlier version is still valid, and so is
a page of zeros. So a hash of each page was taken from SQLite's log as it was committed. Their total
is saved outside the database, and this reads every page to arrive at the same.
"""

import os
import struct
from array import array
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import BinaryIO

import numpy as np
from xxhash import xxh3_64_intdigest

from keelhaul.storage.errors import is_unreadable

PAGE_BYTES = 4096
CHECKSUM_BYTES = 8
_CHUNK_PAGES = 256
# The first page begins with counters that differ in a copy of the database.
_HEADER_BYTES = 100
_USER_VERSION = slice(60, 64)
LOG_HEADER_BYTES = 32
_LOG_SALT = slice(16, 24)
# A page's number, the count of pages if its frame ends a commit, and the log's salt
# (https://sqlite.org/fileformat.html, 4.1).
_FRAME_HEADER = struct.Struct(">II8s8x")
FRAME_BYTES = _FRAME_HEADER.size + PAGE_BYTES
_ZEROS = bytes(PAGE_BYTES - CHECKSUM_BYTES)


class PageHashes:
    """Pages are numbered from 0."""

    def __init__(self, main: Path, log: Path) -> None:
        self.total = 0
        # The number of the last commit that was found in the log.
        self.last_commit = 0
        self._main, self._log = main, log
        self._descriptor = os.open(main, os.O_RDONLY)
        self._hashes = array("I")
        # The pages whose newest version may be only in the log.
        self._logged: set[int] = set()
        # The pages that were damaged or unreadable when they were hashed.
        self._unknown: set[int] = set()
        self._salt, self._frames_seen = b"", 0

    @property
    def has_evident_damage(self) -> bool:
        """Whether `load` met a page that SQLite would refuse by itself."""
        return bool(self._unknown)

    def load(self, frames: int, commit: int) -> None:
        """Hashes the database as it stood at `commit`. The log has `frames` valid frames."""
        self.total, self._frames_seen = 0, 0
        self._hashes, self._logged, self._unknown = array("I"), set(), set()
        count = os.fstat(self._descriptor).st_size // PAGE_BYTES
        for first in range(0, count, _CHUNK_PAGES):
            for number, page in self._read(first, _CHUNK_PAGES):
                self._take(number, _hash(number, page))
                if not _passes_checksum(page):
                    self._unknown.update([number] if page else range(first, first + _CHUNK_PAGES))
        self.follow(frames, commit)
        # A crash may have torn one that the log will replace.
        self._unknown -= self._logged

    def follow(self, frames: int, commit: int) -> None:
        """Takes in the commits through `commit`, before they are copied to the main file."""
        for number, value in self._read_log(frames, commit):
            self._logged.add(number)
            self._take(number, value)

    def close(self) -> None:
        """Call this last, since closing a file drops the locks that SQLite holds on it."""
        os.close(self._descriptor)

    def _read(self, first: int, count: int) -> Iterator[tuple[int, bytes]]:
        """Yields no bytes for a page that cannot be read."""
        try:
            content = os.pread(self._descriptor, count * PAGE_BYTES, first * PAGE_BYTES)
        except OSError as error:
            if not is_unreadable(error):
                raise
            yield first, b""
            return
        for at in range(len(content) // PAGE_BYTES):
            yield first + at, content[at * PAGE_BYTES : (at + 1) * PAGE_BYTES]

    def _read_log(self, frames: int, commit: int) -> list[tuple[int, int]]:
        """The number and hash of the page in each frame that is new, through `commit`."""
        hashes: list[tuple[int, int]] = []
        if frames <= 0:
            return hashes
        with self._open_log() as (log, salt, seen):
            pending: list[tuple[int, int]] = []
            found = 0
            for count in range(seen + 1, frames + 1):
                number, size, _ = _FRAME_HEADER.unpack(log.read(_FRAME_HEADER.size))
                page = log.read(PAGE_BYTES)
                # Every commit puts its number in the first page.
                if number == 1 and (found := int.from_bytes(page[_USER_VERSION])) > commit:
                    break
                pending.append((number - 1, _hash(number - 1, page)))
                if size:
                    hashes += pending
                    pending, seen, self.last_commit = [], count, found
        self._salt, self._frames_seen = salt, seen
        return hashes

    @contextmanager
    def _open_log(self) -> Iterator[tuple[BinaryIO, bytes, int]]:
        """At its first frame that is new. Also gives its salt, and how many frames come before."""
        with self._log.open("rb", buffering=_CHUNK_PAGES * PAGE_BYTES) as log:
            salt = log.read(LOG_HEADER_BYTES)[_LOG_SALT]
            # The salt changes when the log starts again.
            seen = self._frames_seen if salt == self._salt else 0
            log.seek(LOG_HEADER_BYTES + seen * FRAME_BYTES)
            yield log, salt, seen

    def _take(self, number: int, value: int) -> None:
        self._hashes.extend([0] * (number + 1 - len(self._hashes)))
        self.total += value - self._hashes[number]
        self._hashes[number] = value


def _hash(number: int, page: bytes) -> int:
    # A page's checksum is filled in only as it reaches the main file.
    content = page[0 if number else _HEADER_BYTES : -CHECKSUM_BYTES]
    # SQLite never writes the page that holds its lock bytes.
    return 0 if content == _ZEROS else xxh3_64_intdigest(content, number) >> 32


def _checksum_weights() -> np.ndarray:
    """`cksumvfs` adds each word, with one of two sums, to the other: Fibonacci's recurrence."""
    series = [0, 1]
    while len(series) <= (PAGE_BYTES - CHECKSUM_BYTES) // 4:
        series.append((series[-1] + series[-2]) & 0xFFFFFFFF)
    return np.array([series[-2::-1], series[:0:-1]], "<u4")


_WEIGHTS = _checksum_weights()


def _passes_checksum(page: bytes) -> bool:
    """The test that SQLite's `cksumvfs` makes."""
    if len(page) != PAGE_BYTES:
        return False
    sums = _WEIGHTS @ np.frombuffer(page, "<u4", _WEIGHTS.shape[1])
    return bool(page[-CHECKSUM_BYTES:] == sums.tobytes())
