"""Refuses the tenants that the ledger has found to be at their quotas."""

import math
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from keelhaul.config.schema import Tenant
from keelhaul.jobs.problem import Problem, busy
from keelhaul.jobs.records import Document
from keelhaul.money.quotas import WINDOW_S, Minute, Notice, Reading
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.storage.errors import StorageError
from keelhaul.storage.files import read_checked

NOTICE = "quotas"
# The `process` of what release 0.7.0 had counted. Every node has a copy, and only one may count.
_EARLIER_RELEASE = 0
_UNHEARD = "This node has yet to hear what is left of the tenant's `tokens_per_minute`."


def quotas_of(tenants: Iterable[Tenant]) -> dict[str, int]:
    return {each.name: each.tokens_per_minute for each in tenants if each.tokens_per_minute}


class Metering:
    def __init__(self, settings: ClusterSettings) -> None:
        self.quotas: dict[str, int] = {}
        self._settings = settings
        self._document: Document | None = None
        self._notice, self._heard_at = Notice(), 0.0
        # With their times on this machine's clock.
        self._inherited: list[tuple[float, dict[str, int]]] = []

    def hear(self) -> None:
        """Call when the settings or any other document has changed."""
        self.quotas, now = quotas_of(self._settings.config.tenants), time.monotonic()
        if (document := self._settings.documents.get(NOTICE)) != self._document:
            self._document, self._heard_at = document, now
            self._notice = Notice.unpack(document.body if document else b"")
        if document is None and self._inherited:
            self.add_inherited(minute := Minute(), 0.0)
            self._notice, self._heard_at = Notice(0.0, minute.excesses(self.quotas)), now

    def refusal(self, tenant: str) -> Problem | None:
        if (quota := self.quotas.get(tenant)) is None:
            return None
        if not self._settings.are_usable:
            self._settings.look_at_hand()
        if (wait_s := self._notice.wait_s(time.monotonic() - self._heard_at, tenant, quota)) > 0:
            detail = f"This tenant has used its {quota:,} tokens a minute. Nothing was saved."
            return Problem(429, "quota_exceeded", detail, math.ceil(wait_s))
        return None if self._settings.are_usable else busy(_UNHEARD, 1.0)

    def inherit(self, file: Path) -> None:
        """Release 0.7.0 kept the minute in a file on each node, and not in the log."""
        with suppress(OSError, StorageError, msgspec.DecodeError):
            saved = msgspec.msgpack.decode(read_checked(file) or b"", type=dict[str, Any])
            if 0 <= (age_s := time.time() - saved["saved_at"]) < WINDOW_S:
                saved_at = time.monotonic() - age_s
                self._inherited = [(saved_at - age_s, used) for age_s, used in saved["news"][1]]

    def add_inherited(self, minute: Minute, now_s: float) -> bool:
        now = time.monotonic()
        readings = [Reading(1, now - at, used) for at, used in self._inherited]
        return minute.take(now_s, _EARLIER_RELEASE, [r for r in readings if r.age_s < WINDOW_S])
