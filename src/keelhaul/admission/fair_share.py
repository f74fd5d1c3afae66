"""Shares a limit among tenants without knowing how many of them will come.

A tenant may hold four times what is still free. One alone gets 80% of the limit, two get 44% each,
and something is always left for the next. Network switches share their buffers by the same rule,
which is known as a dynamic threshold.
"""

from collections.abc import Hashable

_HELD_FOR_EACH_FREE = 4
MOST_FOR_ONE = _HELD_FOR_EACH_FREE / (_HELD_FOR_EACH_FREE + 1)


def is_within_share(held: float, free: float) -> bool:
    return held <= _HELD_FOR_EACH_FREE * free


class FairShare:
    def __init__(self, limit: int) -> None:
        self.limit = limit
        self.used = 0
        self._held: dict[Hashable, int] = {}

    def fits(self, tenant: Hashable, amount: int, *, uncounted: int = 0) -> bool:
        """A tenant that holds nothing is never refused, however the others have used the limit."""
        held, free = self._held.get(tenant), self.limit - self.used + uncounted
        return held is None or is_within_share(held + amount, free - amount)

    def has_room(self, tenant: Hashable, amount: int) -> bool:
        """As `fits`, but one that holds nothing may be refused too."""
        return is_within_share(self._held.get(tenant, 0) + amount, self.limit - self.used - amount)

    def add(self, tenant: Hashable, amount: int) -> None:
        """A negative amount releases what the tenant held."""
        self.used += amount
        if held := self._held.pop(tenant, 0) + amount:
            self._held[tenant] = held
