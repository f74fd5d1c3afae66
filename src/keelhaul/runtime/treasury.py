"""The first partition's leader keeps the ledger of money. Reports that wait share one commit."""

import asyncio
import time

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.problem import unavailable
from keelhaul.money.amounts import Balance
from keelhaul.money.ledger import Grants, Ledger, Report
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.runtime.document_log import DocumentLog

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
        ledger = Ledger(last.body if last else b"", clock_s, models, is_suspended=is_suspended)
        grants = [ledger.take(call.report) for call in calls]
        revision = await self._documents.revise(_DOCUMENT, last, ledger.pack())
        since = time.monotonic() - _SILENT_S
        self._heard_at = {holder: at for holder, at in self._heard_at.items() if at > since}
        found = ledger.balances(self._heard_at).items()
        balances = {name: replace(balance, revision=revision) for name, balance in found}
        for call, own in zip(calls, grants, strict=True):
            call.receipt = Receipt(own, balances)
