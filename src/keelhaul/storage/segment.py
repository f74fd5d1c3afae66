"""One file of the write-ahead log.

A record is a header (mark, length, checksum), the payload, padding and the mark again, and fills
whole blocks, so no write touches a block that holds an earlier record. The mark is random for each
segment, so no payload can pose as a record.
"""

import errno
import mmap
import os
import struct
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import BinaryIO

from xxhash import xxh3_64, xxh3_64_intdigest

from keelhaul.storage.files import open_private

BLOCK_BYTES = 4096
MARK_BYTES = 8

_HEADER = struct.Struct(f"<{MARK_BYTES}sQQ")
# Padding is not zero, so that a sector of zeros shows a write that never arrived.
_PADDING = b"\xff"
_SECTOR_BYTES = 512
_BUFFER_BYTES = 4 << 20
# Overwriting zeros changes no file system metadata, which makes a small durable write cheaper.
# While records are larger on average, writing their blocks twice costs more than that saves.
_ZEROS_AHEAD_BYTES = 256 << 10
_SMALL_RECORD_BYTES, _AVERAGED_RECORDS = 16 << 10, 16
# The most that an append may find queued before it on the disk, of a record written beside it.
_SLICE_BYTES = 2 << 20


def record_bytes(payload_bytes: int) -> int:
    return -(-(_HEADER.size + payload_bytes + MARK_BYTES) // BLOCK_BYTES) * BLOCK_BYTES


def read_record(file: BinaryIO, mark: bytes, offset: int) -> bytes | None:
    """The payload at `offset`, if an intact record starts there."""
    file.seek(offset)
    header = file.read(_HEADER.size)
    if len(header) < _HEADER.size:
        return None
    found_mark, length, checksum = _HEADER.unpack(header)
    if found_mark != mark or offset + length > os.fstat(file.fileno()).st_size:
        return None
    payload = file.read(length)
    return payload if xxh3_64_intdigest(payload, offset) == checksum else None


def read_records(file: BinaryIO, mark: bytes) -> Iterator[bytes]:
    offset = 0
    while (payload := read_record(file, mark, offset)) is not None:
        yield payload
        offset += record_bytes(len(payload))


def is_torn_tail(file: BinaryIO, mark: bytes, start: int) -> bool:
    """Whether an interrupted append explains everything from `start`, where reading failed."""
    all_written = True
    for offset in range(start, os.fstat(file.fileno()).st_size, BLOCK_BYTES):
        file.seek(offset)
        block = file.read(BLOCK_BYTES)
        sectors = [block[at : at + _SECTOR_BYTES] for at in range(0, BLOCK_BYTES, _SECTOR_BYTES)]
        all_written = all_written and bytes(_SECTOR_BYTES) not in sectors
        if all_written and block.endswith(mark):
            return False
        # Only a finished append is followed by another.
        if offset > start and block.startswith(mark):
            return False
    return True


def write_whole_segment(path: Path, mark: bytes, pieces: Iterable[bytes]) -> int:
    """Durably writes a file of one record, which is never whole in memory. Returns its size."""
    checksum, length, synced = xxh3_64(), 0, 0
    with open(path, "wb", buffering=_BUFFER_BYTES, opener=open_private) as file:
        file.write(bytes(_HEADER.size))
        for piece in pieces:
            checksum.update(piece)
            length += file.write(piece)
            if length - synced > _SLICE_BYTES:
                _sync(file)
                synced = length
        file.write(mark.rjust(record_bytes(length) - _HEADER.size - length, _PADDING))
        file.seek(0)
        file.write(_HEADER.pack(mark, length, checksum.intdigest()))
        _sync(file)
    return record_bytes(length)


def forget_cached(file: BinaryIO) -> None:
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _sync(file: BinaryIO) -> None:
    file.flush()
    os.fsync(file.fileno())
    forget_cached(file)


class SegmentWriter:
    """Appends to a segment, after dropping whatever follows its first `size` bytes."""

    def __init__(self, path: Path, mark: bytes, size: int) -> None:
        self.size = size
        self._mark = mark
        self._zeroed_until, self._usual_bytes = size, 0.0
        # Direct writes need memory that is aligned, as a mapping is.
        self._buffer = memoryview(mmap.mmap(-1, _BUFFER_BYTES, flags=mmap.MAP_PRIVATE))
        self._zeros = memoryview(mmap.mmap(-1, _ZEROS_AHEAD_BYTES, flags=mmap.MAP_PRIVATE))
        self._descriptor = _open_for_durable_writes(path)
        self._has_stray_tail = os.fstat(self._descriptor).st_size != size

    def drop_stray_tail(self) -> None:
        if self._has_stray_tail:
            os.ftruncate(self._descriptor, self.size)
            os.fsync(self._descriptor)
            self._zeroed_until = self.size
            self._has_stray_tail = False

    def append(self, payload: bytes) -> None:
        total = record_bytes(len(payload))
        end = self.size + total
        self._usual_bytes += (
            min(total, _ZEROS_AHEAD_BYTES) - self._usual_bytes
        ) / _AVERAGED_RECORDS
        ahead, is_small = 0, max(total, self._usual_bytes) <= _SMALL_RECORD_BYTES
        # After a failure the disk may have room for the record but not for the zeros.
        if end > self._zeroed_until and is_small and not self._has_stray_tail:
            ahead = min(end, _ZEROS_AHEAD_BYTES)
        self.drop_stray_tail()
        self._has_stray_tail = True
        header = _HEADER.pack(self._mark, len(payload), xxh3_64_intdigest(payload, self.size))
        trailer = self._mark.rjust(total - len(header) - len(payload), _PADDING)
        offset = self.size
        for chunk in self._aligned(header, payload, trailer):
            written = os.pwritev(self._descriptor, [chunk, self._zeros[:ahead]], offset)
            if written < len(chunk):
                raise OSError(errno.ENOSPC, "the disk took only part of a log record")
            self._zeroed_until = max(self._zeroed_until, offset + written)
            offset += len(chunk)
        self.size = end
        self._has_stray_tail = False

    def close(self) -> None:
        os.close(self._descriptor)

    def _aligned(self, *parts: bytes) -> Iterator[memoryview]:
        filled = 0
        for part in parts:
            rest = memoryview(part)
            while rest:
                taken = min(len(rest), _BUFFER_BYTES - filled)
                self._buffer[filled : filled + taken] = rest[:taken]
                rest = rest[taken:]
                filled += taken
                if filled == _BUFFER_BYTES:
                    yield self._buffer
                    filled = 0
        if filled:
            yield self._buffer[:filled]


def _open_for_durable_writes(path: Path) -> int:
    flags = os.O_WRONLY | os.O_CREAT | os.O_DSYNC
    try:
        return open_private(path, flags | os.O_DIRECT)
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        # This file system has no direct I/O. O_DSYNC alone is as safe, and slower.
        return open_private(path, flags)
