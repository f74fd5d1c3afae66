"""Brings the catalog of an earlier disk format up to date. Its rows stay as they are."""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from keelhaul.jobs.facts import is_of_format_1, with_facts
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import catalog, extras
from keelhaul.storage.archive.catalog import INDEX_BITS, LAST_INDEX, SHARED_KEY_BYTES
from keelhaul.storage.archive.database import Database
from keelhaul.storage.archive.early_verdicts import is_unplaced, placed
from keelhaul.storage.archive.index_buffer import IndexBuffer
from keelhaul.storage.archive.row_files import decode_addresses, read_rows
from keelhaul.storage.errors import Damaged, DamagedRow

_log = logging.getLogger(__name__)
# These bound the memory that grouping and reading take.
_ROWS_A_STATEMENT = 100_000
_ROWS_A_PAGE = 2048
# About two seconds' work, which is all that a start loses if it is ended.
_ROWS_A_COMMIT = 16_384

# By shard: the id of the last row that has been looked at, or null once that is all.
_PLAN = f"""
CREATE TABLE upgrading (shard INTEGER PRIMARY KEY, after INTEGER, is_format_1 INTEGER);
INSERT INTO upgrading SELECT shard, (shard << {INDEX_BITS}) + expired, ? FROM shards
"""

# A table of the rows that are still to be read, for as long as there are any. Format 2 may have
# counted one in its sums already, and format 1 has not.
_UNREAD = "CREATE TABLE IF NOT EXISTS unread (id INTEGER PRIMARY KEY, is_uncounted INTEGER)"
_NOTE_UNREAD = f"{_UNREAD}; INSERT OR IGNORE INTO unread VALUES (?, ?)"
# Deletions come with them.
_NOTE_VERDICTS = f"""
{_UNREAD}; INSERT INTO unread SELECT id, 0 FROM rows INDEXED BY deletions WHERE failed IS NULL
"""
_HAS_TABLE = "SELECT EXISTS (SELECT * FROM sqlite_schema WHERE name = ?)"
# At random, so that rows which stay unreadable do not hide the others.
_SOME_UNREAD = f"""
SELECT unread.id, is_uncounted, file, start, length, checksum
FROM (
    SELECT * FROM (SELECT * FROM unread LIMIT {_ROWS_A_STATEMENT}) ORDER BY random() LIMIT ?
) AS unread LEFT JOIN rows
    ON rows.id = unread.id AND rows.id & {LAST_INDEX} > (
        SELECT expired FROM shards WHERE shard = unread.id >> {INDEX_BITS}
    )
"""
_FIRST_JOB = """
SELECT file, start, length, checksum, id FROM rows
WHERE id > ? AND id <= ? AND failed IS NOT NULL ORDER BY id LIMIT 1
"""
# The verdicts or deletions that came before row `later`, and share its idempotency key.
_EARLIER = f"""
SELECT id FROM rows INDEXED BY deletions WHERE failed IS NULL AND id < later.id
    AND slot >= substr(later.slot, 1, {SHARED_KEY_BYTES})
    AND slot <= unhex(hex(substr(later.slot, 1, {SHARED_KEY_BYTES})) || '{"ff" * 16}')
"""
_WITH_EARLIER = f"""
SELECT file, start, length, checksum, id FROM rows AS later INDEXED BY deletions
WHERE failed IS NULL AND EXISTS ({_EARLIER})
"""
_DROP_EARLIER = f"""
DELETE FROM rows WHERE id IN (
    SELECT value FROM rows AS later, json_each((SELECT json_group_array(id) FROM ({_EARLIER})))
    WHERE later.id = ?
)
"""
_FORGET = "DELETE FROM unread WHERE id IN (SELECT value FROM json_each(?))"


