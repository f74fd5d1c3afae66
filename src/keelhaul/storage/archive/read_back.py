"""Reads a range of an archive back, before another copy of that range is removed.

That the archive covers a range proves little. Its rows there may be marked as lost, or have been
damaged since they were written, and the other copy may be the last that has their text.
"""

from collections.abc import Iterator, Sequence
from typing import Protocol

from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.row import Row
from keelhaul.storage.errors import noting_read_errors


class _Archive(Protocol):
    def archived(self) -> dict[int, Coverage]: ...
    def page_with_losses(self, shard: int, after: int) -> tuple[list[Row], int]: ...
    def unwanted(self, shard: int, rows: Sequence[Row]) -> set[int]: ...
    def mend_all(self, shard: int, rows: Sequence[Row]) -> int: ...


class ReadBack:
    def __init__(
        self, archive: _Archive, shard: int, after: int, through: int, copy: Iterator[Row]
    ) -> None:
        """`copy` gives what the other copy has in (after, through], in order."""
        # Whether the archive lacks a part of the range, or a kept row whose text the copy has.
        self.needs_the_copy = False
        # Whether it lacks the text of any row there, even one that the copy did not give.
        self.has_losses = False
        # Whether a read error may have kept the copy from giving some rows.
        self.has_missed_rows = False
        self._archive, self._shard, self._copy = archive, shard, copy
        self._after, self._through = after, through
        # A row that was taken from the copy, and belongs to a later page.
        self._next: Row | None = None

    @property
    def is_done(self) -> bool:
        return self._after >= self._through

    def step(self) -> None:
        """Checks one page, and mends it from the copy. After `InBucket` it can be repeated."""
        archive, shard = self._archive, self._shard
        held = archive.archived().get(shard, Coverage())
        if not held.holds(self._after + 1):
            self.needs_the_copy = self.has_losses = True
            self._after = held.lacking(self._after, self._through)[0][1]
            return
        page, through = archive.page_with_losses(shard, self._after)
        self.has_losses |= any(row.is_lost and row.index <= self._through for row in page)
        sound = {(row.index, row.key_hash) for row in page if not row.is_lost}
        with noting_read_errors() as errors:
            offered = list(self._take(through))
        self.has_missed_rows |= bool(errors)
        lacking = [row for row in offered if (row.index, row.key_hash) not in sound]
        unwanted = archive.unwanted(shard, lacking)
        if wanted := [row for row in lacking if row.index not in unwanted]:
            # What this writes has not been read back, so it counts only in a later pass.
            self.needs_the_copy = True
            archive.mend_all(shard, wanted)
        self._after = through

    def _take(self, through: int) -> Iterator[Row]:
        """The copy's next rows with text."""
        while row := self._next or next(self._copy, None):
            if row.index > through:
                self._next = row
                return
            self._next = None
            if not row.is_lost:
                yield row
