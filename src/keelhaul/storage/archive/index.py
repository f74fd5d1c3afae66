"""A segment's index: an SQLite database, in memory while the segment is open.

Most reads return one row of JSON, because each row that SQLite hands over takes the GIL.
"""

import hashlib
import threading
import uuid
from collections.abc import Iterable, Iterator, Sequence
from enum import IntEnum
from functools import cache, lru_cache
from itertools import product
from typing import Any, NamedTuple

import apsw
import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from keelhaul.jobs.records import Facts, Verdict
from keelhaul.jobs.row import LOST, Mark, Row
from keelhaul.storage.archive.image import PAGE_BYTES

# The key hashes of a job and its verdict begin with this many of the same bytes.
SHARED_KEY_BYTES = 8
COLUMNS = 14
_CREATED_COLUMN, _TAGS_COLUMN = 11, 13
_TAG_BYTES = 8
# The most rows for which a statement is still short enough for apsw to cache.
_ROWS_A_STATEMENT = 512


class RowKind(IntEnum):
    JOB = 0
    # Or a claim to a key.
    VERDICT = 1
    DELETION = 2
    PART = 3


class Loss(IntEnum):
    NONE = 0
    UNCOUNTED = 1
    # The sums have it from before it was lost.
    COUNTED = 2


class Address(NamedTuple):
    row: int
    start: int
    length: int
    checksum: int


# `failed` is null for all rows but jobs, so those are in no list.
_SCHEMA = f"""
PRAGMA page_size = {PAGE_BYTES};
CREATE TABLE rows (
    id INTEGER PRIMARY KEY, start INTEGER, length INTEGER, checksum INTEGER, key BLOB NOT NULL,
    kind INTEGER, loss INTEGER, ended_s REAL,
    job_id TEXT, tenant TEXT, failed INTEGER, created_at REAL, workflow TEXT, tags BLOB
);
CREATE INDEX by_key ON rows (key);
CREATE INDEX by_time ON rows (failed, created_at);
CREATE INDEX by_tenant ON rows (tenant, failed, created_at);
CREATE INDEX by_workflow ON rows (workflow, failed, created_at, tenant) WHERE workflow NOT NULL;
CREATE INDEX deletions ON rows (id) WHERE kind = {RowKind.DELETION};
CREATE INDEX losses ON rows (id) WHERE loss;
CREATE TABLE tags (tag BLOB, at REAL, id INTEGER, PRIMARY KEY (tag, at, id)) WITHOUT ROWID;
CREATE TABLE sums (tally BLOB)
"""

