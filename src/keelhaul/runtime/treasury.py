"""The first partition's leader keeps the ledger: money, the quotas' minute and each day's usage.

It adds each report to running totals in memory, and commits each of those pages at its own pace.
Only money holds up the answer. For the rest, a receipt says how much has been committed so far.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Generic, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.problem import Problem, invalid, unavailable
from keelhaul.jobs.records import Document
from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.money.amounts import Balance
from keelhaul.money.ledger import Grants, Ledger
from keelhaul.money.quotas import WINDOW_S, Minute, Notice
from keelhaul.money.usage import Page, UsageRow
from keelhaul.peers.requests import ReadUsage, ReportSpending
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.document_log import MINUTE, MONEY, USAGE_PREFIX, DocumentLog
from keelhaul.runtime.metering import NOTICE, Metering
from keelhaul.settings.schema import Settings

# After this long, a process's open requests are shown as spent, until it reports again.
_SILENT_S = 3.0
# Reports gather for this long after a commit, and longer if a page is large, since it goes whole.
_GATHER_S, _BYTES_A_SECOND = 0.5, 256 << 10
# Days are counted, and not dated, so that a wrong clock cannot sweep the real ones away.
KEPT_DAYS = 400
_MOST_ROWS_READ = 200_000


class Receipt(msgspec.Struct, frozen=True, array_like=True):
    grants: Grants
    # By the model's id.
    balances: dict[int, Balance]
    # The last of the process's readings, and of its batches for that day, that are committed.
    reading: int = 0
    batch: int = 0


class _Totals(Protocol):
    def pack(self) -> bytes: ...

    def numbers(self) -> dict[int, int]:
        """By process: the last thing that it has sent."""


_T = TypeVar("_T", bound=_Totals)


class _Sheet(Generic[_T]):
    """One document, with the reports that have come since its last revision."""

    def __init__(self, documents: DocumentLog, name: str, unpack: Callable[[bytes], _T]) -> None:
        self._documents, self._name = documents, name
        self.last: Document | None = documents.read(name)
        self.totals = unpack(self.last.body if self.last else b"")
        self.committed_numbers = self.totals.numbers()
        self.changes = self._committed_changes = 0
        self._turn = asyncio.Lock()

    @property
    def is_current(self) -> bool:
        """If another leader has revised it, the processes send again what it lacks."""
        return self._turn.locked() or self._documents.read(self._name) == self.last

    @property
    def has_news(self) -> bool:
        return self._committed_changes < self.changes

    async def commit(self) -> int:
        """Returns the bytes written, once all changes so far are committed. Callers share that."""
        wanted = self.changes
        if wanted <= self._committed_changes:
            return 0
        async with self._turn:
            if wanted <= self._committed_changes:
                return 0
            changes, body, numbers = self.changes, self.totals.pack(), self.totals.numbers()
            self.last = await self._documents.revise(self._name, self.last, body)
            self._committed_changes, self.committed_numbers = changes, numbers
        return len(body)


class Treasury:
    def __init__(self, documents: DocumentLog, settings: ClusterSettings, metering: Metering):
        self._documents, self._settings, self._metering = documents, settings, metering
        self._money: _Sheet[Ledger] | None = None
        self._minute: _Sheet[Minute] | None = None
        self._days: dict[str, _Sheet[Page]] = {}
        self._is_minute_due, self._is_day_due = asyncio.Event(), asyncio.Event()
        # Those that the ledger of money goes by.
        self._terms: Settings | None = None
        self._heard_at: dict[int, float] = {}
        self._swept_at = 0.0
        # With the revision that they are of.
        self._balances: tuple[int, dict[int, Balance]] | None = None

    async def take(self, request: ReportSpending) -> Receipt:
        # So a lowered budget binds from the moment that it is committed.
        self._settings.look_at_hand()
        if (settings := self._settings.committed) is None:
            raise unavailable(self._settings.trouble())
        process, clock_s, reading, batch = request.report.holder, self._documents.clock_s(), 0, 0
        if request.readings is not None:
            minute = self._minute_sheet(clock_s)
            minute.changes += minute.totals.take(clock_s, process, request.readings)
            reading = minute.committed_numbers.get(process, 0)
            self._is_minute_due.set()
        if request.batch is not None:
            day = self._day_sheet(USAGE_PREFIX + request.batch.day)
            day.changes += day.totals.take(request.batch)
            batch = day.committed_numbers.get(process, 0)
            self._is_day_due.set()
        self._heard_at[process] = time.monotonic()
        money = self._money_sheet(settings, clock_s)
        grants = money.totals.take(request.report)
        money.changes += money.totals.take_news()
        await money.commit()
        return Receipt(grants, self._balances_of(money), reading, batch)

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

    async def run(self) -> None:
        """Works until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(_paced(self._is_minute_due, self._commit_minute))
            tasks.create_task(_paced(self._is_day_due, self._commit_days))

    def _money_sheet(self, settings: Settings, clock_s: float) -> _Sheet[Ledger]:
        def opened(body: bytes) -> Ledger:
            self._terms, self._balances = settings, None
            models, is_suspended = settings.entries.models, settings.is_spending_suspended
            users = users_of_budgets(settings)
            return Ledger(body, clock_s, models, is_suspended=is_suspended, users=users)

        if self._money is None or not self._money.is_current:
            self._money = _Sheet(self._documents, MONEY, opened)
            # Opening follows renames, which the next rename must find.
            self._money.changes += 1
        elif self._terms is not settings or self._money.totals.is_outdated(clock_s):
            self._money.totals = opened(self._money.totals.pack())
            self._money.changes += 1
        return self._money

    def _balances_of(self, money: _Sheet[Ledger]) -> dict[int, Balance]:
        if (now := time.monotonic()) - self._swept_at > _GATHER_S:
            heard, self._swept_at, self._balances = self._heard_at.items(), now, None
            self._heard_at = {holder: at for holder, at in heard if now - at < _SILENT_S}
        revision = money.last.revision if money.last else 0
        if self._balances is None or self._balances[0] != revision:
            found = money.totals.balances(self._heard_at.keys()).items()
            self._balances = revision, {n: replace(each, revision=revision) for n, each in found}
        return self._balances[1]

    def _minute_sheet(self, clock_s: float) -> _Sheet[Minute]:
        if self._minute is None or not self._minute.is_current:
            self._minute = _Sheet(self._documents, MINUTE, Minute.unpack)
            self._minute.changes += self._metering.add_inherited(self._minute.totals, clock_s)
        return self._minute

    def _day_sheet(self, name: str) -> _Sheet[Page]:
        if name not in self._days or not self._days[name].is_current:
            self._days[name] = _Sheet(self._documents, name, Page.unpack)
        return self._days[name]

    async def _commit_minute(self) -> int:
        minute = self._minute_sheet(clock_s := self._documents.clock_s())
        minute.totals.forget(self._documents.clock_s_before(WINDOW_S))
        excesses = minute.totals.excesses(self._metering.quotas)
        # The counts go first, so that a fail-over cannot undo a refusal.
        written = await minute.commit()
        last = self._documents.read(NOTICE)
        if excesses != Notice.unpack(last.body if last else b"").excesses:
            notice = msgspec.msgpack.encode(Notice(clock_s, excesses))
            await self._documents.revise(NOTICE, last, notice)
        return written

    async def _commit_days(self) -> int:
        written = 0
        for name in list(self._days):
            is_new = (day := self._day_sheet(name)).last is None
            written += await day.commit()
            if name != max(self._days) and not day.has_news:
                del self._days[name]
            if is_new:
                kept = await self._documents.current(USAGE_PREFIX)
                for old in sorted([each for each in kept if kept[each].body])[:-KEPT_DAYS]:
                    await self._documents.revise(old, kept[old], b"")
        return written


async def _paced(is_due: asyncio.Event, commit: Callable[[], Awaitable[int]]) -> None:
    while await is_due.wait():
        is_due.clear()
        written = 0
        # The processes repeat their reports until they hear of the commit.
        with suppress(Problem):
            written = await commit()
        await asyncio.sleep(max(_GATHER_S, written / _BYTES_A_SECOND))


def users_of_budgets(settings: Settings) -> dict[int, set[str]]:
    """By a paid model's id: the tenants with a key or an entry that may use it or its adapters."""
    entries, users = settings.entries, {}
    lists = {tenant.name: tenant.models for tenant in entries.tenants}
    # An operator's jobs run as the default tenant, unless they name another.
    known = {key.tenant or DEFAULT_TENANT for key in entries.keys}
    known.update(lists, (key.tenant for key in settings.issued_keys))
    for paid in [model for model in entries.models if model.cost is not None]:
        names = {model.name for model in entries.models if paid.name in (model.name, model.base)}
        barred = {name for name, own in lists.items() if own is not None and names.isdisjoint(own)}
        users[paid.id] = known - barred
    return users
