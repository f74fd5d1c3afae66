"""Lists and sums from a catalog, for the rows that have yet to be converted."""

import math
from collections.abc import Mapping
from typing import Any

import msgspec

from keelhaul.jobs.aggregates import Dimension, Group, Sums, aggregate
from keelhaul.storage.archive.index import as_json, tag_hash
from keelhaul.storage.old_formats.catalog import Catalog

# One call passes over about this many rows at most, in a few milliseconds.
SCANNED_A_CALL = 32_768
NEVER = 10**15
# The catalog has sums for blocks of each of these many ticks.
_BLOCK_TICKS = (1, 8, 64, 512, 4096)
# Its indexes have the period in which a job was created, and not the time.
_PERIOD_S = 8
_PERIOD = f"CAST(created_at / {_PERIOD_S} AS INTEGER)"
_LISTED = "rows.created_at, rows.job_id, failed, tenant, workflow, slot, ended_s, rows.id"

Bound = tuple[float, str]


def listed(
    catalog: Catalog, filters: Mapping[str, Any], before: Bound, limit: int
) -> tuple[list[Any], Bound | None]:
    """The columns of jobs, newest first, and where the next call goes on. Some may have expired."""
    tenant, failed, workflow = filters["tenant"], filters["failed"], filters["workflow"]
    if filters["tag"] is not None:
        sql = f"""
        SELECT {_LISTED} FROM tags CROSS JOIN rows ON rows.id = tags.id
        WHERE key = ?1 AND (tags.created_at, tags.job_id) < (?2, ?3)
        ORDER BY tags.created_at DESC, tags.job_id DESC LIMIT ?4
        """
        found = catalog.query(sql, tag_hash(filters["tag"], tenant), *before, limit)
        jobs = [job for job in found if failed in (None, job[2]) and workflow in (None, job[4])]
        return jobs, found[-1][:2] if len(found) == limit else None
    jobs, bounds = [], []
    for outcome in [False, True] if failed is None else [failed]:
        source = f"""
        rows INDEXED BY {"by_time WHERE" if tenant is None else "by_tenant WHERE tenant = ?1 AND"}
        failed = {outcome:d} AND {_PERIOD}
        """
        start = f"CAST(?2 / {_PERIOD_S} AS INTEGER)"
        sql = f"SELECT {_PERIOD} FROM {source} < {start} ORDER BY 1 DESC LIMIT 1 OFFSET ?3"
        ((end,),) = catalog.query(sql, tenant, before[0], SCANNED_A_CALL) or [(-math.inf,)]
        sql = f"""
        SELECT {_LISTED} FROM {source} BETWEEN ?4 AND {start}
            AND (?5 IS NULL OR workflow = ?5) AND (created_at, job_id) < (?2, ?3)
        ORDER BY {_PERIOD} DESC, created_at DESC, job_id DESC LIMIT ?6
        """
        jobs += (found := catalog.query(sql, tenant, *before, end, workflow, limit))
        if len(found) == limit:
            bounds.append(found[-1][:2])
        elif end > -math.inf:
            bounds.append((float(end * _PERIOD_S), ""))
    return jobs, max(bounds, default=None)


def totals(
    catalog: Catalog, shard: int, first_tick: int, by: Dimension, tenant: str | None
) -> list[tuple[str, str, float]]:
    """Each name and measure, with its sum from that tick on."""
    # Blocks of each size lead up to the first tick at which one of the next size begins.
    starts = [first_tick + -first_tick % ticks for ticks in _BLOCK_TICKS]
    blocks = as_json(list(zip(_BLOCK_TICKS, starts, [*starts[1:], NEVER], strict=True)))
    column = {"trial": "trial", "workflow": "workflow", "tenant": "tenant"}[by]
    sql = f"""
    SELECT json_group_array(json_array(name, measure, total)) FROM (
        SELECT {column} AS name, measure, sum(amount) AS total FROM json_each(?2) CROSS JOIN sums
            ON shard = ?1 AND ticks = value ->> 0 AND start >= value ->> 1 AND start < value ->> 2
        WHERE ?3 IS NULL OR tenant = ?3 GROUP BY 1, 2
    )
    """
    ((found,),) = catalog.query(sql, shard, blocks, tenant)
    return msgspec.json.decode(found, type=list[tuple[str, str, float]])


def sums_between(catalog: Catalog, shard: int, first_tick: int, stop: int) -> dict[Group, Sums]:
    sql = """
    SELECT json_group_array(json_array(start, tenant, workflow, trial, measure, amount)) FROM sums
    WHERE shard = ? AND ticks = 1 AND start >= ? AND start < ?
    """
    groups, ((found,),) = aggregate(()), catalog.query(sql, shard, first_tick, stop)
    for tick, tenant, workflow, trial, measure, amount in msgspec.json.decode(found):
        groups[tick, tenant, workflow, trial][measure] = amount
    return groups
