"""Refuses the jobs that would queue too long. A tenant with few jobs in flight queues less."""

from keelhaul.routing import fitting
from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Refusal
from keelhaul.routing.policy import Policy
from keelhaul.routing.work import Job

MAX_JOBS = 50_000
LEAST_CROWDING = 0.3


def refusal(now: float, job: Job, cell: Cell, policy: Policy, is_stranded: bool) -> Refusal | None:
    backlog = cell.backlog
    tiers = [tier for tier in cell.tiers if tier.slots]
    over_share = backlog.is_over_share(now, job.tenant)
    if len(backlog.jobs) >= MAX_JOBS:
        return Refusal("Too many jobs are in flight.", 5.0, over_share)
    if not tiers:
        # Without a step to try them on, failing servers could never show that they are well.
        return Refusal("No model server is working.", 2.0) if is_stranded else None
    crowding = max(backlog.crowding(job.tenant), LEAST_CROWDING)
    wait_s = crowding * max(backlog.wait_s(), _restricted_wait_s(job, cell))
    patience_s = policy.patience_s(job, job.remaining_tokens * min(map(backlog.token_s, tiers)))
    is_wanted = policy.wants(now, job)
    if wait_s > patience_s:
        cause = f"The job would queue for about {wait_s:.0f} s."
        return Refusal(cause, min(max(wait_s - patience_s, 1.0), 30.0), over_share)
    if not is_wanted:
        return Refusal("More work is offered than can finish on time.", 2.0, over_share)
    return None


def _restricted_wait_s(job: Job, cell: Cell) -> float:
    """The queueing of the steps that only some models may run, which idle ones cannot relieve."""
    wait_s = 0.0
    for step in job.task.request.steps:
        if step.min_model is not None:
            tiers = [tier for tier in fitting.strong_enough(step, cell.tiers) if tier.slots]
            wait_s += min(
                (len(tier.waiting) * tier.speed.least_step_s / tier.slots for tier in tiers),
                default=0.0,
            )
    return wait_s
