"""What each tenant has in flight, and its weight. A leader and each of its routers keep one."""

import math
from collections import Counter
from collections.abc import Mapping

# A smaller piece of text costs less CPU than the rest of its job does.
_LARGE_BYTES = 64 << 10
_LATELY_S = 2.0
_SMOOTHING = 0.2
# A tenant whose jobs have not changed for this long needs no CPU, as when open ones wait for steps.
_IDLE_S = 30.0


class Account:
    def __init__(self) -> None:
        self.weights: Mapping[str, float] = {}
        self.jobs = Counter[str]()
        # The size of the jobs' text: unpacked, except for open jobs that wait for steps.
        self.text_bytes = Counter[str]()
        # The part of that in jobs that were submitted open.
        self.open_bytes = Counter[str]()
        self.total_open_bytes = 0
        # The large pieces of text that have come lately, whether or not its jobs have ended.
        self.new_text_bytes: dict[str, float] = {}
        # The size of such a tenant's pieces, as a moving average.
        self.piece_bytes: dict[str, float] = {}
        self.total_jobs = 0
        self.total_text_bytes = 0
        # The number of jobs that have ever been removed.
        self.ended_jobs = 0
        # The sum of the weights of the tenants that have jobs.
        self._total_weight = 0.0
        # When each of those last had a job begin, grow or end, on a clock that `age` moves.
        self._active_at: dict[str, float] = {}
        self._age_s = 0.0

    def weight(self, tenant: str) -> float:
        return self.weights.get(tenant, 1.0)

    def weigh(self, weights: Mapping[str, float]) -> None:
        self.weights = weights
        self._total_weight = sum(map(self.weight, self.jobs))

    def share(self, tenant: str) -> float:
        """The tenant's weight over that of all who have jobs, itself included."""
        weight = self.weight(tenant)
        return weight / max(self._total_weight + weight * (tenant not in self.jobs), weight)

    def is_over_share(self, tenant: str) -> bool:
        # The margin is for rounding in the sum of the weights.
        return self.jobs[tenant] > self.share(tenant) * self.total_jobs + 1e-3

    def active_tenants(self) -> set[str]:
        return {tenant for tenant, at in self._active_at.items() if self._age_s - at < _IDLE_S}

    def add(self, tenant: str, text_bytes: int = 0, *, is_open: bool = False) -> None:
        if tenant not in self.jobs:
            self._total_weight += self.weight(tenant)
        self.jobs[tenant] += 1
        self.total_jobs += 1
        self.grow(tenant, text_bytes, text_bytes, is_open=is_open)

    def grow(
        self, tenant: str, text_bytes: int, new_bytes: int = 0, *, is_open: bool = False
    ) -> None:
        """`new_bytes` is the text that has just come. The rest was only packed or unpacked."""
        self._active_at[tenant] = self._age_s
        if text_bytes:
            self.text_bytes[tenant] += text_bytes
            self.total_text_bytes += text_bytes
        if is_open:
            self.open_bytes[tenant] += text_bytes
            self.total_open_bytes += text_bytes
        if new_bytes >= _LARGE_BYTES:
            self.new_text_bytes[tenant] = self.new_text_bytes.get(tenant, 0.0) + new_bytes
            usual = self.piece_bytes.get(tenant, new_bytes)
            self.piece_bytes[tenant] = usual + _SMOOTHING * (new_bytes - usual)

    def age(self, elapsed_s: float) -> None:
        self._age_s += elapsed_s
        kept = math.exp(-elapsed_s / _LATELY_S)
        self.new_text_bytes = {
            tenant: kept * size
            for tenant, size in self.new_text_bytes.items()
            if kept * size >= _LARGE_BYTES / 16
        }
        self.piece_bytes = {tenant: self.piece_bytes[tenant] for tenant in self.new_text_bytes}

    def remove(self, tenant: str, text_bytes: int = 0, *, is_open: bool = False) -> None:
        self.jobs[tenant] -= 1
        self.total_jobs -= 1
        self.ended_jobs += 1
        self.grow(tenant, -text_bytes, is_open=is_open)
        if not self.jobs[tenant]:
            del self.jobs[tenant], self.text_bytes[tenant], self._active_at[tenant]
            del self.open_bytes[tenant]
            self._total_weight = self._total_weight - self.weight(tenant) if self.jobs else 0.0
