"""Moves a catalog's rows into segments, oldest first, a page at a time.

The segments say how far it has got, so it goes on after a crash or a full disk. An old file goes
once its rows have been read back from their segments.
"""

import logging
import math
import shutil
import time
from collections.abc import Iterable
from contextlib import suppress

from keelhaul.jobs.aggregates import TICK_S, Group, Sums, aggregate
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.records import Verdict
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive.archive import Archive
from keelhaul.storage.archive.contents import Contents
from keelhaul.storage.archive.index import SHARED_KEY_BYTES, Loss
from keelhaul.storage.archive.view import last_deletions
from keelhaul.storage.archive.writer import Carried, Writer
from keelhaul.storage.errors import DamagedRow
from keelhaul.storage.old_formats import queries, row_files
from keelhaul.storage.old_formats.catalog import Catalog, Place, first_part, is_past
from keelhaul.storage.old_formats.row_files import INDEX_BITS, LAST_INDEX, ROWS_FOLDER, row_id

_log = logging.getLogger(__name__)
PAGE_ROWS, PAGE_BYTES = 4096, 8 << 20
# A read error may pass, so a row is carried over as lost only once it has failed for this long.
_PATIENCE_S = 10.0
# A file that must stay is checked again only after this many times as long as the check took.
_RESTING = 10


