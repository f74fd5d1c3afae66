"""Getting results out: the feed of ended jobs, and reports."""

import asyncio

import msgspec
from aiohttp import web

from keelhaul.api import replies
from keelhaul.api.access import acting_for
from keelhaul.api.call import Call, Shared
from keelhaul.api.parsing import decode_query
from keelhaul.api.shapes import EndedQuery, Report, ReportQuery

_POLL_S = 0.25
# A crowd of waiting readers polls less often, within the 5 s in which the feed must give a job.
_POLLS_PER_S, _SLOWEST_POLL_S = 1000, 3.0
# How long a page looks for one tenant's jobs among the others', before it comes back empty.
_SEARCH_S = 2.0


async def ended(call: Call) -> web.Response:
    query, now = decode_query(call.http.query, EndedQuery), asyncio.get_running_loop().time
    tenant, cursor, began = acting_for(call.tenant, query.tenant or None), query.cursor, now()
    wait_s = call.wait_left_s(query.wait)
    if query.wait:
        call.need_room_to_wait()
    with call.waiting() if query.wait else call.until_hang_up():
        while True:
            jobs, cursor, is_at_end = await call.service.ended(tenant, cursor, query.limit)
            left_s = began + max(wait_s, 0 if is_at_end else _SEARCH_S) - now()
            if jobs or left_s <= 0:
                break
            await _pause(call.shared, left_s if is_at_end else 0)
    call.check_key()
    shown = [msgspec.Raw(call.shown(job).json) for job in jobs]
    return replies.json({"jobs": shown, "cursor": cursor, "more": not is_at_end})


async def _pause(shared: Shared, most_s: float) -> None:
    shared.idle_feed_readers += 1
    try:
        crowded_s = min(shared.idle_feed_readers / _POLLS_PER_S, _SLOWEST_POLL_S)
        await asyncio.sleep(min(max(_POLL_S, crowded_s), most_s))
    finally:
        shared.idle_feed_readers -= 1


async def report(call: Call) -> web.Response:
    query = decode_query(call.http.query, ReportQuery)
    tenant = acting_for(call.tenant, query.tenant or None)
    with call.until_hang_up():
        return replies.json(Report(await call.service.report(tenant, query.by, query.since_s)))
