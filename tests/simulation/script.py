"""A calm simulated cluster with the default timers, for tests that script their own faults.

The simulator's safety checks run all the while.
"""

from random import Random

from keelhaul.consensus.limits import Limits
from simulation.cluster import Cluster
from simulation.tuning import Setup


class Script(Cluster):
    def __init__(
        self,
        size,
        *,
        shards=None,
        partitions=2,
        seed=0,
        limits=None,
        settled=True,
        requests_per_s=0,
    ):
        """With several partitions, node 0 is this one's home and leads at first."""
        setup = Setup(
            size,
            shards or size,
            partitions,
            limits or Limits(),
            page_rows=2,
            requests_per_s=requests_per_s,
        )
        super().__init__(setup, Random(seed))
        if settled:
            self.wait(3)
            assert self.leader() == 0 if partitions > 1 else self.is_led()

    @property
    def moves(self):
        """How often the partition has got a leader."""
        return self.counters["election"] / self.shards

    def leader(self):
        """The one running node that serves every shard, or None."""
        leader, *others = set(self.leader_numbers())
        return None if others else leader

    def is_led(self):
        return self.leader() is not None

    def wait(self, seconds):
        self.timeline.run(seconds)

    def within(self, seconds, condition):
        return self.timeline.run_until(condition, seconds, step_s=0.0005)

    def replica(self, number):
        return self.machines[number].process.replica

    def pick(self, *numbers):
        return [self.machines[number] for number in numbers]

    def leader_numbers(self):
        """By shard: the one running node that serves it, or None."""
        leaders = [self.leaders(shard) for shard in range(self.shards)]
        return [found[0].me if len(found) == 1 else None for found in leaders]

    def propose(self, shard):
        """Returns a function that tells whether the new entry has been committed."""
        (leader,) = self.leaders(shard)
        self.workload.write(leader, shard)
        log = leader.replica.shards[shard].log
        index, entry = log.last_index, log.last
        return lambda: self.checks.committed[shard][index - 1 : index] == [entry]

    def commit(self, shard, count=1):
        for _ in range(count):
            assert self.within(1, self.propose(shard))

    def restart(self, number, *, vouched=False):
        self.kill(self.nodes[number])
        self.start(self.nodes[number], vouched=vouched)

    def stop(self, number):
        """As on SIGTERM."""
        replica = self.replica(number)
        replica.leaving = True
        self.within(1, lambda: not replica.leads)
        replica.stop()
        assert self.within(1.5, lambda: replica.has_stopped)
        self.kill(self.machines[number])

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
