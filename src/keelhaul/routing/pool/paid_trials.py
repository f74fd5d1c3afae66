"""When a failing paid server may be tried, given that each failed trial is billed in full.

Each pause is as long as the trials have gone on. A trial may fail for its own request's sake, so
the pauses are each tenant's own, until so many tenants have failed that it must be an outage.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from keelhaul.routing.pool.breaker import WITNESSES

if TYPE_CHECKING:
    from keelhaul.routing.pool.work import Step

FIRST_PAUSE_S, LONGEST_PAUSE_S = 2.0, 1800.0
_MOST_DOUBLINGS = 11


class PaidTrials:
    """Those of one server, since it last worked."""

    def __init__(self) -> None:
        self.first_at, self._last_at = math.inf, -math.inf
        # The times of each tenant's first and last.
        self._by_tenant: dict[str, tuple[float, float]] = {}

    def note(self, now: float, step: Step) -> None:
        self.first_at, self._last_at = min(self.first_at, now), now
        self._by_tenant[step.job.tenant] = self._by_tenant.get(step.job.tenant, [now])[0], now

    def is_due(self, now: float, step: Step) -> bool:
        if (own := self._by_tenant.get(step.job.tenant)) is not None and now < next_trial_at(*own):
            return False
        if (doublings := len(self._by_tenant) - WITNESSES) < 0:
            return True
        shared_at = self._last_at + 2.0 ** min(doublings, _MOST_DOUBLINGS)
        return now >= min(shared_at, next_trial_at(self.first_at, self._last_at))


def next_trial_at(first_at: float, last_at: float) -> float:
    return last_at + min(FIRST_PAUSE_S + last_at - first_at, LONGEST_PAUSE_S)
