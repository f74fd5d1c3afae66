"""Steps that wait their turn."""

import bisect
import heapq
import itertools
import math

from keelhaul.routing.pool.tenants import Tenants
from keelhaul.routing.pool.work import Step

SAMPLED_STEPS = 500
MOST_ABSENT = 100
# A step competes with the first in the queue unless it can wait this much longer than that one's
# whole deadline. So a batch that is due tomorrow takes no share from jobs that are due now.
COMPETING_S = 120.0

# A step's priority, its number in order of arrival, and what its job had still to write then.
_Place = tuple[float, int, float, Step]


class StepQueue:
    """The lowest priority goes first, except in the turns that are handed out by tenants' shares.

    Those follow self-clocked fair queueing: each tenant has a virtual finish time, which a turn
    moves on by its usual request's time over its weight, and the earliest is next.
    """

    def __init__(self) -> None:
        self.places: dict[Step, _Place] = {}
        self._sorted: list[_Place] = []
        self._arrivals = itertools.count()
        # A tenant whose steps have all left stays in these until its turn comes, or many have.
        self._by_tenant: dict[str, list[_Place]] = {}
        self._finishes: list[tuple[float, str]] = []
        self._newcomers: list[str] = []
        self._virtual_s = 0.0
        # The turns by share that are due, and the step that was last offered one.
        self._turns_due = self._by_share = 0.0
        self._offered: tuple[Step, float] | None = None

    def join(self, step: Step, priority: float) -> None:
        job = step.job
        self.places[step] = place = (priority, next(self._arrivals), job.remaining_tokens, step)
        bisect.insort(self._sorted, place)
        if (own := self._by_tenant.get(job.tenant)) is None:
            self._by_tenant[job.tenant] = [place]
            self._newcomers.append(job.tenant)
        else:
            bisect.insort(own, place)

    def leave(self, step: Step) -> None:
        if (place := self.places.pop(step, None)) is None:
            return
        own = self._by_tenant[step.job.tenant]
        del self._sorted[bisect.bisect_left(self._sorted, place)]
        del own[bisect.bisect_left(own, place)]
        if not self.places:
            self._by_tenant, self._finishes, self._newcomers, self._offered = {}, [], [], None
        elif self._offered is not None and self._offered[0] is step:
            self._end_turn(self._offered[1])
        self._turns_due = min(self._turns_due + self._by_share, 2.0)
        if len(self._by_tenant) > 2 * len(self.places) + MOST_ABSENT and self._offered is None:
            self._forget_absent()

    def move(self, step: Step, priority: float) -> None:
        """Gives a waiting step another priority, and makes it the last of `places`."""
        old = self.places.pop(step)
        self.places[step] = place = (priority, *old[1:])
        if priority != old[0]:
            for places in self._sorted, self._by_tenant[step.job.tenant]:
                del places[bisect.bisect_left(places, old)]
                bisect.insort(places, place)

    def priority_at(self, place: int) -> float:
        return self._sorted[place][0] if place < len(self._sorted) else math.inf

    def front(self, count: int) -> list[Step]:
        return [place[3] for place in self._sorted[:count]]

    def next_up(self, count: int, tenants: Tenants) -> list[Step]:
        """The steps to offer a free slot to, in order."""
        steps, self._by_share = self.front(count), tenants.by_share
        if len(self._by_tenant) > 1 and self._turns_due >= 1:
            place = self._next_by_share(tenants)
            step, charge = place[3], tenants.charge(place[3].job.tenant)
            if step.job.due_at < steps[0].job.due_at + steps[0].job.deadline_s + COMPETING_S:
                self._offered = step, charge
                return [step, *[other for other in steps if other is not step]]
            self._end_turn(charge)
        return steps

    def serve(self, step: Step) -> None:
        """Call before it leaves for a slot. It uses a turn that its tenant's first has declined."""
        if self._offered is not None and self._offered[0].job.tenant == step.job.tenant:
            self._offered = step, self._offered[1]

    def back(self) -> Step:
        return self._sorted[-1][3]

    def ahead_of(self, priority: float) -> int:
        return bisect.bisect_left(self._sorted, (priority, math.inf))

    def behind(self, priority: float) -> tuple[int, float]:
        """The jobs that a step of this priority would pass, and about how many tokens they hold."""
        first = self.ahead_of(priority)
        return len(self._sorted) - first, _tokens(self._sorted, first, len(self._sorted))

    def tokens_ahead(self, priority: float, tenant: str | None = None) -> float:
        """About what the jobs before this priority hold: all of them, or one tenant's."""
        places = self._sorted if tenant is None else self._by_tenant.get(tenant, [])
        return _tokens(places, 0, bisect.bisect_left(places, (priority, math.inf)))

    def tokens_due_by(self, when: float) -> float:
        """About what the jobs that are due by then hold."""
        sample = self._sorted[:: len(self._sorted) // SAMPLED_STEPS + 1]
        tokens = sum([place[2] for place in sample if place[3].job.due_at < when])
        return tokens * len(self._sorted) / max(len(sample), 1)

    def _next_by_share(self, tenants: Tenants) -> _Place:
        while self._newcomers:
            tenant = self._newcomers.pop()
            heapq.heappush(self._finishes, (self._virtual_s + tenants.charge(tenant), tenant))
        while not (own := self._by_tenant[self._finishes[0][1]]):
            del self._by_tenant[heapq.heappop(self._finishes)[1]]
        return own[0]

    def _forget_absent(self) -> None:
        self._by_tenant = kept = {tenant: own for tenant, own in self._by_tenant.items() if own}
        self._finishes = sorted([finish for finish in self._finishes if finish[1] in kept])
        self._newcomers = [tenant for tenant in self._newcomers if tenant in kept]

    def _end_turn(self, charge: float) -> None:
        self._virtual_s, tenant = self._finishes[0]
        heapq.heapreplace(self._finishes, (self._virtual_s + charge, tenant))
        self._turns_due -= 1
        self._offered = None


def _tokens(places: list[_Place], start: int, end: int) -> float:
    sample = places[start : end : (end - start) // SAMPLED_STEPS + 1]
    return (end - start) * sum([place[2] for place in sample]) / max(len(sample), 1)
