"""Refuses the jobs that would queue too long. A tenant with few jobs in flight queues less."""

from keelhaul.routing.cell import Cell
from keelhaul.routing.interface import Refusal
from keelhaul.routing.mechanics import fitting
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.work import Job

MAX_JOBS = 50_000
MAX_JOBS_WITHOUT_SERVERS = 256


def refusal(now: float, job: Job, cell: Cell, policy: Policy, is_stranded: bool) -> Refusal | None:
    backlog = cell.backlog
    over_share = backlog.is_over_share(now, job.tenant)
    if len(backlog.jobs) >= MAX_JOBS:
        return Refusal("Too many jobs are in flight.", 5.0, over_share)
    if not backlog.slots:
        # Servers that are not there may be starting. Those that refuse work have asked for less,
        # but without a step to try them on they could never show that they are well.
        are_absent = all(server.down_at is not None for server in cell.servers.values())
        is_full = len(backlog.jobs) >= MAX_JOBS_WITHOUT_SERVERS if are_absent else is_stranded
        return Refusal("No model server is working.", 2.0) if is_full else None
    policy.note_offer(job)
    restricted_s = backlog.exposure(job.tenant) * _restricted_wait_s(job, cell)
    wait_s = max(policy.queueing_s(now, job), restricted_s)
    if wait_s and wait_s > (patience_s := policy.patience_s(job, backlog.run_s(job))):
        cause = f"The job would queue for about {wait_s:.0f} s."
        return Refusal(cause, min(max(wait_s - patience_s, 1.0), 30.0), over_share)
    return None


def _restricted_wait_s(job: Job, cell: Cell) -> float:
    """The queueing of the steps that only some models may run, which idle ones cannot relieve."""
    return sum(
        cell.backlog.shortest_queue_s(fitting.permitted_tiers(step, cell.tiers))
        for step in job.task.request.steps
        if step.is_restricted
    )