# In each query, ?1 lists the rows that were erased since the index was sealed.
_KEPT = "id NOT IN (SELECT value FROM json_each(?1))"
_ADDRESS = "id, start, length, checksum"
_VERSIONS = f"SELECT json_group_array(json_array(hex(key), kind, created_at, {_ADDRESS}))"
# Takes key hashes in hex.
BY_KEYS = f"""
{_VERSIONS} FROM rows WHERE key IN (SELECT unhex(value) FROM json_each(?2)) AND {_KEPT}
"""
# The last job before index ?4 with a key hash from ?2 through ?3.
JOB_BETWEEN = f"""
SELECT max(id) FROM rows INDEXED BY by_key
WHERE key BETWEEN ?2 AND ?3 AND id < ?4 AND kind = {RowKind.JOB} AND {_KEPT}
"""
DESCRIPTION = f"SELECT * FROM rows WHERE id = ?2 AND {_KEPT}"
# The addresses of up to ?4 rows in (?2, ?3].
_SOME = f"""
SELECT json_group_array(json_array({_ADDRESS}) ORDER BY id) FROM (
    SELECT * FROM rows WHERE id > ?2 AND id <= ?3 AND {_KEPT} AND {{}} ORDER BY id LIMIT ?4
)
"""
ROWS_AFTER = _SOME.format("true")
# Those of tenant ?5, or of any.
JOBS_AFTER = _SOME.format("tenant = coalesce(?5, tenant)")
DELETIONS_AFTER = _SOME.format(f"kind = {RowKind.DELETION}")
# The last row past ?2 that ended by ?3.
LAST_EXPIRED = f"""
SELECT max(id) FROM rows WHERE id > ?2 AND {_KEPT} AND id < coalesce(
    (SELECT id FROM rows WHERE id > ?2 AND ended_s > ?3 ORDER BY id LIMIT 1), 1 << 62
)
"""
LAST_JOB = f"""
SELECT id FROM rows WHERE id > ?2 AND kind = {RowKind.JOB} AND {_KEPT} ORDER BY id DESC LIMIT 1
"""
# At random, so that rows which stay lost do not hide the others.
SOME_LOST = f"""
SELECT id FROM rows INDEXED BY losses WHERE loss AND id > ?2 AND {_KEPT} ORDER BY random() LIMIT ?3
"""
COUNT = f"SELECT count(*) FROM rows WHERE {_KEPT}"
ALL_KEYS = f"SELECT json_group_array(hex(key)) FROM rows WHERE {_KEPT}"
DELETED_KEYS = f"{ALL_KEYS} AND kind = {RowKind.DELETION}"
INDEXES = f"SELECT json_group_array(id) FROM rows WHERE {_KEPT}"
# Of the rows at the indexes ?2 that ended after ?3.
KEYS_AT = f"""
SELECT key, id FROM rows WHERE id IN (SELECT value FROM json_each(?2)) AND ended_s > ?3 AND {_KEPT}
"""
# Whether any row past ?2 is of a kind that is uploaded.
HAS_TEXT_AFTER = f"""
SELECT 1 FROM rows WHERE id > ?2 AND kind != {RowKind.DELETION} AND NOT loss AND {_KEPT} LIMIT 1
"""
# This takes only the rows' indexes.
ALL_ADDRESSES = f"SELECT {_ADDRESS} FROM rows ORDER BY id"
ADDRESSES = f"SELECT {_ADDRESS} FROM rows WHERE id IN (SELECT value FROM json_each(?))"
KEPT_ADDRESSES = f"{ADDRESSES.replace('?', '?2')} AND {_KEPT} ORDER BY id"


@cache
def within_range(sql: str) -> str:
    """The same query for an upload. There, ?1 is the range (after, through] of rows that count."""
    return sql.replace(_KEPT, "+id > ?1 ->> 0 AND +id <= ?1 ->> 1")


@cache
def listing(
    failed: bool | None, *, by_tenant: bool, by_workflow: bool, by_tag: bool, is_mark: bool = False
) -> str:
    """Takes a tenant, a workflow, a tag, a time and an id to start before, and a time to end with.

    Then come the index and the time through which rows have expired, and a limit.
    """
    name = "by_workflow" if by_workflow else "by_tenant" if by_tenant else "by_time"
    source, time = f"rows INDEXED BY {name}", "created_at"
    if by_tag:
        source, time = "tags CROSS JOIN rows USING (id)", "at"
    filters = " AND tenant = ?2" * by_tenant + " AND workflow = ?3" * by_workflow
    filters += " AND tag = ?4" * by_tag
    outcomes = [f"= {failed:d}"] if failed is not None else [">= 0"] if by_tag else ["= 0", "= 1"]
    if is_mark:
        # A verdict's row has only its job's id and time. The mark's key stands for the tenant.
        filters, outcomes = " AND tag = ?4", ["IS failed"]
    lists = " UNION ALL ".join(
        f"""
        SELECT * FROM (
            SELECT created_at, job_id, failed, tenant, workflow, key, id FROM {source}
            WHERE failed {outcome} {filters} AND {time} BETWEEN ?7 AND ?5 AND id > ?8 AND {_KEPT}
                AND (+created_at, job_id) < (?5, ?6) AND ended_s > ?9
            ORDER BY {time} DESC, job_id DESC LIMIT ?10
        )
        """
        for outcome in outcomes
    )
    return f"{lists} ORDER BY created_at DESC, job_id DESC LIMIT ?10"


