"""The limits that all clients of one process share, and who holds how much of each."""

import time
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Hashable
from dataclasses import dataclass

from keelhaul.admission.fair_share import FairShare
from keelhaul.api import limits
from keelhaul.eventloop.room import Room

# Stands in as the holder of all connections that have shown no key yet, including unfinished TLS
# handshakes.
STRANGERS = object()


@dataclass(slots=True, eq=False)
class Claim:
    # A tenant's name, None for the operators, or `STRANGERS`.
    holder: Hashable
    # Ends whatever the claim was for. The claim has been released by then.
    evict: Callable[[], None]
    amount: int = 0
    is_overdrawn: bool = False


class SharedLimit(FairShare):
    """A holder at its share makes room by evicting its own idle claims, the oldest first.

    So stalled clients cannot shut out working ones, even where both have the same key or none.
    """

    def __init__(self, limit: int) -> None:
        super().__init__(limit)
        # For each holder, since when each claim has been idle.
        self._idle = defaultdict[Hashable, OrderedDict[Claim, float]](OrderedDict)
        # By holder. It counts against that holder alone, or it would leave the others no share.
        self._overdrawn = Counter[Hashable]()

    def take(self, claim: Claim, amount: int, *, urgent: bool = False) -> bool:
        """Set the claim's amount, or release it and return False.

        An urgent claim evicts any idle one. Others evict only those that have stalled.
        """
        self.release(claim)
        idle = self._idle[claim.holder]
        overdrawn_by_others = self._overdrawn.total() - self._overdrawn[claim.holder]
        while not self.fits(claim.holder, amount, uncounted=overdrawn_by_others):
            oldest = next(iter(idle), None)
            if oldest is None or not (urgent or time.monotonic() - idle[oldest] > limits.STALLED_S):
                return False
            self.release(oldest)
            oldest.evict()
        self.add(claim.holder, amount)
        claim.amount = amount
        return True

    def overdraw(self, claim: Claim, amount: int) -> bool:
        """For what cannot be refused any more. It fails if the total would pass twice the limit."""
        if not self.take(claim, amount):
            if self.used + amount > 2 * self.limit:
                return False
            self.add(claim.holder, amount)
            self._overdrawn[claim.holder] += amount
            claim.amount, claim.is_overdrawn = amount, True
        return True

    def release(self, claim: Claim) -> None:
        if claim.amount:
            self.mark_busy(claim)
            self.add(claim.holder, -claim.amount)
            if claim.is_overdrawn:
                self._overdrawn -= Counter({claim.holder: claim.amount})
            claim.amount, claim.is_overdrawn = 0, False

    def mark_idle(self, claim: Claim) -> None:
        """Notes that the claim now waits for its client, and so may be evicted."""
        if claim.amount:
            idle = self._idle[claim.holder]
            idle[claim] = time.monotonic()
            idle.move_to_end(claim)

    def mark_busy(self, claim: Claim) -> None:
        self._idle[claim.holder].pop(claim, None)


class Capacity:
    def __init__(self, most_connections: int) -> None:
        self.connections = SharedLimit(most_connections)
        self.waiters = FairShare(int(most_connections * limits.WAITER_SHARE))
        # By key's tenant, so that one's long calls hold up no other's.
        self.tag_jobs = defaultdict[str | None, Room](
            lambda: Room(limits.TAG_JOBS_AT_ONCE, "This key has too many calls on tags under way.")
        )
        self.memory = SharedLimit(limits.TRANSFER_BYTES)
