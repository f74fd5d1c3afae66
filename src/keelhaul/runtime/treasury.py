"""The first partition's leader keeps the ledger of money. Reports that wait share one commit."""

import asyncio
import time

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.problem import unavailable
from keelhaul.jobs.request import DEFAULT_TENANT
from keelhaul.money.amounts import Balance
from keelhaul.money.ledger import Grants, Ledger, Report
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.document_log import DocumentLog
from keelhaul.settings.schema import Settings

_DOCUMENT = "money"
# After this long, a process's open requests are shown as spent, until it reports again.
_SILENT_S = 3.0


class Receipt(msgspec.Struct, frozen=True, array_like=True):
    grants: Grants
    balances: dict[str, Balance]


class _Call(msgspec.Struct, eq=False):
    report: Report
    receipt: Receipt | None = None


class Treasury:
    def __init__(self, documents: DocumentLog, settings: ClusterSettings) -> None:
        self._documents, self._settings = documents, settings
        self._calls: dict[_Call, None] = {}
        self._turn = asyncio.Lock()
        self._heard_at: dict[int, float] = {}
        self._users: tuple[Settings | None, dict[int, set[str]]] = None, {}

    async def take(self, report: Report) -> Receipt:
        self._heard_at[report.holder] = time.monotonic()
        self._calls[call := _Call(report)] = None
        try:
            async with self._turn:
                while call.receipt is None:
                    await self._commit([each for each in self._calls if each.receipt is None])
                return call.receipt
        finally:
            del self._calls[call]

    async def _commit(self, calls: list[_Call]) -> None:
        # So a lowered budget binds from the moment that it is committed.
        self._settings.look_at_hand()
        if (settings := self._settings.committed) is None:
            raise unavailable(self._settings.trouble())
        last, clock_s = self._documents.read(_DOCUMENT)
        models, is_suspended = settings.entries.models, settings.is_spending_suspended
        if self._users[0] is not settings:
            self._users = settings, users_of_budgets(settings)
        body = last.body if last else b""
        ledger = Ledger(body, clock_s, models, is_suspended=is_suspended, users=self._users[1])
        grants = [ledger.take(call.report) for call in calls]
        revision = await self._documents.revise(_DOCUMENT, last, ledger.pack())
        since = time.monotonic() - _SILENT_S
        self._heard_at = {holder: at for holder, at in self._heard_at.items() if at > since}
        found = ledger.balances(self._heard_at).items()
        balances = {name: replace(balance, revision=revision) for name, balance in found}
        for call, own in zip(calls, grants, strict=True):
            call.receipt = Receipt(own, balances)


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
