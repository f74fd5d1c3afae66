"""Brings into one archive the ended jobs that only other folders have.

Every row that this takes was committed, so the archive stays fit for the old cluster too.
"""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from keelhaul.consensus.shard import Shard
from keelhaul.disk.last_resort import end_of, furthest_copied
from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.remains import Remains, open_remains
from keelhaul.storage.errors import Damaged, DamagedRow, is_damage

_PAGE_BYTES = 4 << 20


class Merger:
    def __init__(self, archive: Archive, sources: list[Path], checked: list[Remains]) -> None:
        self._archive = archive
        self._sources = sources
        self._checked = checked

    def fill(self, logs: Sequence[Shard]) -> Coverage:
        """Given a shard's copies with the newest first, returns all that is known to have ended.

        The gaps of that are what no folder has for sure.
        """
        newest, number = logs[0], logs[0].number
        furthest = furthest_copied(self._sources, newest)
        end = max(newest.commit, furthest.through)
        for remains in self._checked:
            held = remains.archived().get(number, Coverage())
            for after, through in self._lacking(number, min(end, end_of(held, newest)), held):
                for run in remains.readable(number, after, through):
                    self._archive.store([run._replace(term=held.term)])
        for shard in logs:
            ledger, term = shard.ledger, shard.committed[0]
            held = Coverage().plus(ledger.rows_after, shard.commit)
            for after, through in self._lacking(number, end, held):
                rows = [row for row in ledger.rows_since(after) if row.index <= through]
                self._archive.store([RowRange(number, rows, through, after, term)])
        return self._held(number).plus(end, end, max(furthest.term, newest.committed[0]))

    def mend(self, logs: Sequence[Shard]) -> list[str]:
        """Repairs the rows that cannot be read. Returns the jobs of those that no folder has."""
        number, unreadable = logs[0].number, []
        recent = {row.index: row for shard in logs for row in shard.ledger.rows_since(0)}
        for lost in self._unreadable_rows(number):
            found = [*filter(None, [recent.get(lost.index)]), *self._copies_of(logs[0], lost.index)]
            if not any(self._archive.mend(number, row) for row in found):
                unreadable.append(self._archive.job_id_at(number, lost.index))
        return [job_id for job_id in unreadable if job_id]

    def _held(self, number: int) -> Coverage:
        return self._archive.archived().get(number, Coverage())

    def _lacking(self, number: int, end: int, offered: Coverage) -> list[tuple[int, int]]:
        ranges = self._held(number).plus(end, end).gaps_held_by(offered)
        return [(after, min(through, end)) for after, through in ranges if after < end]

    def _unreadable_rows(self, number: int) -> Iterator[Row]:
        for after, end in self._held(number).ranges():
            stand_ins: dict[tuple[int, int], Row] = {}
            while after < end:
                try:
                    rows, after = self._archive.page(number, after, _PAGE_BYTES, stand_ins)
                except DamagedRow as damage:
                    if (lost := self._archive.stand_in(number, damage.index)) is None:
                        raise
                    stand_ins[number, damage.index] = lost
                else:
                    stand_ins = {at: row for at, row in stand_ins.items() if row.index > after}
                    yield from (row for row in rows if row.is_lost)

    def _copies_of(self, shard: Shard, index: int) -> Iterator[Row]:
        for remains in self._checked:
            with suppress(OSError, Damaged):
                if index <= end_of(remains.archived().get(shard.number), shard):
                    yield from remains.page(shard.number, index - 1, index).rows


@contextmanager
def merging_into(archive: Archive, sources: list[Path]) -> Iterator[Merger]:
    with ExitStack() as opened:
        checked = []
        for source in sources:
            try:
                remains = opened.enter_context(open_remains(source, checked=True))
                remains.archived()
            except (OSError, Damaged) as error:
                if not is_damage(error):
                    raise
            else:
                checked.append(remains)
        yield Merger(archive, sources, checked)
