"""The archive as the event loop uses it: every call runs on a thread."""

import asyncio
import logging
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import ParamSpec, TypeVar

from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.row import Row
from keelhaul.replication.messages import Page
from keelhaul.replication.replica import Replica
from keelhaul.storage.archive import Archive
from keelhaul.storage.errors import Damaged

_log = logging.getLogger(__name__)
_STORE_EVERY_S = 1.0
_PAGE_BYTES = 2 << 20

_P = ParamSpec("_P")
_T = TypeVar("_T")


class Archiver:
    def __init__(self, archive: Archive, replica: Replica, pump: Callable[[], None]) -> None:
        self.archive = archive
        self.damaged = False
        self.failure = ""
        self._replica = replica
        self._pump = pump
        self._writer = ThreadPoolExecutor(1, "archive")
        self._readers = ThreadPoolExecutor(2, "archive-reader")
        self._pager = ThreadPoolExecutor(1, "archive-pager")

    async def run(self) -> None:
        """Move ended jobs to the archive and expired ones out of it, until cancelled."""
        while True:
            await asyncio.sleep(_STORE_EVERY_S)
            if batches := self._replica.unarchived():
                await self._store(batches)
            expiries = [(s.number, s.ledger.expired_through_s) for s in self._replica.shards]
            await self._write(self._expire, expiries)

    async def read(self, call: Callable[_P, _T], *args: _P.args, **kwargs: _P.kwargs) -> _T:
        try:
            return await asyncio.wrap_future(self._readers.submit(call, *args, **kwargs))
        except (OSError, Damaged) as error:
            self._note(error)
            raise unavailable("This node cannot read its disk.") from error

    async def read_page(self, shard: int, after: int) -> Page | None:
        loop = asyncio.get_running_loop()
        try:
            page = await loop.run_in_executor(
                self._pager, self.archive.page, shard, after, _PAGE_BYTES
            )
        except (OSError, Damaged) as error:
            self._note(error)
            return None
        return Page(shard, after, page[1], page[0])

    async def store_page(self, page: Page) -> None:
        while not await self._store([(page.shard, page.rows, page.through)]):
            await asyncio.sleep(_STORE_EVERY_S)

    async def close(self) -> None:
        for executor in self._readers, self._pager, self._writer:
            await asyncio.to_thread(executor.shutdown)
        await asyncio.to_thread(self.archive.close)

    async def _store(self, batches: list[tuple[int, list[Row], int]]) -> bool:
        if stored := await self._write(self.archive.store, batches):
            self.failure = ""
            for shard, _, through in batches:
                self._replica.archived(shard, through)
            self._pump()
        return stored

    async def _write(self, call: Callable[[_T], None], argument: _T) -> bool:
        try:
            await asyncio.get_running_loop().run_in_executor(self._writer, call, argument)
        except (OSError, Damaged) as error:
            self._note(error)
            self.failure = f"The archive cannot be written: {error}."
            return False
        return True

    def _expire(self, expiries: list[tuple[int, float]]) -> None:
        for shard, through_s in expiries:
            if through_s >= 0:
                self.archive.expire(shard, through_s)

    def _note(self, error: Exception) -> None:
        if not (self.damaged or self.failure):
            _log.error("the archive failed", extra={"cause": str(error)})
        self.damaged |= isinstance(error, Damaged)
