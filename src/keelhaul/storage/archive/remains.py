"""What can still be read of an archive that was set aside. Nothing in it is changed."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import apsw

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import catalog, database
from keelhaul.storage.archive.catalog import LAST_INDEX, row_id
from keelhaul.storage.archive.reading import NO_STAND_INS, ROWS_FOLDER, RowReader
from keelhaul.storage.archive.row_files import decode_addresses
from keelhaul.storage.errors import Damaged, DamagedRow, is_damage

_PAGE_ROWS = 2048
_PAGE_BYTES = 4 << 20
# Within a damaged part, each step is this many times shorter than the way that has been skipped.
_SKIPPING = 16


class Remains:
    def __init__(self, folder: Path, connection: apsw.Connection) -> None:
        self._folder = folder
        self._connection = connection
        self._rows = RowReader(self._query, folder / ROWS_FOLDER, is_set_aside=True)

    def archived(self) -> dict[int, Coverage]:
        state = catalog.decode_state(self._query(catalog.READ_STATE)[0][0])
        return state.coverage(self._query(catalog.READ_SHARDS))

    def expired(self, shard: int) -> int:
        """The index through which rows have expired. Damage can only make it too low."""
        with suppress(Damaged):
            return int(self._query(catalog.READ_EXPIRED, shard)[0][0])
        return 0

    def last_jobs(self) -> dict[int, Row]:
        """By shard, as far as the catalog describes them."""
        jobs = {}
        for shard, _, expired in self._query(catalog.READ_SHARDS):
            for (last,) in self._query(
                catalog.LAST_JOB, row_id(shard, expired), row_id(shard, LAST_INDEX)
            ):
                if row := self._rows.stand_in(shard, last & LAST_INDEX):
                    jobs[shard] = row
        return jobs

    def page(self, shard: int, after: int, through: int) -> RowRange:
        """The first rows in (after, through], short of any damage. Raises if that comes first."""
        for most in _PAGE_ROWS, 64:
            try:
                return self._page(shard, after, through, most)
            except DamagedRow as damage:
                if damage.index == after + 1:
                    raise
                return self._page(shard, after, damage.index - 1, most)
            except (OSError, Damaged):
                continue
        return self._page(shard, after, through, 1)

    def readable(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        """The parts of (after, through] that can be read whole. Damage leaves gaps between them."""
        return self._runs(self.page, shard, after, through)

    def all_that_is_left(self, shard: int, after: int, through: int) -> Iterator[RowRange]:
        """Covers (after, through], and leaves out the rows that cannot be found."""
        for run in self._runs(self._page_or_lost_row, shard, after, through):
            yield run._replace(after=after)
            after = run.through
        if after < through:
            yield RowRange(shard, [], through, after)

    def _runs(
        self, read: Callable[[int, int, int], RowRange], shard: int, after: int, through: int
    ) -> Iterator[RowRange]:
        skipped = leap = 0
        while after < through:
            try:
                run = read(shard, after + leap, through)
            except (OSError, Damaged) as error:
                if not is_damage(error):
                    raise
                after, skipped = after + leap + 1, skipped + leap + 1
                leap = min(skipped // _SKIPPING, (through - after) // 2)
                continue
            # After a leap, the damage ends somewhere within it, so that part is tried again.
            if not leap:
                yield run
                after = run.through
            skipped = leap = 0

    def _page_or_lost_row(self, shard: int, after: int, through: int) -> RowRange:
        try:
            return self.page(shard, after, through)
        except DamagedRow as damage:
            lost = self._rows.stand_in(shard, damage.index)
            return RowRange(shard, [lost] if lost else [], damage.index, after)

    def _page(self, shard: int, after: int, through: int, most: int) -> RowRange:
        first, last = row_id(shard, max(after, self.expired(shard))), row_id(shard, through)
        addresses = decode_addresses(self._query(catalog.PAGE, first, last, most)[0][0])
        rows = self._rows.read_up_to(_PAGE_BYTES, addresses, NO_STAND_INS)
        is_last = len(rows) == len(addresses) < most
        return RowRange(shard, rows, through if is_last else rows[-1].index, after)

    def _query(self, sql: str, *values: Any) -> list[Any]:
        with database.translated_errors(self._folder):
            return list(self._connection.execute(sql, values))


@contextmanager
def open_remains(folder: Path, *, checked: bool) -> Iterator[Remains]:
    """Unless it is `checked` for lost writes, it may lack any row without a sign."""
    with database.read_only(folder, checked=checked) as (connection, _):
        yield Remains(folder, connection)
