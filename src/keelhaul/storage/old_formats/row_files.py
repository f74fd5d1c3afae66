"""Numbered files that hold the encoded rows, end to end. The catalog knows what is where."""

import os
from collections.abc import Iterable, Iterator
from itertools import groupby
from operator import itemgetter
from pathlib import Path

import msgspec
from msgspec.structs import astuple
from xxhash import xxh3_64_intdigest

from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive.frames import write_all
from keelhaul.storage.archive.text import decode_row, read_extents
from keelhaul.storage.errors import DamagedRow, is_unreadable

ROWS_FOLDER = "rows"
# A row's id is its shard, then this many bits of its index.
INDEX_BITS = 48
LAST_INDEX = (1 << INDEX_BITS) - 1
# Of a row, as each earlier release stored it.
_FIELD_COUNTS = 8, 10, 11
# File number, offset and length.
Extent = tuple[int, int, int]
# A row's extent, its checksum, and its id.
Address = tuple[int, int, int, int, int]


def row_id(shard: int, index: int) -> int:
    return shard << INDEX_BITS | min(index, LAST_INDEX)


def checksum(encoded: bytes | memoryview) -> int:
    # One bit is dropped, because SQLite's integers are signed.
    return xxh3_64_intdigest(encoded) >> 1


def file_path(folder: Path, number: int) -> Path:
    return folder / f"{number:012}.rows"


def file_sizes(folder: Path) -> dict[int, int]:
    return {int(path.stem): path.stat().st_size for path in folder.glob("[0-9]" * 12 + ".rows")}


def read_rows(folder: Path, addresses: Iterable[Address]) -> list[Row]:
    rows = []
    for file, group in groupby(addresses, itemgetter(0)):
        path, in_file = file_path(folder, file), list(group)
        contents = read_extents(path, [address[1:3] for address in in_file])
        for (_, start, _, expected, number), encoded in zip(in_file, contents, strict=True):
            if isinstance(encoded, str) or checksum(encoded) != expected:
                cause = encoded if isinstance(encoded, str) else f"fails a checksum at byte {start}"
                raise DamagedRow(f"{path} {cause}", number >> INDEX_BITS, number & LAST_INDEX)
            rows.append(decode_row(encoded))
    return rows


def is_at(address: Address, deletion: Row) -> bool:
    """Whether that is what was stored there, in any disk format."""
    encodings = [astuple(deletion)[:count] for count in _FIELD_COUNTS]
    return address[3] in [checksum(msgspec.msgpack.encode(each)) for each in encodings]


def erase(folder: Path, extents: Iterable[Extent]) -> tuple[Extent, ...]:
    """Overwrites them. Returns any that must wait."""
    return tuple(
        extent
        for number, in_file in groupby(sorted(extents), itemgetter(0))
        if file_path(folder, number).exists()
        for extent in _erase(file_path(folder, number), in_file)
    )


def _erase(path: Path, extents: Iterable[Extent]) -> Iterator[Extent]:
    with files.opened(path, os.O_WRONLY) as descriptor:
        for extent in extents:
            try:
                write_all(descriptor, bytes(extent[2]), extent[1])
            except OSError as error:
                if not is_unreadable(error):
                    raise
                yield extent
        os.fdatasync(descriptor)
