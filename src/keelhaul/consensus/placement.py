"""Which node should lead a partition. This is about balance, never safety.

Partitions know nothing of each other, so they spread by a rule: partition p has its home on the
p-th voter, and returns there. A cluster with one partition has nothing to balance, so its leader
stays for as long as it is fit.
"""

from collections.abc import Collection


class Placement:
    def __init__(self, partition: int, partitions: int) -> None:
        self.partition = partition
        self.partitions = partitions

    def home(self, voters: Collection[int]) -> int | None:
        return sorted(voters)[self.partition % len(voters)] if self.partitions > 1 else None

    def choose(self, voters: Collection[int], candidates: Collection[int]) -> int | None:
        """The best leader among `candidates`. Every node that sees the same ones agrees."""
        if (home := self.home(voters)) in candidates:
            return home
        homes = [] if home is None else sorted(voters)[: self.partitions]
        pool = sorted([node for node in candidates if node not in homes] or candidates)
        return pool[self.partition % len(pool)] if pool else None
