"""Lets new jobs through to their leaders no faster than those take them in.

A leader reads all that has arrived in one turn of its loop. If every process sent it a flood as it
came, each turn would be longer than the last, and its first refusals would come too late for the
doors to learn from. So a process has only a window of submissions that the leader may not have
read yet. A read index shows that it has, and unlike a commit does not wait for a slow disk.
"""

import math
import time
from collections import defaultdict, deque
from collections.abc import Awaitable, Callable, Hashable
from typing import TypeVar

from keelhaul.admission.controller import FEWEST_OFFERS_WANTED
from keelhaul.admission.door import Door
from keelhaul.admission.fair_share import FairShare
from keelhaul.admission.load import AIM_S
from keelhaul.admission.refusal import BACKED_UP, Refusal
from keelhaul.eventloop.lately import Lately
from keelhaul.jobs.problem import Problem, busy, invalid
from keelhaul.jobs.request import BOOKKEEPING_TAG, DEFAULT_TENANT, JobRequest

_T = TypeVar("_T")

_WINDOW, _WIDEST_WINDOW = 64, 1024
# A window is renewed once a round. Where the network makes rounds longer than this, it is wider.
_NEAR_ROUND_S = 0.02
# The quickest round in this long shows the distance. One in a flood would show the leader's load.
_ROUND_KEPT_S = 60.0
# A job is refused once it has waited for both. A fail-over takes long but is only one round.
_MOST_ROUNDS, _MOST_WAIT_S = 8, 1.5
# In a process whose turns are this long, a commit takes seconds, and one that is not answered in
# time leaves its caller in doubt. So few jobs are sent, and only those that have this long left.
_STARVED_S, _STARVED_WINDOW, _STARVED_COMMIT_S = 0.1, 16, 4.5
# One that is merely full still commits many jobs a second, and a narrow window would only make them
# queue. So it may also have as many out as were promptly accepted in this long.
_PACE_S = 2.0
# A late process is starved too once a job has gone unanswered for this long.
_SLOW_COMMIT_S = 1.0
# This allows for turns that go on growing.
_TURNS_A_COMMIT = 15
# A round this slow shows that text may be queueing on the leader's links. A large job then needs
# this long for its answer, and one that was sent with less would leave its caller in doubt.
_SLOW_ROUND_S, _LARGE_COMMIT_S = 0.75, 6.0
_RETRY_S = 2.0
_BEGUN = "\0begun"


def sender_of(request: JobRequest) -> str:
    """Whose share a job takes. A flood of one sort must not get its tenant's others refused."""
    tenant = request.tenant or DEFAULT_TENANT
    if request.is_background:
        return tenant + (BOOKKEEPING_TAG if BOOKKEEPING_TAG in request.tags else "\0background")
    return tenant + _BEGUN if request.continues_a_session else tenant


