"""The jobs in flight, their predicted work, and whose they are."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from keelhaul.routing.interface import StepsLeft, Task
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.speed import Speed
from keelhaul.routing.pool.step_queue import COMPETING_S, StepQueue
from keelhaul.routing.pool.tenants import CROWDED, Tenants
from keelhaul.routing.pool.work import ModelBounds, RoutedJob, Run
from keelhaul.routing.predictor import Predictor

# Steps that wait may be this much longer than those that were measured.
STEP_MARGIN = 1.3
DETOUR_MARGIN = 3.0
# A model that has yet to be measured is taken to be at most this many times as fast as the others.
UNMEASURED_SPEED = 3.0
DRAFTS_RATE = 0.005
NEARLY_FULL = 0.85
MOST_DEMAND = 1.1
# Short steps end first, so a new pool seems quicker than it is, until each slot has run a few times
# this many. A crowded pool learns more slowly, because it serves hurried jobs first.
SETTLING_REQUESTS = 2.0
CROWDED_EXPERIENCE = 0.1


class Backlog:
    def __init__(
        self, models: Sequence[ModelState], shared_queue: StepQueue, predictor: Predictor
    ) -> None:
        self._models = models
        self._paid: Sequence[ModelState] = ()
        self._shared_queue = shared_queue
        self._predictor = predictor
        self.jobs: dict[Task, RoutedJob] = {}
        self.tenants = Tenants()
        # Parked jobs compete for no slot, so these sums leave them out.
        self._active = 0
        self._tokens = 0.0
        self._steps = Counter[frozenset[ModelBounds]]()
        # The tokens a second of the whole pool, and the time for a token on one slot, as of the
        # last `gauge`.
        self.tokens_per_s = 0.0
        self.token_s = Speed().token_s
        # The mean number of outputs that are made for each one that is committed.
        self.drafts_per_step = 1.0
        # From 1 while there are far more slots than jobs, down to 0 once the pool is crowded.
        self.room = 1.0

    def set_apart(self, paid: Sequence[ModelState]) -> None:
        """Beside free models, a paid one's idle slots are no part of the pool."""
        self._paid = paid

    def enter(self, job: RoutedJob) -> None:
        self.jobs[job.task] = job
        self._add(job, 1)
        self.tenants.enter(job)

    def revise(self, job: RoutedJob, step_tokens: list[float], breadth: float = 1.0) -> None:
        path_tokens = sum(step_tokens)
        tokens, chains = breadth * path_tokens, round(breadth) if breadth > 1 else 1
        if not job.is_parked:
            self._active += chains - job.chains
            self._add_steps(job, chains * len(step_tokens) - job.chains * len(job.step_tokens))
            self._tokens += tokens - job.remaining_tokens
        job.step_tokens, job.breadth, job.chains = step_tokens, breadth, chains
        job.path_tokens, job.remaining_tokens = path_tokens, tokens
        if tokens > job.most_remaining_tokens:
            job.most_remaining_tokens = tokens

    def leave(self, job: RoutedJob) -> None:
        del self.jobs[job.task]
        self._add(job, -1)
        self.tenants.remove(job.tenant)

    def park(self, job: RoutedJob) -> None:
        job.is_parked = True
        self.tenants.parked[job.tenant] += 1
        self._add(job, -1)

    def unpark(self, job: RoutedJob) -> None:
        if job.is_parked:
            job.is_parked = False
            parked = self.tenants.parked
            parked[job.tenant] -= 1
            if not parked[job.tenant]:
                del parked[job.tenant]
            self._add(job, 1)

    def note_commit(self, drafts: int) -> None:
        self.drafts_per_step += DRAFTS_RATE * ((drafts or 1) - self.drafts_per_step)

    def note_output(self, run: Run) -> None:
        run.choice.model.speed.experience += CROWDED_EXPERIENCE if self.is_crowded else 1.0

    @property
    def inexperience(self) -> float:
        """From 1 in a new pool down to 0."""
        requests = sum([model.speed.experience for model in self._models])
        return math.exp(-requests / (SETTLING_REQUESTS * max(self.slots, 1)))

    def exposure(self, tenant: str, priority: float = math.inf) -> float:
        """What a wait is multiplied by for this tenant, since some turns go by tenants' shares."""
        queues = self._queues()
        if not (tokens := sum([queue.tokens_ahead(priority) for queue in queues])):
            return 1.0
        queued_part = sum([queue.tokens_ahead(priority, tenant) for queue in queues]) / tokens
        exposure = queued_part / self.tenants.served_part(tenant, queued_part)
        # Shares that are assured to a batch which is due much later hold nobody up.
        competing = sum([queue.ahead_of(priority + COMPETING_S) for queue in queues])
        is_mostly_later = 2 * competing < sum([len(queue.places) for queue in queues])
        # Nor do others' shares hold up a tenant that has yet to fill its own.
        is_within = self.tenants.jobs[tenant] < self.tenants.assured_slots(tenant)
        return min(exposure, 1.0) if is_mostly_later or is_within else exposure

    @property
    def slots(self) -> int:
        slots = sum([model.slots for model in self._models])
        return slots - sum(self._idle_paid_slots().values()) if self._paid else slots

    @property
    def steps(self) -> StepsLeft:
        """A job's steps are split evenly among its lists of models."""
        left = defaultdict[tuple[str, ...] | None, float](float)
        for lists, steps in self._steps.items():
            for bounds in lists:
                left[self._within(bounds)] += steps / len(lists)
        return left

    def _within(self, bounds: ModelBounds) -> tuple[str, ...] | None:
        listed, weakest, strongest = bounds
        if weakest is None and strongest is None:
            return listed
        names = [model.name for model in self._models]
        below = names[: names.index(weakest)] if weakest in names else []
        above = names[names.index(strongest) + 1 :] if strongest in names else []
        return tuple(name for name in listed or names if name not in below + above)

    @property
    def is_crowded(self) -> bool:
        return self._active >= CROWDED * self.slots

    def gauge_room(self, demand: float) -> None:
        """`demand` is the work that is offered, over what the pool can do.

        While the pool could keep up, jobs that wait for a stronger model do not crowd it.
        """
        slots, by_choice = max(self.slots, 1), sum([len(m.waiting) for m in self._models[1:]])
        spare = min(CROWDED - (self._active - by_choice) / slots, MOST_DEMAND - demand)
        self.room = min(max(2 * (CROWDED - self._active / slots), 4 * spare, 0.0), 1.0)

    @property
    def is_nearly_full(self) -> bool:
        return sum([model.taken for model in self._models]) >= NEARLY_FULL * self.slots

    def gauge(self) -> None:
        """Measure the pool afresh. Its pace changes far more slowly than it is asked for."""
        slots, verbosity = self.slots, self._predictor.lengths.verbosity
        # A predicted token's time includes its part of prefill.
        self.tokens_per_s = sum(
            [t.slots * t.speed.tokens / t.speed.step_s / verbosity(t) for t in self._models]
        )
        for t, idle in self._idle_paid_slots().items() if self._paid else ():
            self.tokens_per_s -= idle * t.speed.tokens / t.speed.step_s / verbosity(t)
        if slots:
            self.token_s = slots / self.tokens_per_s

    def run_s(self, job: RoutedJob) -> float:
        """The time that the rest of the job takes on the pool's usual mix of models."""
        return job.path_tokens * self.token_s

    def wait_s(self, priority: float = math.inf) -> float:
        """How long a new job that may use any model would queue in all, over its steps.

        It passes the steps of a later priority, whichever queue they wait in.
        """
        passed_jobs, passed_tokens = 0, 0.0
        for queue in self._queues():
            count, tokens = queue.behind(priority)
            passed_jobs, passed_tokens = passed_jobs + count, passed_tokens + tokens
        jobs, slots = self._active - passed_jobs, self.slots
        if jobs < slots or not slots:
            return 0.0
        models = [model for model in self._models if model.slots]
        job_steps = self._steps.total() / self._active
        # Jobs that came before anything was learned hold mere guesses, so steps are counted too.
        steps_per_s = sum([t.slots / max(self._least_step_s(t), 1e-6) for t in models])
        for t, idle in self._idle_paid_slots().items() if self._paid else ():
            steps_per_s -= idle / max(self._least_step_s(t), 1e-6)
        drain_s = STEP_MARGIN * jobs * job_steps / steps_per_s
        if self.tokens_per_s and any(model.speed.samples for model in models):
            drain_s = min(drain_s, max(self._tokens - passed_tokens, 0.0) / self.tokens_per_s)
        # The queue may be for only some of the models, in which case the job can use the others.
        round_s = DETOUR_MARGIN * job_steps * self.shortest_queue_s(models, priority)
        return min(drain_s * (jobs + 1 - slots) / jobs, round_s)

    def queued_tokens(self, due_by: float) -> float:
        """The tokens of the waiting jobs that are due by then and cannot use another model."""
        if not (tokens := sum([queue.tokens_due_by(due_by) for queue in self._queues()])):
            return 0.0
        return min(tokens, DETOUR_MARGIN * self.wait_s() * self.tokens_per_s)

    def shortest_queue_s(
        self, models: Sequence[ModelState], priority: float, *, is_later: bool = False
    ) -> float:
        """The wait for one step on the best of these models, with jobs that are yet to start.

        For a step that `is_later`, slots that less urgent jobs now fill count as room.
        """
        slots = self.slots
        coming = self._active - sum([model.running + len(model.waiting) for model in self._models])
        coming -= len(self._shared_queue.places) - self._shared_queue.ahead_of(priority)
        if self._paid:
            models = [model for model in models if model.slots and not model.is_paid] or models
        waits = [
            (
                (model.taken + model.queue.ahead_of(priority) + 1) / model.slots
                - (model.runs_due_after(priority) / model.slots if is_later else 0)
                + max(coming, 0) / slots
                - 1
            )
            * self._least_step_s(model)
            for model in models
            if model.slots
        ]
        return max(min(waits, default=0.0), 0.0)

    def _idle_paid_slots(self) -> dict[ModelState, int]:
        if not any(model.slots and not model.is_paid for model in self._models):
            return {}
        return {model: model.slots - model.taken for model in self._paid if model.slots}

    def _queues(self) -> list[StepQueue]:
        queues = [self._shared_queue, *[model.queue for model in self._models]]
        return queues + [model.memory_queue for model in self._models if model.held_back]

    def _least_step_s(self, model: ModelState) -> float:
        if model.speed.samples:
            return model.speed.least_step_s
        others = [t.speed.least_step_s for t in self._models if t.speed.samples]
        return max(model.speed.least_step_s, min(others, default=0.0) / UNMEASURED_SPEED)

    def _add_steps(self, job: RoutedJob, steps: int) -> None:
        self._steps[job.bounds] += steps
        if not self._steps[job.bounds]:
            del self._steps[job.bounds]

    def _add(self, job: RoutedJob, sign: int) -> None:
        self._active += sign * job.chains
        self._add_steps(job, sign * job.chains * len(job.step_tokens))
        self._tokens = self._tokens + sign * job.remaining_tokens if self._active else 0.0
