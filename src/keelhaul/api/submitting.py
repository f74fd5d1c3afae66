"""Submitting a job so that a try which was given up, however late it arrives, creates nothing.

Each try names its key's last deletion. Only the caller may move on to a newer name, since only it
knows that the request is new.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable
from contextlib import asynccontextmanager

from keelhaul.api.call import Call
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.jobs.problem import FIND_ONLY, Problem, outcome_unknown
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.view import Rendered

# For all the rounds of one request. The rest of 10 s is slack for a busy process.
_ROUNDS_S = 9.0


@asynccontextmanager
async def all_rounds(taken_s: float = 0.0) -> AsyncIterator[None]:
    """One time limit for a change that may have waited, and may be sent more than once."""
    try:
        async with asyncio.timeout(_ROUNDS_S - taken_s):
            yield
    except TimeoutError:
        raise outcome_unknown() from None


def submit_job(
    call: Call, request: JobRequest, key: str | None, follows: int = 0
) -> Awaitable[tuple[Rendered, bool]]:
    """The job, and whether this call created it."""
    context = RequestContext(_ROUNDS_S - call.taken_s, call.tenant)
    return call.service.submit(request, key, follows, context)


async def find(call: Call, request: JobRequest, key: str) -> Rendered | None:
    """The key's job, which must have this request. It creates none."""
    try:
        return (await submit_job(call, request, key, FIND_ONLY))[0]
    except Problem as problem:
        # Both say that no job has the key.
        if problem.code in ("key_ended", "busy", "quota_exceeded"):
            return None
        raise
