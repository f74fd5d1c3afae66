"""Asks for one change of membership after another, and starts the new nodes."""

from contextlib import suppress

from keelhaul.consensus.changes import UnsafeChange
from keelhaul.consensus.membership import Member

_NAMES = "abcdefg"
_MOST_NODES = 5


def ask_for(cluster, names):
    """Whether the change to these nodes has begun."""
    for process in cluster.leaders(0):
        began = process.replica.changes.begin(process.now, [Member(name) for name in names], [])
        process.settle()
        return began
    return False


class Operator:
    def __init__(self, cluster):
        self.active = True
        self._cluster = cluster
        self._random = cluster.random
        self._started = len(cluster.machines)
        self._act()

    def _act(self):
        cluster, random = self._cluster, self._random
        if not self.active:
            return
        cluster.timeline.after(random.expovariate(10), self._act)
        for node in cluster.machines[self._started :]:
            # One that never comes gets the change called off.
            if random.random() < 0.95:
                cluster.timeline.after(random.expovariate(10), cluster.start, node)
        self._started = len(cluster.machines)
        for node in list(cluster.nodes):
            if cluster.membership.has_removed(node.number) and random.random() < 0.1:
                cluster.destroy(node)
        names = random.sample(_NAMES, random.randint(1, _MOST_NODES))
        # A smaller cluster may not be able to refill the disks that are lost now.
        if sum(node.loss is not None for node in cluster.nodes) <= (len(names) - 1) // 2:
            with suppress(UnsafeChange):
                ask_for(cluster, names)
