"""What each tenant has in flight, against its share of the slots.

Shares are max-min fair: in proportion to weight, with what one tenant leaves going to the others.
A part of the pool is handed out by share, and the rest to whichever jobs are due first. That part
is all of it if weights are configured, or if one or two tenants have most of the jobs. When many
overload the pool at once, it is small: their equal shares would fill the pool with long jobs.
"""

import math
from collections import Counter

from keelhaul.admission.account import Account
from keelhaul.routing.pool.work import RoutedJob

# The pool is crowded at this many jobs for each slot. A hand-over alone can bring a router nearly
# this many for a few seconds, and so can steps that choose to wait for a stronger model.
CROWDED = 1.25
# The part that goes by share falls with this power of the concentration of jobs, down to the least.
LEAST_BY_SHARE = 0.1
CONCENTRATION_POWER = 4.0
# A tenant still counts as present for this long after its last job began.
LATELY_S = 60.0
LEAST_WORTH = 0.1
# A refused job counts toward the concentration for about as long as it would have run.
REFUSED_S = 30.0
# A tenant that asks for this many times its share of the slots is over it, whatever others hold.
FAR_OVER = 4.0
REQUEST_RATE = 0.05
LEAST_REQUEST_S = 0.01
# A step makes fewer than ten outputs.
LEAST_TURNS = 0.1


class Tenants(Account):
    def __init__(self) -> None:
        super().__init__()
        # The jobs that are backing off or have no server, and so compete for no slot.
        self.parked = Counter[str]()
        # The part of the pool that is handed out by share.
        self.by_share = 1.0
        self.least_worth = 1.0
        self._slots = 1
        # The slot time that a turn leads to, as a mean over tenants.
        self._usual_s = 1.0
        # By tenant: the mean time that a request holds its slot, the turns that it takes, and how
        # many there have been.
        self._requests: dict[str, tuple[float, float, int]] = {}
        # The slots that a tenant of weight 1 is sure of.
        self._level = math.inf
        self._worth: dict[str, float] = {}
        # Jobs that would still be in flight if they had not been refused.
        self._refused: dict[str, float] = {}
        self._last: str | None = None
        self._changed_at = -math.inf

    def enter(self, job: RoutedJob) -> None:
        tenant = job.tenant
        if self._last not in (None, tenant):
            self._changed_at = max(self._changed_at, job.task.accepted_at)
        self._last = tenant
        self.add(tenant)

    def note_refusal(self, tenant: str) -> None:
        if tenant in self.jobs:
            self._refused[tenant] = self._refused.get(tenant, 0.0) + 1

    def note_request(self, tenant: str, seconds: float, *, had_turn: bool) -> None:
        """A request that passed the queue is paid for by its tenant's turns."""
        mean_s, turns, count = self._requests.get(tenant, (0.0, 1.0, 0))
        # No guess stays in the mean, since it would fade soonest for the tenant with most turns.
        mean_s += max(REQUEST_RATE, 1 / (count + 1)) * (seconds - mean_s)
        turns = max(turns + REQUEST_RATE * (had_turn - turns), LEAST_TURNS)
        self._requests[tenant] = max(mean_s, LEAST_REQUEST_S), turns, count + 1

    def update(self, elapsed_s: float, slots: int) -> None:
        """Work the shares out afresh."""
        self._slots = max(slots, 1)
        self._requests = {t: means for t, means in self._requests.items() if t in self.jobs}
        if self._requests:
            self._usual_s = sum(map(self._turn_s, self._requests)) / len(self._requests)
        kept = math.exp(-elapsed_s / REFUSED_S)
        self._refused = {t: kept * jobs for t, jobs in self._refused.items() if t in self.jobs}
        wanted = self.jobs - self.parked
        total = wanted.total()
        if self.weights or not total:
            self.by_share = 1.0
        else:
            # The Herfindahl index, which is 1 / n for n equal tenants.
            offers = [jobs + self._refused.get(t, 0.0) for t, jobs in wanted.items()]
            concentration = sum([jobs * jobs for jobs in offers]) / sum(offers) ** 2
            by_share = math.pow(2 * concentration, CONCENTRATION_POWER)
            self.by_share = min(max(by_share, LEAST_BY_SHARE), 1.0)
        self._level = self._fill(wanted, self.by_share * self._slots)
        self._worth, self.least_worth = {}, 1.0
        if total > CROWDED * slots:
            served = {t: min(self.assured_slots(t) / jobs, 1.0) for t, jobs in wanted.items()}
            most = max(served.values())
            for tenant, part in served.items():
                self._worth[tenant] = max(1 - self.by_share * (1 - part / most), LEAST_WORTH)
            self.least_worth = min(self._worth.values())

    def assured_slots(self, tenant: str) -> float:
        return min(self.weight(tenant) * self._level, self.by_share * self._slots)

    def served_part(self, tenant: str, queued_part: float) -> float:
        """The part of the pool that will serve a tenant which has this part of the queue."""
        return self.assured_slots(tenant) / self._slots + (1 - self.by_share) * queued_part

    def worth(self, tenant: str) -> float:
        """What one of its jobs counts for. A flood must not outbid others for the strong models."""
        return self._worth.get(tenant, 1.0)

    def crowds_others(self, now: float, tenant: str) -> bool:
        """Whether it is over its share. Another tenant has a share even between its jobs."""
        if len(self.jobs) == 1:
            return tenant in self.jobs and now - self._changed_at < LATELY_S
        # One with long steps holds few jobs, and refusals keep it so, however much it asks for.
        slots, jobs = max(self.share(tenant) * self._slots, 1.0), self.jobs[tenant]
        is_far_over = jobs >= slots and jobs + self._refused.get(tenant, 0.0) > FAR_OVER * slots
        return is_far_over or self.is_over_share(tenant)

    def charge(self, tenant: str) -> float:
        """What a turn costs. It is measured, since a bias in predictions would skew the shares."""
        return self._turn_s(tenant) / self.weight(tenant)

    def _turn_s(self, tenant: str) -> float:
        mean_s, turns, _ = self._requests.get(tenant, (self._usual_s, 1.0, 0))
        return mean_s / turns

    def _fill(self, wanted: Counter[str], slots: float) -> float:
        """Water-filling: each tenant gets its weight times the result, or else all it wants."""
        demands = sorted([(jobs / self.weight(t), self.weight(t)) for t, jobs in wanted.items()])
        weight_left = sum([weight for _, weight in demands])
        for demand, weight in demands:
            if demand * weight_left > slots:
                return slots / weight_left
            slots, weight_left = slots - demand * weight, weight_left - weight
        return math.inf
