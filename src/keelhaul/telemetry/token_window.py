"""The tokens that each tenant with a quota has used in the last minute, over the whole cluster.

The first partition's leader adds up what every process reports, and each process keeps a copy.
Nothing is stored: the next leader goes on from its own copy, and each process reports again what
that copy lacked. Ages pass between machines, and never times, so no two clocks are compared.
"""

from collections import Counter, deque
from itertools import islice, takewhile

import msgspec

WINDOW_S = 60.0
# Reports are gathered for this long, so that the batches do not grow with the number of processes.
_BATCH_S = 0.5
# Every copy has a batch of this age. A refusal for a newer one could be undone by a fail-over.
_SPREAD_S = 1.5
# A report is kept for this long, in case the next leader's copy lacks it.
_KEPT_S = 10.0
# After more fail-overs than this between two reports of a process, its last few count twice.
_MOST_INHERITED = 8

ByTenant = dict[str, int]
# Names a leader's window, and counts the batches that it has had.
Position = tuple[int, int]


class UsageNews(msgspec.Struct, frozen=True, array_like=True):
    position: Position
    # With their ages: those that the asker lacks, or all if it has another leader's window.
    batches: list[tuple[float, ByTenant]]
    # How far this window has those of earlier leaders, oldest first.
    inherited: list[Position]
    # Whether the latest reports are still to come, in the next batch.
    is_gathering: bool


class TokenWindow:
    def __init__(self) -> None:
        self.position: Position = 0, 0
        self._inherited: list[Position] = []
        self._batches: deque[tuple[float, ByTenant]] = deque()
        self._totals = Counter[str]()
        self._gathered = Counter[str]()

    def wait_s(self, now: float, tenant: str, quota: int) -> float:
        """How long until the tenant is below its quota, if it uses nothing more."""
        self._expire(now)
        used, free_at = self._totals[tenant], now
        newest = takewhile(lambda each: now - each[0] < _SPREAD_S, reversed(self._batches))
        if used - sum(batch.get(tenant, 0) for _, batch in newest) < quota:
            return 0.0
        for at, batch in self._batches:
            if used < quota:
                break
            used, free_at = used - batch.get(tenant, 0), at + WINDOW_S
        return free_at - now

    def take(self, now: float, news: UsageNews) -> None:
        """`news` answers this window's present `position`."""
        if news.position[0] != self.position[0]:
            self._batches.clear()
            self._totals.clear()
        for age_s, batch in news.batches:
            self._append(now - age_s, batch)
        self.position, self._inherited = news.position, news.inherited
        self._expire(now)

    def fork(self, now: float, name: int) -> "TokenWindow":
        """For a new leader to add to."""
        window = TokenWindow()
        inherited = [*self._inherited, self.position][-_MOST_INHERITED:]
        window.take(now, UsageNews((name, 0), self.news(now, (name, 0)).batches, inherited, False))
        return window

    def add(self, now: float, used: ByTenant) -> None:
        self._gathered.update(used)
        if self._gathered and (not self._batches or now - self._batches[-1][0] >= _BATCH_S):
            self._append(now, dict(self._gathered))
            self._gathered.clear()
            self.position = self.position[0], self.position[1] + 1

    def news(self, now: float, known: Position) -> UsageNews:
        self._expire(now)
        lacking = self.position[1] - known[1] if known[0] == self.position[0] else None
        newest = [(now - at, batch) for at, batch in islice(reversed(self._batches), lacking)]
        return UsageNews(self.position, newest[::-1], self._inherited, bool(self._gathered))

    def _append(self, at: float, batch: ByTenant) -> None:
        self._batches.append((at, batch))
        self._totals.update(batch)

    def _expire(self, now: float) -> None:
        while self._batches and now - self._batches[0][0] >= WINDOW_S:
            self._totals -= Counter(self._batches.popleft()[1])


class Reported:
    """What one process has reported, less what a fail-over has lost."""

    def __init__(self) -> None:
        self.totals = Counter[str]()
        # When each was made, and the batch that has it.
        self._recent: list[tuple[float, Position, Counter[str]]] = []

    def note(self, now: float, used: Counter[str], news: UsageNews) -> None:
        """`news` answers the report of `used`."""
        name, batches = news.position
        self.totals += used
        reports, self._recent = self._recent, [(now, (name, batches + news.is_gathering), used)]
        inherited = dict(news.inherited)
        for at, (window, batch), tokens in reports:
            if window != name and inherited.get(window, 0) < batch:
                self.totals -= tokens
            elif now - at < _KEPT_S:
                self._recent.append((at, (window, batch), tokens))
