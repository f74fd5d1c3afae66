"""What can still be read of an archive, or of a part of one, to fill the gaps of another."""

import heapq
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from itertools import groupby
from operator import attrgetter
from pathlib import Path
from typing import NamedTuple, Protocol

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import text
from keelhaul.storage.archive.contents import removed_ranges
from keelhaul.storage.archive.index import ALL_ADDRESSES
from keelhaul.storage.archive.segment import Info, Segment, SegmentFolder
from keelhaul.storage.errors import Damaged, DamagedRow, is_damage

_PAGE_BYTES = 4 << 20
# Within a damaged part, each step is this many times shorter than the way that has been skipped.
_SKIPPING = 16

# Whether a shard's row is known to be deleted or to have expired.
IsUnwanted = Callable[[int, Row], bool]


class Remains(Protocol):
    def held(self, shard: int) -> Coverage:
        """How far it has rows, as far as it can tell."""

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        """The parts of (after, through] of which it can read every row for sure."""

    def rows(self, shard: int, after: int, through: int) -> list[Iterator[Row]]:
        """Whatever it has in that range, if only as lost. Each iterator is in order."""


class Paged(Protocol):
    def archived(self) -> dict[int, Coverage]: ...
    def last_jobs(self) -> dict[int, Row]: ...
    def copy_page(self, shard: int, after: int, max_bytes: int) -> RowRange: ...
    def stand_in(self, shard: int, row: int) -> Row | None: ...
    def close(self) -> None: ...


