"""Sums of observations by key, kept so that any recent stretch can be held against all before it.

Periods are merged as they age, as in an exponential histogram, so two dozen of them cover hours
with a resolution in proportion to their age. Sums add up, so routers pool their observations.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import accumulate, chain

import numpy as np
from numpy.typing import NDArray

Key = tuple[int | str, ...]
Sums = NDArray[np.float64]
# Keys, and a row of sums for each.
Packed = tuple[list[Key], bytes]

MOST_PERIODS = 24


@dataclass(slots=True)
class _Period:
    started_at: float
    # The number of first periods that were merged into it.
    span: int
    sums: Sums


class History:
    def __init__(self, width: int, least_count: int) -> None:
        """A row starts with its count. A period stays open until it has `least_count` in all."""
        self.rows: dict[Key, int] = {}
        self._width, self._least_count = width, least_count
        self._own: dict[Key, list[Sequence[float] | Sums]] = {}
        self._open, self._unshared = np.zeros((0, width)), np.zeros((0, width))
        self._opened_at = -np.inf
        # Newest first.
        self._periods: list[_Period] = []

    def add(self, key: Key, values: Sequence[float] | Sums) -> None:
        self._own.setdefault(key, []).append(values)

    def advance(self, now: float) -> bool:
        """Close the open period if it has enough, and say whether it had."""
        if own := self._own:
            self._own, rows = {}, self._locate(own)
            sums = np.add.reduceat(
                np.array([*chain.from_iterable(own.values())]),
                [0, *accumulate(map(len, own.values()))][:-1],
            )
            self._open[rows] += sums
            self._unshared[rows] += sums
        if self._open[:, 0].sum() < self._least_count:
            return False
        periods = self._periods
        periods.insert(0, _Period(self._opened_at, 1, self._open))
        self._open, self._opened_at = np.zeros_like(self._open), now
        for n in range(len(periods)):
            if n + 2 < len(periods) and periods[n].span == periods[n + 2].span:
                older, newer = periods.pop(n + 2), periods[n + 1]
                periods[n + 1] = _Period(older.started_at, 2 * newer.span, newer.sums + older.sums)
        del periods[MOST_PERIODS:]
        return True

    def stretches(self) -> tuple[list[float], Sums]:
        """From the start of each period until now: that time, and every key's sums."""
        sums = np.cumsum([period.sums[: len(self.rows)] for period in self._periods], axis=0)
        return [period.started_at for period in self._periods], sums

    def erase(self, rows: Sequence[int], since: float = -np.inf) -> None:
        """Forget these rows in the periods that end after `since`."""
        for period in self._periods:
            period.sums[rows] = 0
            if period.started_at <= since > -np.inf:
                return

    def share(self) -> Packed | None:
        packed = self._pack(self._unshared)
        self._unshared[:] = 0
        return packed

    def save(self) -> Packed | None:
        return self._pack(self.stretches()[1][-1]) if self._periods else None

    def absorb(self, packed: Packed | None) -> None:
        """Raises ValueError if it is damaged."""
        if packed is not None:
            sums = np.frombuffer(packed[1], "<f4").reshape(len(packed[0]), self._width)
            if not (np.isfinite(sums) & (sums >= 0)).all():
                raise ValueError("The history of outputs is damaged.")
            rows = self._locate(packed[0])
            self._open[rows] += sums

    def _pack(self, sums: Sums) -> Packed | None:
        rows, keys = np.flatnonzero(sums[:, 0]), list(self.rows)
        if not len(rows):
            return None
        return [keys[row] for row in rows.tolist()], sums[rows].astype("<f4").tobytes()

    def _locate(self, keys: Iterable[Key]) -> list[int]:
        rows = [self.rows.setdefault(key, len(self.rows)) for key in keys]
        if len(self.rows) > len(self._open):
            room = ((0, len(self.rows) * 5 // 4 - len(self._open)), (0, 0))
            self._open, self._unshared = np.pad(self._open, room), np.pad(self._unshared, room)
            for period in self._periods:
                period.sums = np.pad(period.sums, room)
        return rows
