"""The steps that are ready, and that the router has not been told of yet."""

import heapq
import itertools
from collections import OrderedDict, deque

from keelhaul.executor.run import Branch
from keelhaul.jobs.request import DEFAULT_DEADLINE_S

# Shorter deadlines count as this long, so that one tenant's impossible deadlines do not make the
# process look overloaded.
_SHORTEST_DEADLINE_S = 5.0


class Ready:
    """Tenants take turns, since one's steps may each cost far more to start than another's.

    Jobs from a fail-over queue apart, since their number says nothing about the load.
    """

    def __init__(self) -> None:
        self._flowing: OrderedDict[str, deque[tuple[float, Branch]]] = OrderedDict()
        self._inherited: list[tuple[float, int, Branch]] = []
        self._order = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._flowing or self._inherited)

    def add(self, now: float, branch: Branch) -> None:
        if (own := self._flowing.get(branch.run.tenant)) is None:
            own = self._flowing[branch.run.tenant] = deque()
        own.append((now, branch))

    def inherit(self, branch: Branch) -> None:
        heapq.heappush(self._inherited, (branch.run.due_at, next(self._order), branch))

    def pop(self) -> Branch:
        own, inherited = next(iter(self._flowing.values()), None), self._inherited
        if own is None or (inherited and inherited[0][0] < own[0][1].run.due_at):
            return heapq.heappop(inherited)[2]
        branch = own.popleft()[1]
        if own:
            self._flowing.move_to_end(branch.run.tenant)
        else:
            del self._flowing[branch.run.tenant]
        return branch

    def lag(self, now: float) -> float:
        """The share of its deadline that a job loses if each step waits as the oldest has."""
        if not self._flowing:
            return 0.0
        since, task = min([own[0] for own in self._flowing.values()], key=lambda first: first[0])
        deadline_s = min(task.request.deadline_s or DEFAULT_DEADLINE_S, DEFAULT_DEADLINE_S)
        return (now - since) * len(task.request.steps) / max(deadline_s, _SHORTEST_DEADLINE_S)
