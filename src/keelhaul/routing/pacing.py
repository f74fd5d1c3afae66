"""The half of the policy that looks after the pool: who is admitted, who waits, and the prices."""

import math

from keelhaul.routing.cell import Cell
from keelhaul.routing.forecast import HARM
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import Tier
from keelhaul.routing.prices import Prices
from keelhaul.routing.rationing import Offer, Rationing
from keelhaul.routing.work import Job, Step

# The part of a job's spare time that one step may lose in a queue.
QUEUE_SHARE = 0.25
# As the pool's queueing nears this part of the usual deadline, a step may lose this much more.
JAM = 0.05
JAM_SHARE = 0.7
# How much of the pool's queueing a job does before its first step.
FIRST_STEP_WAIT = 1.5
# A job is refused if queueing would take it past this part of its deadline.
PATIENCE = 0.85
# A queue younger than this part of the deadline may be a passing burst, so all the deadline counts.
BURST = 0.1
# Under overload, jobs are ranked by this power of their chance, over their work.
MERIT = 0.5
# A job with this many times the usual deadline can wait out the others, so it is not rationed.
PATIENT = 10.0
RATIONING_S = 0.45


class Pacing(Policy):
    reconsiders = True

    def __init__(self, cell: Cell) -> None:
        super().__init__(cell)
        self.prices = Prices()
        self._rationing = Rationing()
        self._ticked_at = self._rationed_at = self._calm_at = -math.inf
        # The mean step's predicted length, and the queueing that a new job faces.
        self._step_tokens = 100.0
        self._steps_seen = 0
        self._wait_s = 0.0

    def note_step(self, step: Step) -> None:
        self._steps_seen += 1
        self._step_tokens += (step.tokens - self._step_tokens) / min(self._steps_seen, 300)

    def weight(self, job: Job) -> float:
        """What the job's success counts for in routing, up to 1."""
        return self._rationing.weights.get(job.tenant, 1.0)

    def priority(self, now: float, step: Step) -> float:
        """When the step should start, if the job's spare time is spread over its steps."""
        job = step.job
        slack_s = job.due_at - step.ready_at
        quickest_s = job.remaining_tokens * min([tier.speed.token_s for tier in self.cell.tiers])
        if slack_s < 0.6 * quickest_s:
            # It cannot be saved, so it yields, but not for ever.
            delay_s = job.deadline_s / 2
        else:
            steps = len(job.task.request.steps) - step.index
            share = QUEUE_SHARE + JAM_SHARE * min(
                self._wait_s / (JAM * self._rationing.deadline_s), 1.0
            )
            delay_s = share * max(slack_s - 1.5 * quickest_s, 0.0) / steps
        if not step.index and not step.attempts:
            # A job does its queueing before it starts, so that those under way are not all slowed.
            delay_s += FIRST_STEP_WAIT * self._wait_s
        # A tenant with few jobs in flight passes the queue that the others have made.
        return step.ready_at + self.cell.backlog.crowding(job.tenant) * delay_s

    def patience_s(self, job: Job, service_s: float) -> float:
        if job.task.request.deadline_s is None:
            return super().patience_s(job, service_s)
        is_burst = self._ticked_at - self._calm_at < BURST * job.deadline_s
        return max(
            (1.0 if is_burst else PATIENCE) * job.deadline_s - service_s, 0.1 * job.deadline_s
        )

    def wants(self, now: float, job: Job) -> bool:
        tiers, request = self.cell.tiers, job.task.request
        middle = tiers[(len(tiers) - 1) // 2]
        (chance,) = self.cell.predictor.quality.usual_chances(job.forecast, [middle])
        right = math.pow(1 - HARM * (1 - chance), MERIT * len(request.steps))
        # Identical jobs must not all fall on the same side of the line.
        right *= 1 + 0.01 * self.cell.rng.random()
        offer = Offer(right / job.remaining_tokens, job.remaining_tokens, job.tenant, now)
        can_wait = (
            request.deadline_s is None or job.deadline_s > PATIENT * self._rationing.deadline_s
        )
        return self._rationing.accepts(offer, job.deadline_s) or can_wait

    def price(self, tier: Tier) -> float:
        tiers = [tier for tier in self.cell.tiers if tier.slots]
        return self.prices.quote(tiers)[tiers.index(tier)] if tier.slots else 0.0

    def tick(self, now: float) -> None:
        backlog, verbosity = self.cell.backlog, self.cell.predictor.lengths.verbosity
        elapsed_s, self._ticked_at = min(now - self._ticked_at, 0.5), now
        step_s = {
            tier: tier.speed.prefill_s + self._step_tokens * verbosity(tier) * tier.speed.token_s
            for tier in self.cell.tiers
            if tier.slots
        }
        self.prices.update(elapsed_s, step_s, min(self._rationing.weights.values(), default=1.0))
        if not any(tier.waiting for tier in self.cell.tiers):
            self._calm_at = now
        if now - self._rationed_at >= RATIONING_S:
            elapsed_s, self._rationed_at = min(now - self._rationed_at, 1.0), now
            self._wait_s = backlog.wait_s()
            self._rationing.update(now, elapsed_s, self._wait_s, backlog.tokens_per_s())
