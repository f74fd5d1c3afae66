"""A partition's way to the bucket. No thread that serves the disk ever waits for it."""

import asyncio
import logging
import math
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from keelhaul.config.schema import ArchiveSettings
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.cpu_queue import charge_caller
from keelhaul.jobs.problem import unavailable
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.turns import metered, on_idle_thread
from keelhaul.storage.errors import BucketError, Changed, Missing

_log = logging.getLogger(__name__)
# Early enough that a request fails with this cause, and not with its general time-out.
READ_S = 4.0
_READS_AT_ONCE = 32
# A failure is logged again after this long without one.
_QUIET_S = 30.0
_TOO_BUSY = "This node could not read older jobs in time. It may be short of CPU."

_T = TypeVar("_T")


class BucketLink:
    def __init__(self, replica: ReplicaStatus) -> None:
        self.settings: ArchiveSettings | None = None
        # Why a read last failed, and when.
        self.read_failure = "", -math.inf
        self._bucket: Bucket | None = None
        self._replica = replica
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)
        # After a failure only one read goes at a time, whether or not the bucket is to blame.
        self._reads, self._shedding_until, self._is_to_blame = 0, 0.0, False

    def configure(self, settings: ArchiveSettings | None) -> None:
        if settings != self.settings:
            self.settings, self._bucket = settings, Bucket.of(settings) if settings else None

    @property
    def is_configured(self) -> bool:
        return self._bucket is not None

    async def call(self, work: Callable[[Bucket], _T]) -> _T:
        """On a thread of its own, which may read the archive's stubs."""
        if (bucket := self._bucket) is None:
            raise BucketError("this node's file has no [archive]")
        times_s = {
            s.number: max(s.ledger.removable_through_s, s.ledger.uploads.expired_s)
            for s in self._replica.shards
        }

        def run() -> _T:
            with reading(bucket, times_s):
                return work(bucket)

        return await asyncio.wrap_future(on_idle_thread(run))

    async def run(self, call: Callable[[], _T]) -> _T:
        """For a client's read. In an outage or an overload only one waits, as it holds room."""
        now = asyncio.get_running_loop().time
        if self._reads and now() < self._shedding_until:
            raise BucketError(self.read_failure[0]) if self._is_to_blame else unavailable(_TOO_BUSY)
        self._reads += 1
        costs_s: list[float] = []
        try:
            async with asyncio.timeout(READ_S), self._turns:
                result = await self.call(
                    lambda _: metered(partial(_despite_remaking, call), costs_s)
                )
            self._shedding_until = 0.0
            return result
        except TimeoutError:
            # The time may all have gone in waiting for this process's turns.
            if not (self._bucket and self._bucket.has_been_slow(READ_S)):
                self._shedding_until, self._is_to_blame = now() + 2 * READ_S, False
                raise unavailable(_TOO_BUSY) from None
            failure = BucketError("it does not answer in time")
        except BucketError as error:
            failure = error
        finally:
            self._reads -= 1
            charge_caller(sum(costs_s))
        if not isinstance(failure, Missing | Changed):
            self._shedding_until, self._is_to_blame = now() + 2 * READ_S, True
        if now() - self.read_failure[1] > _QUIET_S:
            _log.warning("cannot read the bucket", extra={"cause": str(failure)})
        self.read_failure = str(failure), now()
        raise failure


def _despite_remaking(read: Callable[[], _T]) -> _T:
    """A cached index may name parts that have been replaced. The read that fails forgets it."""
    failures = set()
    while True:
        try:
            return read()
        except (Missing, Changed) as failure:
            if failure.args in failures:
                raise
            failures.add(failure.args)
