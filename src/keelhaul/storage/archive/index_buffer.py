"""The newest entries of the index from key hash to row, held in memory.

Key hashes are random, so writing each entry as it comes would rewrite one page of the index for
each row. Instead entries wait in buckets, one for each first byte of the key hash, and the buckets
are written in turn, each to its own narrow range of pages. Every entry is written within
`CYCLE_ROWS` rows, so a start rebuilds the buckets from that many of the newest rows.
"""

import struct
from collections.abc import Collection, Iterable, Iterator

_BUCKETS = 256
_ROWS_A_TURN = 512
CYCLE_ROWS = _BUCKETS * _ROWS_A_TURN
EVERY_BUCKET = range(_BUCKETS)

# A key hash and the id of one of its rows.
IndexEntry = tuple[bytes, int]
# Packed end to end, entries take a fifth of the memory that they would in a dictionary.
_ENTRY = struct.Struct("<16sq")


class IndexBuffer:
    """One thread changes it. Any may call `row_ids` meanwhile."""

    def __init__(self) -> None:
        self._buckets = [bytearray() for _ in range(_BUCKETS)]

    def by_bucket(self) -> Iterator[bytes]:
        """Each one's key hashes, end to end. Unpacked all at once, they would take megabytes."""
        for bucket in self._buckets:
            yield b"".join([key_hash for key_hash, _ in _ENTRY.iter_unpack(bucket)])

    def row_ids(self, key_hash: bytes) -> Iterator[int]:
        bucket, at = self._buckets[key_hash[0]], -1
        while (at := bucket.find(key_hash, at + 1)) >= 0:
            if at % _ENTRY.size == 0:
                yield _ENTRY.unpack_from(bucket, at)[1]

    def add(self, entries: Iterable[IndexEntry]) -> None:
        buckets = self._buckets
        for key_hash, row_id in entries:
            buckets[key_hash[0]] += _ENTRY.pack(key_hash, row_id)

    def discard(self, key_hashes: Iterable[bytes]) -> None:
        for key_hash in key_hashes:
            for row_id in list(self.row_ids(key_hash)):
                # A new bucket takes its place, since others may be reading this one.
                bucket = self._buckets[key_hash[0]]
                self._buckets[key_hash[0]] = bucket.replace(_ENTRY.pack(key_hash, row_id), b"")

    def restore(self, rows: Iterable[tuple[int, bytes, int]], stored: int) -> None:
        """Takes serials, key hashes and ids, and keeps those whose bucket has had no turn since."""
        turn = stored // _ROWS_A_TURN
        written = [(turn - (turn - 1 - n) % _BUCKETS) * _ROWS_A_TURN for n in range(_BUCKETS)]
        self.add(
            (key_hash, row_id) for serial, key_hash, row_id in rows if serial > written[key_hash[0]]
        )

    def due(self, arriving: Iterable[IndexEntry], buckets: Collection[int]) -> list[IndexEntry]:
        entries = [entry for entry in arriving if entry[0][0] in buckets]
        for bucket in buckets:
            entries += _ENTRY.iter_unpack(self._buckets[bucket])
        return entries

    def forget(self, buckets: Collection[int]) -> None:
        for bucket in buckets:
            self._buckets[bucket] = bytearray()


def turns(before: int, after: int) -> Collection[int]:
    """The buckets that a commit must write if it takes the count of rows from one to the other."""
    return {turn % _BUCKETS for turn in range(before // _ROWS_A_TURN, after // _ROWS_A_TURN)}
