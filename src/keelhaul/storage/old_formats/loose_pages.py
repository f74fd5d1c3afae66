"""Finds rows through the catalog's leaf pages alone, for when SQLite cannot reach those.

One damaged page near the root hides every leaf below it. Nothing in a leaf is believed unless the
row that it points to has the checksum that it gives. The layout is that of
https://sqlite.org/fileformat.html, sections 1.6 and 2.1.
"""

import os
import struct
from array import array
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.errors import Damaged, is_damage
from keelhaul.storage.old_formats.catalog import Catalog
from keelhaul.storage.old_formats.database import LOG_FILE, MAIN_FILE
from keelhaul.storage.old_formats.page_hashes import FRAME_BYTES, LOG_HEADER_BYTES, PAGE_BYTES
from keelhaul.storage.old_formats.row_files import (
    INDEX_BITS,
    LAST_INDEX,
    ROWS_FOLDER,
    Address,
    read_rows,
    row_id,
)

_LEAF_HEADER = struct.Struct(">B2xH3x")
_TABLE_LEAF = 13
# A record of `rows` begins with a null for its id, and a blob of 16 bytes.
_FIRST_TYPES = bytes((0, 44))
# By serial type, for the six columns that follow: the last four of them are a row's address.
_NUMBER_BYTES = (0, 1, 2, 3, 4, 6, 8, 8, 0, 0)
_CONSTANT_ONE = 9
_LONGEST_ROW_BYTES = 1 << 30


class LoosePages:
    """`Remains` that can never be sure to have all of a range."""

    def __init__(self, folder: Path, catalog: Catalog | None) -> None:
        self._folder = folder
        self._catalog = catalog
        self._held = catalog.archived() if catalog else {}

    def held(self, shard: int) -> Coverage:
        if self._catalog is None and shard not in self._held:
            rows = _loose_rows(self._folder, shard, 0, LAST_INDEX)
            self._held[shard] = Coverage(max((row.index for row in rows), default=0))
        return self._held.get(shard, Coverage())

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        return iter(())

    def rows(self, shard: int, after: int, through: int) -> list[Iterator[Row]]:
        expired = self._catalog.expired.get(shard, 0) if self._catalog else 0
        return [_loose_rows(self._folder, shard, max(after, expired), through)]


def _loose_rows(folder: Path, shard: int, after: int, through: int) -> Iterator[Row]:
    """Those of an archive's rows in (after, through] that some leaf still names, in order."""
    found, first, last = array("q"), row_id(shard, after), row_id(shard, through)
    for page in _pages(folder):
        for address in _addresses(page):
            if first < address[-1] <= last:
                found.extend(address)
    addresses = np.frombuffer(found, np.int64).reshape(-1, 5)
    for place in np.argsort(addresses[:, -1]):
        address = tuple(addresses[place].tolist())
        try:
            (row,) = read_rows(folder / ROWS_FOLDER, [address])
        except Damaged:
            # A freed page may name a row that has been erased since.
            continue
        if row.index == address[-1] & LAST_INDEX:
            yield with_facts(row)


def _pages(folder: Path) -> Iterator[bytes]:
    in_first_frame = LOG_HEADER_BYTES + FRAME_BYTES - PAGE_BYTES
    for name, start, step in (MAIN_FILE, 0, PAGE_BYTES), (LOG_FILE, in_first_frame, FRAME_BYTES):
        with suppress(FileNotFoundError), files.opened(folder / name, os.O_RDONLY) as descriptor:
            for offset in range(start, os.fstat(descriptor).st_size - PAGE_BYTES + 1, step):
                try:
                    yield os.pread(descriptor, PAGE_BYTES, offset)
                except OSError as error:
                    if not is_damage(error):
                        raise


def _addresses(page: bytes) -> list[Address]:
    kind, count = _LEAF_HEADER.unpack_from(page)
    addresses = []
    for cell in range(count if kind == _TABLE_LEAF else 0):
        with suppress(IndexError, struct.error):
            (at,) = struct.unpack_from(">H", page, _LEAF_HEADER.size + 2 * cell)
            if (address := _address(page, at)) is not None:
                addresses.append(address)
    # Only a row's shard is beyond its checksum, and one that is out of order has been altered.
    shards = [address[-1] >> INDEX_BITS for address in addresses]
    return addresses if shards == sorted(shards) else []


def _address(page: bytes, at: int) -> Address | None:
    _, at = _varint(page, at)
    number, header = _varint(page, at)
    header_bytes, at = _varint(page, header)
    if not page.startswith(_FIRST_TYPES, at):
        return None
    values, start = [], header + header_bytes + 16
    for kind in page[at + 2 : at + 8]:
        end = start + _NUMBER_BYTES[kind]
        values.append(int.from_bytes(page[start:end], signed=True) + (kind == _CONSTANT_ONE))
        start = end
    file, offset, length, checksum = (values[column] for column in range(2, 6))
    is_possible = 0 <= offset < 1 << INDEX_BITS and 0 < length < _LONGEST_ROW_BYTES
    return (file, offset, length, checksum, number) if is_possible else None


def _varint(page: bytes, at: int) -> tuple[int, int]:
    """Its value, and where it ends."""
    value = 0
    for end in range(at, at + 8):
        value = value << 7 | page[end] & 0x7F
        if page[end] < 0x80:
            return value, end + 1
    return value << 8 | page[at + 8], at + 9
