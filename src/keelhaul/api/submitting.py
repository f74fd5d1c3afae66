"""Submitting a job so that a try which was given up, however late it arrives, creates nothing.

Each try names its key's last deletion. A caller that sends that name also renews it. For any
other, the process that holds its connection does, and only while the caller still waits.
"""

import asyncio
import re
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from keelhaul.api.call import Call, is_proxy_in_doubt
from keelhaul.jobs.problem import Problem, deletion_in, outcome_unknown
from keelhaul.jobs.request import JobRequest
from keelhaul.jobs.view import Rendered

# For all the rounds of one request. The rest of 10 s is slack for a busy process.
_ROUNDS_S = 9.0
_DELETION_NAME = re.compile("[0-9]{1,15}")
# No deletion has this name, so a try that gives it can only find a job.
_FIND_ONLY = -1


@asynccontextmanager
async def all_rounds(taken_s: float = 0.0) -> AsyncIterator[None]:
    """One time limit for a change that may have waited, and may be sent more than once."""
    try:
        async with asyncio.timeout(_ROUNDS_S - taken_s):
            yield
    except TimeoutError:
        raise outcome_unknown() from None


async def submit_keyed(
    call: Call, request: JobRequest, key: str, *, is_in_doubt: bool = False
) -> tuple[Rendered, bool]:
    """The job of the caller's own key, and whether this call created it."""
    named = call.http.headers.get("Keelhaul-Follows")
    if named is not None and not _DELETION_NAME.fullmatch(named):
        detail = "Keelhaul-Follows must be 0, or the number that a `key_ended` reply gave."
        raise Problem(400, "invalid_request", detail)
    # After a try in doubt, the job that was deleted may be this request's own.
    may_renew = named is None and not is_in_doubt and not is_proxy_in_doubt(call.http)
    follows = int(named or 0)
    while True:
        try:
            return await call.service.submit(request, key, follows)
        except Problem as problem:
            if not may_renew or problem.code != "key_ended":
                raise
            follows = deletion_in(problem.detail)
        call.need_caller()


async def find(call: Call, request: JobRequest, key: str) -> Rendered | None:
    """The key's job, which must have this request. It creates none."""
    try:
        return (await call.service.submit(request, key, _FIND_ONLY))[0]
    except Problem as problem:
        # Both say that no job has the key.
        if problem.code in ("key_ended", "busy"):
            return None
        raise
