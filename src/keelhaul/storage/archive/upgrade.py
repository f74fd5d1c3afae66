"""Brings the catalog of an earlier disk format up to date. Its rows stay as they are."""

import logging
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

# A table of the rows that could not be read, for as long as there are any. Format 2 may have
# counted one in its sums already, and format 1 has not.
_NOTE_UNREAD = """
CREATE TABLE IF NOT EXISTS unread (id INTEGER PRIMARY KEY, is_uncounted INTEGER);
INSERT INTO unread VALUES (?, ?)
"""
_HAS_UNREAD = "SELECT EXISTS (SELECT * FROM sqlite_schema WHERE name = 'unread')"
# At random, so that rows which stay unreadable do not hide the others.
_SOME_UNREAD = f"""
SELECT unread.id, is_uncounted, file, start, length, checksum FROM unread LEFT JOIN rows
    ON rows.id = unread.id AND rows.id & {LAST_INDEX} > (
        SELECT expired FROM shards WHERE shard = unread.id >> {INDEX_BITS}
    )
ORDER BY random() LIMIT ?
"""
_FORGET = "DELETE FROM unread WHERE id IN (SELECT value FROM json_each(?))"


def upgrade_if_needed(database: Database, rows_folder: Path) -> None:
    """All or nothing, but for rows that cannot be read. Those are left to `finish`."""
    if database.query(catalog.IS_CURRENT)[0][0]:
        return
    _log.info("upgrading the archive")
    with database.transaction():
        if is_format_1 := database.execute(catalog.IS_FORMAT_1)[0][0]:
            _add_spans(database)
        for shard, _, expired in database.execute(catalog.READ_SHARDS):
            _add_facts(database, rows_folder, shard, expired, is_format_1)
        database.execute(catalog.MARK_CURRENT)
    database.settle()


def is_unfinished(database: Database) -> bool:
    return bool(database.query(_HAS_UNREAD)[0][0])


def finish(database: Database, folder: Path) -> DamagedRow | None:
    """Takes in the rows that can be read by now, and returns one that still needs repair."""
    damage = None
    while is_unfinished(database):
        done: list[int] = []
        derived: dict[int, Row] = {}
        for row_id, is_uncounted, *place in database.query(_SOME_UNREAD, _ROWS_A_PAGE):
            try:
                # It has no place if it has been deleted or has expired.
                rows = read_rows(folder, [(*place, row_id)]) if place[0] is not None else []
            except DamagedRow as error:
                damage = error
                continue
            done.append(row_id)
            if rows and (is_uncounted or rows[0].facts is None):
                derived[row_id] = with_facts(rows[0])
        if not done and damage:
            break
        with database.transaction():
            _take_in(database, derived)
            database.execute(_FORGET, catalog.as_json(done))
            if not database.execute("SELECT EXISTS (SELECT * FROM unread)")[0][0]:
                database.execute("DROP TABLE unread")
        database.settle()
    return damage


def _add_spans(database: Database) -> None:
    database.execute(f"{catalog.ADDED_IN_FORMAT_2}; {extras.SCHEMA}")
    after = 0
    while through := database.execute(catalog.ID_AHEAD, after, _ROWS_A_STATEMENT)[0][0]:
        database.execute(catalog.DERIVE_SPANS, after, through)
        after = through


def _add_facts(
    database: Database, folder: Path, shard: int, expired: int, is_format_1: bool
) -> None:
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
            try:
                (row,) = read_rows(folder, [address])
            except DamagedRow:
                database.execute(_NOTE_UNREAD, after, is_format_1)
                continue
            if row.facts is None:
                derived[after] = with_facts(row)
            elif is_past_them := bool(row.records) and not is_of_format_1(row):
                break
        _take_in(database, derived)


def _take_in(database: Database, rows: dict[int, Row]) -> None:
    named = [(row_id, row.workflow) for row_id, row in rows.items() if row.workflow]
    database.execute(catalog.SET_WORKFLOWS, catalog.as_json(named))
    extras.add_sums(database, rows)
