"""Refuses the jobs that would queue too long, starting with the tenants that hold the most."""

from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Refusal
from keelhaul.routing.policy import Policy
from keelhaul.routing.work import Job

MAX_JOBS = 50_000
# Before any speed is known, jobs are admitted by count.
UNMEASURED_JOBS = 256
UNMEASURED_JOBS_PER_SLOT = 8
# A tenant that holds more than its share is refused at this part of the usual wait.
OVER_SHARE_PATIENCE = 0.7


class Admission:
    def __init__(self, cell: Cell, policy: Policy) -> None:
        self._cell = cell
        self._policy = policy
        self._tokens = 0.0
        self._jobs_by_tenant: dict[str, int] = {}

    def enter(self, job: Job) -> None:
        self._cell.jobs[job.task] = job
        self._tokens += job.remaining_tokens
        self._jobs_by_tenant[job.tenant] = self._jobs_by_tenant.get(job.tenant, 0) + 1

    def revise(self, job: Job, remaining_tokens: float) -> None:
        self._tokens += remaining_tokens - job.remaining_tokens
        job.remaining_tokens = remaining_tokens

    def leave(self, job: Job) -> None:
        del self._cell.jobs[job.task]
        self._tokens = self._tokens - job.remaining_tokens if self._cell.jobs else 0.0
        self._jobs_by_tenant[job.tenant] -= 1
        if not self._jobs_by_tenant[job.tenant]:
            del self._jobs_by_tenant[job.tenant]

    def refusal(self, job: Job, has_trial_step: bool) -> Refusal | None:
        cell = self._cell
        tiers = [tier for tier in cell.tiers if tier.slots]
        jobs, slots = len(cell.jobs), sum(tier.slots for tier in tiers)
        if jobs >= MAX_JOBS:
            return self._refuse(job, "Too many jobs are in flight.", 5.0)
        if not tiers:
            # Without a step to try them on, failing servers could never show that they are well.
            return Refusal("No model server is working.", 2.0) if has_trial_step else None
        if jobs < slots:
            return None
        measured = [tier for tier in tiers if tier.speed.samples]
        if not measured:
            if jobs < UNMEASURED_JOBS + UNMEASURED_JOBS_PER_SLOT * slots:
                return None
            return self._refuse(job, "The model servers are full.", 1.0)
        token_times = [
            (tier.speed.prefill_s + tier.speed.decode_s) / tier.speed.tokens for tier in measured
        ]
        tokens_per_s = sum(t.slots / s for t, s in zip(measured, token_times, strict=True))
        wait_s = self._tokens * (1 - (slots - 1) / jobs) / tokens_per_s
        patience_s = self._policy.patience_s(job, job.remaining_tokens * min(token_times))
        if self._over_share(job) and job.task.request.deadline_s is not None:
            patience_s *= OVER_SHARE_PATIENCE
        if wait_s <= patience_s:
            return None
        cause = f"The job would queue for about {wait_s:.0f} s."
        return self._refuse(job, cause, min(max(wait_s - patience_s, 1.0), 30.0))

    def _over_share(self, job: Job) -> bool:
        tenants = self._jobs_by_tenant
        return tenants.get(job.tenant, 0) * len(tenants) > len(self._cell.jobs)

    def _refuse(self, job: Job, cause: str, retry_after_s: float) -> Refusal:
        return Refusal(cause, retry_after_s, self._over_share(job))
