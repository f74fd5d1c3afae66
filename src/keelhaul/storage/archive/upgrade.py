"""Brings the catalog of an earlier disk format up to date. Its rows stay as they are."""

import logging
from contextlib import suppress
from pathlib import Path

from keelhaul.jobs.facts import is_of_format_1, with_facts
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import catalog, extras
from keelhaul.storage.archive.catalog import INDEX_BITS, LAST_INDEX
from keelhaul.storage.archive.database import Database
from keelhaul.storage.archive.row_files import decode_addresses, read_rows
from keelhaul.storage.errors import DamagedRow

_log = logging.getLogger(__name__)
# These bound the memory that grouping and reading take.
_ROWS_A_STATEMENT = 100_000
_ROWS_A_PAGE = 2048


def upgrade_if_needed(database: Database, rows_folder: Path) -> None:
    """All or nothing."""
    if database.query(catalog.IS_CURRENT)[0][0]:
        return
    _log.info("upgrading the archive")
    with database.transaction():
        if database.execute(catalog.IS_FORMAT_1)[0][0]:
            _add_spans(database)
        for shard, _, expired in database.execute(catalog.READ_SHARDS):
            _add_facts(database, rows_folder, shard, expired)
        database.execute(catalog.MARK_CURRENT)
    database.settle()


def _add_spans(database: Database) -> None:
    database.execute(f"{catalog.ADDED_IN_FORMAT_2}; {extras.SCHEMA}")
    after = 0
    while through := database.execute(catalog.ID_AHEAD, after, _ROWS_A_STATEMENT)[0][0]:
        database.execute(catalog.DERIVE_SPANS, after, through)
        after = through


def _add_facts(database: Database, folder: Path, shard: int, expired: int) -> None:
    """Lists and counts the jobs that ended under format 1, which format 2 left out."""
    after, end = shard << INDEX_BITS | expired, shard << INDEX_BITS | LAST_INDEX
    is_past_them = False
    while not is_past_them and (
        addresses := decode_addresses(
            database.execute(catalog.PAGE, after, end, _ROWS_A_PAGE)[0][0]
        )
    ):
        derived: dict[int, Row] = {}
        for address in addresses:
            after = address[-1]
            # The job is repaired when it is read. Until then it must not stop the node.
            with suppress(DamagedRow):
                (row,) = read_rows(folder, [address])
                if row.facts is None:
                    derived[after] = with_facts(row)
                elif is_past_them := bool(row.records) and not is_of_format_1(row):
                    break
        named = [(row_id, row.workflow) for row_id, row in derived.items() if row.workflow]
        database.execute(catalog.SET_WORKFLOWS, catalog.as_json(named))
        extras.add_sums(database, derived)
