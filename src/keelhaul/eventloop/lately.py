"""A set whose members leave it a fixed time after they were last added."""

from collections import OrderedDict
from collections.abc import Collection
from typing import Generic, TypeVar

_T = TypeVar("_T")


class Lately(Generic[_T]):
    def __init__(self, kept_s: float) -> None:
        self._kept_s = kept_s
        self._noted_at = OrderedDict[_T, float]()

    def note(self, now: float, member: _T) -> None:
        self._noted_at[member] = now
        self._noted_at.move_to_end(member)
        self._forget(now)

    def at(self, now: float) -> Collection[_T]:
        self._forget(now)
        return self._noted_at

    def _forget(self, now: float) -> None:
        while self._noted_at and next(iter(self._noted_at.values())) < now - self._kept_s:
            self._noted_at.popitem(last=False)
