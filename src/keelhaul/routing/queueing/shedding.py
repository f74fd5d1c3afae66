"""The price of the pool's time in an overload, as the longest job that is worth admitting.

A surge is best queued, because the calm after it works the backlog off. When no calm comes, a long
queue only delays every job, and each long job takes the place of several short ones. Nobody knows
which it will be, but an overload that has gone on for long is likely to go on. So the overload's
age, against the deadlines, says how fast the queue may grow or must shrink, and a limit on a job's
tokens holds it to that. The same limit prices other uses of the pool, such as second attempts.

All is reckoned in tokens, since the pool's measured speed varies too much to steer by.
"""

import math

from keelhaul.routing.backlog import Backlog
from keelhaul.routing.policy import Overload
from keelhaul.routing.pool.work import RoutedJob

# The pool is overloaded while refusals and the queue's growth come to this part of what it can do.
# Clients that wait for their answers cause neither, however long a queue they keep.
LEAST_EXCESS = 0.15
EXCESS_MEMORY_S = 3.0
# After an overload, its age falls by a factor of e in this time.
FORGETTING_S = 5.0
# An overload whose excess is more than this many times the pool's capacity fills the queue sooner,
# so it is limited sooner.
USUAL_EXCESS = 2.2
# An overload is as likely as not to outlast a job's wait once it is this old, plus this part of the
# job's deadline.
EVEN_AGE_S = 18.0
EVEN_DEADLINE = 0.4
# The odds of that rise with this power of the overload's age.
AGE_POWER = 8.0
# Until then, the part of a job's tokens that counts against the limit rises with this power.
CHARGE_POWER = 1.5
# Jobs with no deadline are promised that the limit spares them for this long.
PROMISED_S = 60.0
# Work is left out if it can wait this much longer than the overload has lasted.
HORIZON_S = 300.0
# The part of the pool that drains the queue is this over the usual deadline, within these bounds:
# looser deadlines make time worth less, and draining at once would refuse even the shortest jobs.
DRAIN_S = 22.0
LEAST_DRAIN, MOST_DRAIN = 0.15, 0.45
# The limit falls by a factor of e when the queue grows by this many mean jobs for each slot.
WIDTH = 0.25
# The bounds on the logarithm of the limit over the mean job, so that it can always turn quickly.
LEAST_LOG_LIMIT, MOST_LOG_LIMIT = -4.0, 1.0
# New jobs keep this part of the pool even if the queue proves longer than was predicted.
LEAST_ADMITTED = 0.45
# A tenant that has fewer jobs than this for each of its assured slots gets a higher limit. The
# limit grows so steeply, by e to the power `FAVOUR` at half that many, that it soon ceases to bind.
JOBS_A_SLOT = 1.6
FAVOUR = 12.0
# Jobs over the limit get this much work, whatever their length, for each token of those under it.
LONG_SHARE = 0.03
# What a refused job would have been worth, which is its chance of success.
REFUSED_WORTH = 0.6
MOST_STEP_PRICE = 0.25
MEAN_OF_JOBS = 300


