"""Which jobs an overloaded pool serves: those with the least predicted work left.

A surge is best served by deadline, because the calm after it works the backlog off. When no calm
comes, each long job takes the place of several short ones. Nobody knows which it will be, but an
overload that has gone on for long is likely to go on. So the older the overload, the further back
a job's predicted tokens put it. A job's first step says far more about its length than its prompt
does, so most jobs are let in, and one that shows itself long falls behind.

The cut-off is the length that puts a job back as far as the head of the queue now is. More work
would displace such a job, so it prices second attempts, and a job that is surely longer is refused.
"""

import math
from collections import deque

from keelhaul.routing.backlog import Backlog
from keelhaul.routing.pool.step_queue import StepQueue
from keelhaul.routing.pool.work import RoutedJob
from keelhaul.routing.prediction.stakes import REPAIR

# The pool is overloaded while refusals and the queue's growth come to this part of what it can do.
# Clients that wait for their answers cause neither, however long a queue they keep.
LEAST_EXCESS = 0.15
EXCESS_MEMORY_S = 3.0
# After an overload, its age falls by a factor of e in this time.
FORGETTING_S = 5.0
# An overload is as likely as not to outlast a job's wait once it is this old, plus this part of the
# job's deadline. The odds of that rise with this power of its age.
EVEN_AGE_S = 18.0
EVEN_DEADLINE = 0.4
AGE_POWER = 8.0
# Work is left out if it can wait this much longer than the overload has lasted.
HORIZON_S = 300.0
# A mean job's tokens put it back by this many usual deadlines: in a surge, and in an overload that
# lasts. A job that can no longer be on time counts as this many mean jobs more.
SURGE_DELAY, LASTING_DELAY = 0.5, 6.0
LATE_JOBS = 10.0
# A surge counts from this age, and in full from twice that. A queue that does not grow is best
# served by deadline, and putting long jobs back would itself make it grow.
ONSET_S = 8.0
# A job that seems spoiled counts as longer, by this power of its chance of being sound over the
# expected chance. The chance alone falls at every step, so new jobs would displace all begun ones.
SOUND_POWER = 0.9
LEAST_SOUND = 0.1
# The cut-off follows the step with this part of the slots waiting before it, over this long. It is
# at least this part of the mean job.
DEPTH = 0.1
CUT_OFF_MEMORY_S = 5.0
LEAST_CUT_OFF = 0.05
# What a job at the cut-off is worth: less in a surge, since the calm after it may yet serve it.
SURGE_WORTH, LASTING_WORTH = 0.08, 0.9
MOST_STEP_PRICE = 0.3
# Once an overload has lasted, a job must be shorter than the cut-off by this factor to be let in.
# That leaves room to work off the accepted jobs that were put back.
# One of unsure length gets the benefit of the doubt, by this many times its log variance.
MARGIN = 1.6
DOUBT = 8.0
# Refusing a job gains nothing unless shorter ones take its place. So it must also be longer, by
# this factor, than this part of the jobs that are offered.
CLEARLY_LONGER, SHORTEST_SHARE = 1.2, 0.1
# Jobs with no deadline are promised that this spares them for so long.
PROMISED_S = 60.0
# A tenant that has fewer jobs than this for each of its assured slots may have longer ones: by e to
# the power `FAVOUR` at half that many.
JOBS_A_SLOT = 1.6
FAVOUR = 12.0
# These parts of the pool go to jobs that would be refused and to those that would be left behind,
# whatever their length. So a job that is retried succeeds at last.
LONG_SHARE, LATE_SHARE = 0.03, 0.01
# Such a job counts as at most this part of the cut-off.
SPARED_LENGTH = 0.87
MEAN_OF_JOBS = 300
# Demand is a mean over this part of the usual deadline.
DEMAND_MEMORY = 0.25


class _Credit:
    """Tokens for jobs of any length, in the order in which they ask."""

    def __init__(self) -> None:
        self._tokens = 0.0

    def earn(self, tokens: float, most: float) -> None:
        self._tokens = min(self._tokens + tokens, most)

    def take(self, job: RoutedJob) -> bool:
        if self._tokens <= 0:
            return False
        self._tokens -= job.remaining_tokens
        return True


