"""Numbered append-only files that hold the encoded rows. The catalog knows what is where."""

import fcntl
import os
from collections.abc import Container, Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec
from msgspec.structs import astuple, replace
from xxhash import xxh3_64_intdigest

from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive.catalog import INDEX_BITS, LAST_INDEX, Extent
from keelhaul.storage.errors import Damaged, DamagedRow, is_unreadable

FILE_BYTES = 32 << 20
_FIELDS_IN_FORMAT_1 = 8
# A row's extent (file number, offset and length), its checksum, and its id.
Address = tuple[int, int, int, int, int]

encode_row = msgspec.msgpack.Encoder().encode
decode_addresses = msgspec.json.Decoder(list[Address]).decode
_decode_row = msgspec.msgpack.Decoder(Row).decode


def checksum(encoded: bytes | memoryview) -> int:
    # One bit is dropped, because SQLite's integers are signed.
    return xxh3_64_intdigest(encoded) >> 1


def file_path(folder: Path, number: int) -> Path:
    return folder / f"{number:012}.rows"


def file_sizes(folder: Path) -> dict[int, int]:
    return {int(path.stem): path.stat().st_size for path in folder.glob("[0-9]" * 12 + ".rows")}


def read_rows(
    folder: Path, addresses: Iterable[Address], *, is_set_aside: bool = False
) -> list[Row]:
    """A missing file condemns an archive, but in one that `is_set_aside` only its own rows."""
    rows: list[Row] = []
    for number, in_file in groupby(addresses, itemgetter(0)):
        path, runs = file_path(folder, number), _adjacent_runs(in_file)
        try:
            with files.opened(path, os.O_RDONLY) as descriptor:
                for run in runs:
                    rows += _read_run(descriptor, path, run)
        except FileNotFoundError:
            if is_set_aside:
                raise _damaged(f"{path} is missing", runs[0][0][-1]) from None
            raise Damaged(f"{path} is missing") from None
    return rows


def as_first_written(address: Address, row: Row) -> bytes | None:
    """The bytes that were stored at `address`, if they were this row's in any disk format."""
    bare = astuple(replace(row, facts=None))
    encodings = map(encode_row, (row, bare, bare[:_FIELDS_IN_FORMAT_1]))
    return next((encoded for encoded in encodings if checksum(encoded) == address[3]), None)


def rewrite(folder: Path, address: Address, encoded: bytes) -> bool:
    """Writes a row back in its place. False if the disk cannot keep it there."""
    try:
        with files.opened(file_path(folder, address[0]), os.O_WRONLY | os.O_DSYNC) as descriptor:
            _write_all(descriptor, encoded, address[1])
        read_rows(folder, [address])
    except (OSError, DamagedRow):
        return False
    return True


def _adjacent_runs(addresses: Iterable[Address]) -> list[list[Address]]:
    runs: list[list[Address]] = []
    end = -1
    for address in addresses:
        _, offset, length, _, _ = address
        if offset != end:
            runs.append([])
        runs[-1].append(address)
        end = offset + length
    return runs


def _read_run(descriptor: int, path: Path, run: list[Address]) -> Iterator[Row]:
    start = run[0][1]
    try:
        content = memoryview(os.pread(descriptor, sum(address[2] for address in run), start))
    except OSError as error:
        if not is_unreadable(error):
            raise
        if len(run) == 1:
            raise _damaged(f"{path} cannot be read at byte {start}", run[0][-1]) from error
        for address in run:
            yield from _read_run(descriptor, path, [address])
        return
    for _, offset, length, expected, row_id in run:
        encoded = content[offset - start : offset - start + length]
        if checksum(encoded) != expected:
            raise _damaged(f"{path} fails a checksum at byte {offset}", row_id)
        yield _decode_row(encoded)


def _damaged(message: str, row_id: int) -> DamagedRow:
    return DamagedRow(message, row_id >> INDEX_BITS, row_id & LAST_INDEX)


@contextmanager
def removal_paused(folder: Path) -> Iterator[None]:
    """Meanwhile no process erases a row or removes a file in `folder`."""
    with files.opened(folder, os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield


class RowFiles:
    """The writing side. Opening drops what lies past the committed end."""

    def __init__(self, folder: Path, live: set[int], newest: int, end: int) -> None:
        self._folder = folder
        self._sizes = file_sizes(folder)
        self.used_bytes = sum(self._sizes.values())
        for number in {*live, newest}:
            if self._sizes.get(number, 0) < (end if number == newest else 1):
                raise Damaged(f"{file_path(folder, number)} is missing or cut short")
        self.keep_only(live, newest)
        for number in [number for number in self._sizes if number >= newest]:
            self.cut(number, end if number == newest else 0)

    def write(self, number: int, offset: int, slices: Iterable[bytes]) -> None:
        """Each is durable before the next is taken."""
        flags = os.O_WRONLY | os.O_DSYNC | (0 if offset else os.O_CREAT)
        end = offset
        try:
            with files.opened(file_path(self._folder, number), flags) as descriptor:
                for content in slices:
                    self._note_size(number, end + len(content))
                    _write_all(descriptor, content, end)
                    # Few rows are read again. Cached, they would crowd out the catalog, and fresh
                    # pages cost several times as much to write as those that this frees.
                    os.posix_fadvise(descriptor, 0, end, os.POSIX_FADV_DONTNEED)
                    end += len(content)
        except FileNotFoundError:
            raise Damaged(f"{file_path(self._folder, number)} is missing") from None
        if not offset:
            files.sync(self._folder)

    def cut(self, number: int, size: int) -> None:
        if size:
            os.truncate(file_path(self._folder, number), size)
            self._note_size(number, size)
        else:
            file_path(self._folder, number).unlink(missing_ok=True)
            self.used_bytes -= self._sizes.pop(number, 0)

    def keep_only(self, live: set[int], newest: int) -> None:
        """The next `remove` deletes every other file that is older than `newest`."""
        self._dead = [number for number in self._sizes if number < newest and number not in live]

    def remove(self, extents: Sequence[Extent]) -> tuple[Extent, ...]:
        """Deletes the dead files and overwrites the extents. Returns those that must wait."""
        if not self._dead and not extents:
            return ()
        with files.opened(self._folder, os.O_RDONLY) as folder:
            try:
                fcntl.flock(folder, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                # A backup is running.
                return tuple(extents)
            while self._dead:
                self.cut(self._dead[-1], 0)
                self._dead.pop()
            return erase(self._folder, extents, self._sizes)

    def _note_size(self, number: int, size: int) -> None:
        self.used_bytes += size - self._sizes.get(number, 0)
        self._sizes[number] = size


def erase(folder: Path, extents: Iterable[Extent], numbers: Container[int]) -> tuple[Extent, ...]:
    """Overwrites those that are in the files with these numbers. Returns any that must wait."""
    return tuple(
        extent
        for number, in_file in groupby(sorted(extents), itemgetter(0))
        if number in numbers
        for extent in _erase(file_path(folder, number), in_file)
    )


def _erase(path: Path, extents: Iterable[Extent]) -> list[Extent]:
    left = []
    with files.opened(path, os.O_WRONLY) as descriptor:
        for extent in extents:
            try:
                _write_all(descriptor, bytes(extent[2]), extent[1])
            except OSError as error:
                # Writing part of a block means reading it, and one bad block must not stop the
                # archive.
                if not is_unreadable(error):
                    raise
                left.append(extent)
        os.fdatasync(descriptor)
    return left


def _write_all(descriptor: int, content: bytes, offset: int) -> None:
    written = 0
    while written < len(content):
        written += os.pwrite(descriptor, memoryview(content)[written:], offset + written)
