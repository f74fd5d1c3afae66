"""The recent part of one shard's log, in memory."""

from keelhaul.jobs.records import Entry
from keelhaul.replication.messages import Position


class Log:
    def __init__(self, base_index: int = 0, base: Entry | None = None) -> None:
        # Entries through `base_index` are trimmed; `_base` keeps the term and time of the last.
        self.base_index = base_index
        self._base = base or Entry(0, 0.0)
        self._entries: list[Entry] = []
        self.last_index = base_index
        self.last = self._base
        self.size = 0

    @property
    def position(self) -> Position:
        return self.last.term, self.last_index

    def at(self, index: int) -> Entry:
        if index < self.base_index:
            raise IndexError(f"entry {index} is trimmed")
        return self._entries[index - self.base_index - 1] if index > self.base_index else self._base

    def between(self, after: int, through: int) -> list[Entry]:
        return self._entries[after - self.base_index : through - self.base_index]

    def after(self, index: int) -> list[Entry]:
        return self._entries[index - self.base_index :]

    def extend(self, index: int, entries: list[Entry]) -> int:
        """Cut after `index` and add `entries`. Returns their size."""
        if index != self.last_index:
            self.last = self.at(index)
            self.size -= sum(entry.size for entry in self.after(index))
            del self._entries[index - self.base_index :]
        added = 0
        for entry in entries:
            added += entry.size
            self.last = entry
        self._entries += entries
        self.last_index = index + len(entries)
        self.size += added
        return added

    def trim(self, at_most_through: int, older_than_s: float, keep_bytes: int) -> None:
        count = 0
        while self.base_index + count < at_most_through:
            entry = self._entries[count]
            if entry.time_s >= older_than_s and self.size <= keep_bytes:
                break
            self.size -= entry.size
            count += 1
        if count:
            newest = self._entries[count - 1]
            self._base = Entry(newest.term, newest.time_s)
            self.base_index += count
            del self._entries[:count]
