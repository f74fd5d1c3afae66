"""Finds in a session's jobs what its home's log lacks.

It may have begun before `finalize`, a report may have been lost, or the log may have had no room.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress

from msgspec.structs import replace

from keelhaul.gateway.endings import Ending
from keelhaul.gateway.read_barrier import all_of
from keelhaul.gateway.traffic import Traced
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.sessions import MAX_CALLS
from keelhaul.leader.sessions import AFTER_DEADLINE_S, IDLE_S, KEPT_S, Standing

_PATIENCE_S = 1.0
# Half of a request's time.
_COUNTING_S = 3.0
_CALLS_RECALLED = 4
# Calls that join within this time begin their session together.
_TOGETHER_S = 1.0
# Two nodes' readings of a shard's clock differ by the delays of their messages.
_SLACK_S = 1.0
# Each search lists jobs in every partition, and for a while every new session wants one. So a
# process makes only this many in this time, or they would overload a cluster after a fail-over.
_MOST_SEARCHES, _PERIOD_S = 100, 20.0

_LatestIds = Callable[[str, str, int, float, float], Awaitable[list[str]]]
_CallById = Callable[[str, str], Awaitable[list[Traced]]]
_EndingOf = Callable[[str, str], Awaitable[Ending]]
_EndingsOfKey = Callable[[bytes], Awaitable[list[Ending]]]


class SessionRecall:
    def __init__(
        self,
        latest_ids: _LatestIds,
        call_by_id: _CallById,
        ending: _EndingOf,
        endings_of_key: _EndingsOfKey,
    ) -> None:
        """`latest_ids` takes a tenant, a session, the most to give, their greatest age, and the
        longest time since they ended. `endings_of_key` asks each partition that the key has had.
        """
        self._latest_ids, self._call_by_id, self._ending = latest_ids, call_by_id, ending
        self._endings_of_key = endings_of_key
        self._searched_at = deque[float](maxlen=_MOST_SEARCHES)

    async def without_refused(self, standing: Standing, asked_at: float) -> Standing:
        """Leaves out the unreported calls that have made no job, not even one that is gone.

        `asked_at` is from before the home was asked, on the loop's clock.
        """
        calls = standing.unreported
        key_hashes = [*{call.key_hash for call in calls if call.age_s > _TOGETHER_S} - {b""}]
        if not key_hashes:
            return standing
        endings = await all_of([self._endings_of_key(each) for each in key_hashes])
        slack_s = asyncio.get_running_loop().time() - asked_at + _SLACK_S
        unused_s = {
            key_hash: min([each.ago_s for each in found]) - slack_s
            for key_hash, found in zip(key_hashes, endings, strict=True)
        }
        rest = tuple([call for call in calls if unused_s.get(call.key_hash, 0.0) <= call.age_s])
        if rest == calls:
            return standing
        elapsed_s = max([call.age_s for call in rest], default=0.0)
        has_begun = standing.has_begun and bool(rest)
        return replace(
            standing,
            elapsed_s=min(elapsed_s, standing.elapsed_s),
            has_begun=has_begun,
            is_presumed=has_begun,
            unreported=rest,
        )

    async def restore(self, tenant: str, name: str, standing: Standing) -> Standing:
        async def search() -> Standing:
            job_ids = await self._latest_ids(tenant, name, _CALLS_RECALLED, KEPT_S, math.inf)
            calls = await all_of([self._call_by_id(tenant, each) for each in job_ids])
            return resumed(standing, [call for found in calls for call in found], time.time())

        if standing.needs_search:
            return await search()
        now, searched_at = time.monotonic(), self._searched_at
        if len(searched_at) < _MOST_SEARCHES or now - searched_at[0] > _PERIOD_S:
            searched_at.append(now)
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_PATIENCE_S):
                    return await search()
        return standing

    async def idle_s(self, tenant: str, name: str, standing: Standing) -> float:
        """Over `IDLE_S` only if each of its jobs is known to have ended that long ago."""

        async def least_idle_s(job_ids: Collection[str]) -> float:
            endings = await all_of([self._ending(tenant, each) for each in job_ids])
            outage_s = standing.outage_s or 0.0
            idle_s = [each.ago_s + (outage_s if each.precedes_outage else 0.0) for each in endings]
            return min(idle_s, default=math.inf)

        unread = {call.job_id for call in standing.unread}
        if (idle_s := await least_idle_s(unread)) <= IDLE_S:
            return idle_s
        key_hashes = {call.key_hash for call in standing.unreported}
        for endings in await all_of([self._endings_of_key(each) for each in key_hashes]):
            idle_s = min(idle_s, *[each.ago_s for each in endings])
        if idle_s <= IDLE_S:
            return idle_s
        # The home may lack a call that got 504 or lost its node, and the list lacks deleted ones.
        # Jobs that ended earlier change nothing, and may be in a bucket that is down.
        age_s = standing.elapsed_s + KEPT_S
        listed = await self._latest_ids(tenant, name, MAX_CALLS, age_s, IDLE_S)
        return min(idle_s, await least_idle_s({*listed} - unread))

    async def count_jobs(self, tenant: str, name: str, standing: Standing, asked_at: float) -> int:
        """If they cannot be listed, as when a bucket is down, each call is taken to have one."""
        age_s = standing.elapsed_s + asyncio.get_running_loop().time() - asked_at
        with suppress(Problem, TimeoutError):
            async with asyncio.timeout(_COUNTING_S):
                return len(await self._latest_ids(tenant, name, MAX_CALLS, age_s, math.inf))
        return MAX_CALLS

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
        is_idle = not call.is_running and next_at - job.created_at - call.duration_s > IDLE_S
        if call.session is None or is_idle:
            break
        deadline_s = call.session[1]
        elapsed_s = call.session_elapsed_s + max(now - job.created_at, 0.0)
        if elapsed_s > deadline_s + AFTER_DEADLINE_S:
            break
        standing = replace(standing, deadline_s=deadline_s, elapsed_s=elapsed_s, has_begun=True)
        next_at = job.created_at
    return standing
