"""How many copies of silent requests a router may send, so that they cannot swamp its pool."""

import math

# Each first request earns this much of a copy. So does a second, for the sake of an idle pool.
EARNED_BY_REQUEST = 0.05
EARNED_BY_SECOND = 0.02
# One copy is enough to show that a server is stuck, so a router saves up one for each of its
# servers, or else this many.
LEAST_SAVED = 6.0


class CopyBudget:
    def __init__(self) -> None:
        self._most = self._left = LEAST_SAVED
        self._counted_at = math.inf

    def resize(self, servers: int) -> None:
        self._most = max(servers, LEAST_SAVED)

    def earn(self) -> None:
        self._left += EARNED_BY_REQUEST

    def refund(self) -> None:
        """A copy has shown that its silent twin was really stuck."""
        self._left += 1

    def spend(self, now: float) -> bool:
        earned = EARNED_BY_SECOND * max(now - self._counted_at, 0.0)
        self._left, self._counted_at = min(self._left + earned, self._most), now
        if has_one := self._left >= 1:
            self._left -= 1
        return has_one
