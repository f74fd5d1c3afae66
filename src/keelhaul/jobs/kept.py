"""What was worked out about a long job in one turn, kept for its next."""

from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, TypeVar

_T = TypeVar("_T")
MOST_BYTES = 128 << 20
IDLE_S = 300.0


class Kept(Generic[_T]):
    """A cache that turns newcomers away while it is full.

    Agents take turns. If the least recent made room, each would be evicted just before its own.
    """

    def __init__(self) -> None:
        # Each value with its size and when it was put, oldest first.
        self._values = OrderedDict[Hashable, tuple[_T, int, float]]()
        self._bytes = 0

    def __len__(self) -> int:
        return len(self._values)

    def get(self, key: Hashable) -> _T | None:
        return self._values[key][0] if key in self._values else None

    def pop(self, key: Hashable) -> _T | None:
        if key not in self._values:
            return None
        value, size, _ = self._values.pop(key)
        self._bytes -= size
        return value

    def put(self, now: float, key: Hashable, value: _T, size: int) -> None:
        self.pop(key)
        self.expire(now)
        if self._bytes + size <= MOST_BYTES:
            self._values[key] = value, size, now
            self._bytes += size

    def expire(self, now: float) -> None:
        while self._values:
            key, (_, _, put_at) = next(iter(self._values.items()))
            if now - put_at < IDLE_S:
                return
            self.pop(key)
