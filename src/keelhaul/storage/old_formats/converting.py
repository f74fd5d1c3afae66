"""An archive that answers for a catalog's rows too, so that no job waits for their conversion."""

import logging
import math
import shutil
import time
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from itertools import compress
from pathlib import Path

from keelhaul.jobs.aggregates import LAST_TICK, TICK_S, Dimension
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.row import Mark, Row
from keelhaul.jobs.view import JobSummary
from keelhaul.storage import files
from keelhaul.storage.archive import NO_STAND_INS, Archive, Listing, ShardSums, StandIns, index
from keelhaul.storage.archive.reader import Wanted, despite_removals, fitting
from keelhaul.storage.errors import Damaged, InBucket
from keelhaul.storage.old_formats import queries
from keelhaul.storage.old_formats.catalog import (
    Catalog,
    Place,
    first_part,
    is_old,
    is_past,
    unconverted,
)
from keelhaul.storage.old_formats.conversion import Conversion
from keelhaul.storage.old_formats.row_files import INDEX_BITS, LAST_INDEX, row_id

_log = logging.getLogger(__name__)
# A start converts for this long, which is all that a small archive takes.
START_S = 1.0
# The catalog goes last, so the conversion takes room. It leaves this much to the jobs that run.
_SPARE_BYTES = 256 << 20


def open_archive(folder: Path) -> Archive:
    """Of any disk format. Raises `Damaged` if the one at `unconverted(folder)` is."""
    old = unconverted(folder)
    shutil.rmtree(old.with_suffix(".done"), ignore_errors=True)
    if is_old(folder):
        folder.rename(old)
        files.sync(folder.parent)
    if not old.exists():
        return Archive(folder)
    catalog = Catalog(old)
    try:
        catalog.require_sound()
        # A killed process may have left its last commit in the page cache only.
        for path in old.glob("*-wal"):
            files.sync(path)
        return Converting(folder, catalog)
    except BaseException:
        catalog.close()
        raise


