"""Refuses new jobs when this process, rather than the pool, is what cannot keep up.

The sign is that its timers have all run late for a while. A burst that passes does not show it.
"""

import math
import random
from collections import Counter

from keelhaul.routing.interface import Refusal

_LATE_S = 0.05
_LATE_FOR_S = 1.0
_WINDOW_S = 0.25
_TIGHTEN = 0.7
_LOOSEN = 1.15
_LEAST_ALLOWANCE = 0.05


class Strain:
    def __init__(self) -> None:
        # Jobs a window, the same for each tenant, so that the busiest are refused first.
        self._allowance = math.inf
        self._offered = Counter[str]()
        self._window_ends_at = 0.0
        self._on_time_at = math.inf
        self._late_ticks = 0

    def observe(self, now: float, late_s: float) -> None:
        """Call from a regular timer, with how late it ran."""
        if late_s < _LATE_S or self._on_time_at == math.inf:
            self._on_time_at, self._late_ticks = now, 0
        else:
            self._late_ticks += 1
        if now < self._window_ends_at:
            return
        most = max(self._offered.values(), default=0)
        # Several ticks, since one long pause says nothing about the load.
        if self._late_ticks > 2 and now - self._on_time_at > _LATE_FOR_S and most:
            self._allowance = max(_LEAST_ALLOWANCE, _TIGHTEN * min(self._allowance, most))
        elif self._allowance > 2 * most:
            self._allowance = math.inf
        elif not self._late_ticks:
            self._allowance *= _LOOSEN
        self._offered.clear()
        self._window_ends_at = now + _WINDOW_S

    def refusal(self, tenant: str) -> Refusal | None:
        earlier = self._offered[tenant]
        self._offered[tenant] = earlier + 1
        if earlier + 1 <= self._allowance or earlier + random.random() < self._allowance:
            return None
        alone = len(self._offered) == 1
        return Refusal("The scheduler is at its limit of jobs a second.", 2.0, over_share=not alone)