class Shedding:
    def __init__(self, backlog: Backlog, queue: StepQueue) -> None:
        # The tokens of the mean job that is offered.
        self.mean_tokens = 400.0
        self._backlog = backlog
        self._queue = queue
        # The tokens of the latest offers, and those of the shortest among them.
        self._offers = deque[float](maxlen=MEAN_OF_JOBS)
        self._short_tokens = 0.0
        # The mean over the offers' tokens of 1 / deadline, times `mean_tokens`.
        self._urgency = 0.0
        self._age_s = 0.0
        # Tokens: queued, refused since the last update, and refused or queued each second.
        self._queued = self._refused = self._excess = 0.0
        # The recent mean of 1 / the cut-off, which is 0 while few steps wait.
        self._scarcity = 0.0
        self._worth = SURGE_WORTH
        # The seconds by which each predicted token puts a job back, and a late one.
        self._token_delay_s = self._late_delay_s = 0.0
        self._share_without_deadline = 0.0
        # The tokens that were offered over about this long.
        self._offered, self._offered_s = 0.0, EXCESS_MEMORY_S
        self._for_long, self._for_late = _Credit(), _Credit()

    @property
    def demand(self) -> float:
        """The work that is offered, over what the pool can do."""
        return self._offered / max(self._offered_s * self._backlog.tokens_per_s, 1.0)

    @property
    def deadline_s(self) -> float:
        """The usual one, in which tight deadlines count most."""
        return self.mean_tokens / self._urgency if self._urgency else HORIZON_S

    def delay_s(self, job: RoutedJob) -> float:
        """How much later than by its deadline the job takes its turn."""
        tokens = _tokens(job)
        if job.is_spared and tokens * self._scarcity > SPARED_LENGTH:
            tokens = SPARED_LENGTH / self._scarcity
        return self._token_delay_s * tokens

    def late_turn(self, now: float, job: RoutedJob, turn: float) -> float:
        """For a job that can no longer be on time, and would otherwise have `turn`."""
        if not job.is_spared:
            job.is_spared = not job.has_deadline or self._for_late.take(job)
        if job.is_spared:
            return turn + self.delay_s(job)
        return max(turn, now) + self._late_delay_s * (_tokens(job) + LATE_JOBS * self.mean_tokens)

    def price(self, tokens: float) -> float:
        """What this much more work costs, in jobs that it displaces."""
        return min(self._worth * self._scarcity * tokens, MOST_STEP_PRICE)

    def overload_age_s(self) -> float:
        """Only while it goes on here, so that routers cannot keep an old one alive between them."""
        return self._age_s if self._is_overloaded() else 0.0

    def adopt(self, age_s: float) -> None:
        """Routers must agree on the age. Jobs move to the emptier ones, so a newcomer would never
        see its own queue grow, and would go on admitting long jobs for the others to run.
        """
        self._age_s = max(self._age_s, age_s)

    def note_offer(self, job: RoutedJob) -> None:
        self._offers.append(tokens := job.remaining_tokens)
        offers = len(self._offers)
        self._offered += tokens
        self.mean_tokens += (tokens - self.mean_tokens) / offers
        excess = (not job.has_deadline) - self._share_without_deadline
        self._share_without_deadline += excess / offers
        self._urgency += (tokens / min(job.deadline_s, HORIZON_S) - self._urgency) / offers

    def note_refusal(self, job: RoutedJob) -> None:
        self._refused += job.remaining_tokens
        self._backlog.tenants.note_refusal(job.tenant)

    def lets_in(self, job: RoutedJob) -> bool:
        tenants, tokens = self._backlog.tenants, job.remaining_tokens
        if not job.has_deadline:
            is_early = self._age_s < PROMISED_S
        else:
            is_early = self._age_s < _even_age_s(job.deadline_s)
            tokens = _tokens(job) * math.exp(-DOUBT * job.forecast.size.variance)
        excess = MARGIN * self._scarcity * tokens
        if is_early or excess <= 1 or job.remaining_tokens < CLEARLY_LONGER * self._short_tokens:
            return True
        room = JOBS_A_SLOT * tenants.assured_slots(job.tenant) / (tenants.jobs[job.tenant] + 1)
        job.is_spared = math.log(excess) < FAVOUR * (room - 1) or self._for_long.take(job)
        return job.is_spared

    def update(self, now: float, elapsed_s: float) -> None:
        backlog, mean = self._backlog, self.mean_tokens
        self._measure(now, elapsed_s)
        deadline_s = self.deadline_s
        self._offered_s = DEMAND_MEMORY * deadline_s
        self._offered *= math.exp(-elapsed_s / self._offered_s)
        odds = math.pow(self._age_s / _even_age_s(deadline_s), AGE_POWER)
        lasting = odds / (1 + odds)
        crowding = min(self._queued / (mean * max(backlog.slots, 1)), 1.0)
        # The age can lapse by chance, but a queue that no deadline can outwait leaves no doubt.
        deadlines = self._queued * backlog.token_s / (deadline_s * max(backlog.slots, 1))
        # Where most jobs have no deadline, an order by deadline gains nothing in any queue.
        undated = 2 * self._share_without_deadline - 1
        onset = max(self._age_s / ONSET_S - 1, deadlines - 1, undated, 0.0)
        surge = crowding * min(onset, 1.0)
        self._token_delay_s = (SURGE_DELAY * surge + LASTING_DELAY * lasting) * deadline_s / mean
        # Late jobs stay behind after the overload too, until they are worked off.
        self._late_delay_s = max(self._token_delay_s, SURGE_DELAY * crowding * deadline_s / mean)
        self._worth = SURGE_WORTH + (LASTING_WORTH - SURGE_WORTH) * lasting
        lead_s = self._queue.priority_at(int(DEPTH * backlog.slots)) - now
        scarcity = min(self._token_delay_s / max(lead_s, 1e-6), 1 / (LEAST_CUT_OFF * mean))
        self._scarcity += elapsed_s / CUT_OFF_MEMORY_S * (scarcity - self._scarcity)
        if self._is_overloaded() and self._offers:
            self._short_tokens = sorted(self._offers)[int(SHORTEST_SHARE * len(self._offers))]
        self._for_long.earn(LONG_SHARE * elapsed_s * backlog.tokens_per_s, mean)
        self._for_late.earn(LATE_SHARE * elapsed_s * backlog.tokens_per_s, mean)

    def _is_overloaded(self) -> bool:
        return self._excess > LEAST_EXCESS * self._backlog.tokens_per_s > 0

    def _measure(self, now: float, elapsed_s: float) -> None:
        before = self._queued
        self._queued = self._backlog.queued_tokens(now + HORIZON_S + self._age_s)
        excess, self._refused = self._queued - before + self._refused, 0.0
        self._excess += (excess - elapsed_s * self._excess) / EXCESS_MEMORY_S
        if self._is_overloaded():
            self._age_s += elapsed_s
        else:
            self._age_s *= math.exp(-elapsed_s / FORGETTING_S)


def _tokens(job: RoutedJob) -> float:
    """The median of what is left and not the mean, since a job that proves long can wait."""
    median = job.remaining_tokens * math.exp(-job.forecast.size.variance / 2)
    # Hopeful labels must not move a tenant up the queue.
    forecast = job.forecast.unlabelled or job.forecast
    luck = max(forecast.sound, LEAST_SOUND) / max(forecast.expected_sound, LEAST_SOUND)
    # Each later step may yet mend it, so a long job's first outputs say little of how it will end.
    lasting = math.pow(1 - REPAIR, len(job.step_tokens))
    return median / math.pow(luck, SOUND_POWER * lasting)


def _even_age_s(deadline_s: float) -> float:
    return EVEN_AGE_S + EVEN_DEADLINE * deadline_s