class Converting(Archive):
    def __init__(self, folder: Path, catalog: Catalog) -> None:
        super().__init__(folder)
        _log.info("converting the archive")
        conversion = Conversion(catalog, self, self._contents, self._writer)
        self._conversion: Conversion | None = conversion
        conversion.erase(self._writer.recent_deletions)
        until = math.inf if conversion.is_early else time.monotonic() + START_S
        try:
            while time.monotonic() < until and self._convert(must=conversion.is_early):
                self._upkeep.step()
        except (OSError, Damaged):
            # Otherwise this was only a head start, and a running node repairs and tries again.
            if conversion.is_early:
                raise

    @property
    def used_bytes(self) -> int:
        conversion = self._conversion
        return super().used_bytes + (sum(conversion.file_sizes.values()) if conversion else 0)

    @property
    def is_converting(self) -> bool:
        return self._conversion is not None

    @property
    def needs_repair(self) -> bool:
        conversion = self._conversion
        return super().needs_repair or bool(conversion and conversion.catalog.failed)

    def archived(self) -> dict[int, Coverage]:
        conversion, archived = self._conversion, super().archived()
        for shard, old in conversion.catalog.archived().items() if conversion else ():
            for after, through in old.ranges():
                archived[shard] = archived.get(shard, Coverage()).plus(after, through, old.term)
        return archived

    # Changing.

    def erase_ahead(self, shard: int, deletions: Sequence[Row]) -> None:
        with self._write_lock:
            super().erase_ahead(shard, deletions)
            self._erase(deletions)

    def expire(self, shard: int, through_s: float) -> None:
        with self._write_lock:
            super().expire(shard, through_s)
            last = self._conversion and self._conversion.catalog.last_expired(shard, through_s)
            if last and last > self.expired(shard):
                self._contents.expired[shard], self._expired_s[shard] = last, through_s

    def tidy(self) -> bool:
        with self._write_lock:
            self._erase([])
            return super().tidy() or self._convert(must=False)

    def seal(self) -> None:
        with self._write_lock:
            while self._upkeep.step() or self._convert(must=True):
                pass
            super().seal()

    def repair(self) -> None:
        super().repair()
        if self._conversion and (catalog := self._conversion.catalog).failed:
            catalog.query(*catalog.failed)
            catalog.failed = ()

    def mend(self, shard: int, row: Row) -> bool:
        with self._write_lock:
            if (conversion := self._holding(shard, row.index)) is None:
                return super().mend(shard, row)
            known = conversion.catalog.stand_in(shard, row.index)
            if (
                row.is_lost
                or not known
                or (row.key_hash, row.job_id) != (known.key_hash, known.job_id)
            ):
                return False
            conversion.mended = conversion.mended | {(shard, row.index): row}
            return True

    def close(self) -> None:
        with self._write_lock:
            super().close()
            if self._conversion:
                self._conversion.catalog.close()

    # Reading. Each asks first how far the conversion has got, so a row may be found twice.

    def may_hold(self, key_hash: bytes) -> bool:
        return self._conversion is not None or super().may_hold(key_hash)

    def stand_in(self, shard: int, row: int) -> Row | None:
        if conversion := self._holding(shard, row):
            return conversion.catalog.stand_in(shard, row)
        return super().stand_in(shard, row)

    def newest_indexes(self, key_hashes: Collection[bytes]) -> dict[bytes, int]:
        old = despite_removals(lambda: self._newest_places(key_hashes))
        return super().newest_indexes(key_hashes) | {at.key_hash: at.row for at in old}

    def likely_indexes(self, key_hashes: Collection[bytes]) -> dict[bytes, int]:
        with suppress(InBucket):
            return self.newest_indexes(key_hashes)
        return super().likely_indexes(key_hashes)

    def find_all(
        self, key_hashes: Collection[bytes], max_bytes: int, stand_ins: StandIns = NO_STAND_INS
    ) -> tuple[dict[bytes, Row], bool]:
        find_all = super().find_all

        def read() -> tuple[dict[bytes, Row], bool]:
            conversion, old = self._conversion, self._newest_places(key_hashes)
            others = set(key_hashes) - {place.key_hash for place in old}
            rows, is_all = find_all(others, max_bytes, stand_ins)
            taken = old[: fitting([place.address[2] for place in old], max_bytes)]
            rows |= {row.key_hash: row for row in _read(conversion, taken, stand_ins)}
            return rows, is_all and len(taken) == len(old)

        return despite_removals(read)

    def sums(
        self,
        shard: int,
        first_tick: int,
        by: Dimension,
        tenant: str | None,
        last_tick: int = LAST_TICK,
    ) -> ShardSums:
        if self._conversion is None:
            return super().sums(shard, first_tick, by, tenant, last_tick)
        with self._write_lock:
            by_name, conversion = (
                super().sums(shard, first_tick, by, tenant, last_tick).by_name,
                self._conversion,
            )
            left = (
                [run.after for run in conversion.left() if run.shard == shard] if conversion else []
            )
            if conversion and left:
                expired = int(self._expired_s.get(shard, 0) // TICK_S)
                first = max(first_tick, expired, conversion.first_tick(shard, left[0]))
                # The old sums go on to the end, so those after the period are taken off again.
                periods = [(first, 1), (max(first, last_tick + 1), -1)]
                for start, sign in periods[: 1 + (last_tick < LAST_TICK)]:
                    found = queries.totals(conversion.catalog, shard, start, by, tenant)
                    for name, measure, total in found:
                        sums = by_name.setdefault(name, {})
                        sums[measure] = sums.get(measure, 0) + sign * total
            return ShardSums(self.archived().get(shard, Coverage()).through, by_name)

    def summaries(
        self,
        tenant: str | None,
        failed: bool | None,
        before: tuple[float, str] | None,
        limit: int,
        expired_through_s: Mapping[int, float],
        tag: str | Mark | None = None,
        workflow: str | None = None,
    ) -> Listing:
        if isinstance(tag, Mark):
            return super().summaries(tenant, failed, before, limit, expired_through_s, tag)
        filters = {"tenant": tenant, "failed": failed, "tag": tag, "workflow": workflow}

        def read_old() -> Listing:
            if (conversion := self._conversion) is None or not conversion.left():
                return Listing([], None)
            converted, start = conversion.converted(), before or (math.inf, "")
            found, bound = queries.listed(conversion.catalog, filters, start, limit)
            kept = conversion.undeleted((job[5], job[7] & LAST_INDEX) for job in found)
            jobs = [
                JobSummary(job_id, "failed" if has_failed else "completed", owner, created_at, name)
                for created_at, job_id, has_failed, owner, name, _, ended_s, n in compress(
                    found, kept
                )
                if is_past(n, converted)
                and ended_s > expired_through_s.get(n >> INDEX_BITS, -math.inf)
            ]
            return Listing(jobs, bound)

        old = despite_removals(read_old)
        new = super().summaries(tenant, failed, before, limit, expired_through_s, tag, workflow)
        bound = max(filter(None, (old.before, new.before)), default=None)
        jobs = {(job.created_at, job.id): job for job in old.jobs + new.jobs}
        order = sorted((at for at in jobs if bound is None or at >= bound), reverse=True)[:limit]
        return Listing([jobs[at] for at in order], order[-1] if len(order) == limit else bound)

    def _add(self, run: RowRange) -> None:
        if conversion := self._conversion:
            # A job that fills one of the catalog's gaps may have its deletion there.
            end = conversion.catalog.archived().get(run.shard, Coverage()).through
            deleted = conversion.catalog.deletions([r.key_hash for r in run.rows if r.index < end])
            run = run._replace(rows=[r for r in run.rows if r.index > deleted.get(r.key_hash, 0)])
        super()._add(run)
        self._erase([row for row in run.rows if row.is_deletion])

    def _page(
        self, shard: int, after: int, wanted: Wanted, stand_ins: StandIns
    ) -> tuple[list[Row], int]:
        if (conversion := self._holding(shard, after + 1)) is None:
            return super()._page(shard, after, wanted, stand_ins)
        catalog, start = conversion.catalog, max(after, self.expired(shard))
        through = catalog.archived()[shard].end_of_run(after)
        # Each row is an entry of the log, so this bounds the work.
        through = min(through, start + queries.SCANNED_A_CALL)
        condition = {index.JOBS_AFTER: "tenant = coalesce(?3, tenant)", index.ROWS_AFTER: "true"}
        sql = f"""
        SELECT * FROM rows NOT INDEXED WHERE id > ?1 AND id <= ?2
            AND {condition.get(wanted.sql, "failed IS NULL")} ORDER BY id LIMIT ?4
        """
        ids, most = (row_id(shard, start), row_id(shard, through)), max(1, wanted.limit)
        places = catalog.places(sql, *ids, wanted.tenant, most)
        places, through = first_part(places, most, wanted.max_bytes, through)
        kept = conversion.undeleted((place.key_hash, place.row) for place in places)
        rows = _read(conversion, list(compress(places, kept)), stand_ins)
        return [row for row in rows if wanted.sql in condition or row.is_deletion], through

    def _holding(self, shard: int, row: int) -> Conversion | None:
        """The conversion, if it has yet to reach that index."""
        conversion = self._conversion
        if conversion is None or self._contents.held(shard).holds(row):
            return None
        return (
            conversion if conversion.catalog.archived().get(shard, Coverage()).holds(row) else None
        )

    def _newest_places(self, key_hashes: Collection[bytes]) -> list[Place]:
        """For the key hashes whose newest row is still in the catalog."""
        if (conversion := self._conversion) is None:
            return []
        converted = conversion.converted()
        found = conversion.catalog.places_of(key_hashes)
        old = {place.key_hash: place for place in found if is_past(place.address[-1], converted)}
        new = super().newest_indexes(old)
        return [place for place in old.values() if place.row > new.get(place.key_hash, 0)]

    def _erase(self, deletions: Sequence[Row]) -> None:
        if self._conversion:
            self._conversion.erase({row.key_hash: row.index for row in deletions})

    def _convert(self, *, must: bool) -> bool:
        """Whether it made progress. Unless it `must`, it waits for room and for read errors."""
        if (conversion := self._conversion) is None:
            return False
        needed = min(_SPARE_BYTES, 2 * sum(conversion.file_sizes.values()))
        if (must or self._upkeep.has_room(needed)) and conversion.step(is_patient=not must):
            return True
        conversion.free_files(is_patient=not must)
        if not conversion.file_sizes and not conversion.left():
            conversion.finish()
            self._conversion = None
            conversion.remove()
        return False


def _read(conversion: Conversion | None, places: list[Place], stand_ins: StandIns) -> list[Row]:
    if conversion is None:
        return []
    return list(
        map(with_facts, conversion.catalog.read(places, {**stand_ins, **conversion.mended}))
    )
