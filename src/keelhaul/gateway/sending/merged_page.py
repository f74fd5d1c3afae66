"""A page of the whole cluster's jobs, newest first, from its partitions' pages."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from itertools import chain

from msgspec.structs import replace

from keelhaul.eventloop.request_context import PATIENCE_S, RELAY_S
from keelhaul.gateway.serving.listing import MANY_OTHERS, newest, position
from keelhaul.gateway.serving.read_barrier import all_of
from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.view import JobSummary
from keelhaul.peers.requests import ListJobs

# In standard deviations of a partition's share of a page, where jobs are spread by their hashes.
_SPARE = 3


async def merged_page(
    query: ListJobs,
    partitions: int,
    page_of: Callable[[int, ListJobs], Awaitable[list[JobSummary]]],
) -> list[JobSummary]:
    """Each partition gives a little over its share, and the rest only if the page may need it."""
    until = asyncio.get_running_loop().time() + PATIENCE_S + RELAY_S
    even = query.limit / partitions
    share = min(math.ceil(even + _SPARE * math.sqrt(even)) + 1, query.limit)
    pages = await all_of([page_of(n, replace(query, limit=share)) for n in range(partitions)])
    jobs = newest(chain.from_iterable(pages), query.limit)
    rests = [
        page_of(number, replace(query, before=position(page[-1]), limit=room))
        for number, page in enumerate(pages)
        if len(page) == share and (room := _room_after(page[-1], jobs, query.limit))
    ]
    if not rests:
        return jobs
    try:
        async with asyncio.timeout_at(until):
            return newest(chain(jobs, *await all_of(rests)), query.limit)
    except TimeoutError:
        raise unavailable(MANY_OTHERS) from None


def _room_after(last: JobSummary, jobs: list[JobSummary], limit: int) -> int:
    """How many jobs that are older than `last` could still be on the page."""
    return limit - sum([position(job) >= position(last) for job in jobs])
