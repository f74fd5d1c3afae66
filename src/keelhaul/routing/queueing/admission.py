"""Refuses the jobs that would queue too long. A tenant with few jobs in flight queues less."""

import itertools

from keelhaul.routing.backlog import Backlog
from keelhaul.routing.interface import Refusal
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.work import Job
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState

MAX_JOBS = 50_000
MAX_JOBS_WITHOUT_SERVERS = 256
# A tenant's jobs that may wait for a model with no working server, while other models work.
MAX_STRANDED_JOBS = 1000
# Past a limit on jobs, this part more is kept for tenants that hold under a quarter of that part.
RESERVE = 0.25
# While every server fails, a tenant's jobs are still taken for this long, and up to this many.
OUTAGE_DOUBT_S = 1.0
OUTAGE_JOBS = 32
SHED_RETRY_S = 5.0


def refusal(now: float, job: Job, state: RouterState, policy: Policy) -> Refusal | None:
    backlog = state.backlog
    over_share = backlog.is_over_share(now, job.tenant)
    if _is_full(backlog, job.tenant, MAX_JOBS):
        return Refusal("Too many jobs are in flight.", 5.0, over_share)
    if not backlog.slots:
        is_refused = _is_refused_in_outage(now, job.tenant, state)
        return Refusal("No model server is working.", 2.0) if is_refused else None
    if backlog.parked[job.tenant] >= MAX_STRANDED_JOBS and _needs_absent_model(job, state):
        return Refusal("No server of a model that the job needs is working.", 2.0, over_share)
    policy.note_offer(job)
    verdict = _refusal_for_load(now, job, state, policy, over_share)
    policy.note_verdict(now, job, is_admitted=verdict is None)
    return verdict


def _refusal_for_load(
    now: float, job: Job, state: RouterState, policy: Policy, over_share: bool
) -> Refusal | None:
    backlog = state.backlog
    restricted_s = backlog.exposure(job.tenant) * _restricted_wait_s(job, state)
    wait_s = max(policy.queueing_s(now, job), restricted_s)
    if wait_s and wait_s > (patience_s := policy.patience_s(job, backlog.run_s(job))):
        cause = f"The job would queue for about {wait_s:.0f} s."
        return Refusal(cause, min(max(wait_s - patience_s, 1.0), 30.0), over_share)
    if policy.sheds(now, job):
        cause = "The pool has been overloaded for some time, and takes shorter jobs first."
        return Refusal(cause, SHED_RETRY_S, over_share)
    return None


def _is_full(backlog: Backlog, tenant: str, limit: int) -> bool:
    is_light = backlog.jobs_of(tenant) < RESERVE * limit / 4
    return len(backlog.jobs) >= (1 + RESERVE * is_light) * limit


def _is_refused_in_outage(now: float, tenant: str, state: RouterState) -> bool:
    backlog = state.backlog
    if not any(s.breaker.tripped and s.down_at is None for s in state.servers.values()):
        # The servers may be starting, or have said when to come back.
        return _is_full(backlog, tenant, MAX_JOBS_WITHOUT_SERVERS)
    if backlog.parked[tenant] >= OUTAGE_JOBS:
        # The waiting jobs may be what fails, and only a new one can show that.
        return now - next(reversed(backlog.jobs)).accepted_at < OUTAGE_DOUBT_S
    return any(
        step.job.tenant == tenant and not step.setbacks and now - step.ready_at > OUTAGE_DOUBT_S
        for step in itertools.islice(state.stranded, MAX_JOBS_WITHOUT_SERVERS)
    )


def _needs_absent_model(job: Job, state: RouterState) -> bool:
    return any(
        not any(model.slots for model in fitting.permitted_models(step, state.models))
        for step in job.task.request.steps
    )


def _restricted_wait_s(job: Job, state: RouterState) -> float:
    """The queueing of the steps that only some models may run, which idle ones cannot relieve."""
    return sum(
        state.backlog.shortest_queue_s(fitting.permitted_models(step, state.models), job.due_at)
        for step in job.task.request.steps
        if step.is_restricted
    )
