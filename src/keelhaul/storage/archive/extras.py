"""The catalog's index of tags, and its sums for reports."""

import hashlib
from collections.abc import Mapping
from itertools import groupby, product
from typing import Any

import msgspec

from keelhaul.jobs.aggregates import TICK_S, Dimension, Sums, aggregate
from keelhaul.jobs.row import Row
from keelhaul.storage.archive.catalog import INDEX_BITS, NEVER, as_json
from keelhaul.storage.archive.database import Database

# Sums are kept for blocks of each of these many ticks, so that a day is about 16 blocks.
_BLOCK_TICKS = (1, 8, 64, 512, 4096)
_SIZES = " UNION ALL ".join(f"SELECT {ticks} AS ticks" for ticks in _BLOCK_TICKS)

SCHEMA = """
CREATE TABLE tags (
    key BLOB, created_at REAL, job_id TEXT, id INTEGER, PRIMARY KEY (key, created_at, job_id, id)
) WITHOUT ROWID;
CREATE INDEX tags_by_row ON tags (id);
CREATE TRIGGER untag AFTER DELETE ON rows BEGIN DELETE FROM tags WHERE id = old.id; END;
CREATE TABLE sums (
    shard INTEGER, ticks INTEGER, start INTEGER, tenant TEXT, workflow TEXT, trial TEXT,
    measure TEXT, amount REAL, PRIMARY KEY (shard, ticks, start, tenant, workflow, trial, measure)
) WITHOUT ROWID
"""

_ADD_SUMS = f"""
INSERT INTO sums SELECT ?1, ticks, (g.value ->> 0) - (g.value ->> 0) % ticks,
    g.value ->> 1, g.value ->> 2, g.value ->> 3, m.key, ?3 * m.value
FROM json_each(?2) AS g, json_each(g.value, '$[4]') AS m, ({_SIZES})
WHERE true ON CONFLICT DO UPDATE SET amount = amount + excluded.amount
"""
# Takes a shard, the id of its last expired row, and a size of block. A report starts no earlier
# than that row, so it uses no block that does.
_DROP_SUMS = f"""
DELETE FROM sums WHERE shard = ?1 AND ticks = ?3
    AND start < (SELECT CAST(ended_s / {TICK_S} AS INTEGER) FROM rows WHERE id = ?2)
"""
# The shard's archived index, and the sums of tenant ?3 over the blocks ?2, which is a list of a
# size, a first tick and a tick to stop before.
_READ_SUMS = """
SELECT coalesce((SELECT archived FROM shards WHERE shard = ?1), 0),
    json_group_array(json_array(name, measure, total))
FROM (
    SELECT {} AS name, measure, sum(amount) AS total FROM json_each(?2) CROSS JOIN sums
        ON shard = ?1 AND ticks = value ->> 0 AND start >= value ->> 1 AND start < value ->> 2
    WHERE ?3 IS NULL OR tenant = ?3 GROUP BY 1, 2
)
"""
# Rows that are stored as lost are indexed under an empty key as well.
_LOST_KEY = b""
TAG_KEYS = "SELECT hex(key) FROM tags WHERE id = ? AND key != x'' ORDER BY key"
NO_LONGER_LOST = "DELETE FROM tags WHERE id = ? AND key = x''"
# At random, so that rows which stay lost do not hide the others.
SOME_LOST = "SELECT id FROM tags WHERE key = x'' ORDER BY random() LIMIT ?"
# Up to ?4 entries of key ?1 that come before (?2, ?3), newest first.
TAGGED = """
SELECT tags.created_at, tags.job_id, failed, tenant, workflow, ended_s, tags.id
FROM tags CROSS JOIN rows ON rows.id = tags.id
WHERE key = ?1 AND (tags.created_at, tags.job_id) < (?2, ?3)
ORDER BY tags.created_at DESC, tags.job_id DESC LIMIT ?4
"""


class ShardSums(msgspec.Struct, frozen=True, array_like=True):
    # They cover the rows through this index.
    through: int
    by_name: dict[str, Sums]


def tag_key(tag: str, tenant: str | None) -> bytes:
    """Tags are hashed, since one may name a person and SQLite's log keeps earlier pages."""
    return hashlib.blake2b(msgspec.msgpack.encode((tag, tenant)), digest_size=16).digest()


def _tag_keys(row: Row) -> list[bytes]:
    if row.is_lost:
        return [_LOST_KEY, *map(bytes.fromhex, row.tags)]
    # The second is for an operator who lists every tenant's jobs.
    return [tag_key(tag, tenant) for tag in row.tags for tenant in (row.tenant, None)]


def add_tags(database: Database, rows: Mapping[int, Row]) -> None:
    """Call this within the transaction that stores these rows, which are given by id."""
    entries: list[Any] = []
    for row_id, row in rows.items():
        for key in _tag_keys(row) if row.tags or row.is_lost else ():
            entries += (key, row.created_at, row.job_id, row_id)
    database.insert("tags", 4, entries)


def add_sums(database: Database, rows: Mapping[int, Row], sign: int = 1) -> None:
    """As `add_tags`, but only once for each row."""
    for shard, ids in groupby(rows, lambda row_id: row_id >> INDEX_BITS):
        if groups := aggregate(map(rows.__getitem__, ids)):
            amounts = as_json([(*group, sums) for group, sums in groups.items()])
            database.execute(_ADD_SUMS, shard, amounts, sign)


def expire(database: Database, expired: Mapping[int, int]) -> None:
    """Call this while each shard's last expired row is still in the catalog."""
    for (shard, index), ticks in product(expired.items(), _BLOCK_TICKS):
        database.execute(_DROP_SUMS, shard, shard << INDEX_BITS | index, ticks)


def read_sums(
    database: Database, shard: int, first_tick: int, by: Dimension, tenant: str | None
) -> ShardSums:
    # Blocks of each size lead up to the first tick at which one of the next size begins.
    starts = [first_tick + -first_tick % ticks for ticks in _BLOCK_TICKS]
    blocks = as_json(list(zip(_BLOCK_TICKS, starts, [*starts[1:], NEVER], strict=True)))
    column = {"trial": "trial", "workflow": "workflow", "tenant": "tenant"}[by]
    ((through, found),) = database.query(_READ_SUMS.format(column), shard, blocks, tenant)
    by_name: dict[str, Sums] = {}
    for name, measure, total in msgspec.json.decode(found):
        by_name.setdefault(name, {})[measure] = total
    return ShardSums(through, by_name)
