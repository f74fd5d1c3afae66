"""Refuses a flood in the process that it arrives at, where a refusal costs least.

This is adaptive throttling. Each refusal says how many offers its leader wants to see for each job
that it admits. A tenant's offers beyond that get the same refusal here, at once.
"""

import random
from dataclasses import dataclass

from keelhaul.admission.refusal import Refusal
from keelhaul.jobs.problem import Problem

# Submissions are forwarded as if this many more jobs had been admitted, so that new room is soon
# found.
_PROBING_JOBS = 4
_HALF_LIFE_S = 0.25


@dataclass(slots=True)
class _Lately:
    refusal: Refusal
    offers_wanted: float
    admitted: float = 0.0
    refused: float = 0.0


class Door:
    def __init__(self) -> None:
        # This holds only the tenants that were refused lately.
        self._tenants: dict[str, _Lately] = {}
        self._aged_at = 0.0

    def refusal(self, now: float, tenant: str) -> Refusal | None:
        if now - self._aged_at >= _HALF_LIFE_S:
            self._age(now)
        if (lately := self._tenants.get(tenant)) is None:
            return None
        passed = lately.admitted + (lately.offers_wanted - 1) * (lately.admitted + _PROBING_JOBS)
        if random.random() * (lately.admitted + lately.refused) < passed:
            return None
        lately.refused += 1
        return lately.refusal

    def admitted(self, tenant: str) -> None:
        if (lately := self._tenants.get(tenant)) is not None:
            lately.admitted += 1

    def refused(self, tenant: str, busy: Problem) -> None:
        refusal = Refusal(busy.detail, busy.retry_after_s, over_share=busy.status == 429)
        lately = self._tenants.setdefault(tenant, _Lately(refusal, busy.offers_wanted))
        lately.refusal, lately.offers_wanted = refusal, busy.offers_wanted
        lately.refused += 1

    def _age(self, now: float) -> None:
        kept = 0.5 ** ((now - self._aged_at) / _HALF_LIFE_S)
        self._aged_at = now
        for lately in self._tenants.values():
            lately.admitted *= kept
            lately.refused *= kept
        self._tenants = {t: lately for t, lately in self._tenants.items() if lately.refused >= 0.1}
