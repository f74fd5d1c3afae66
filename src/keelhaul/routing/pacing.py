"""The half of the policy that looks after the pool: who is admitted, who waits, and the prices.

A full pool serves jobs in the order of their deadlines, and admits one that can still be on time
behind the work that is due sooner. As the queue grows, the longest jobs are the first that cannot.
"""

import math

from keelhaul.routing.cell import Cell
from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import Tier
from keelhaul.routing.prices import Prices
from keelhaul.routing.tenants import Tenants
from keelhaul.routing.work import Job, Step

# A job is admitted if its queueing and its run time fit its deadline with two margins: a part of
# the deadline, and a part of the run time for each unit of spread in its length.
MARGIN = 0.04
PADDING = 0.42
# A tenant that is over its part needs this many times both, which leaves room for the others.
OVER_PART_CAUTION = 2.0
LEAST_PATIENCE = 0.1
# A job's turn comes sooner by this part of its run time. It keeps that lead as it goes on, or all
# jobs would take turns and end together.
HEAD_START = 0.7
# With less than this part of its run time left, a job yields for this many deadlines more.
HOPELESS = 0.55
LATE_DEADLINES = 2.0
# While others flood, a tenant takes its turn by this part of its deadline, or sooner still if it
# has under this part of the usual tenant's jobs in flight.
BYSTANDER_PACE = 0.5
LIGHT = 0.3
# The part of a job's spare time that its steps may lose in the queues of single models.
QUEUE_SHARE = 0.25
# The work of those who pass is averaged over this long, padded, and taken as at most this share.
PASSING_S = 10.0
PASSING_MARGIN = 1.5
MOST_PASSING = 0.5
# What any step costs when the queue is half the usual deadline. It rises with the odds of that.
HALF_FULL_PRICE = 0.08
MOST_FILL = 0.9


class Pacing(Policy):
    reconsiders = True

    def __init__(self, cell: Cell) -> None:
        super().__init__(cell)
        self.prices = Prices()
        self._tenants = Tenants()
        self._ticked_at = -math.inf
        # The mean step's predicted length.
        self._step_tokens = 100.0
        self._steps_seen = 0
        # The tokens a second that are being let past the queue.
        self._passing = 0.0

    def note_step(self, step: Step) -> None:
        self._steps_seen += 1
        self._step_tokens += (step.tokens - self._step_tokens) / min(self._steps_seen, 300)

    def note_offer(self, job: Job) -> None:
        tenants = self._tenants
        tenants.count(job.tenant, job.remaining_tokens)
        job.weight = tenants.weight(job.tenant)
        if tenants.are_short and not tenants.is_over_part(job.tenant):
            lightness = self.cell.backlog.crowding(job.tenant) / LIGHT
            job.pace = min(lightness, max(tenants.least_weight, BYSTANDER_PACE))
            self._passing += (1 - job.pace) * job.remaining_tokens / PASSING_S

    def turn(self, now: float, job: Job) -> float:
        run_s = self.cell.backlog.run_s(job)
        if job.due_at - now < HOPELESS * run_s:
            return min(job.due_at + LATE_DEADLINES * job.deadline_s, job.last_chance_at - run_s)
        lead_s = HEAD_START * run_s * job.most_remaining_tokens / job.remaining_tokens
        return job.task.accepted_at + job.pace * job.deadline_s - lead_s

    def priority(self, now: float, step: Step) -> float:
        """When the step should start, if the job's spare time is spread over its steps."""
        job = step.job
        slack_s = job.due_at - step.ready_at
        quickest_s = job.remaining_tokens * min([tier.speed.token_s for tier in self.cell.tiers])
        if slack_s < 0.6 * quickest_s:
            # It cannot be saved, so it yields, but not for ever.
            delay_s = job.deadline_s / 2
        else:
            delay_s = QUEUE_SHARE * max(slack_s - 1.5 * quickest_s, 0.0) / len(job.step_tokens)
        # A tenant with few jobs in flight passes the queue that the others have made.
        return step.ready_at + self.cell.backlog.crowding(job.tenant) * delay_s

    def queueing_s(self, now: float, job: Job) -> float:
        backlog = self.cell.backlog
        if not backlog.is_crowded:
            return 0.0
        wait_s = backlog.wait_s(*self.cell.lobby.behind(now + job.pace * job.deadline_s))
        passing = PASSING_MARGIN * job.pace * self._passing / backlog.tokens_per_s()
        return wait_s * backlog.drafts_per_step / (1 - min(passing, MOST_PASSING))

    def patience_s(self, job: Job, service_s: float) -> float:
        if job.task.request.deadline_s is None:
            return super().patience_s(job, service_s)
        caution = OVER_PART_CAUTION if self._tenants.is_over_part(job.tenant) else 1.0
        spread = self.cell.predictor.lengths.spread(job.forecast)
        margin_s = caution * (MARGIN * job.deadline_s + PADDING * spread * service_s)
        return max(job.deadline_s - service_s - margin_s, LEAST_PATIENCE * job.deadline_s)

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
        fill = min(backlog.wait_s() / backlog.deadline_s, MOST_FILL)
        # In a burst, the jobs that a step holds back are the bursting tenant's.
        floor = HALF_FULL_PRICE * fill / (1 - fill) * self._tenants.least_weight
        self.prices.update(elapsed_s, step_s, floor)
        self._passing *= math.exp(-elapsed_s / PASSING_S)
        self._tenants.update(elapsed_s, backlog.tokens_per_s())
