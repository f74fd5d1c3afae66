"""Reading the rows that a catalog points to."""

from collections.abc import Callable, Mapping
from itertools import accumulate, takewhile
from pathlib import Path
from typing import Any

from keelhaul.jobs.facts import with_facts
from keelhaul.jobs.records import Facts
from keelhaul.jobs.row import LOST, Row
from keelhaul.storage.archive import catalog, extras
from keelhaul.storage.archive.catalog import row_id
from keelhaul.storage.archive.row_files import Address, as_first_written, read_rows
from keelhaul.storage.errors import DamagedRow

ROWS_FOLDER = "rows"

# By shard and index: rows for a read to use in place of damaged ones.
StandIns = Mapping[tuple[int, int], Row]
NO_STAND_INS: StandIns = {}


class RowReader:
    def __init__(
        self, query: Callable[..., list[Any]], folder: Path, *, is_set_aside: bool = False
    ) -> None:
        self._query = query
        self._folder = folder
        self._is_set_aside = is_set_aside

    def read(self, addresses: list[Address], stand_ins: StandIns) -> list[Row]:
        known = {row_id(*place): row for place, row in stand_ins.items()}
        while True:
            try:
                wanted = [address for address in addresses if address[-1] not in known]
                found = map(
                    with_facts, read_rows(self._folder, wanted, is_set_aside=self._is_set_aside)
                )
                return [known.get(address[-1]) or next(found) for address in addresses]
            except DamagedRow as damage:
                address = next(at for at in wanted if at[-1] == row_id(damage.shard, damage.index))
                if (lost := self.stand_in(damage.shard, damage.index)) is None:
                    raise
                # The catalog holds all that there is to a deletion.
                deletion = Row(lost.index, lost.key_hash, lost.ended_s)
                if not as_first_written(address, deletion):
                    damage.args = (f"{damage}, in {lost.job_id or 'the feedback on a job'}",)
                    raise
                known[address[-1]] = deletion

    def read_up_to(
        self, max_bytes: int, addresses: list[Address], stand_ins: StandIns
    ) -> list[Row]:
        """The first is read however large it is."""
        totals = accumulate(length for _, _, length, _, _ in addresses)
        count = max(1, len(list(takewhile(lambda total: total <= max_bytes, totals))))
        return self.read(addresses[:count], stand_ins)

    def stand_in(self, shard: int, index: int) -> Row | None:
        """The row as far as the catalog knows it, marked as lost. None if there is no such row."""
        if not (found := self._query(catalog.DESCRIPTION, row_id(shard, index))):
            return None
        # A catalog of format 1 has no column for the workflow, and no tags.
        _, key_hash, _, ended_s, _, _, _, _, failed, job_id, tenant, created_at, *named = found[0]
        listed = job_id or "", tenant or "", bool(failed), created_at or 0.0
        facts = Facts("".join(filter(None, named)), 0, False, {}, is_reported=False)
        tags = self._query(extras.TAG_KEYS, row_id(shard, index)) if named else []
        return Row(index, key_hash, ended_s, LOST, *listed, facts, tuple(key for (key,) in tags))
