"""A segment's file of rows. Each batch ends with its range, so an index can be made from it."""

import ctypes
import os
import time
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec.structs import astuple

from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import frames
from keelhaul.storage.archive.frames import Frame, Kind
from keelhaul.storage.archive.index import Address, checksum
from keelhaul.storage.errors import DamagedRow, is_unreadable

# Rows are written in slices, so that a write of the log waits for the disk, and the event loop for
# the GIL, only as long as one slice takes.
_SLICE_BYTES = 256 << 10
# Each slice costs a sync. Without a bound on their number, a disk that syncs slowly could never
# catch up.
_MOST_SLICES = 16
_SLOW_SLICE_S = 0.2
_BLOCK_BYTES = 4096
# FALLOC_FL_PUNCH_HOLE and FALLOC_FL_KEEP_SIZE.
_PUNCH_HOLE = 3
_fallocate = ctypes.CDLL(None).fallocate
_fallocate.argtypes = ctypes.c_int, ctypes.c_int, ctypes.c_int64, ctypes.c_int64

# The first byte of a blank whose row was deleted. A row that a repair has moved leaves only zeros,
# as any did under release 0.6.0, which does not look at this byte.
_DELETED = b"\x01"

# A frame's offset and length.
Extent = tuple[int, int]

_encode = msgspec.msgpack.Encoder().encode
decode_row = msgspec.msgpack.Decoder(Row).decode


class Ending(NamedTuple):
    """A batch holds every row in (after, through]. Any others replace those of earlier batches."""

    start: int
    after: int
    through: int
    term: int
    # Reports go on counting a job that is erased.
    tally: bytes
    # That of its lost rows, if it has any.
    loss: int
    # See `RowRange.stub`. Only a file's first batch may have one.
    stub: bytes = b""


class Batch(NamedTuple):
    rows: list[Frame]
    end: int
    # None if any of the batch is damaged, so that it may lack rows.
    ending: Ending | None
    # Whether it has a blank whose row may have been moved to a later batch.
    has_blanks: bool = False
    # Whether a read error may be all that is wrong with it.
    is_unread: bool = False


def encode_row(row: Row) -> bytes:
    """A repair knows a row by its bytes, so only one that needs the last two fields has them."""
    return _encode(row if row.part else astuple(row)[: -1 if row.counted else -2])


def batches(path: Path, mark: int, start: int = 0) -> Iterator[Batch]:
    """Accounts for every byte from `start` on."""
    rows: list[Frame] = []
    end = sound_from = last_blank_end = start
    is_unread = False
    for frame in frames.scan(path, mark, start):
        end = frame.end
        if frame.kind is None:
            sound_from = end
            is_unread |= frame.is_unread
        elif frame.kind == Kind.DATA:
            rows.append(frame)
        elif frame.kind == Kind.ERASED and not frame.payload.startswith(_DELETED):
            last_blank_end = end
        elif frame.kind == Kind.END:
            ending = msgspec.msgpack.decode(frame.payload, type=Ending)
            if ending.start > start:
                earlier = [row for row in rows if row.start < ending.start]
                yield Batch(earlier, ending.start, None, is_unread=is_unread)
            own = [row for row in rows if row.start >= ending.start]
            if sound_from <= ending.start:
                yield Batch(own, end, ending, has_blanks=last_blank_end > ending.start)
            else:
                yield Batch(own, end, None, is_unread=is_unread)
            rows, start, is_unread = [], end, False
    if start < end:
        yield Batch(rows, end, None, is_unread=is_unread)


