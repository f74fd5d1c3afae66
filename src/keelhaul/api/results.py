"""Getting results out: the feed of ended jobs, reports and usage."""

import asyncio
import math
import time
from collections.abc import Mapping
from datetime import UTC, date, datetime, timedelta

import msgspec
from aiohttp import web
from msgspec import UNSET

from keelhaul.api import replies
from keelhaul.api.access import acting_for
from keelhaul.api.call import Call
from keelhaul.api.parsing import decode_query
from keelhaul.api.shapes import EndedQuery, Report, ReportQuery, UsagePage, UsageQuery
from keelhaul.jobs.problem import invalid

# How long a page looks for one tenant's jobs among the others', before it comes back empty.
_SEARCH_S = 2.0
# It ends the cursor of a page that has more after it.
_BEHIND = "~"


def waits_at_the_end(query: Mapping[str, str]) -> bool:
    """Whether a request for the feed should be cheap. Readers that catch up send `wait` too."""
    cursor = query.get("cursor", "")
    return "wait" in query and cursor != "" and not cursor.endswith(_BEHIND)


async def ended(call: Call) -> web.Response:
    query, now = decode_query(call.http.query, EndedQuery), asyncio.get_running_loop().time
    tenant, began = acting_for(call.tenant, query.tenant or None), now()
    cursor, wait_s = query.cursor.removesuffix(_BEHIND), call.wait_left_s(query.wait)
    if query.wait:
        call.need_room_to_wait()
    waits = call.shared.feed_waits
    quiet, at_end_since = waits.quiet_of(tenant), math.inf
    with call.waiting() if query.wait else call.until_hang_up():
        while True:
            looked_at = now()
            jobs, cursor, is_at_end = await call.service.ended(tenant, cursor, query.limit)
            left_s = began + max(wait_s, 0 if is_at_end else _SEARCH_S) - now()
            if jobs or left_s <= 0:
                break
            if is_at_end:
                at_end_since = min(at_end_since, now())
                await waits.pause(quiet, at_end_since, looked_at, began + wait_s)
            else:
                await asyncio.sleep(0)
            if now() < began + wait_s:
                await call.pace_next_look("feed waits")
    await call.confirm_key()
    shown = [msgspec.Raw(call.shown(job).json) for job in jobs]
    cursor += "" if is_at_end else _BEHIND
    return replies.json({"jobs": shown, "cursor": cursor, "more": not is_at_end})


async def report(call: Call) -> web.Response:
    query = decode_query(call.http.query, ReportQuery)
    tenant = acting_for(call.tenant, query.tenant or None)
    now = time.time()
    until_s = -math.inf if query.created_before is UNSET else now - query.created_before
    since_s = query.since_s + max(until_s, 0.0)
    if query.created_since is not UNSET:
        since_s = now - query.created_since
    with call.until_hang_up():
        return replies.json(Report(await call.service.report(tenant, query.by, since_s, until_s)))


async def usage(call: Call) -> web.Response:
    query = decode_query(call.http.query, UsageQuery)
    tenant = acting_for(call.tenant, query.tenant or None)
    first_day = query.first_day or (datetime.now(UTC) - timedelta(seconds=query.since_s)).date()
    days = first_day, query.last_day or date.max
    if first_day > days[1]:
        raise invalid(f"`last_day` is before `first_day`, {first_day}. Name an earlier first day.")
    with call.until_hang_up():
        rows = await call.service.usage(tenant, *days, is_for_tenant=call.tenant is not None)
    return replies.json(UsagePage(rows))
