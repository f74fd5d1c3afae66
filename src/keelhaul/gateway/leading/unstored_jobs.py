"""A leader deletes each job that was sent with `store: false`, just as a client would."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import islice

from keelhaul.consensus.shard import Shard
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.request_context import in_time
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.unstored import UnstoredJob
from keelhaul.peers.requests import Erase

_SWEEP_S = 1.0
# The deletions that share a commit, and the most that are tried in one sweep.
_AT_ONCE, _A_SWEEP = 256, 16_384


class UnstoredJobs:
    def __init__(self, replica: ReplicaStatus, erase: Callable[[Erase], Awaitable[object]]) -> None:
        self._replica, self._erase = replica, erase
        self._now = asyncio.get_running_loop().time
        self._sweep: asyncio.Task[None] | None = None
        self._next_at = 0.0

    def tick(self) -> None:
        now = self._now()
        if now < self._next_at or (self._sweep is not None and not self._sweep.done()):
            return
        self._next_at = now + _SWEEP_S
        due = [
            (shard, job)
            for shard in self._replica.shards
            if shard.ledger.unstored.jobs and self._replica.serves(shard.number)
            for job in islice(shard.ledger.unstored.due(shard.clock(now)), _A_SWEEP)
        ]
        self._sweep = asyncio.create_task(self._delete_all(due)) if due else None

    def close(self) -> None:
        self._next_at = float("inf")
        if self._sweep is not None:
            self._sweep.cancel()

    async def _delete_all(self, due: list[tuple[Shard, UnstoredJob]]) -> None:
        for start in range(0, len(due), _AT_ONCE):
            await asyncio.gather(*[self._delete(*each) for each in due[start : start + _AT_ONCE]])

    async def _delete(self, shard: Shard, job: UnstoredJob) -> None:
        """One that fails stays in the ledger, and so is tried again."""
        if shard.ledger.unstored.jobs.get(job.key_hash) is job:
            with suppress(Problem):
                async with in_time():
                    await self._erase(Erase(shard.number, job.key_hash, job.job_id))
