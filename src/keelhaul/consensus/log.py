"""The recent part of one shard's log, in memory."""

from array import array
from bisect import bisect_left
from itertools import accumulate
from operator import attrgetter

from keelhaul.consensus.lineage import Position
from keelhaul.jobs.records import Entry, sizes_of


class Log:
    def __init__(self, base_index: int = 0, base: Entry | None = None) -> None:
        # Entries through `base_index` have been trimmed. Only the term and time of the last one are
        # kept.
        self.base_index = self.last_index = base_index
        self.last = base or Entry(0, 0.0)
        self._entries = [self.last]
        # The running total of bytes at each entry, so that trimming need not read old entries,
        # which have left the CPU's caches.
        self._totals = array("Q", [0])

    @property
    def position(self) -> Position:
        return self.last.term, self.last_index

    @property
    def size(self) -> int:
        return self._totals[-1] - self._totals[0]

    def at(self, index: int) -> Entry:
        if index < self.base_index:
            raise IndexError(f"entry {index} is trimmed")
        return self._entries[index - self.base_index]

    def between(self, after: int, through: int) -> list[Entry]:
        return self._entries[after + 1 - self.base_index : through + 1 - self.base_index]

    def after(self, index: int) -> list[Entry]:
        return self._entries[index + 1 - self.base_index :]

    def extend(self, index: int, entries: list[Entry]) -> int:
        """Cut after `index` and add `entries`. Returns their size."""
        totals = self._totals
        if index != self.last_index:
            kept = index + 1 - self.base_index
            del self._entries[kept:], totals[kept:]
        before = totals.pop()
        totals.extend(accumulate(sizes_of(entries), initial=before))
        self._entries += entries
        self.last, self.last_index = self._entries[-1], index + len(entries)
        return totals[-1] - before

    def append(self, entry: Entry) -> int:
        """Returns its size."""
        self._entries.append(entry)
        self._totals.append(self._totals[-1] + (size := entry.size))
        self.last = entry
        self.last_index += 1
        return size

    def trim(self, at_most_through: int, older_than_s: float, keep_bytes: int) -> None:
        old = bisect_left(self._entries, older_than_s, key=attrgetter("time_s")) - 1
        surplus = bisect_left(self._totals, self._totals[-1] - keep_bytes)
        if (count := min(max(old, surplus), at_most_through - self.base_index)) > 0:
            del self._entries[:count], self._totals[:count]
            self._entries[0] = Entry(self._entries[0].term, self._entries[0].time_s)
            self.base_index += count
