"""Brings into one archive the ended jobs that only other folders have.

Every row that this takes was committed, so the archive stays fit for the old cluster too.
"""

from collections.abc import Iterator, Sequence
from itertools import chain

from keelhaul.consensus.shard import Shard
from keelhaul.disk.gaps import Sources
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import DamagedRow

_PAGE_BYTES = 4 << 20


class Merger:
    def __init__(self, archive: Archive, sources: Sources) -> None:
        self._archive = archive
        self._sources = sources

    def fill(self, logs: Sequence[Shard]) -> Coverage:
        """Given a shard's copies with the newest first, returns all that is known to have ended.

        The gaps of that are what no folder has for sure.
        """
        newest, number = logs[0], logs[0].number
        furthest = self._sources.furthest(newest)
        end = max(newest.commit, furthest.through)
        for run in self._sources.whole_runs(newest, end):
            self._archive.store_at_length(run)
        for shard in logs:
            ledger, term = shard.ledger, shard.committed[0]
            held = Coverage().plus(ledger.rows_after, shard.commit)
            for after, through in self._lacking(number, end, held):
                rows = [row for row in ledger.rows_since(after) if row.index <= through]
                self._archive.store([RowRange(number, rows, through, after, term)])
        for after, through in self._archive.stub_ranges(number):
            self._prefer_text(newest, after, through)
        return self._held(number).plus(end, end, max(furthest.term, newest.committed[0]))

    def mend(self, logs: Sequence[Shard]) -> list[str]:
        """Repairs the rows that cannot be read. Returns the jobs of those that no folder has."""
        number = logs[0].number
        recent = [row for shard in logs for row in shard.ledger.rows_since(0)]
        lost = {row.index for row in rows_of(self._archive, number) if row.is_lost}
        copies = self._sources.rows(logs[0], min(lost) - 1, max(lost)) if lost else ()
        for row in chain(recent, copies):
            if row.index in lost and self._archive.mend(number, row):
                lost.remove(row.index)
        return [job_id for n in sorted(lost) if (job_id := self._archive.job_id_at(number, n))]

    def _prefer_text(self, shard: Shard, after: int, through: int) -> None:
        """A stub's upload may be gone, so it stays only where no folder has the text."""
        archive, term = self._archive, self._held(shard.number).term
        offered = (
            r for r in self._sources.rows(shard, after, through) if r.job_id and not r.is_lost
        )
        stub = archive.copy_page(shard.number, after, _PAGE_BYTES)
        own = {row.index for row in stub.rows}
        if not stub.stub or all(row.index in own for row in offered):
            return
        archive.set_stub_aside(shard.number, through)
        for run in self._sources.whole_runs(shard, through):
            if run.is_whole:
                archive.store_at_length(run)
        archive.store_at_length(stub._replace(term=term))

    def _held(self, number: int) -> Coverage:
        return self._archive.archived().get(number, Coverage())

    def _lacking(self, number: int, end: int, offered: Coverage) -> list[tuple[int, int]]:
        ranges = self._held(number).plus(end, end).gaps_held_by(offered)
        return [(after, min(through, end)) for after, through in ranges if after < end]


def rows_of(archive: Archive, shard: int, past: int = 0) -> Iterator[Row]:
    """Those that the archive has on disk past an index. One that cannot be read `is_lost`."""
    for after, end in archive.archived().get(shard, Coverage()).ranges():
        stand_ins: dict[tuple[int, int], Row] = {}
        after = max(after, past)
        while after < end:
            try:
                page = archive.copy_page(shard, after, _PAGE_BYTES, stand_ins)
            except DamagedRow as damage:
                if (lost := archive.stand_in(shard, damage.index)) is None:
                    raise
                stand_ins[shard, damage.index] = lost
            else:
                after = page.through
                stand_ins = {at: row for at, row in stand_ins.items() if row.index > after}
                yield from page.rows
