"""The tokens that each tenant with a quota has used in the last minute, over the whole cluster.

The first partition's leader adds up every process's numbered readings, and each process keeps a
copy of that window. A window says which readings it has, so a process sends just those that it
lacks, however often the lead moves or a reply is lost. Nothing is committed: the next leader goes
on from the fullest copy. Ages pass between machines, never times, so no clocks are compared.
"""

from bisect import insort
from collections import Counter, defaultdict, deque
from itertools import takewhile
from typing import NamedTuple

import msgspec

WINDOW_S = 60.0
# Readings are gathered for this long, so that the batches do not grow with the number of processes.
_BATCH_S = 0.5
# Every copy has a batch of this age. A refusal for a newer one could be undone by a fail-over.
_SPREAD_S = 1.5

ByTenant = dict[str, int]
# Names a leader's window, and counts the batches of it and of those that it goes on from.
Position = tuple[int, int]


class Reading(msgspec.Struct, frozen=True, array_like=True):
    """What one process used in about a second."""

    number: int
    age_s: float
    used: ByTenant


class UsageNews(msgspec.Struct, frozen=True, array_like=True):
    position: Position
    # With their ages: those that the asker lacks, or all if it has another leader's window.
    batches: list[tuple[float, ByTenant]]
    # The one copy that the leader's window goes on from.
    inherited: list[Position]
    # Whether the latest readings are still to come, in the next batch.
    is_gathering: bool
    # By process: its last reading in the window.
    counted: dict[int, int]


class Readings(msgspec.Struct, frozen=True, array_like=True):
    process: int
    # The name of the window that lacks them.
    window: int
    lacking: list[Reading]
    # The process's whole copy, if the leader began from one that had less.
    copy: UsageNews | None


class _Batch(NamedTuple):
    used_at: float
    number: int
    used: ByTenant


class TokenWindow:
    def __init__(self) -> None:
        self.position: Position = 0, 0
        self.counted: dict[int, int] = {}
        self._batches: list[_Batch] = []
        self._totals = Counter[str]()

    def wait_s(self, now: float, tenant: str, quota: int) -> float:
        """How long until the tenant is below its quota, if it uses nothing more."""
        self._expire(now)
        used, free_at = self._totals[tenant], now
        newest = takewhile(lambda each: now - each.used_at < _SPREAD_S, reversed(self._batches))
        if used - sum(batch.used.get(tenant, 0) for batch in newest) < quota:
            return 0.0
        for batch in self._batches:
            if used < quota:
                break
            used, free_at = used - batch.used.get(tenant, 0), batch.used_at + WINDOW_S
        return free_at - now

    def take(self, now: float, news: UsageNews) -> None:
        """`news` answers this window's present `position`."""
        if news.position[0] != self.position[0]:
            self._batches.clear()
            self._totals.clear()
        self.position, self.counted = news.position, dict(news.counted)
        for age_s, used in news.batches:
            self._insert(now - age_s, used)
        self._expire(now)

    def add(self, used_at: float, used: ByTenant) -> None:
        self.position = self.position[0], self.position[1] + 1
        self._insert(used_at, used)

    def news(self, now: float, known: Position | None = None) -> UsageNews:
        self._expire(now)
        batches = self._batches
        if known is not None and known[0] == self.position[0]:
            batches = [batch for batch in batches if batch.number > known[1]]
        aged = [(now - batch.used_at, batch.used) for batch in batches]
        return UsageNews(self.position, aged, [], False, dict(self.counted))

    def _insert(self, used_at: float, used: ByTenant) -> None:
        batch = _Batch(used_at, self.position[1], used)
        insort(self._batches, batch, key=lambda each: each.used_at)
        self._totals.update(used)

    def _expire(self, now: float) -> None:
        while self._batches and now - self._batches[0].used_at >= WINDOW_S:
            self._totals -= Counter(self._batches.pop(0).used)


class LeadersWindow:
    """What the first partition's leader adds up in one term."""

    def __init__(self, now: float, name: int, copy: TokenWindow) -> None:
        self._names = set[int]()
        self._go_on_from(now, name, copy.news(now))

    def hear(self, now: float, known: Position, readings: Readings) -> UsageNews:
        if readings.copy is not None and self._is_better_start(*readings.copy.position):
            # Under another name, so that the processes send again what this window had of theirs.
            self._go_on_from(now, self._window.position[0] + 1, readings.copy)
        # Another window may have had earlier readings that this one lacks.
        if readings.window == self._window.position[0]:
            for reading in readings.lacking:
                last, _ = self._heard.get(readings.process, (0, now))
                if reading.number > last:
                    self._heard[readings.process] = reading.number, now
                    self._gather(now, reading.age_s, reading.used)
        return self._news(now, known)

    def _is_better_start(self, name: int, batches: int) -> bool:
        """A copy from this very term has nothing that its processes cannot send again."""
        return name not in self._names and batches > self._origin[1]

    def _go_on_from(self, now: float, name: int, copy: UsageNews) -> None:
        self._names.add(name)
        self._origin, self._window = copy.position, TokenWindow()
        self._window.take(now, msgspec.structs.replace(copy, position=(name, copy.position[1])))
        # By process: its last reading, whether batched or only gathered, and when that came.
        self._heard = {process: (last, now) for process, last in self._window.counted.items()}
        # By the second of their use. Under None are those that came in time to count as new.
        self._gathered = defaultdict[int | None, Counter[str]](Counter)
        self._batched_at = now - _BATCH_S

    def _gather(self, now: float, age_s: float, used: ByTenant) -> None:
        self._gathered[None if age_s < _SPREAD_S else round(now - age_s)].update(used)

    def _news(self, now: float, known: Position) -> UsageNews:
        if self._gathered and now - self._batched_at >= _BATCH_S:
            for second, used in self._gathered.items():
                self._window.add(now if second is None else second, dict(used))
            self._gathered.clear()
            self._batched_at = now
            # No process still has a reading that old to send again.
            self._heard = {p: each for p, each in self._heard.items() if now - each[1] < WINDOW_S}
            self._window.counted = {process: last for process, (last, _) in self._heard.items()}
        news, is_gathering = self._window.news(now, known), bool(self._gathered)
        return msgspec.structs.replace(news, inherited=[self._origin], is_gathering=is_gathering)


class Meter:
    """One process's own readings of the last minute, and its copy of the leader's window."""

    def __init__(self, process: int) -> None:
        self.copy = TokenWindow()
        self._process = process
        self._readings = deque[_Batch]()
        self._last_number = 0
        self._is_ahead = False

    def note(self, used_at: float, used: ByTenant) -> None:
        if used:
            self._last_number += 1
            self._readings.append(_Batch(used_at, self._last_number, used))

    def report(self, now: float) -> Readings:
        while self._readings and now - self._readings[0].used_at >= WINDOW_S:
            self._readings.popleft()
        last = self.copy.counted.get(self._process, 0)
        lacking = [Reading(n, now - at, used) for at, n, used in self._readings if n > last]
        offered = self.copy.news(now) if self._is_ahead else None
        return Readings(self._process, self.copy.position[0], lacking, offered)

    def hear(self, now: float, sent: Readings, news: UsageNews) -> None:
        """`news` answers the report that was `sent`."""
        is_new = news.position[0] != self.copy.position[0]
        is_fuller = self.copy.position[1] > news.inherited[-1][1]
        self._is_ahead = is_new and is_fuller and sent.copy is None
        if not self._is_ahead:
            self.copy.take(now, news)