class Index:
    """Any thread may call any method. Hold `lock` to make several calls one."""

    def __init__(self, connection: apsw.Connection) -> None:
        self.lock = threading.RLock()
        self._connection = connection

    def query(self, sql: str, *values: Any) -> list[Any]:
        with self.lock:
            return self._connection.execute(sql, values).fetchall()

    def tallies(self) -> list[bytes]:
        return [tally for (tally,) in self.query("SELECT tally FROM sums")]

    def terms(self) -> np.ndarray:
        """All that the directory must lead here."""
        ((keys, tags, kinds),) = self.query(
            f"""
            SELECT (
                SELECT unhex(group_concat(hex(substr(key, {SHARED_KEY_BYTES + 1})), '')) FROM rows
            ), (
                SELECT unhex(group_concat(hex(tag), '')) FROM (SELECT DISTINCT tag FROM tags)
            ), (
                SELECT json_group_array(json_array(tenant, workflow, failed)) FROM (
                    SELECT DISTINCT tenant, workflow, failed FROM rows NOT INDEXED WHERE failed >= 0
                )
            )
            """
        )
        filters = {
            each
            for tenant, workflow, failed in msgspec.json.decode(kinds)
            for each in product((tenant, None), (workflow, None), [bool(failed)])
        }
        named = np.array([filter_term(*each) for each in filters], "<u8")
        return np.concatenate([np.frombuffer((keys or b"") + (tags or b""), "<u8"), named])