class PagedRemains:
    def __init__(
        self, source: Paged, is_unwanted: IsUnwanted | None = None, *, is_trusted: bool = True
    ) -> None:
        """Unless it `is_trusted`, it may lack any row without a sign."""
        self.source = source
        self._is_unwanted = is_unwanted
        self._archived = source.archived()
        self._is_trusted = is_trusted

    def held(self, shard: int) -> Coverage:
        return self._archived.get(shard, Coverage())

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        """Leaves out an empty range between two damaged rows, which would take a segment."""
        waiting: RowRange | None = None
        for run in self._runs(self._page, shard, after, through * self._is_trusted):
            if waiting is not None and waiting.through == run.after:
                yield waiting
            elif not (run.rows or run.stub or run.after == after or run.through == through):
                waiting = run
                continue
            waiting, after = None, run.through
            yield run

    def rows(self, shard: int, after: int, through: int) -> list[Iterator[Row]]:
        runs = self._runs(self._page_or_lost_row, shard, after, through)
        return [(row for run in runs for row in run.rows)]

    def _runs(
        self, read: Callable[[int, int, int], RowRange], shard: int, start: int, end: int
    ) -> Iterator[RowRange]:
        for low, high in self.held(shard).ranges():
            after, through, size = max(low, start), min(high, end), _PAGE_BYTES
            skipped = leap = 0
            while after < through:
                try:
                    run = read(shard, after + leap, size)
                except (OSError, Damaged) as error:
                    if not is_damage(error):
                        raise
                    if not size:
                        after, skipped = after + leap + 1, skipped + leap + 1
                        leap = min(skipped // _SKIPPING, (through - after) // 2)
                    size = 0
                    continue
                # After a leap, the damage ends somewhere within it, so that part is tried again.
                if not leap:
                    rows = [row for row in run.rows if row.index <= through]
                    yield run._replace(rows=rows, through=(after := min(run.through, through)))
                    # An empty run usually ends just before a damaged row.
                    if rows:
                        size = min(2 * size + 4096, _PAGE_BYTES)
                skipped = leap = 0

    def _page(self, shard: int, after: int, size: int) -> RowRange:
        try:
            return self.source.copy_page(shard, after, size)
        except DamagedRow as damage:
            if size:
                raise
            # A catalog still lists the jobs whose text was erased during its conversion.
            known = self.source.stand_in(shard, damage.index)
            if known and self._is_unwanted and self._is_unwanted(shard, known):
                return RowRange(shard, [], damage.index, after)
            if damage.index == after + 1:
                raise
            return RowRange(shard, [], damage.index - 1, after)

    def _page_or_lost_row(self, shard: int, after: int, size: int) -> RowRange:
        try:
            return self._page(shard, after, size)
        except DamagedRow as damage:
            if size:
                raise
            lost = self.source.stand_in(shard, damage.index)
            return RowRange(shard, [lost] if lost else [], damage.index, after)


class UnreadManifest:
    """Once it reads again, it closes the gaps where all rows had expired."""

    def __init__(self, path: Path) -> None:
        try:
            self._gone = removed_ranges(path)
        except (OSError, Damaged):
            # It hides no job, so this is not noted as a read error that a recovery must wait out.
            self._gone = {}

    def held(self, shard: int) -> Coverage:
        return self._gone.get(shard, Coverage())

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        for low, high in self.held(shard).within(after, through):
            yield RowRange(shard, [], high, low)

    def rows(self, shard: int, after: int, through: int) -> list[Iterator[Row]]:
        return []


class _Survey(NamedTuple):
    """What one pass over a stray has found."""

    held: Coverage
    # By index: the rows that a repair has written after later ones.
    moved: dict[int, Row]
    # The offsets that each damaged batch takes up.
    damaged: list[range]
    # None of the rows that it read is at or before this index.
    after: int
    # Whether the first and the last batch are sound, and so say where its range begins and ends.
    has_start: bool
    has_end: bool
    is_stub: bool


class Stray:
    """The text of a segment that does not count, or the part of one from the offset `start` on."""

    def __init__(self, folder: Path, info: Info, start: int = 0) -> None:
        self.path = folder / f"{info.name}.rows"
        self.info = info
        self.shard = info.shard
        # Whether any pass over it has met a read error, and so may have missed sound rows.
        self.has_failed_a_read = False
        self._start = start

    @property
    def is_stub(self) -> bool:
        return self._survey.is_stub

    def held(self, shard: int) -> Coverage:
        return self._survey.held if shard == self.shard else Coverage()

    def bounds(self, head: int) -> tuple[int, int]:
        """A range (after, through] with all its rows, but for unreadable ones past `head`."""
        if self.info.end:
            return self.info.after, self.info.through
        survey = self._survey
        after, through = survey.after, survey.held.through
        if self.has_failed_a_read and not survey.has_start:
            after = 0
        if self.has_failed_a_read and not survey.has_end:
            through = max(through, head)
        return after, through

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        for batch, rows in self._batches(shard):
            if (ending := batch.ending) and not (batch.has_blanks and self._may_lack_rows(ending)):
                low, high = max(after, ending.after), min(through, ending.through)
                found = sorted(({row.index: row for row in rows} | self._survey.moved).items())
                if low < high:
                    own = [row for n, row in found if low < n <= high]
                    yield RowRange(shard, own, high, low, stub=ending.stub)

    def rows(self, shard: int, after: int, through: int) -> list[Iterator[Row]]:
        if shard != self.shard:
            return []
        moved = self._survey.moved
        in_place = (r for _, rows in self._batches(shard) for r in rows if r.index not in moved)
        found = in_place, map(moved.__getitem__, sorted(moved))
        return [(row for row in rows if after < row.index <= through) for rows in found]

    def extents_of(self, chosen: Callable[[list[Row]], set[int]]) -> list[text.Extent]:
        """Where the rows are whose indexes `chosen` picks from each batch."""
        extents = []
        for batch, rows in self._batches(self.shard):
            indexes = chosen(rows)
            for frame, row in zip(batch.rows, rows, strict=True):
                if row.index in indexes:
                    extents.append((frame.start, frame.end - frame.start))
        return extents

    def _may_lack_rows(self, ending: text.Ending) -> bool:
        """Whether a blank of this batch may be that of a row which was moved to a damaged one."""
        if any(ending.start in offsets for offsets in self._survey.damaged):
            # A read error has passed since the survey, which so cannot say what was moved.
            return True
        if not any(offsets.start > ending.start for offsets in self._survey.damaged):
            return False
        missing = self._missing_rows
        return missing is None or any(ending.after < row <= ending.through for row in missing)

    @cached_property
    def _missing_rows(self) -> set[int] | None:
        """Those that its journal or index places in damaged batches. None if neither can say."""
        named = Info(self.info.number, self.shard, self.info.mark)
        segment, is_described = Segment.described(SegmentFolder(self.path.parent), named)
        if not is_described:
            return None
        with segment.index() as opened:
            addresses = opened.query(ALL_ADDRESSES)
        damaged = self._survey.damaged
        placed = {row for row, start, *_ in addresses if any(start in each for each in damaged)}
        return placed - self._survey.moved.keys()

    @cached_property
    def _survey(self) -> _Survey:
        last = term = start = 0
        has_start = has_end = is_stub = False
        moved, starts, damaged = {}, [], []
        for batch, rows in self._batches(self.shard):
            starts += [row.index - 1 for row in rows[:1]]
            for row in rows:
                if row.index <= last:
                    moved[row.index] = row
                last = max(last, row.index)
            has_end = batch.ending is not None
            if ending := batch.ending:
                last, term = max(last, ending.through), max(term, ending.term)
                starts.append(ending.after)
                if ending.start == 0:
                    has_start, is_stub = True, bool(ending.stub)
            else:
                damaged.append(range(start, batch.end))
            start = batch.end
        held, after = Coverage(last, term=term), min(starts, default=last)
        return _Survey(held, moved, damaged, after, has_start, has_end, is_stub)

    def _batches(self, shard: int) -> Iterator[tuple[text.Batch, list[Row]]]:
        if shard == self.shard:
            for batch in text.batches(self.path, self.info.mark, self._start):
                self.has_failed_a_read |= batch.is_unread
                yield batch, [text.decode_row(frame.payload) for frame in batch.rows]


def best_of(copies: Iterable[Iterator[Row]]) -> Iterator[Row]:
    """Merges them in order. A row comes as lost only if none has its text."""
    index = attrgetter("index")
    for _, versions in groupby(heapq.merge(*copies, key=index), index):
        yield min(versions, key=attrgetter("is_lost"))
