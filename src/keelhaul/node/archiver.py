"""The archive as the event loop uses it: every call runs on a thread."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from typing import ParamSpec, TypeVar

from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.jobs.row import Row
from keelhaul.node.disk_thread import DiskThread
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
        self._writer = DiskThread("archive")
        # Two, so that no submission waits behind a listing or a peer's catch-up.
        self._finder = DiskThread("archive-finder")
        self._scanner = DiskThread("archive-scanner")

    async def run(self) -> None:
        """Move ended jobs to the archive and expired ones out of it, until cancelled."""
        while True:
            await asyncio.sleep(_STORE_EVERY_S)
            if batches := self._replica.unarchived():
                await self._store(batches)
            expiries = [(s.number, s.ledger.expired_through_s) for s in self._replica.shards]
            await self._write(self._expire, expiries)

    async def find(self, slot: bytes) -> Row | None:
        return await self._read(self._finder, partial(self.archive.find, slot))

    async def scan(self, call: Callable[_P, _T], *args: _P.args, **kwargs: _P.kwargs) -> _T:
        return await self._read(self._scanner, partial(call, *args, **kwargs))

    async def read_page(self, shard: int, after: int) -> Page | None:
        try:
            rows, through = await self.scan(self.archive.page, shard, after, _PAGE_BYTES)
        except Problem:
            return None
        return Page(shard, after, through, rows)

    async def store_page(self, page: Page) -> None:
        while not await self._store([(page.shard, page.rows, page.through)]):
            await asyncio.sleep(_STORE_EVERY_S)

    async def close(self) -> None:
        for thread in self._finder, self._scanner, self._writer:
            await thread.close()
        await asyncio.to_thread(self.archive.close)

    async def _read(self, thread: DiskThread, call: Callable[[], _T]) -> _T:
        try:
            return await thread.run(call)
        except (OSError, Damaged) as error:
            self._note(error)
            raise unavailable("This node cannot read its disk.") from error

    async def _store(self, batches: list[tuple[int, list[Row], int]]) -> bool:
        if stored := await self._write(self.archive.store, batches):
            self.failure = ""
            for shard, _, through in batches:
                self._replica.archived(shard, through)
            self._pump()
        return stored

    async def _write(self, call: Callable[[_T], None], argument: _T) -> bool:
        try:
            await self._writer.run(partial(call, argument))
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
