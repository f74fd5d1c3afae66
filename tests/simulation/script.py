"""A calm simulated cluster with the default timers, for tests that script their own faults.

The simulator's safety checks run all the while.
"""

from random import Random

from keelhaul.replication.limits import Limits
from simulation.cluster import Cluster
from simulation.tuning import Setup


class Script(Cluster):
    def __init__(self, size, *, cells=None, seed=0, limits=None, settled=True):
        limits = limits or Limits()
        super().__init__(Setup(size, cells or size, limits, page_rows=2), Random(seed))
        if settled:
            self.wait(3)
            assert self.owner_numbers() == [shard % self.setup.cells for shard in range(size)]

    def wait(self, seconds):
        self.timeline.run(seconds)

    def within(self, seconds, condition):
        return self.timeline.run_until(condition, seconds, step_s=0.0005)

    def replica(self, number):
        return self.nodes[number].process.replica

    def pick(self, *numbers):
        return [self.nodes[number] for number in numbers]

    def owner_numbers(self):
        """By shard: the one running node that serves it, or None."""
        owners = [self.owners(shard) for shard in range(self.size)]
        return [found[0].me if len(found) == 1 else None for found in owners]

    def propose(self, shard):
        """Returns a function that tells whether the new entry has been committed."""
        (owner,) = self.owners(shard)
        self.workload.write(owner, shard)
        log = owner.replica.shards[shard].log
        index, entry = log.last_index, log.last
        return lambda: self.checks.committed[shard][index - 1 : index] == [entry]

    def commit(self, shard, count=1):
        for _ in range(count):
            assert self.within(1, self.propose(shard))

    def restart(self, number, *, vouched=False):
        self.kill(self.nodes[number])
        self.start(self.nodes[number], vouched=vouched)

    def wipe(self, number):
        self.empty_disk(self.nodes[number])
        self.start(self.nodes[number])

    def cut(self, senders, targets, *, both_ways=True):
        """Returns a function that mends the links."""
        select = self.links_between if both_ways else self.links_from
        links = select(self.pick(*senders), self.pick(*targets))
        for link in links:
            self.network.cut(link, noticed=False)
        return lambda: [self.network.mend(link) for link in links]
