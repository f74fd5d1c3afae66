"""The catalog's index of tags, and its sums for reports."""

import hashlib
from collections.abc import Mapping
from itertools import groupby
from typing import Any

import msgspec

from keelhaul.jobs.aggregates import TICK_S, Dimension, Sums, aggregate
from keelhaul.jobs.row import Row
from keelhaul.storage.archive.catalog import INDEX_BITS, as_json
from keelhaul.storage.archive.database import Database

# Sums are kept for single ticks and for blocks of this many, so that a day is 200 of them.
_BLOCK_TICKS = 64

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
    g.value ->> 1, g.value ->> 2, g.value ->> 3, m.key, m.value
FROM json_each(?2) AS g, json_each(g.value, '$[4]') AS m,
    (SELECT 1 AS ticks UNION ALL SELECT {_BLOCK_TICKS})
WHERE true ON CONFLICT DO UPDATE SET amount = amount + excluded.amount
"""
# Takes a shard and the id of its last expired row.
_DROP_SUMS = f"""
DELETE FROM sums WHERE shard = ?1 AND ticks IN (1, {_BLOCK_TICKS})
    AND start < (SELECT ended_s / {TICK_S} - {_BLOCK_TICKS} FROM rows WHERE id = ?2)
"""
# The shard's archived index, and its sums from tick ?2 on. ?3 starts the first whole block.
_READ_SUMS = f"""
SELECT coalesce((SELECT archived FROM shards WHERE shard = ?1), 0),
    json_group_array(json_array(name, measure, total))
FROM (
    SELECT {{}} AS name, measure, sum(amount) AS total FROM (
        SELECT * FROM sums WHERE shard = ?1 AND ticks = 1 AND start >= ?2 AND start < ?3
        UNION ALL SELECT * FROM sums WHERE shard = ?1 AND ticks = {_BLOCK_TICKS} AND start >= ?3
    ) WHERE ?4 IS NULL OR tenant = ?4 GROUP BY 1, 2
)
"""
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
    """Tags are stored hashed, since one may name a person and freed catalog pages are not
    erased.
    """
    return hashlib.blake2b(msgspec.msgpack.encode((tag, tenant)), digest_size=16).digest()


def add(database: Database, rows: Mapping[int, Row]) -> None:
    """Call this within the transaction that stores these rows, which are given by id."""
    entries: list[Any] = []
    for row_id, row in rows.items():
        for tag in row.tags:
            # The second is for an operator who lists every tenant's jobs.
            for tenant in row.tenant, None:
                entries += (tag_key(tag, tenant), row.created_at, row.job_id, row_id)
    database.insert("tags", 4, entries)
    for shard, ids in groupby(rows, lambda row_id: row_id >> INDEX_BITS):
        if groups := aggregate(map(rows.__getitem__, ids)):
            database.execute(_ADD_SUMS, shard, as_json([(*g, sums) for g, sums in groups.items()]))


def expire(database: Database, expired: Mapping[int, int]) -> None:
    """Call this while each shard's last expired row is still in the catalog."""
    for shard, index in expired.items():
        database.execute(_DROP_SUMS, shard, shard << INDEX_BITS | index)


def read_sums(
    database: Database, shard: int, first_tick: int, by: Dimension, tenant: str | None
) -> ShardSums:
    first_block = first_tick + -first_tick % _BLOCK_TICKS
    column = {"trial": "trial", "workflow": "workflow", "tenant": "tenant"}[by]
    ((through, found),) = database.query(
        _READ_SUMS.format(column), shard, first_tick, first_block, tenant
    )
    by_name: dict[str, Sums] = {}
    for name, measure, total in msgspec.json.decode(found):
        by_name.setdefault(name, {})[measure] = total
    return ShardSums(through, by_name)
