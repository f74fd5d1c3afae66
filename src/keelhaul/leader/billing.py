"""Counts each committed output once, in the process that proposed it.

An entry has one proposer, so no other process can count it. The proposer may lose the lead before
the commit, but its replica then follows the log, which shows what became of the entry.
"""

from collections import defaultdict, deque
from collections.abc import Callable

from keelhaul.consensus.shard import Shard
from keelhaul.money.usage import Bill


class Billing:
    def __init__(self) -> None:
        # It is given the tenant and the model of each committed output, with its bill.
        self.count: Callable[[str, str, Bill], None] = lambda tenant, model, bill: None
        # By shard, oldest first: each entry's term and index, and then the same three.
        self._proposed = defaultdict[int, deque[tuple[int, int, str, str, Bill]]](deque)

    @property
    def is_settled(self) -> bool:
        return not any(self._proposed.values())

    def note_proposed(self, shard: Shard, tenant: str, model: str, bill: Bill) -> None:
        """The output is the last entry of the shard's log."""
        self._proposed[shard.number].append((*shard.log.position, tenant, model, bill))

    def settle(self, shard: Shard) -> None:
        """It goes by positions, since a replica that takes a checkpoint never sees the entries."""
        proposed, committed = self._proposed[shard.number], shard.committed
        while proposed and proposed[0][:2] <= committed:
            term, index, tenant, model, bill = proposed.popleft()
            if index <= shard.shared_through(term):
                self.count(tenant, model, bill)
