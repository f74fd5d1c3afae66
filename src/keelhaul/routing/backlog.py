"""The jobs in flight, their predicted work, and whose they are."""

import math
from collections import Counter
from collections.abc import Sequence

from keelhaul.routing.interface import Task
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.step_queue import StepQueue
from keelhaul.routing.pool.work import Job
from keelhaul.routing.predictor import Predictor

# Steps that wait may be this much longer than those that were measured.
STEP_MARGIN = 1.3
DETOUR_MARGIN = 3.0
# A model that has yet to be measured is taken to be at most this many times as fast as the others.
UNMEASURED_SPEED = 2.0
LATELY_S = 60.0
DRAFTS_RATE = 0.005
# Jobs for each slot. A hand-over alone can bring a router nearly this many for a few seconds.
CROWDED = 1.25
LEAST_EXPOSURE = 0.3
# Short steps end first, so a new pool seems quicker than it is, until each slot has run a few times
# this many. A crowded pool learns more slowly, because it serves hurried jobs first.
SETTLING_REQUESTS = 2.0
CROWDED_EXPERIENCE = 0.1


class Backlog:
    def __init__(
        self, models: Sequence[ModelState], shared_queue: StepQueue, predictor: Predictor
    ) -> None:
        self._models = models
        self._shared_queue = shared_queue
        self._predictor = predictor
        self.jobs: dict[Task, Job] = {}
        # Parked jobs, by tenant. They compete for no slot, so the sums below leave them out.
        self.parked = Counter[str]()
        self._active = 0
        self._tokens = 0.0
        self._steps = 0
        # As last gauged: the whole pool's pace, and one slot's.
        self.tokens_per_s = 0.0
        self.token_s = Speed().token_s
        # The outputs made for each that is committed.
        self.drafts_per_step = 1.0
        # Each job's tokens over its deadline.
        self._urgency = 0.0
        self._by_tenant: dict[str, int] = {}
        self._squared_counts = 0
        self._last_tenant: str | None = None
        self._tenant_changed_at = -math.inf

    def enter(self, job: Job) -> None:
        self.jobs[job.task] = job
        if self._last_tenant not in (None, job.tenant):
            self._tenant_changed_at = max(self._tenant_changed_at, job.task.accepted_at)
        self._last_tenant = job.tenant
        self._add(job, 1)
        self._count(job.tenant, 1)

    def revise(self, job: Job, step_tokens: list[float]) -> None:
        tokens = sum(step_tokens)
        if not job.is_parked:
            self._tokens += tokens - job.remaining_tokens
            self._urgency += (tokens - job.remaining_tokens) / job.deadline_s
            self._steps += len(step_tokens) - len(job.step_tokens)
        job.step_tokens, job.remaining_tokens = step_tokens, tokens
        if tokens > job.most_remaining_tokens:
            job.most_remaining_tokens = tokens

    def leave(self, job: Job) -> None:
        del self.jobs[job.task]
        self._add(job, -1)
        self._count(job.tenant, -1)

    def park(self, job: Job) -> None:
        job.is_parked = True
        self.parked[job.tenant] += 1
        self._add(job, -1)

    def unpark(self, job: Job) -> None:
        if job.is_parked:
            job.is_parked = False
            self.parked[job.tenant] -= 1
            if not self.parked[job.tenant]:
                del self.parked[job.tenant]
            self._add(job, 1)

    def jobs_of(self, tenant: str) -> int:
        return self._by_tenant.get(tenant, 0)

    def note_commit(self, drafts: int) -> None:
        self.drafts_per_step += DRAFTS_RATE * ((drafts or 1) - self.drafts_per_step)

    def note_output(self, model: ModelState) -> None:
        model.speed.experience += CROWDED_EXPERIENCE if self.is_crowded else 1.0

    @property
    def inexperience(self) -> float:
        """From 1 in a new pool down to 0."""
        requests = sum([model.speed.experience for model in self._models])
        return math.exp(-requests / (SETTLING_REQUESTS * max(self.slots, 1)))

    def is_over_share(self, now: float, tenant: str) -> bool:
        # Another tenant has a share even between its jobs.
        tenants = max(len(self._by_tenant), 2 if now - self._tenant_changed_at < LATELY_S else 1)
        return self._by_tenant.get(tenant, 0) * tenants > len(self.jobs)

    def crowding(self, tenant: str) -> float:
        """The tenant's jobs in flight over those of the average job's tenant, up to 1."""
        count = self._by_tenant.get(tenant, 0) + 1
        return min(count * (len(self.jobs) + 1) / (self._squared_counts + 1), 1.0)

    def exposure(self, tenant: str) -> float:
        """The part of a queue that this tenant's jobs are taken to wait through."""
        return max(self.crowding(tenant), LEAST_EXPOSURE)

    @property
    def dominance(self) -> float:
        """The share of the jobs in flight that the average job's tenant has."""
        return (self._squared_counts + 1) / (len(self.jobs) ** 2 + 1)

    @property
    def deadline_s(self) -> float:
        """The usual deadline of the work in flight, in which the tight ones count for most."""
        return self._tokens / self._urgency if self._urgency > 0 else math.inf

    @property
    def slots(self) -> int:
        return sum([model.slots for model in self._models])

    @property
    def is_crowded(self) -> bool:
        return self._active >= CROWDED * self.slots

    def gauge(self) -> None:
        """Measure the pool afresh. Its pace changes far more slowly than it is asked for."""
        slots, verbosity = self.slots, self._predictor.lengths.verbosity
        # A predicted token's time includes its part of prefill.
        self.tokens_per_s = sum(
            [t.slots * t.speed.tokens / t.speed.step_s / verbosity(t) for t in self._models]
        )
        if slots:
            self.token_s = slots / self.tokens_per_s

    def run_s(self, job: Job) -> float:
        """The time that the rest of the job takes on the pool's usual mix of models."""
        return job.remaining_tokens * self.token_s

    def wait_s(self, priority: float = math.inf) -> float:
        """How long a new job that may use any model would queue in all, over its steps.

        It passes the steps of a later priority, whichever line they wait in.
        """
        passed_jobs, passed_tokens = 0, 0.0
        for queue in (self._shared_queue, *[model.queue for model in self._models]):
            count, tokens = queue.behind(priority)
            passed_jobs, passed_tokens = passed_jobs + count, passed_tokens + tokens
        jobs, slots = self._active - passed_jobs, self.slots
        if jobs < slots or not slots:
            return 0.0
        models = [model for model in self._models if model.slots]
        job_steps = self._steps / self._active
        # Jobs that came before anything was learned hold mere guesses, so steps are counted too.
        steps_per_s = sum([t.slots / max(self._least_step_s(t), 1e-6) for t in models])
        drain_s = STEP_MARGIN * jobs * job_steps / steps_per_s
        if self.tokens_per_s and any(model.speed.samples for model in models):
            drain_s = min(drain_s, max(self._tokens - passed_tokens, 0.0) / self.tokens_per_s)
        # The queue may be for only some of the models, and then the job can go round it.
        round_s = DETOUR_MARGIN * job_steps * self.shortest_queue_s(models, priority)
        return min(drain_s * (jobs + 1 - slots) / jobs, round_s)

    def shortest_queue_s(self, models: Sequence[ModelState], priority: float) -> float:
        """The wait for one step on the best of these models, with jobs that are yet to start."""
        slots = self.slots
        coming = self._active - sum([model.running + len(model.waiting) for model in self._models])
        coming -= len(self._shared_queue.places) - self._shared_queue.ahead_of(priority)
        waits = [
            (
                (model.taken + model.queue.ahead_of(priority) + 1) / model.slots
                + max(coming, 0) / slots
                - 1
            )
            * self._least_step_s(model)
            for model in models
            if model.slots
        ]
        return max(min(waits, default=0.0), 0.0)

    def _least_step_s(self, model: ModelState) -> float:
        if model.speed.samples:
            return model.speed.least_step_s
        others = [t.speed.least_step_s for t in self._models if t.speed.samples]
        return max(model.speed.least_step_s, min(others, default=0.0) / UNMEASURED_SPEED)

    def _add(self, job: Job, sign: int) -> None:
        self._active += sign
        self._steps += sign * len(job.step_tokens)
        if self._active:
            self._tokens += sign * job.remaining_tokens
            self._urgency += sign * job.remaining_tokens / job.deadline_s
        else:
            self._tokens = self._urgency = 0.0

    def _count(self, tenant: str, change: int) -> None:
        before = self._by_tenant.pop(tenant, 0)
        if after := before + change:
            self._by_tenant[tenant] = after
        self._squared_counts += after * after - before * before
