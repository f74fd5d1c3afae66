"""Finds the deadline of a session that its home's log lacks, in its latest jobs.

It may have begun before `finalize`, or its first report may have been lost.
"""

import asyncio
import time
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from keelhaul.gateway.traffic import Traced
from keelhaul.jobs.problem import Problem
from keelhaul.leader.sessions import AFTER_DEADLINE_S, IDLE_S, Standing

PATIENCE_S = 1.0
# Each search lists jobs in every partition, and for a while every new session wants one. So a
# process makes only this many in this time, or they would overload a cluster after a fail-over.
_MOST_SEARCHES, _PERIOD_S = 100, 20.0


class SessionRecall:
    def __init__(self, latest_calls: Callable[[str, str], Awaitable[list[Traced]]]) -> None:
        """`latest_calls` gives a few of a tenant's session, newest first."""
        self._latest_calls = latest_calls
        self._searched_at = deque[float](maxlen=_MOST_SEARCHES)

    async def restore(self, tenant: str, name: str, standing: Standing) -> Standing:
        now, searched_at = time.monotonic(), self._searched_at
        if len(searched_at) < _MOST_SEARCHES or now - searched_at[0] > _PERIOD_S:
            searched_at.append(now)
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(PATIENCE_S):
                    calls = await self._latest_calls(tenant, name)
                return resumed(standing, calls, time.time())
        return standing


def resumed(standing: Standing, calls: Sequence[Traced], now: float) -> Standing:
    """The oldest call that still binds decides, since a later one may have missed its session."""
    next_at = now
    for call in calls:
        job = call.trace
        is_idle = (
            job.outcome != "running" and next_at - job.created_at - (job.duration_s or 0) > IDLE_S
        )
        if call.session is None or is_idle:
            break
        deadline_s = call.session[1]
        elapsed_s = call.session_elapsed_s + max(now - job.created_at, 0.0)
        if elapsed_s > deadline_s + AFTER_DEADLINE_S:
            break
        standing = replace(standing, deadline_s=deadline_s, elapsed_s=elapsed_s, has_begun=True)
        next_at = job.created_at
    return standing
