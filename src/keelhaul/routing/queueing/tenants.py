"""What each tenant has lately offered, against its part of the pool and against its own habit."""

import math
from dataclasses import dataclass

MEMORY_S = 5.0
# A small pool sees few offers, so it looks up to ten times further back for this many.
MEMORY_JOBS = 50
HABIT_S = 180.0
# How far offers may pass the pool's rate, and a tenant its habit, before either counts.
POOL_TOLERANCE = 1.1
HABIT_TOLERANCE = 1.3
LEAST_WEIGHT = 0.1
MAX_TENANTS = 1000
# While jobs are shed, each tenant is sure of this share of a part, however long its jobs are.
ASSURED = 0.25


@dataclass(slots=True)
class _Tenant:
    tokens: float = 0.0
    jobs: float = 0.0
    admitted_tokens: float = 0.0
    # Its usual share of the jobs offered.
    habit: float = 0.0


class Tenants:
    def __init__(self) -> None:
        self._tenants: dict[str, _Tenant] = {}
        # These fade as each tenant's counts do, so that all cover the same stretch of time.
        self._jobs = 0.0
        self._seconds = 0.0
        self._observed_s = 0.0
        # The most tokens that a tenant may have: an equal part, and what others leave unused.
        self._part = math.inf
        self._over_part = 0
        self.least_weight = 1.0

    def count(self, name: str, tokens: float) -> None:
        tenant = self._tenants.get(name) or _Tenant()
        if len(self._tenants) < MAX_TENANTS:
            self._tenants[name] = tenant
        tenant.tokens += tokens
        tenant.jobs += 1
        self._jobs += 1

    def count_admitted(self, name: str, tokens: float) -> None:
        if tenant := self._tenants.get(name):
            tenant.admitted_tokens += tokens

    def may_be_shed(self, name: str, tokens: float) -> bool:
        """Never once the pool can meet all offers, nor for the sake of one other tenant's flood."""
        tenant, assured = self._tenants.get(name) or _Tenant(), ASSURED
        if tenant.tokens <= self._part:
            assured = max(1 / max(self._over_part, 1), ASSURED)
        # The job itself counts, or each of many small tenants would get one of any length in.
        return tenant.admitted_tokens + tokens / 2 > assured * self._part

    def is_over_part(self, name: str) -> bool:
        return name in self._tenants and self._tenants[name].tokens > self._part

    def weight(self, name: str) -> float:
        """Below 1 for a tenant that is bursting, so that its jobs together count as usual."""
        tenant = self._tenants.get(name) or _Tenant()
        due = max(tenant.habit, 1 / len(self._tenants))
        allowed = HABIT_TOLERANCE * (self._jobs - tenant.jobs + 1) * due / max(1 - due, 1e-6)
        # Chance alone moves a count by about its root.
        jobs = tenant.jobs - 1.5 * math.sqrt(tenant.jobs)
        return max(allowed / jobs, LEAST_WEIGHT) if jobs > allowed else 1.0

    def update(self, elapsed_s: float, tokens_per_s: float) -> None:
        kept = math.exp(-elapsed_s / MEMORY_S * min(max(self._jobs / MEMORY_JOBS, 0.1), 1.0))
        self._observed_s += elapsed_s
        rate = elapsed_s / min(self._observed_s, HABIT_S)
        for tenant in self._tenants.values():
            tenant.habit += rate * (tenant.jobs / self._jobs - tenant.habit)
            tenant.tokens *= kept
            tenant.jobs *= kept
            tenant.admitted_tokens *= kept
        self._tenants = {name: t for name, t in self._tenants.items() if t.jobs > 0.01}
        self._jobs *= kept
        self._seconds = self._seconds * kept + elapsed_s
        self.least_weight = min(map(self.weight, self._tenants), default=1.0)
        self._part = self._divide(POOL_TOLERANCE * tokens_per_s * max(self._seconds, MEMORY_S))
        self._over_part = sum(map(self.is_over_part, self._tenants))

    def _divide(self, tokens: float) -> float:
        for served, asked in enumerate(sorted([t.tokens for t in self._tenants.values()])):
            if asked > (part := tokens / (len(self._tenants) - served)):
                return part
            tokens -= asked
        return math.inf
