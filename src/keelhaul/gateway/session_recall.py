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

_PATIENCE_S = 1.0
# Each search lists jobs in every partition, and for a while every new session wants one. So a
# process makes only this many in this time, or they would overload a cluster after a fail-over.
_MOST_SEARCHES, _PERIOD_S = 100, 20.0

_Calls = Callable[[str, str], Awaitable[list[Traced]]]


class SessionRecall:
    def __init__(self, latest_calls: _Calls, call_by_id: _Calls) -> None:
        """Both take a tenant. `latest_calls` gives a few of a session's, newest first."""
        self._latest_calls, self._call_by_id = latest_calls, call_by_id
        self._searched_at = deque[float](maxlen=_MOST_SEARCHES)

    async def restore(self, tenant: str, name: str, standing: Standing) -> Standing:
        now, searched_at = time.monotonic(), self._searched_at
        if len(searched_at) < _MOST_SEARCHES or now - searched_at[0] > _PERIOD_S:
            searched_at.append(now)
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    calls = await self._latest_calls(tenant, name)
                return resumed(standing, calls, time.time())
        return standing

    async def restore_from(
        self, job_id: str, tenant: str, name: str, standing: Standing, within_s: float
    ) -> Standing | None:
        """None unless that job has a deadline of the session's which still binds."""
        with suppress(Problem, TimeoutError):
            async with asyncio.timeout(within_s):
                calls = await self._call_by_id(tenant, job_id)
            # A repeat may name another session than its first try did.
            own = [call for call in calls if call.session and call.session[0] == name]
            if (found := resumed(replace(standing, has_begun=False), own, time.time())).has_begun:
                # A home that saw the first try come has timed it with no wall clock.
                is_timed = standing.has_begun or standing.is_contended
                return replace(found, elapsed_s=standing.elapsed_s) if is_timed else found
        return None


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
