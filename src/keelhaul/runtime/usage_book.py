"""The first partition keeps each day's usage as a document, and every process reports to it."""

import asyncio
import datetime
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from keelhaul.jobs.problem import Problem, invalid
from keelhaul.money.usage import Batch, Day, Page, Tally, UsageRow
from keelhaul.peers.requests import AddUsage, ReadUsage
from keelhaul.runtime.document_log import USAGE_PREFIX, DocumentLog

REPORT_S = 2.0
_PATIENCE_S = 8.0
# Days are counted, and not dated, so that a wrong clock cannot sweep the real ones away.
KEPT_DAYS = 400
# Batches gather for this long after a commit, and longer if a page is large, since it goes whole.
_GATHER_S, _BYTES_A_SECOND = 0.5, 256 << 10
_MOST_ROWS_READ = 200_000


class _Call(msgspec.Struct, eq=False):
    batch: Batch
    is_committed: bool = False


class UsageBook:
    def __init__(self, documents: DocumentLog) -> None:
        self._documents = documents
        self._calls: dict[_Call, None] = {}
        self._turn = asyncio.Lock()
        self._next_commit_at = 0.0

    async def add(self, batch: Batch) -> None:
        """For the leader. Batches that wait share one commit."""
        self._calls[call := _Call(batch)] = None
        try:
            async with self._turn:
                if not call.is_committed:
                    await self._commit(batch.day)
        finally:
            del self._calls[call]

    async def read(self, query: ReadUsage) -> list[UsageRow]:
        rows: list[UsageRow] = []
        for name, document in sorted((await self._documents.current(USAGE_PREFIX)).items()):
            day = name.removeprefix(USAGE_PREFIX)
            if query.first_day <= day <= query.last_day:
                page = Page.unpack(document.body)
                rows += page.rows(day, query.tenant, is_for_tenant=query.is_for_tenant)
                if len(rows) > _MOST_ROWS_READ:
                    raise invalid(f"There are over {_MOST_ROWS_READ:,} rows. Ask for fewer days.")
                await asyncio.sleep(0)
        return rows

    async def _commit(self, day: Day) -> None:
        now, name = asyncio.get_running_loop().time, f"{USAGE_PREFIX}{day}"
        await asyncio.sleep(self._next_commit_at - now())
        last, _ = self._documents.read(name)
        page = Page.unpack(last.body if last else b"")
        calls = [call for call in self._calls if call.batch.day == day]
        for call in calls:
            page.take(call.batch)
        await self._documents.revise(name, last, body := page.pack())
        for call in calls:
            call.is_committed = True
        self._next_commit_at = now() + max(_GATHER_S, len(body) / _BYTES_A_SECOND)
        if last is None:
            kept = await self._documents.current(USAGE_PREFIX)
            for old in sorted([each for each in kept if kept[each].body])[:-KEPT_DAYS]:
                await self._documents.revise(old, kept[old], b"")


class UsageReporter:
    def __init__(self, tally: Tally) -> None:
        self.tally = tally
        self._is_hurried, self._has_reported = asyncio.Event(), asyncio.Event()

    async def run(self, ask_leader: Callable[[AddUsage], Awaitable[object]]) -> None:
        while True:
            with suppress(TimeoutError):
                async with asyncio.timeout(REPORT_S):
                    await self._is_hurried.wait()
            self._is_hurried.clear()
            if (batch := self.tally.next_batch(today())) is not None:
                with suppress(Problem, TimeoutError):
                    async with asyncio.timeout(_PATIENCE_S):
                        await ask_leader(AddUsage(batch))
                    self.tally.note_committed()
                    self._has_reported.set()

    def hurry(self) -> None:
        self._is_hurried.set()

    async def catch_up(self, within_s: float) -> None:
        """For a stop, so that nothing is left uncounted."""
        with suppress(TimeoutError):
            async with asyncio.timeout(within_s):
                while not self.tally.is_empty:
                    self._has_reported.clear()
                    self.hurry()
                    await self._has_reported.wait()


def today() -> Day:
    return datetime.datetime.now(datetime.UTC).date().isoformat()