def settle(path: Path) -> None:
    """Makes later reads give what is on the disk. A write that failed may still be in the cache."""
    with files.opened(path, os.O_RDONLY) as descriptor:
        os.fsync(descriptor)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def append(path: Path, offset: int, parts: list[bytes], give_way: Callable[[], None]) -> None:
    """Durable on return. Drops whatever a failed write left past `offset`."""
    least = max(_SLICE_BYTES, sum(map(len, parts)) / _MOST_SLICES)
    with files.opened(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as descriptor:
        if os.fstat(descriptor).st_size > offset:
            os.ftruncate(descriptor, offset)
        first = size = 0
        for count, part in enumerate(parts, 1):
            size += len(part)
            if size >= least or count == len(parts):
                give_way()
                began = time.monotonic()
                frames.write_all(descriptor, b"".join(parts[first:count]), offset)
                if time.monotonic() - began > _SLOW_SLICE_S:
                    # Many slow syncs would delay the log for longer than one.
                    least = float("inf")
                first, offset, size = count, offset + size, 0
        # Few rows are read again. Cached, they would crowd out the directory, and fresh pages cost
        # several times as much to write as those that this frees.
        if whole := offset - offset % _BLOCK_BYTES:
            os.posix_fadvise(descriptor, 0, whole, os.POSIX_FADV_DONTNEED)


def read(path: Path, mark: int, shard: int, addresses: Sequence[Address]) -> list[Row]:
    """Leaves out those that have been erased."""
    rows, contents = [], read_extents(path, [address[1:3] for address in addresses])
    for (index, start, _, expected), content in zip(addresses, contents, strict=True):
        if isinstance(content, str):
            raise DamagedRow(f"{path} {content}", shard, index)
        kind, payload = frames.unpack(mark, start, content)
        if kind == Kind.DATA and checksum(payload) == expected:
            rows.append(decode_row(payload))
        elif kind != Kind.ERASED:
            raise DamagedRow(f"{path} fails a checksum at byte {start}", shard, index)
    return rows


def is_marked_deleted(path: Path, mark: int, address: Address) -> bool:
    (content,) = read_extents(path, [(address.start, address.length)])
    if isinstance(content, str):
        return False
    kind, payload = frames.unpack(mark, address.start, content)
    return kind == Kind.ERASED and payload[:1] == _DELETED


def read_extents(path: Path, extents: Sequence[Extent]) -> Iterator[memoryview | str]:
    """The bytes of each, or else why not. Those that adjoin are read together."""
    runs: list[list[Extent]] = []
    for extent in extents:
        if not runs or extent[0] != sum(runs[-1][-1]):
            runs.append([])
        runs[-1].append(extent)

    if runs:
        try:
            with files.opened(path, os.O_RDONLY) as descriptor:
                for run in runs:
                    yield from _read_run(descriptor, run)
        except FileNotFoundError:
            yield "is missing"


def is_at(address: Address, encoded: bytes) -> bool:
    """Whether these are the very bytes that were stored there."""
    return address[2:] == (frames.HEADER.size + len(encoded), checksum(encoded))


def rewrite(path: Path, mark: int, address: Address, encoded: bytes) -> bool:
    """Writes a row back in its place. False if the disk cannot keep it there."""
    try:
        is_new = not path.exists()
        with files.opened(path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as descriptor:
            frames.write_all(descriptor, frames.pack(mark, address.start, encoded), address.start)
        if is_new:
            files.sync(path.parent)
        read(path, mark, 0, [address])
    except (OSError, DamagedRow):
        return False
    return True


def erase(
    path: Path, mark: int, extents: Iterable[Extent], deleted: Container[Extent]
) -> tuple[Extent, ...]:
    """Overwrites these frames, and marks the `deleted` as such. Returns any that must wait."""
    if not path.exists():
        return ()
    left, done = [], []
    with files.opened(path, os.O_WRONLY) as descriptor:
        for start, length in sorted(extents):
            first = _DELETED if (start, length) in deleted else b"\0"
            zeros = length - frames.HEADER.size - 1
            blank = frames.pack(mark, start, first + bytes(zeros), Kind.ERASED)
            try:
                frames.write_all(descriptor, blank, start)
                done.append((start + length - zeros, zeros))
            except OSError:
                # Writing part of a block means reading it, and one bad block must not stop the
                # archive. Nor must a hole that an earlier erasure made in a disk that is now full.
                left.append((start, length))
        os.fdatasync(descriptor)
        for start, length in done:
            if length >= 2 * _BLOCK_BYTES:
                # This gives the room back, where the file system can.
                _fallocate(descriptor, _PUNCH_HOLE, start, length)
    return tuple(left)


def size_of(path: Path) -> int:
    try:
        return path.stat().st_size
    except FileNotFoundError:
        return 0


def cut(path: Path, size: int) -> None:
    if size_of(path) > size:
        os.truncate(path, size)
        files.sync(path)


def _read_run(descriptor: int, run: list[Extent]) -> Iterator[memoryview | str]:
    first = run[0][0]
    try:
        content = memoryview(os.pread(descriptor, sum(run[-1]) - first, first))
    except OSError as error:
        if not is_unreadable(error):
            raise
        for extent in run:
            yield from (
                _read_run(descriptor, [extent]) if run[1:] else [f"cannot be read at byte {first}"]
            )
    else:
        yield from [content[start - first : start - first + length] for start, length in run]
