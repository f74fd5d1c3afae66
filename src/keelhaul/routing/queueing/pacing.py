"""The half of the policy that looks after the pool: who is admitted, who waits, and the prices.

A full pool serves jobs in the order of their deadlines, and admits one that can still be on time
behind the work that is due sooner. As the queue grows, the longest jobs are the first that cannot.
If the overload lasts, `shedding` takes over.
"""

import math

from keelhaul.routing.policy import Policy
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Job, Step
from keelhaul.routing.queueing import preferences
from keelhaul.routing.queueing.prices import Prices
from keelhaul.routing.queueing.shedding import Shedding
from keelhaul.routing.queueing.tenants import Tenants
from keelhaul.routing.state import RouterState

# A job is admitted if its queueing and its run time fit its deadline with two margins: a part of
# the deadline, and a part of the run time for each unit of spread in its length.
MARGIN = 0.04
PADDING = 0.42
# A tenant that is over its part needs this many times both, which leaves room for the others.
OVER_PART_CAUTION = 2.0
LEAST_PATIENCE = 0.1
# In a new pool a wait may prove longer than predicted, by this many times the prediction.
COLD_DOUBT = 3.0
# A job takes its turn by this part of its deadline, so that a lenient one keeps more in hand.
TURN = 0.9
# It comes sooner by this part of its run time. It keeps that lead as it goes on, or all
# jobs would take turns and end together.
HEAD_START = 0.7
# With less than this part of its run time left, a job yields for this many deadlines more.
HOPELESS = 0.55
LATE_DEADLINES = 2.0
# A tenant takes its turn sooner if it has under this part of the jobs in flight of one that fills
# the pool alone. The more evenly the pool is shared, the lighter a tenant must be.
LIGHT = 0.45
# The work of those who pass in this way is averaged over this long, and is at most this share.
PASSING_S = 10.0
MOST_PASSING = 0.5
# What any step costs when the queue is half the usual deadline. It rises with the odds of that.
HALF_FULL_PRICE = 0.08
MOST_FILL = 0.9
# The mean step and the mean job are taken over about this many.
MEAN_OF = 300
TENANTS_S = 0.45


class Pacing(Policy):
    reconsiders = True

    def __init__(self, state: RouterState) -> None:
        super().__init__(state)
        self.prices = Prices()
        self._tenants = Tenants()
        self._shedding = Shedding(state.backlog)
        self._ticked_at = self._counted_at = -math.inf
        # The mean step's predicted length.
        self._step_tokens = 100.0
        self._steps_seen = 0
        # And the mean job's, of those offered.
        self._job_tokens = 400.0
        self._jobs_seen = 0
        # The slots taken up by work that is let past the queue.
        self._passing = 0.0

    def note_step(self, step: Step) -> None:
        self._steps_seen += 1
        self._step_tokens += (step.tokens - self._step_tokens) / min(self._steps_seen, MEAN_OF)

    def note_offer(self, job: Job) -> None:
        tenants, backlog = self._tenants, self.state.backlog
        tenants.count(job.tenant, job.remaining_tokens)
        self._jobs_seen += 1
        rate = 1 / min(self._jobs_seen, MEAN_OF)
        self._job_tokens += rate * (job.remaining_tokens - self._job_tokens)
        job.weight = tenants.weight(job.tenant)
        if not tenants.is_over_part(job.tenant):
            job.pace = min(backlog.crowding(job.tenant) / (LIGHT * backlog.dominance), 1.0)
            self._passing += (1 - job.pace) * backlog.run_s(job) / PASSING_S

    def priority(self, now: float, step: Step) -> float:
        job = step.job
        run_s = self.state.backlog.run_s(job)
        if job.due_at - now < HOPELESS * run_s:
            return min(job.due_at + LATE_DEADLINES * job.deadline_s, job.last_chance_at - run_s)
        lead_s = HEAD_START * run_s * job.most_remaining_tokens / job.remaining_tokens
        return job.task.accepted_at + TURN * job.pace * job.deadline_s - lead_s

    def queueing_s(self, now: float, job: Job) -> float:
        backlog = self.state.backlog
        if not backlog.is_crowded:
            return 0.0
        wait_s = backlog.wait_s(now + TURN * job.pace * job.deadline_s)
        passing = job.pace * self._passing / backlog.slots
        return wait_s * backlog.drafts_per_step / (1 - min(passing, MOST_PASSING))

    def patience_s(self, job: Job, service_s: float) -> float:
        if job.task.request.deadline_s is None:
            return super().patience_s(job, service_s)
        # A light tenant is not refused on a doubt about another's flood.
        backlog = self.state.backlog
        doubt = 1 + COLD_DOUBT * backlog.crowding(job.tenant) * backlog.inexperience
        return max(self._spare_s(job, service_s) / doubt, LEAST_PATIENCE * job.deadline_s)

    def _spare_s(self, job: Job, service_s: float) -> float:
        caution = OVER_PART_CAUTION if self._tenants.is_over_part(job.tenant) else 1.0
        spread = self.state.predictor.lengths.spread(job.forecast)
        margin_s = caution * (MARGIN * job.deadline_s + PADDING * spread * service_s)
        return job.deadline_s - service_s - margin_s

    def sheds(self, now: float, job: Job) -> bool:
        shedding = self._shedding
        if not shedding.applies_to(now, job):
            return False
        if not self._tenants.may_be_shed(job.tenant, job.remaining_tokens):
            return False
        # Its place can be filled, so a job that may well be late is not worth one.
        has_deadline = job.task.request.deadline_s is not None
        if has_deadline and self._spare_s(job, self.state.backlog.run_s(job)) < 0:
            return True
        return not shedding.lets_in(job)

    def note_verdict(self, now: float, job: Job, *, is_admitted: bool) -> None:
        backlog, shedding = self.state.backlog, self._shedding
        if not is_admitted:
            shedding.note_refusal(now, job)
            return
        self._tenants.count_admitted(job.tenant, job.remaining_tokens)
        if shedding.applies_to(now, job):
            # No calm is coming in which to run it, so nothing is gained by keeping it waiting.
            turn_s = shedding.turn_s + HEAD_START * backlog.run_s(job)
            job.pace = min(job.pace, turn_s / (TURN * job.deadline_s))

    def time_cost(self, job: Job) -> float:
        return job.weight * preferences.time_cost(job, self.state.backlog.token_s, self._job_tokens)

    def price(self, model: ModelState) -> float:
        return self.prices.quote(model) if model.slots else 0.0

    def tick(self, now: float) -> None:
        backlog, verbosity = self.state.backlog, self.state.predictor.lengths.verbosity
        elapsed_s, self._ticked_at = min(now - self._ticked_at, 0.5), now
        step_s = {
            model: model.speed.prefill_s
            + self._step_tokens * verbosity(model) * model.speed.token_s
            for model in self.state.models
            if model.slots
        }
        fill = min(backlog.wait_s() / backlog.deadline_s, MOST_FILL)
        # In a burst, the jobs that a step holds back are the bursting tenant's.
        floor = HALF_FULL_PRICE * fill / (1 - fill) * self._tenants.least_weight
        self._shedding.update(now, elapsed_s, self._job_tokens)
        floor = max(floor, self._shedding.price(self._step_tokens))
        self.prices.update(elapsed_s, step_s, floor)
        if now - self._counted_at >= TENANTS_S:
            elapsed_s, self._counted_at = min(now - self._counted_at, 1.0), now
            self._passing *= math.exp(-elapsed_s / PASSING_S)
            self._tenants.update(elapsed_s, backlog.tokens_per_s)
