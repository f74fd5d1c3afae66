"""Another process's wait for a job, held without a task until something happens to the job.

Nearly every wait ends with a job that has just ended, which is then sent as it is stored. Any other
turn of events is left to the usual read.
"""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from msgspec.structs import replace

from keelhaul.gateway.serving.front import COMMIT_NEWS_S, Front
from keelhaul.gateway.serving.local_jobs import Waiters
from keelhaul.jobs.problem import Problem
from keelhaul.jobs.view import Rendered
from keelhaul.peers.requests import Read

UsualRead = Callable[[Read], Coroutine[Any, Any, Rendered]]
# A read that has waited must still say so.
_LEAST_WAIT_S = 1e-6


class ParkedWait(asyncio.Future[Rendered]):
    __slots__ = ("_front", "_read", "_signals", "_timer", "_until", "_usual", "_usual_task")

    def __init__(self, front: Front, read: Read, usual: UsualRead) -> None:
        super().__init__()
        self._front, self._read, self._usual = front, read, usual
        self._until = self.get_loop().time() + read.wait_s
        self._usual_task: asyncio.Task[None] | None = None

    @classmethod
    def of(cls, front: Front, read: Read, usual: UsualRead) -> "ParkedWait | None":
        """None if the read has nothing to wait for."""
        if (signals := front.awaited(read)) is not None:
            most_s = read.wait_s
        elif (signals := front.awaited_acceptance(read)) is not None:
            most_s = COMMIT_NEWS_S
        else:
            return None
        (wait := cls(front, read, usual))._park(signals, most_s)
        return wait

    def cancel(self, msg: object = None) -> bool:
        self._unpark()
        if self._usual_task is not None:
            self._usual_task.cancel()
        return super().cancel(msg)

    def _park(self, signals: Waiters, most_s: float) -> None:
        self._signals = signals
        self._timer: asyncio.Handle = self.get_loop().call_later(most_s, self._look)
        signals.add(self._read.key_hash, self._wake)

    def _unpark(self) -> None:
        self._timer.cancel()
        self._signals.discard(self._read.key_hash, self._wake)

    def _wake(self) -> None:
        """Not at once, since an error in the midst of replication would stop the node."""
        self._timer.cancel()
        self._timer = self.get_loop().call_soon(self._look)

    def _look(self) -> None:
        self._unpark()
        read, left_s = self._read, self._until - self.get_loop().time()
        if (packed := self._front.just_ended(read)) is not None:
            self.set_result(packed)
        elif left_s > 0 and not self._front.closing and (signals := self._front.awaited(read)):
            self._park(signals, left_s)
        else:
            rest = replace(read, wait_s=max(left_s, _LEAST_WAIT_S))
            self._usual_task = self.get_loop().create_task(self._read_as_usual(rest))

    async def _read_as_usual(self, read: Read) -> None:
        try:
            self.set_result(await self._usual(read))
        except Problem as problem:
            self.set_exception(problem.with_traceback(None))