class Conversion:
    """For the thread that writes, but for `converted`, `mended` and `undeleted`."""

    def __init__(
        self, catalog: Catalog, archive: Archive, contents: Contents, writer: Writer
    ) -> None:
        self.catalog = catalog
        # By shard and index: peers' copies of damaged rows, until their turn comes.
        self.mended: dict[tuple[int, int], Row] = {}
        self._archive, self._contents, self._writer = archive, contents, writer
        self._folder = catalog.folder / ROWS_FOLDER
        self._to_erase = catalog.state.to_erase
        self._failing_since = math.inf
        # By the number of a file that has rows whose text no segment has: when to look again.
        self._held_back: dict[int, float] = {}
        self.file_sizes = row_files.file_sizes(self._folder)
        # Format 1 has no sums, and an upgrade to format 3 that was cut short has only some.
        self._has_sums = "sums" in catalog.tables and not {"upgrading", "unread"} & catalog.tables
        # Before format 3, lists and sums leave out some jobs.
        self.is_early = not self._has_sums or catalog.query("PRAGMA application_id") != [(3,)]
        for shard, expired in catalog.expired.items():
            contents.expired[shard] = max(expired, archive.expired(shard))
        catalog.index_newest_rows()

    def left(self) -> list[RowRange]:
        return [
            RowRange(shard, [], through, after, held.term)
            for shard, held in self.catalog.archived().items()
            for each in held.ranges()
            for after, through in self._contents.held(shard).lacking(*each)
        ]

    def converted(self) -> dict[int, int]:
        """By shard: the index through which no row is wanted from the catalog."""
        ends = dict.fromkeys(self.catalog.archived(), LAST_INDEX)
        ends |= {run.shard: run.after for run in reversed(self.left())}
        return {shard: max(end, self._archive.expired(shard)) for shard, end in ends.items()}

    def undeleted(self, rows: Iterable[tuple[bytes, int]]) -> list[bool]:
        """For each key hash and index: whether the segments have no later deletion."""
        rows = list(rows)
        deleted = last_deletions(self._contents.view.versions({key for key, _ in rows}))
        return [index >= deleted.get(key, 0) for key, index in rows]

    def erase(self, deleted: dict[bytes, int]) -> None:
        """Takes the index of each key hash's deletion."""
        places = self.catalog.places_of(deleted)
        places = [at for at in places if at.row < deleted[at.key_hash]]
        for place in places:
            row = self.catalog.stand_in(place.address[-1] >> INDEX_BITS, place.row)
            if row and row.job_id:
                self._writer.note_erasure(row.created_at)
        self._to_erase += tuple(at.address[:3] for at in places)
        self._to_erase = row_files.erase(self._folder, self._to_erase)

    def step(self, *, is_patient: bool) -> bool:
        """False if no page could be converted."""
        if not (left := self.left()):
            return False
        # Shards share the old files.
        firsts = {run.shard: run for run in reversed(left)}.values()
        run = min(firsts, key=lambda each: self.catalog.ended_s(each.shard, each.after))
        start = max(run.after, self._archive.expired(run.shard))
        places = self.catalog.places_after(run.shard, start, run.through, PAGE_ROWS)
        places, through = first_part(places, PAGE_ROWS, PAGE_BYTES, run.through)
        stored, lost = self._read(run.shard, places)
        # Waiting brings no file back. If this removed it, a stray has its rows, and mends them.
        if is_patient and any(place.address[0] in self.file_sizes for place in lost):
            self._failing_since = min(self._failing_since, time.monotonic())
            if time.monotonic() < self._failing_since + _PATIENCE_S:
                return False
        self._failing_since = math.inf
        rows = list(map(with_facts, stored))
        run = run._replace(rows=rows, through=through)
        loss = Loss.COUNTED if lost and self._has_sums else Loss.UNCOUNTED
        carried = Carried(self._sums(run, stored), loss, self.is_early)
        if self.is_early:
            run = run._replace(rows=[r for r in rows if not self._has_outlived_job(run.shard, r)])
        self._writer.add(run, carried)
        self.free_files(is_patient=True)
        return True

    def free_files(self, *, is_patient: bool) -> None:
        """The one place where old text is removed."""
        converted = self.converted()
        needed = {file for file, _, last in self.catalog.spans if is_past(last, converted)}
        for file in sorted(self.file_sizes.keys() - needed):
            began = time.monotonic()
            if is_patient and began < self._held_back.get(file, -math.inf):
                continue
            if self._reads_back(file):
                row_files.file_path(self._folder, file).unlink(missing_ok=True)
                self.file_sizes = {n: size for n, size in self.file_sizes.items() if n != file}
            else:
                self._held_back[file] = began + _RESTING * (time.monotonic() - began)

    def finish(self) -> None:
        """For when no row and no file is left."""
        for shard, held in self.catalog.archived().items():
            own = self._contents.held(shard)
            if own.through < held.through or own.term < held.term:
                end = max(own.through, held.through)
                self._writer.add(RowRange(shard, [], end, end, held.term))
        self._contents.save()
        # A start must never find only a part of it.
        self.catalog.folder.rename(self.catalog.folder.with_suffix(".done"))

    def remove(self) -> None:
        """For when it has finished, and no new read can come to it."""
        self.catalog.close()
        with suppress(OSError):
            files.sync(self.catalog.folder.parent)
            shutil.rmtree(self.catalog.folder.with_suffix(".done"))
        _log.info("converted the archive")

    def _read(self, shard: int, places: list[Place]) -> tuple[list[Row], list[Place]]:
        """The rows, and the places of those that only stand in for one that could not be read."""
        with suppress(DamagedRow):
            return self.catalog.read(places, self.mended), []
        rows, lost = [], []
        kept = self.undeleted((place.key_hash, place.row) for place in places)
        for place in [place for place, is_kept in zip(places, kept, strict=True) if is_kept]:
            try:
                rows += self.catalog.read([place], self.mended)
            except DamagedRow:
                rows += filter(None, [self.catalog.stand_in(shard, place.row)])
                lost.append(place)
        return rows, lost

    def _sums(self, run: RowRange, stored: list[Row]) -> dict[Group, Sums]:
        """The catalog's are taken over by whole ticks, each with the page that passes its end."""
        pairs = zip(stored, run.rows, strict=True)
        uncounted = [row for old, row in pairs if not self._has_sums or old.facts is None]
        placed = self._writer.placed(run.shard, run.rows)
        groups = aggregate([*uncounted, *placed] if self.is_early else ())
        if self._has_sums:
            ticks = self.first_tick(run.shard, run.after), self.first_tick(run.shard, run.through)
            for group, sums in queries.sums_between(self.catalog, run.shard, *ticks).items():
                for measure, amount in sums.items():
                    groups[group][measure] += amount
        return groups

    def first_tick(self, shard: int, converted: int) -> int:
        """The first whose sums are not in the segments, once they have the rows through that."""
        ended_s = self.catalog.ended_s(shard, converted)
        if converted and not self.catalog.places_after(shard, converted, LAST_INDEX, 1):
            return queries.NEVER
        return int(max(ended_s, 0) // TICK_S)

    def _has_outlived_job(self, shard: int, row: Row) -> bool:
        """Format 2 left the verdicts of deleted jobs, and a peer's copy would count them."""
        if not isinstance(row.facts, Verdict):
            return False
        sql = """
        SELECT * FROM rows INDEXED BY deletions
        WHERE failed IS NULL AND slot BETWEEN ? AND ? AND id > ?
        """
        start = row.key_hash[:SHARED_KEY_BYTES]
        later = self.catalog.places(sql, start, start.ljust(16, b"\xff"), row_id(shard, row.index))
        return any(map(self.catalog.deletion, later))

    def _reads_back(self, file: int) -> bool:
        """Whether the segments give the text of all its kept rows, after any repair from it."""
        if not (lost := self._lost_places(file)):
            return True
        for place in lost:
            with suppress(DamagedRow):
                rows = list(map(with_facts, self.catalog.read([place])))
                self._writer.mend(place.address[-1] >> INDEX_BITS, rows)
        if (lost := self._lost_places(file)) and file not in self._held_back:
            job_id = self._archive.job_id_at(lost[0].address[-1] >> INDEX_BITS, lost[0].row)
            path = row_files.file_path(self._folder, file)
            _log.error(
                "the conversion cannot end until some unreadable jobs read again or are deleted",
                extra={"cause": f"{path} has {len(lost)} of them", "job": job_id},
            )
        return not lost

    def _lost_places(self, file: int) -> list[Place]:
        lost = []
        for _, first, last in [span for span in self.catalog.spans if span[0] == file]:
            shard, ends = first >> INDEX_BITS, ((first & LAST_INDEX) - 1, last & LAST_INDEX)
            for after, through in self._contents.held(shard).within(*ends):
                while after < through:
                    rows, after = self._archive.page_with_losses(shard, after)
                    for index in [row.index for row in rows if row.is_lost]:
                        lost += self.catalog.places_after(shard, index - 1, index, 1)
        return [place for place in lost if place.address[0] == file]
