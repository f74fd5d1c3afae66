"""A server's circuit breaker, which trips when its failures show that it fails everyone.

A failure may be caused by the request, so the breaker counts independent witnesses and not
failures. Each job that failed is one witness. While the server is serving other tenants, all of one
tenant's jobs count as one.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from random import Random

from keelhaul.routing.interface import Failure, Fault

WITNESSES = 3
# A tenant that was served this recently, and has not failed since, is evidence that the server
# works.
VOUCHING_S = 30.0
TENANTS_REMEMBERED = 4
FIRST_CANARY_S = 0.5
LONGEST_CANARY_S = 3.0
# Failures that have not tripped the breaker are shown to the operator for this long.
SHOWN_S = 60.0


@dataclass(slots=True)
class Breaker:
    # A tripped breaker lets only canary steps through, which test whether the server has recovered.
    tripped: bool = False
    # The jobs that have failed since the last success, by tenant, and the latest failure.
    strikes: dict[str, set[object]] = field(default_factory=dict)
    failure: Failure | None = None
    struck_at: float = -math.inf
    failures_in_a_row: int = 0
    # When the last few tenants were served, oldest first.
    served: dict[str, float] = field(default_factory=dict)
    # When the latest request that it answered was sent.
    worked_at: float = -math.inf
    canary_at: float = math.inf
    canary_gap_s: float = FIRST_CANARY_S
    # When a step that had not failed anywhere last tried it ahead of its turn.
    newcomer_at: float = -math.inf
    # Output that arrives after this time resets the breaker before any request has finished.
    clearable_at: float = math.inf

    def strike(
        self, now: float, tenant: str, job: object, streaming: Collection[str] | None, rng: Random
    ) -> None:
        """Count a failure.

        `streaming` holds the tenants that are getting output. It is None for a failure that no
        request can cause, for which nobody else's success is an excuse.
        """
        self.struck_at = now
        self.failures_in_a_row = self.failures_in_a_row + 1 if self.strikes else 1
        if len(self.strikes) < WITNESSES or tenant in self.strikes:
            jobs = self.strikes.setdefault(tenant, set())
            if len(jobs) < WITNESSES:
                jobs.add(job)
        vouched = streaming is not None and any(
            other not in self.strikes
            for other in (
                *streaming,
                *[t for t, at in self.served.items() if now - at < VOUCHING_S],
            )
        )
        self.tripped |= (len(self.strikes) if vouched else self._failed_jobs()) >= WITNESSES
        if self.tripped and self.canary_at == math.inf:
            self.canary_at = now + self.canary_gap_s * rng.uniform(0.7, 1.3)
            self.canary_gap_s = min(2 * self.canary_gap_s, LONGEST_CANARY_S)

    def inherit(self, now: float, failed_jobs: dict[str, int], failure: Failure) -> None:
        """Trips it on another router's word. Keys may differ, so a canary goes at once."""
        self.strikes = {tenant: set(range(count)) for tenant, count in failed_jobs.items()}
        self.tripped, self.failure, self.struck_at = True, failure, now
        self.canary_at = self.clearable_at = now
        self.canary_gap_s = LONGEST_CANARY_S

    @property
    def denied_jobs(self) -> dict[str, int]:
        """By tenant, if it has tripped for those."""
        if not self.tripped or self.failure is None or self.failure.fault is not Fault.DENIED:
            return {}
        return {tenant: len(jobs) for tenant, jobs in self.strikes.items()}

    def forgive(self, tenant: str, job: object) -> None:
        """Takes back a job's failure here, because the job has failed on a working server too."""
        if job in (jobs := self.strikes.get(tenant, set())):
            jobs.remove(job)
            if not jobs:
                del self.strikes[tenant]
            if self._failed_jobs() < WITNESSES:
                self.reset()

    def succeed(self, now: float, tenant: str, started_at: float) -> None:
        served = self.served
        if served.pop(tenant, None) is None and len(served) >= TENANTS_REMEMBERED:
            del served[next(iter(served))]
        served[tenant] = now
        if started_at > self.worked_at:
            self.worked_at = started_at
        if self.strikes:
            self.strikes.clear()
            self.canary_gap_s = FIRST_CANARY_S
            self.reset()

    def reset(self) -> None:
        """Let steps through again. Until one finishes, the strikes stand and can trip it anew."""
        self.tripped, self.canary_at = False, math.inf

    def is_failing_for(self, now: float, tenant: str) -> bool:
        """Whether this tenant's steps had better go elsewhere for a while."""
        is_recent = now - self.struck_at < LONGEST_CANARY_S
        return is_recent and len(self.strikes.get(tenant, ())) >= WITNESSES

    def recent_trouble(self, now: float) -> str:
        """What keeps going wrong, even if too few jobs or tenants have met it to prove a fault."""
        keeps_failing = self.strikes and self.failures_in_a_row >= WITNESSES
        is_recent = now - self.struck_at < SHOWN_S
        return self.failure.message if self.failure and keeps_failing and is_recent else ""

    def is_untested_by(self, tenant: str) -> bool:
        """Whether all the failures on this server are those of one other tenant."""
        return len(self.strikes) == 1 and tenant not in self.strikes

    @property
    def turns_work_away(self) -> bool:
        """Whether the last failure was a refusal that any request would have got."""
        return self.failure is not None and self.failure.fault in (
            Fault.OVERLOADED,
            Fault.UNREACHABLE,
        )

    @property
    def is_busy(self) -> bool:
        return self.failure is not None and self.failure.fault is Fault.OVERLOADED

    @property
    def fails_late(self) -> bool:
        """Whether the last request that failed had begun to stream."""
        return self.clearable_at == math.inf

    def _failed_jobs(self) -> int:
        return sum(map(len, self.strikes.values()))
