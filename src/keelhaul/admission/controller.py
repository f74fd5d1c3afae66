"""Decides, at a partition's leader, whether the scheduler itself has room for a new job.

It guards the disks, memory and CPU. Whether the model servers have room is the router's question,
which is put only for the jobs that pass here.

CPU is guarded by a limit on jobs in flight, since a job costs CPU for as long as it runs. The limit
begins when lateness adds up, which a burst or a single pause does not make it do.
"""

import math
import random
from typing import NamedTuple

from keelhaul.admission.account import Account
from keelhaul.admission.fair_share import is_within_share
from keelhaul.admission.load import AIM_S, LEAST_LATE_S, MOST_LATE_S
from keelhaul.clock import PauseAwareClock
from keelhaul.routing.interface import Refusal

# Every node keeps the packed text of every unfinished job in memory.
_PACKED_BYTES = 1280 << 20
# Its executor also keeps it unpacked, and repetitive text is thousands of times larger so.
_UNPACKED_BYTES = 1280 << 20
# Unfinished background jobs have a limit of their own, which is 262,144 jobs of up to 4 KiB.
_BACKGROUND_BYTES = 1 << 30

# The limit begins once lateness past the first has added up, over ticks, to the second.
_TOLERATED_S, _MOST_DEBT_S = 0.04, 0.4
# It begins above the jobs in flight, which stops a flood at once and spares a steady load a while.
_HEADROOM = 1.25
# It changes each second by this power of the aim over the lateness.
_GAIN = 0.3
# Jobs take a while to drain, and cutting far below them would leave the processes idle later.
_DEEPEST_CUT = 0.8
_LEAST_LIMIT = 0.05
# So few jobs are not what makes a process late.
_FEW_JOBS = 8

# Offers that the doors should pass on for each admitted job. Routers do best when they can choose
# among several, but each costs CPU at the leader and at an executor.
_OFFERS_WANTED, FEWEST_OFFERS_WANTED = 3.0, 1.5

_RUSH_S = 3.0


class Storage(NamedTuple):
    """The state of the partition's log and disks."""

    # Why no job can be saved, or empty.
    trouble: str
    is_congested: bool
    packed_bytes: int


class Controller:
    def __init__(self, account: Account) -> None:
        self._account = account
        # The same for each tenant, which is max-min fairness: the busiest are refused first.
        self._most_jobs = math.inf
        self._late_s = 0.0
        self._debt_s = 0.0
        self._rush_s = 0.0
        self._clock = PauseAwareClock(MOST_LATE_S)

    @property
    def offers_wanted(self) -> float:
        """The routers' choice is the first thing to go when CPU runs short."""
        shortage = min(self._late_s / (AIM_S / 2), 1.0) ** 2
        return _OFFERS_WANTED - shortage * (_OFFERS_WANTED - FEWEST_OFFERS_WANTED)

    @property
    def is_refusing(self) -> bool:
        """For lack of CPU, or nearly: the busiest tenant's jobs come and go around the limit."""
        return self._most_jobs < math.inf and self._most_jobs < 1.1 * self._busiest() + 1

    def refusal(self, tenant: str, storage: Storage) -> Refusal | None:
        if storage.trouble:
            return Refusal(storage.trouble, 10.0)
        return self._memory_refusal(tenant, storage) or self._cpu_refusal(tenant)

    def background_refusal(
        self, storage: Storage, own_bytes: int, all_bytes: int
    ) -> Refusal | None:
        """The sizes are of the tenant's unfinished background jobs, and of everyone's."""
        if storage.trouble:
            return Refusal(storage.trouble, 10.0)
        if storage.is_congested or storage.packed_bytes >= _PACKED_BYTES:
            return Refusal("Too much text is already in flight.", 2.0)
        if not is_within_share(own_bytes, _BACKGROUND_BYTES - all_bytes):
            is_shared = own_bytes < all_bytes < _BACKGROUND_BYTES
            return Refusal("Too many background jobs are waiting.", 30.0, over_share=is_shared)
        # They are refused before lateness has added up, so that normal jobs need not be.
        if self.is_refusing or self._late_s > AIM_S:
            return Refusal("The scheduler has no CPU to spare for background jobs.", 1.0)
        return None

    def expect_a_rush(self, inherited_jobs: int = 0) -> None:
        """Work is coming that says nothing about the load, such as a take-over or a catch-up."""
        if not self.is_refusing:
            self._rush_s = _RUSH_S
            self._most_jobs += inherited_jobs

    def observe(self, now: float, late_s: float) -> None:
        """Call each tick, with the load signal of the processes that the partition's jobs need."""
        self._late_s = late_s
        self._rush_s -= (elapsed_s := self._clock.tick(now))
        if self._clock.has_just_woken:
            self.expect_a_rush()
        self._debt_s = min(max(self._debt_s + late_s - _TOLERATED_S, 0.0), _MOST_DEBT_S)
        if self._most_jobs == math.inf:
            if self._debt_s == _MOST_DEBT_S and self._account.jobs:
                self._most_jobs = _HEADROOM * self._busiest()
        elif self._rush_s <= 0:
            self._steer(elapsed_s, max(late_s, LEAST_LATE_S))

    def _memory_refusal(self, tenant: str, storage: Storage) -> Refusal | None:
        account = self._account
        used = max(storage.packed_bytes / _PACKED_BYTES, account.total_text_bytes / _UNPACKED_BYTES)
        if storage.is_congested or used >= 1:
            return Refusal("Too much text is already in flight.", 2.0)
        held = used * account.text_bytes[tenant] / max(account.total_text_bytes, 1)
        if not is_within_share(held, 1 - used):
            return Refusal("Too much text of this tenant's is in flight.", 2.0, over_share=True)
        return None

    def _cpu_refusal(self, tenant: str) -> Refusal | None:
        jobs = self._account.jobs
        # Chance lets a limit below one job still pass some of a crowd of small tenants.
        if jobs[tenant] + random.random() < self._most_jobs or self._account.total_jobs < _FEW_JOBS:
            return None
        return Refusal("The scheduler has all the jobs it can run.", 2.0, over_share=len(jobs) > 1)

    def _busiest(self) -> int:
        return max(self._account.jobs.values(), default=0)

    def _steer(self, elapsed_s: float, late_s: float) -> None:
        limit = self._most_jobs * (AIM_S / late_s) ** (_GAIN * elapsed_s)
        if limit > 2 * self._busiest() + _FEW_JOBS:
            limit = math.inf
        usual_jobs = self._account.total_jobs / max(len(self._account.jobs), 1)
        self._most_jobs = max(limit, _DEEPEST_CUT * (usual_jobs - 1), _LEAST_LIMIT)
