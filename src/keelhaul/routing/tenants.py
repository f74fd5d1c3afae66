"""How much work each tenant has lately offered, against its part of the pool.

Tenants have equal parts, and what one leaves unused goes to the others.
"""

import math

MEMORY_S = 5.0
# A small pool sees few offers, so it looks up to ten times further back for this many.
MEMORY_JOBS = 50
# Offers pass the pool's rate by this much by chance alone.
TOLERANCE = 1.1
MAX_TENANTS = 1000


class Tenants:
    def __init__(self) -> None:
        # These fade together, so that they cover the same stretch of time.
        self._tokens: dict[str, float] = {}
        self._jobs = 0.0
        self._seconds = 0.0
        self._part = math.inf

    @property
    def are_short(self) -> bool:
        """Whether more is being offered than the pool can do."""
        return self._part < math.inf

    def offer(self, tenant: str, tokens: float) -> float:
        """Count a job, and say what share of its tenant's earlier offers fit the tenant's part."""
        offered = self._tokens.get(tenant, 0.0)
        if offered or len(self._tokens) < MAX_TENANTS:
            self._tokens[tenant] = offered + tokens
        self._jobs += 1
        return self._part / offered if offered > self._part else 1.0

    def update(self, elapsed_s: float, tokens_per_s: float) -> None:
        kept = math.exp(-elapsed_s / MEMORY_S * min(max(self._jobs / MEMORY_JOBS, 0.1), 1.0))
        self._tokens = {name: tokens * kept for name, tokens in self._tokens.items() if tokens > 1}
        self._jobs *= kept
        self._seconds = self._seconds * kept + elapsed_s
        left = TOLERANCE * tokens_per_s * max(self._seconds, MEMORY_S)
        for served, tokens in enumerate(sorted(self._tokens.values())):
            self._part = left / (len(self._tokens) - served)
            if tokens > self._part:
                return
            left -= tokens
        self._part = math.inf