class MemoryIndex(Index):
    """One thread changes it. It is copied a part at a time, since a copy holds the GIL."""

    def __init__(self, pages: Iterable[bytes] = ()) -> None:
        # SQLite shares such a file among all that open its name.
        name, flags = f"/{uuid.uuid4()}", apsw.SQLITE_OPEN_READWRITE | apsw.SQLITE_OPEN_CREATE
        self._file, count = apsw.VFSFile("memdb", name, [flags, 0]), 0
        for count, page in enumerate(pages, 1):
            self._file.xWrite(page, (count - 1) * PAGE_BYTES)
        super().__init__(apsw.Connection(name, flags=flags, vfs="memdb"))
        if not count:
            self.query(_SCHEMA)
        self.query(
            "PRAGMA temp_store = MEMORY; PRAGMA secure_delete = ON; PRAGMA journal_mode = OFF"
        )

    def add(self, values: Sequence[Any], tally: bytes) -> None:
        """Takes the rows' descriptions, end to end."""
        tags: list[Any] = []
        for at in range(0, len(values), COLUMNS):
            if keys := values[at + _TAGS_COLUMN]:
                for start in range(0, len(keys), _TAG_BYTES):
                    key = keys[start : start + _TAG_BYTES]
                    tags += (key, values[at + _CREATED_COLUMN], values[at])
        self._insert("rows", COLUMNS, values)
        self._insert("tags", 3, tags)
        if tally:
            self.query("INSERT INTO sums VALUES (?)", tally)

    def drop(self, rows: Iterable[int]) -> None:
        if rows := list(rows):
            sql = "DELETE FROM rows WHERE id IN (SELECT value FROM json_each(?))"
            self.query(sql, as_json(rows))

    def drop_idle_tags(self) -> None:
        self.query("DELETE FROM tags WHERE id NOT IN (SELECT id FROM rows)")

    def replace_tallies(self, tally: bytes) -> None:
        self.query("DELETE FROM sums; INSERT INTO sums VALUES (?)", tally)

    def pages(self) -> Iterator[bytes]:
        for offset in range(0, self._file.xFileSize(), PAGE_BYTES):
            yield self._file.xRead(PAGE_BYTES, offset)

    def _insert(self, table: str, width: int, values: Sequence[Any]) -> None:
        """In few statements, of few sizes. They are padded with nulls, which the table refuses."""
        step = _ROWS_A_STATEMENT * width * (COLUMNS // width)
        for start in range(0, len(values), step):
            chunk = list(values[start : start + step])
            count = 1 << (len(chunk) // width - 1).bit_length()
            chunk += [None] * (count * width - len(chunk))
            self.query(_insert_statement(table, width, count), *chunk)


def describe(row: Row, start: int, length: int, encoded: bytes, loss: int) -> tuple[Any, ...]:
    """Its columns. `loss` is for a row that is lost."""
    is_lost = row.records == LOST
    place = row.index, start, length, checksum(encoded), row.key_hash
    if isinstance(verdict := row.facts, Verdict) and (mark := row.mark):
        marked = verdict.job_id, None, None, verdict.created_at, None, _both_keys(mark, row.tenant)
        return *place, int(RowKind.VERDICT), 0, row.ended_s, *marked
    if not row.job_id:
        kind = RowKind.DELETION if row.is_deletion else RowKind.VERDICT
        return *place, int(kind), loss * is_lost, row.ended_s, *[None] * 6
    if row.is_part:
        named = row.job_id, None, None, row.created_at, None, None
        return *place, int(RowKind.PART), loss * is_lost, row.ended_s, *named
    tags = None
    if is_lost:
        tags = b"".join([bytes.fromhex(tag)[:_TAG_BYTES] for tag in row.tags])
    elif names := (*row.tags, Mark.LATE) if row.is_late else row.tags:
        tags = b"".join([_both_keys(name, row.tenant) for name in names]) + row.part
    elif row.part:
        tags = row.part
    listed = row.job_id, row.tenant, row.failed, row.created_at, row.workflow, tags
    return *place, 0, loss * is_lost, row.ended_s, *listed


def described(columns: Sequence[Any]) -> tuple[Address, Loss, Row]:
    """The row is marked as lost, unless it is a deletion, of which the index holds everything."""
    key_hash, kind, loss, ended_s, job_id, tenant, failed, created_at, workflow, tags = columns[4:]
    address, row = Address(*columns[:4]), Row(columns[0], key_hash, ended_s)
    if kind == RowKind.VERDICT:
        job_id = created_at = tags = None
    if kind != RowKind.DELETION:
        listed = job_id or "", tenant or "", bool(failed), created_at or 0.0
        facts = Facts(workflow or "", 0, False, {}, is_reported=False)
        keys = tuple(tags.hex(" ", _TAG_BYTES).split()) if tags else ()
        row = Row(row.index, key_hash, ended_s, LOST, *listed, facts, keys)
    return address, Loss(loss), row


def checksum(encoded: bytes | memoryview) -> int:
    """Tells a row from another that a failed write left in its place. Its frame finds damage."""
    return xxh3_64_intdigest(encoded) >> 33


def tag_hash(tag: str | Mark, tenant: str | None) -> bytes:
    """Tags are hashed, since one may name a person, and a sealed index outlasts a deletion."""
    return hashlib.blake2b(msgspec.msgpack.encode((tag, tenant)), digest_size=16).digest()


def tag_key(tag: str | Mark, tenant: str | None) -> bytes:
    return tag_hash(tag, tenant)[:_TAG_BYTES]


def key_term(key: bytes) -> int:
    """Of a key hash or a tag's key."""
    return int.from_bytes(key[-8:], "little")


def filter_term(tenant: str | None, workflow: str | None, failed: bool) -> int:
    return xxh3_64_intdigest(msgspec.msgpack.encode((tenant, workflow, failed)))


def as_json(value: object) -> str:
    """Encodes a list as one parameter of a statement."""
    return msgspec.json.encode(value).decode()


@lru_cache(512)
def _both_keys(tag: str | Mark, tenant: str) -> bytes:
    # The second is for an operator who lists every tenant's jobs.
    return tag_key(tag, tenant) + tag_key(tag, None)


@cache
def _insert_statement(table: str, width: int, count: int) -> str:
    row = f"({','.join('?' * width)})"
    return f"INSERT OR IGNORE INTO {table} VALUES {','.join([row] * count)}"
