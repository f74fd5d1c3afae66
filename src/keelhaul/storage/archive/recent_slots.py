"""The newest entries of the index from slot to row, held in memory.

Slots are random, so writing each entry as it comes would rewrite one page of the index for each
row. Instead entries wait in buckets, one for each first byte of the slot, and the buckets are
written in turn, each to its own narrow range of pages. Every entry is written within `CYCLE_ROWS`
rows, so a start rebuilds the buckets from that many of the newest rows.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import chain

_BUCKETS = 256
_ROWS_A_TURN = 512
CYCLE_ROWS = _BUCKETS * _ROWS_A_TURN


class RecentSlots:
    def __init__(self) -> None:
        self._buckets: list[dict[bytes, int]] = [{} for _ in range(_BUCKETS)]

    def __iter__(self) -> Iterator[bytes]:
        return chain.from_iterable(self._buckets)

    def get(self, slot: bytes) -> int | None:
        return self._buckets[slot[0]].get(slot)

    def add(self, entries: Iterable[tuple[bytes, int]]) -> None:
        buckets = self._buckets
        for slot, row_id in entries:
            buckets[slot[0]][slot] = row_id

    def restore(self, newest_first: Iterable[tuple[int, bytes, int]], stored: int) -> None:
        """Takes serials, slots and ids, and keeps those whose bucket has had no turn since."""
        turn = stored // _ROWS_A_TURN
        written = [(turn - (turn - 1 - n) % _BUCKETS) * _ROWS_A_TURN for n in range(_BUCKETS)]
        for serial, slot, row_id in newest_first:
            if serial > written[slot[0]]:
                self._buckets[slot[0]].setdefault(slot, row_id)

    def due(
        self, arriving: Mapping[bytes, int], before: int, after: int
    ) -> list[tuple[bytes, int]]:
        """What a commit must write if it takes the count of rows from `before` to `after`."""
        turns = _turns(before, after)
        entries = [entry for entry in arriving.items() if entry[0][0] in turns]
        for bucket in turns:
            entries += self._buckets[bucket].items()
        return entries

    def forget_written(self, before: int, after: int) -> None:
        for bucket in _turns(before, after):
            self._buckets[bucket] = {}


def _turns(before: int, after: int) -> set[int]:
    return {turn % _BUCKETS for turn in range(before // _ROWS_A_TURN, after // _ROWS_A_TURN)}
