"""Which node should own which shard. This is about balance, never safety.

Shard s belongs to cell s % cells. A cell's shards stay together, on the node with the cell's number
whenever that node is fit.
"""

from collections import Counter
from collections.abc import Collection, Sequence


class Placement:
    def __init__(self, holders: Sequence[int | None], cells: int, lane: int) -> None:
        """`holders` gives, by shard, the live node that owns or is winning it."""
        self._holders = list(holders)
        self._cells = cells
        self._lane = lane
        self._load = Counter(node for node in holders[:cells] if node is not None)

    def successor(self, shard: int, fit: Collection[int], stand_ins: Collection[int]) -> int | None:
        """Who should take a shard that has no usable owner. Call in rising order of shard."""
        node = self._anchor(shard, fit)
        if node is None:
            if not stand_ins:
                return None
            node = self._least_loaded(stand_ins)
        self._move(shard, node)
        return node

    def better_owner(self, shard: int, me: int, fit: Collection[int], awaited: bool) -> int | None:
        """Where a fit owner should send a shard, if anywhere. `fit` includes the owner.

        A shard is `awaited` if its home node will soon be among them.
        """
        node = self._anchor(shard, fit)
        if node is None and shard < self._cells and not awaited:
            node = self._relief(me, fit)
        if node is None or node == me:
            return None
        self._move(shard, node)
        return node

    def reason(self, shard: int, heir: int) -> str:
        """Why `better_owner` chose this heir."""
        if shard >= self._cells:
            return f"it joins the rest of its cell, one of {self._cells}"
        return "it returns to its home node" if heir == shard else "another node has fewer"

    def _relief(self, me: int, fit: Collection[int]) -> int | None:
        """Owners choose at the same moment, so only the busiest may, and only if nothing moves."""
        load, holders = self._load, self._holders
        if None in holders[: self._cells] or me != max(load, key=lambda node: (load[node], node)):
            return None
        # A node that lacks its own shard is about to get that.
        spare = [node for node in fit if node >= self._cells or holders[node] == node]
        lightest = self._least_loaded([me, *spare])
        return lightest if load[me] >= load[lightest] + 2 else None

    def _anchor(self, shard: int, fit: Collection[int]) -> int | None:
        node = shard if shard < self._cells else self._holders[shard % self._cells]
        return node if node in fit else None

    def _least_loaded(self, fit: Collection[int]) -> int:
        # Each lane starts from another node, so that lanes do not all burden the same ones.
        size = len(self._holders)
        return min(fit, key=lambda node: (self._load[node], (node + self._lane) % size))

    def _move(self, shard: int, node: int) -> None:
        previous = self._holders[shard]
        self._holders[shard] = node
        if shard < self._cells:
            self._load[node] += 1
            if previous is not None:
                self._load[previous] -= 1
