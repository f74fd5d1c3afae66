"""Takes subscriptions to provisional text at the leader, and knows which chats still wait."""

import asyncio
import math
from collections import OrderedDict
from collections.abc import Callable

from keelhaul.leader.job import JobStage
from keelhaul.leader.leader import Leader
from keelhaul.peers.requests import Subscribe

# Somewhat longer than watchers take to renew their subscriptions.
_AWAITED_S = 4.0


class LeaderDrafts:
    def __init__(self, leader: Leader, pump: Callable[[], None]) -> None:
        self._leader = leader
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        # By job id, oldest first: when a chat last said that it waits for the job.
        self._awaited_at = OrderedDict[str, float]()
        self._term, self._began_at = 0, -math.inf

    def subscribe(self, request: Subscribe) -> None:
        now = self._now()
        while self._awaited_at and not self.is_awaited(next(iter(self._awaited_at))):
            self._awaited_at.popitem(last=False)
        for wanted in request.wanted:
            job = self._leader.jobs.get(wanted.key_hash)
            if (
                job is not None
                and job.stage is JobStage.ACCEPTED
                and job.record.job_id == wanted.job_id
                and wanted.tenant in (None, job.record.tenant)
            ):
                if wanted.awaits:
                    self._awaited_at[wanted.job_id] = now
                    self._awaited_at.move_to_end(wanted.job_id)
                self._leader.watch(job, wanted.subscriber)
        self._pump()

    def begin(self, term: int) -> None:
        if term != self._term:
            self._term, self._began_at = term, self._now()

    async def hear_watchers(self) -> None:
        """Return once every watcher has had time to subscribe in this term."""
        if (left_s := self._began_at + _AWAITED_S - self._now()) > 0:
            await asyncio.sleep(left_s)

    def is_awaited(self, job_id: str) -> bool:
        return self._now() - self._awaited_at.get(job_id, -math.inf) < _AWAITED_S
