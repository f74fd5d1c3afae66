"""Sheds work when this process, rather than the pool, is what cannot keep up.

The sign is lateness, of its timers or its steps, that adds up. A burst or one pause does not.
Second drafts go first. Then jobs in flight are limited, since a job costs CPU as long as it runs.
"""

import math
import random
from collections import Counter

from keelhaul.routing.interface import Refusal

# A request takes 10 to 20 times a timer's lateness, and clients begin to repeat it at a second or
# two. Aiming lower costs jobs, because a loop that is never late batches nothing.
_AIM_S = 0.03
# The share of a job's time that may go in waiting for this process before jobs are refused, which
# is a certain miss. A small part of it is enough to give up second drafts.
_AIMED_LAG = 0.1
_FELT_LAG = 0.02
_LEAST_LATE_S, _MOST_LATE_S = 0.001, 0.2
_SMOOTHING = 0.3

# The limit begins once lateness past the first has added up, over ticks, to the second.
_TOLERATED_S, _MOST_DEBT_S = 0.04, 0.4
# It begins above the jobs in flight, which stops a flood at once and spares a steady load a while.
_HEADROOM = 1.25
# It changes each second by this power of the aim over the lateness.
_GAIN = 0.3
# Jobs take a while to drain, and cutting far below them would leave the worker idle later.
_DEEPEST_CUT = 0.8
_LEAST_ALLOWANCE = 0.05
# So few jobs are not what makes a worker late.
_FEW_JOBS = 8

_PAUSE_S = 1.0
_RUSH_S = 3.0


class Strain:
    def __init__(self, jobs: Counter[str]) -> None:
        """`jobs` is kept up to date with each tenant's jobs in flight here."""
        self._jobs = jobs
        # The same for each tenant, so that the busiest are refused first.
        self._allowance = math.inf
        self._late_s = 0.0
        self._lag = 0.0
        self._debt_s = 0.0
        self._rush_s = 0.0

    @property
    def is_felt(self) -> bool:
        return self._late_s > _AIM_S or self._lag > _FELT_LAG or self._is_refusing

    def expect_a_rush(self, inherited_jobs: int = 0) -> None:
        """Work is coming that says nothing about the load, such as a take-over or a catch-up."""
        if not self._is_refusing:
            self._rush_s = _RUSH_S
            self._allowance += inherited_jobs

    def observe(self, tick_s: float, late_s: float, lag: float = 0.0) -> None:
        """Call from a timer that should run every `tick_s`, with how late it ran and `Cell.lag`."""
        elapsed_s = tick_s + min(late_s, _MOST_LATE_S)
        self._rush_s -= elapsed_s
        if late_s > _PAUSE_S:
            self.expect_a_rush()
        self._lag += _SMOOTHING * (lag - self._lag)
        late_s = min(max(late_s, _AIM_S * lag / _AIMED_LAG, _LEAST_LATE_S), _MOST_LATE_S)
        self._late_s += _SMOOTHING * (late_s - self._late_s)
        self._debt_s = min(max(self._debt_s + late_s - _TOLERATED_S, 0.0), _MOST_DEBT_S)
        if self._allowance == math.inf:
            if self._debt_s == _MOST_DEBT_S and self._jobs:
                self._allowance = _HEADROOM * self._most_jobs()
        elif self._rush_s <= 0:
            self._steer(elapsed_s)

    def refusal(self, tenant: str) -> Refusal | None:
        jobs = self._jobs
        if jobs[tenant] + random.random() < self._allowance or jobs.total() < _FEW_JOBS:
            return None
        return Refusal("The scheduler has all the jobs it can run.", 2.0, over_share=len(jobs) > 1)

    @property
    def _is_refusing(self) -> bool:
        """Or nearly: the busiest tenant's jobs come and go around the limit."""
        return self._allowance < math.inf and self._allowance < 1.1 * self._most_jobs() + 1

    def _most_jobs(self) -> int:
        return max(self._jobs.values(), default=0)

    def _steer(self, elapsed_s: float) -> None:
        allowance = self._allowance * (_AIM_S / self._late_s) ** (_GAIN * elapsed_s)
        if allowance > 2 * self._most_jobs() + _FEW_JOBS:
            allowance = math.inf
        usual_jobs = self._jobs.total() / max(len(self._jobs), 1)
        self._allowance = max(allowance, _DEEPEST_CUT * (usual_jobs - 1), _LEAST_ALLOWANCE)