class Intake:
    def __init__(self, turn_s: Callable[[], float] = float) -> None:
        """`turn_s` gives about how long a turn of this process's loop takes."""
        self._turn_s = turn_s
        self._door = Door()
        # By partition.
        self._windows = defaultdict[int, FairShare](lambda: FairShare(_WINDOW))
        # By partition: how long the quickest recent round took, and since when that is kept.
        self._quickest: dict[int, tuple[float, float]] = {}
        self._unanswered = FairShare(_STARVED_WINDOW)
        self._sent_at: dict[object, float] = {}
        self._accepted_at = deque[float](maxlen=_WIDEST_WINDOW)
        self._refused_at = -math.inf
        # The tenants whose begun sessions have had to wait for a starved process.
        self._held_up = Lately[str](_RETRY_S)
        self._now = time.monotonic

    async def submit(
        self,
        partition: int,
        tenant: str,
        send: Callable[[], Awaitable[_T]],
        is_taken: Callable[[], Awaitable[bool]],
        *,
        keyed: bool,
        likeness: Hashable = None,
        left_s: float = math.inf,
        refusal: Refusal | None = None,
        is_large: Callable[[], bool] = bool,
    ) -> _T:
        """`is_taken` says, after a read index, whether a job already has the submission's key."""
        refusal = refusal or self._refusal(tenant, likeness)
        if refusal is None and self._may_send(partition, tenant, left_s):
            return await self._send(partition, tenant, likeness, send)
        if refusal is not None and not keyed:
            raise _busy(refusal)
        await self._wait(partition, tenant, likeness, refusal, is_taken, left_s, is_large)
        return await self._send(partition, tenant, likeness, send)

    def is_calm(self, partition: int, tenant: str, likeness: Hashable) -> bool:
        """Whether such a job would be sent at once, whatever is known of its session."""
        door, window = self._door, self._windows[partition]
        is_wary = door.has_refused(tenant) or door.has_refused((tenant, likeness))
        return not is_wary and not self._is_starved() and window.fits(tenant, 1)

    def _may_send(self, partition: int, sender: str, left_s: float) -> bool:
        if not self._is_starved():
            return self._windows[partition].fits(sender, 1)
        while self._accepted_at and self._accepted_at[0] < self._now() - _PACE_S:
            self._accepted_at.popleft()
        self._unanswered.limit = max(_STARVED_WINDOW, len(self._accepted_at))
        has_time = left_s > max(_STARVED_COMMIT_S, _TURNS_A_COMMIT * self._turn_s())
        fits, tenant = has_time and self._unanswered.fits(sender, 1), sender.partition("\0")[0]
        if not sender.endswith(_BEGUN):
            return fits and tenant not in self._held_up.at(self._now())
        if not fits:
            self._held_up.note(self._now(), tenant)
        return fits

    def _is_starved(self) -> bool:
        if (turn_s := self._turn_s()) <= AIM_S:
            return False
        oldest = next(iter(self._sent_at.values()), math.inf)
        return turn_s > _STARVED_S or self._now() - oldest > _SLOW_COMMIT_S

    def _refusal(self, tenant: str, likeness: Hashable) -> Refusal | None:
        """A leader's refusal speaks for jobs like the one that it saw, and the window's for all."""
        now = self._now()
        return self._door.refusal(now, tenant) or self._door.refusal(now, (tenant, likeness))

    async def _wait(
        self,
        partition: int,
        tenant: str,
        likeness: Hashable,
        refusal: Refusal | None,
        is_taken: Callable[[], Awaitable[bool]],
        left_s: float,
        is_large: Callable[[], bool],
    ) -> None:
        """Return when the submission may go on. A repeat always may, since it must get its job."""
        began_at, rounds, window = self._now(), 0, self._windows[partition]
        asked_at = began_at
        while not await is_taken():
            width = self._width_after(partition, round_s := self._now() - asked_at)
            asked_at = self._now()
            if self._windows[partition] is window:
                self._windows[partition] = FairShare(width)
            window, rounds = self._windows[partition], rounds + 1
            # The door may have learned of a flood during the wait.
            if refusal is None and rounds > 1:
                refusal = self._refusal(tenant, likeness)
            if refusal is not None:
                raise _busy(refusal)
            waited_s = self._now() - began_at
            if round_s > _SLOW_ROUND_S and left_s - waited_s < _LARGE_COMMIT_S and is_large():
                raise _busy(Refusal(BACKED_UP, _RETRY_S))
            if self._may_send(partition, tenant, left_s - waited_s):
                return
            if waited_s > _MOST_WAIT_S and (rounds >= _MOST_ROUNDS or self._is_starved()):
                refusal = Refusal(BACKED_UP, _RETRY_S)
                self._door.refused(self._now(), tenant, _busy(refusal))
                raise _busy(refusal)

    def _width_after(self, partition: int, round_s: float) -> int:
        now = self._now()
        quickest_s, since = self._quickest.get(partition, (math.inf, now))
        if round_s < quickest_s or now - max(since, self._refused_at) > _ROUND_KEPT_S:
            self._quickest[partition] = quickest_s, _ = round_s, now
        return min(max(round(_WINDOW * quickest_s / _NEAR_ROUND_S), _WINDOW), _WIDEST_WINDOW)

    async def _send(
        self, partition: int, tenant: str, likeness: Hashable, send: Callable[[], Awaitable[_T]]
    ) -> _T:
        window, sent_at = self._windows[partition], self._now()
        window.add(tenant, 1)
        self._unanswered.add(tenant, 1)
        self._sent_at[send] = sent_at
        try:
            sent = await send()
        except Problem as problem:
            if problem.code == "busy":
                self._door.refused(self._now(), (tenant, likeness), problem)
                self._refused_at = self._now()
            raise
        finally:
            window.add(tenant, -1)
            self._unanswered.add(tenant, -1)
            del self._sent_at[send]
        # A commit takes at least a round, and shows the distance before any flood has begun.
        self._width_after(partition, self._now() - sent_at)
        if self._now() - sent_at < _PACE_S:
            self._accepted_at.append(self._now())
        self._door.admitted(tenant)
        self._door.admitted((tenant, likeness))
        return sent


def _busy(refusal: Refusal) -> Problem:
    if refusal.is_final:
        return invalid(refusal.cause)
    return busy(
        refusal.cause,
        refusal.retry_after_s,
        over_share=refusal.over_share,
        offers_wanted=FEWEST_OFFERS_WANTED,
    )