class Shedding:
    def __init__(self, backlog: Backlog) -> None:
        # The tokens of the mean job that is offered, and of the jobs that wait.
        self.mean_tokens = 400.0
        self.queued = 0.0
        self._backlog = backlog
        self._offers = 0
        # The mean over the offers' tokens of 1 / deadline, times `mean_tokens`.
        self._urgency = 0.0
        self._age_s = 0.0
        # The age, counted faster while the overload is steeper than `USUAL_EXCESS`.
        self._depth_s = 0.0
        # Tokens: offered and refused since the last update, and refused or queued each second.
        self._offered = self._refused = self._excess = 0.0
        self._least_log_limit = MOST_LOG_LIMIT
        # The queue at which the limit is the mean job's tokens.
        self._aim = self._most_tokens = math.inf
        # From 0 to 1: how sure it is that more work now means a job refused.
        self._scarcity = 0.0
        # The tokens that jobs over the limit may still have.
        self._credit = 0.0

    def lasting(self, deadline_s: float) -> float:
        """The chance that the overload outlasts the wait that this deadline allows."""
        return _chance(self._age_s, deadline_s)

    def price(self, tokens: float) -> float:
        """What this much more work costs, in jobs that are refused."""
        return min(self._scarcity * REFUSED_WORTH * tokens / self._most_tokens, MOST_STEP_PRICE)

    def overload(self) -> Overload:
        """Only while it goes on here, so that routers cannot keep an old one alive between them."""
        return Overload(self._age_s, self._depth_s) if self._is_overloaded() else Overload()

    def adopt(self, other: Overload) -> None:
        """Routers must agree on the age. Jobs move to the emptier ones, so a newcomer would never
        see its own queue grow, and would go on admitting long jobs for the others to run.
        """
        self._age_s = max(self._age_s, other.age_s)
        self._depth_s = max(self._depth_s, other.depth_s)

    def note_offer(self, job: RoutedJob) -> None:
        self._offers += self._offers < MEAN_OF_JOBS
        tokens = job.remaining_tokens
        self._offered += tokens
        self.mean_tokens += (tokens - self.mean_tokens) / self._offers
        self._urgency += (tokens / min(job.deadline_s, HORIZON_S) - self._urgency) / self._offers

    def note_refusal(self, job: RoutedJob) -> None:
        self._refused += job.remaining_tokens
        self._backlog.tenants.note_refusal(job.tenant)

    def lets_in(self, job: RoutedJob) -> bool:
        """Whether the job is short enough, or it is a long job's turn."""
        tenants, tokens = self._backlog.tenants, job.remaining_tokens
        room = JOBS_A_SLOT * tenants.assured_slots(job.tenant) / (tenants.jobs[job.tenant] + 1)
        limit = self._most_tokens * math.exp(FAVOUR * min(max(room - 1, 0.0), 2.0))
        # A job that may well outwait the overload is charged for only a part of its tokens.
        charged = math.pow(min(self._depth_s / _even_age_s(job.deadline_s), 1.0), CHARGE_POWER)
        if charged * tokens <= limit:
            self._credit = min(self._credit + LONG_SHARE * tokens, tokens)
        elif job.task.request.deadline_s is None and self._age_s < PROMISED_S:
            # The jobs that come after the minute must not pay for this one all at once.
            self._aim += tokens
        elif self._credit > 0:
            self._credit -= tokens
        else:
            return False
        return True

    def update(self, now: float, elapsed_s: float) -> None:
        backlog, mean = self._backlog, self.mean_tokens
        admitted, done = self._offered - self._refused, elapsed_s * backlog.tokens_per_s
        self._measure(now, elapsed_s)
        deadline_s = mean / self._urgency if self._urgency else HORIZON_S
        lasting, filling = self.lasting(deadline_s), _chance(self._depth_s, deadline_s)
        slots = max(backlog.slots, 1)
        self._scarcity = max(filling, min(self.queued / (mean * slots), 1.0))
        drain = min(max(DRAIN_S / deadline_s, LEAST_DRAIN), MOST_DRAIN)
        growth = drain * ((1 - filling) / (filling + 1e-9) - lasting)
        # Chance moves a queue by about the root of the slots. A shorter one would leave some idle.
        shortest = mean * math.sqrt(slots)
        width = max(WIDTH * mean * slots, 2 * shortest)
        least = self._least_log_limit + (LEAST_ADMITTED * done - admitted) / width
        self._least_log_limit = least = min(max(least, LEAST_LOG_LIMIT), MOST_LOG_LIMIT)
        log_limit = (max(self._aim + growth * done, shortest) - self.queued) / width
        log_limit = min(max(log_limit, least), MOST_LOG_LIMIT)
        self._aim, self._most_tokens = self.queued + log_limit * width, mean * math.exp(log_limit)

    def _is_overloaded(self) -> bool:
        return self._excess > LEAST_EXCESS * self._backlog.tokens_per_s > 0

    def _measure(self, now: float, elapsed_s: float) -> None:
        backlog, before = self._backlog, self.queued
        self.queued = backlog.queued_tokens(now + HORIZON_S + self._age_s)
        excess = self.queued - before + self._refused
        self._offered = self._refused = 0.0
        self._excess += (excess - elapsed_s * self._excess) / EXCESS_MEMORY_S
        if self._is_overloaded():
            pools = self._excess / backlog.tokens_per_s
            self._age_s += elapsed_s
            self._depth_s += elapsed_s * max(pools / USUAL_EXCESS, 1.0)
        else:
            kept = math.exp(-elapsed_s / FORGETTING_S)
            self._age_s, self._depth_s = kept * self._age_s, kept * self._depth_s


def _even_age_s(deadline_s: float) -> float:
    return EVEN_AGE_S + EVEN_DEADLINE * deadline_s


def _chance(age_s: float, deadline_s: float) -> float:
    odds = math.pow(age_s / _even_age_s(deadline_s), AGE_POWER)
    return odds / (1 + odds)
