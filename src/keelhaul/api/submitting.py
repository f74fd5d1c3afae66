"""Submitting a job so that a try which was given up, however late it arrives, creates nothing.

Each try names its key's last deletion. Only the caller may move on to a newer name, since only it
knows that the request is new.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from keelhaul.api.call import Call
from keelhaul.api.shedding import likely_sender_of, may_shed, sender_of
from keelhaul.eventloop.request_context import RequestContext
from keelhaul.jobs.problem import FIND_ONLY, Problem, outcome_unknown
from keelhaul.jobs.request import DEFAULT_TENANT, JobRequest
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


async def job_body(call: Call) -> bytes:
    """The body of a request that starts a job, once it may be decoded. A flood gets `busy`."""
    body, shedding = await call.whole_body(), call.shared.shedding
    call.sender = likely_sender_of(call.tenant, body) if may_shed(call.http.headers) else None
    # Making sure takes two searches of the whole body, which matter only in a flood.
    if shedding.has_refused(call.sender):
        call.sender = sender_of(call.tenant, body)
    if not call.connection.was_let_through and (refusal := shedding.refusal(call.sender)):
        tenant, key = call.tenant or DEFAULT_TENANT, call.idempotency_key()
        # A repeat must get its job.
        if key is None or not await call.service.is_key_taken(tenant, key, _context(call)):
            call.service.note_turned_away(tenant, key)
            call.was_shed = True
            raise refusal
    try:
        return await call.in_its_turn(body)
    except Problem as problem:
        shedding.note(call.sender and sender_of(call.tenant, body), problem)
        raise


def _context(call: Call) -> RequestContext:
    return RequestContext(_ROUNDS_S - call.taken_s, call.tenant)


async def submit_job(
    call: Call, request: JobRequest, key: str | None, follows: int = 0
) -> tuple[Rendered, bool]:
    """The job, and whether this call created it."""
    if request.tenant != (call.tenant or DEFAULT_TENANT):
        call.sender = None
    try:
        submitted = await call.service.submit(request, key, follows, _context(call))
    except Problem as problem:
        call.shared.shedding.note(call.sender, problem)
        raise
    call.shared.shedding.note(call.sender, None)
    return submitted


async def claim_key(call: Call, request: JobRequest, key: str, job_id: str) -> bool:
    """Ties the key to a request that goes on with that job. False if the key has its own job."""
    return await call.service.claim_key(request, key, call.follows(), job_id, _context(call))


async def has_claimed(call: Call, request: JobRequest, key: str, job_id: str) -> bool:
    """Whether an earlier try of this request has tied the key to that job. It ties none."""
    try:
        return await call.service.claim_key(request, key, FIND_ONLY, job_id, _context(call))
    except Problem as problem:
        if problem.code == "key_ended":
            return False
        raise


async def find(call: Call, request: JobRequest, key: str) -> Rendered | None:
    """The key's job, which must have this request. It creates none."""
    try:
        return (await submit_job(call, request, key, FIND_ONLY))[0]
    except Problem as problem:
        # Both say that no job has the key.
        if problem.code in ("key_ended", "busy", "quota_exceeded"):
            return None
        raise
