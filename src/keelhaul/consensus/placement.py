"""Which node should lead a partition. This is about balance, never safety.

Partitions know nothing of each other, so they spread by a rule: partition p has its home on the
p-th voter, and returns there. A cluster with one partition has nothing to balance, so its leader
stays for as long as it is fit.
"""

from collections.abc import Collection
from itertools import cycle, islice


class Placement:
    def __init__(self, partition: int, partitions: int) -> None:
        self.partition = partition
        self.partitions = partitions

    def home(self, voters: Collection[int]) -> int | None:
        return sorted(voters)[self.partition % len(voters)] if self.partitions > 1 else None

    def choose(self, voters: Collection[int], candidates: Collection[int]) -> int | None:
        """The best leader among `candidates`. Every node that sees the same ones agrees."""
        if not candidates or self.partitions == 1:
            return min(candidates, default=None)
        homes = list(islice(cycle(sorted(voters)), max(self.partitions, self.partition + 1)))
        loads = {node: homes.count(node) for node in sorted(candidates)}
        # Nodes often fail together, so this allows for where the earlier partitions go.
        for partition, home in enumerate(homes):
            if home not in loads:
                least = min(loads.values())
                idlest = [node for node, load in loads.items() if load == least]
                homes[partition] = idlest[partition % len(idlest)]
                loads[homes[partition]] += 1
        return homes[self.partition]
