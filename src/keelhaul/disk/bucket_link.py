"""A partition's way to the bucket. No thread that serves the disk ever waits for it."""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import TypeVar

from keelhaul.config.schema import ArchiveSettings
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.eventloop.threads import on_own_thread
from keelhaul.storage.archive.stub import reading
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import BucketError

_log = logging.getLogger(__name__)
# Early enough that a request fails with this cause, and not with its general time-out.
READ_S = 4.0
_READS_AT_ONCE = 32
_PROBE_S = 1.0

_T = TypeVar("_T")


class BucketLink:
    def __init__(self, replica: ReplicaStatus) -> None:
        self.settings: ArchiveSettings | None = None
        # Why a read last failed, and when.
        self.read_failure = "", -math.inf
        self._bucket: Bucket | None = None
        self._replica = replica
        self._turns = asyncio.Semaphore(_READS_AT_ONCE)
        self._is_silent = False

    def configure(self, settings: ArchiveSettings | None) -> None:
        if settings != self.settings:
            self.settings, self._bucket = settings, Bucket.of(settings) if settings else None

    async def call(self, work: Callable[[Bucket], _T]) -> _T:
        """On a thread of its own, which may read the archive's stubs."""
        if (bucket := self._bucket) is None:
            raise BucketError("this node's file has no [archive]")
        times_s = {s.number: s.ledger.expired_through_s for s in self._replica.shards}

        def run() -> _T:
            with reading(bucket, times_s):
                return work(bucket)

        return await asyncio.wrap_future(on_own_thread(run))

    async def run(self, call: Callable[[], _T]) -> _T:
        """For a client's read. It holds room that others need, so in a silence it fails at once."""
        try:
            async with asyncio.timeout(READ_S), self._turns:
                if self._is_silent:
                    raise TimeoutError
                return await self.call(lambda _: call())
        except TimeoutError:
            self._is_silent, failure = True, BucketError("it does not answer in time")
        except BucketError as error:
            failure = error
        if self.read_failure[0] != str(failure):
            _log.warning("cannot read the bucket", extra={"cause": str(failure)})
        self.read_failure = str(failure), asyncio.get_running_loop().time()
        raise failure

    async def watch(self) -> None:
        """Ends a silence, until cancelled. A refusal is an answer too, and holds no read up."""
        while True:
            await asyncio.sleep(_PROBE_S)
            try:
                if self._is_silent:
                    async with asyncio.timeout(READ_S):
                        await self.call(lambda bucket: bucket.get("probe"))
            except TimeoutError:
                continue
            except (BucketError, OSError):
                pass
            self._is_silent = False