def upgrade_if_needed(database: Database, rows_folder: Path) -> None:
    """Goes on from where an earlier start left off. Unreadable rows are left to `finish`."""
    if database.query(catalog.IS_CURRENT)[0][0]:
        return
    if not database.query(_HAS_TABLE, "upgrading")[0][0]:
        _log.info("upgrading the archive")
        with database.transaction():
            if is_format_1 := database.execute(catalog.IS_FORMAT_1)[0][0]:
                _add_spans(database)
            else:
                _drop_verdicts_of_deleted_jobs(database, rows_folder)
                if _has_jobs_of_format_1(database, rows_folder):
                    database.execute(_NOTE_VERDICTS)
            database.execute(_PLAN, is_format_1)
        database.settle()
    for shard, after, is_format_1 in database.query("SELECT * FROM upgrading"):
        while after is not None:
            with database.transaction():
                after = _add_facts(database, rows_folder, after, is_format_1)
                database.execute("UPDATE upgrading SET after = ? WHERE shard = ?", after, shard)
            database.settle()
            if after is not None:
                _log.info(
                    "upgrading the archive", extra={"shard": shard, "index": after & LAST_INDEX}
                )
    with database.transaction():
        database.execute(f"DROP TABLE upgrading; {catalog.MARK_CURRENT}")
    database.settle()


def is_unfinished(database: Database) -> bool:
    return bool(database.query(_HAS_TABLE, "unread")[0][0])


def finish(database: Database, folder: Path, recent: IndexBuffer) -> DamagedRow | None:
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
            if rows and (is_uncounted or rows[0].facts is None or is_unplaced(rows[0])):
                derived[row_id] = with_facts(rows[0])
        if not done and damage:
            break
        with database.transaction():
            _take_in(database, derived)
            extras.add_sums(database, placed(database, folder, recent, derived))
            database.execute(_FORGET, catalog.as_json(done))
            if not database.execute("SELECT EXISTS (SELECT * FROM unread)")[0][0]:
                database.execute("DROP TABLE unread")
        database.settle()
    return damage


def _drop_verdicts_of_deleted_jobs(database: Database, folder: Path) -> None:
    """Format 2 left them, and an archive that is made from this one would count them."""
    for address in database.execute(_WITH_EARLIER):
        with suppress(Damaged):
            if read_rows(folder, [address])[0].is_deletion:
                database.execute(_DROP_EARLIER, address[-1])


def _has_jobs_of_format_1(database: Database, folder: Path) -> bool:
    """If so, one of them is the first that some shard keeps. One that cannot be read may be."""
    for shard, _, expired in database.execute(catalog.READ_SHARDS):
        ids = catalog.row_id(shard, expired), catalog.row_id(shard, LAST_INDEX)
        try:
            if any(map(is_of_format_1, read_rows(folder, database.execute(_FIRST_JOB, *ids)))):
                return True
        except DamagedRow:
            return True
    return False


def _add_spans(database: Database) -> None:
    database.execute(f"{catalog.ADDED_IN_FORMAT_2}; {extras.SCHEMA}")
    after = 0
    while through := database.execute(catalog.ID_AHEAD, after, _ROWS_A_STATEMENT)[0][0]:
        database.execute(catalog.DERIVE_SPANS, after, through)
        after = through


def _add_facts(database: Database, folder: Path, after: int, is_format_1: bool) -> int | None:
    """Lists and counts some jobs that ended under format 1, which format 2 left out.

    Returns the id of the last, or None if its shard has no more.
    """
    ((found,),) = database.execute(catalog.PAGE, after, after | LAST_INDEX, _ROWS_A_COMMIT)
    addresses, derived = decode_addresses(found), {}
    has_more = len(addresses) == _ROWS_A_COMMIT
    for address in addresses:
        try:
            (row,) = read_rows(folder, [address])
        except DamagedRow:
            database.execute(_NOTE_UNREAD, address[-1], is_format_1)
            continue
        if row.facts is None:
            derived[address[-1]] = replace(with_facts(row), records=b"")
        elif row.records and not is_of_format_1(row):
            has_more = False
            break
    _take_in(database, derived)
    return addresses[-1][-1] if has_more else None


def _take_in(database: Database, rows: dict[int, Row]) -> None:
    named = [(row_id, row.workflow) for row_id, row in rows.items() if row.workflow]
    database.execute(catalog.SET_WORKFLOWS, catalog.as_json(named))
    extras.add_sums(database, rows)
