"""Nodes, with the means to start, stop and harm them. Schedules and scripted tests share it."""

from collections import Counter
from copy import copy
from random import Random

from keelhaul.consensus.membership import Membership
from keelhaul.consensus.replay import added_partitions_batch, founding_batch, read_batch
from keelhaul.peers.protocol import NEWEST
from simulation.checks import Checks
from simulation.disk import Archive, Disk, Loss
from simulation.network import Network
from simulation.process import Process
from simulation.records import RecordWorkload
from simulation.timeline import Timeline


class Node:
    def __init__(self, number, shards, membership):
        """`membership` is the one that it founds or joins, and all that it is told when empty."""
        self.number = number
        self.process = None
        self.joined = membership
        self.disk = Disk(shards, membership)
        if membership.version == 0:
            self.disk.segments[0].append(founding_batch(shards))
        # Set from the loss of its disk until it has recovered.
        self.loss = None
        self.disk_delay_s = 0.0
        self.disk_failures = 0
        self.boots = 0
        self.clock_origin_s = 0.0

    @property
    def up(self):
        return self.process is not None and self.process.replica.up

    @property
    def whole(self):
        """Whether its disk is neither lost nor being backfilled."""
        backfilling = self.process.replica.backfilling if self.process else self.disk.lacks_rows
        return self.loss is None and not backfilling


class Cluster:
    def __init__(self, setup, random=None, workload=RecordWorkload, trace=None, added=None):
        """`added` has the first partition's cluster, and this one's number and membership."""
        self.first, self.partition, membership = added or (self, 0, None)
        self.setup, self.shards = setup, setup.shards
        names = map(chr, range(ord("a"), ord("a") + setup.size))
        self.founding = Membership.founding(names, NEWEST)
        # The newest that has been committed.
        self.membership = membership or self.founding
        self.history = [self.founding]
        self.random = random or Random(0)
        self.timeline = self.first.timeline if added else Timeline()
        self.counters = Counter()
        # How long each wait for progress took.
        self.waits_s = []
        # Added to each page of a backfill, which would otherwise be over before a fault came.
        self.backfill_s = 0.0
        self._trace = trace
        # By id: every node that there has ever been. `nodes` has those that are not destroyed.
        self.machines = [Node(n, self.shards, self.membership) for n in range(setup.size)]
        self.nodes = list(self.machines)
        self.network = Network(self, setup.latency_s, encodes=setup.encodes)
        self.checks = Checks(self)
        self.workload = workload(self)
        if added:
            batch = added_partitions_batch(self.shards, membership)
            self.checks.founded(read_batch(batch).changes)
            for node in self.nodes:
                node.disk.segments[0].append(batch)
        for node in self.nodes:
            self._reboot(node)
            self.start(node, vouched=bool(added))

    def tell_partitions(self, process):
        """The progress of the other partitions on its node, or None if one does not answer."""
        return []

    @property
    def size(self):
        return len(self.membership.members)

    @property
    def quorum(self):
        return self.size // 2 + 1

    def admit(self, membership):
        """Take note of a newly committed membership, and set up a machine for each new member."""
        self.note("membership", membership.stage.name, *map(sorted, membership.voter_sets))
        self.counters[f"stages: {membership.stage.name.lower()}"] += 1
        self.membership = membership
        self.history.append(membership)
        for number in range(len(self.machines), membership.next_id):
            node = Node(number, self.shards, membership)
            self.machines.append(node)
            self.nodes.append(node)
            self.network.extend()
            self._reboot(node)

    def was_alone(self, node):
        """A disk from a time when its node was the sole voter is trusted, however old it is."""
        return any(membership.voters == {node.number} for membership in self.history)

    def destroy(self, node):
        self.cut_power(node)
        self.nodes.remove(node)

    def note(self, what, *details):
        self.counters[what] += 1
        if self._trace is not None:
            self._trace(f"{self.timeline.now:8.4f} {what} {' '.join(map(str, details))}")

    def close(self):
        for node in self.nodes:
            if node.process is not None:
                node.process.stop()
        self.workload.close()

    def running(self):
        return [n.process for n in self.nodes if n.process is not None and n.process.running]

    def leaders(self, shard):
        return [process for process in self.running() if process.replica.serves(shard)]

    def links_from(self, senders, targets):
        links = self.network.links
        return [links[a.number][b.number] for a in senders for b in targets if a is not b]

    def links_between(self, some, others):
        return self.links_from(some, others) + self.links_from(others, some)

    def start(self, node, *, vouched=False):
        if node.process is None and node in self.nodes:
            self.note("start", node.number, "vouched" if vouched else "")
            node.process = Process(self, node, vouched=vouched)
            node.process.settle()

    def kill(self, node):
        """Peers see its connections close, and a write under way may or may not have landed."""
        if self._stop(node, "kill"):
            for link in self.links_from([node], self.nodes):
                if (peer := self.machines[link.target].process) is not None:
                    self.network.carry(link.sender, link.target, peer.disconnect, (link.sender,))

    def cut_power(self, node):
        """As a kill, but peers are told nothing and the monotonic clock gets a new origin."""
        self._stop(node, "power loss")
        self._reboot(node)

    def empty_disk(self, node):
        self._lose(node, Loss.EVIDENT, "empty disk")
        node.disk = Disk(self.shards, node.joined)

    def damage_log(self, node):
        self._lose(node, Loss.EVIDENT, "damaged log")
        node.disk.damage(self.random)

    def empty_archive(self, node):
        self._lose(node, node.loss or Loss.EVIDENT, "empty archive")
        node.disk.archive = Archive(self.shards)

    def restore_disk(self, node, backup, *, log=True, archive=True):
        self._lose(node, Loss.HIDDEN, "old disk")
        disk = copy(backup if log else node.disk)
        disk.archive = copy((backup if archive else node.disk).archive)
        node.disk = disk

    def _lose(self, node, loss, what):
        self.kill(node)
        self.note(what, node.number)
        node.loss = loss

    def _stop(self, node, how):
        process, node.process = node.process, None
        if process is None:
            return False
        self.note(how, node.number)
        process.stop()
        if process.writing is not None and not node.disk_failures and self.random.random() < 0.3:
            node.disk.append(process.writing)
            self.checks.synced(process, process.writing.durable)
        elif process.writing is not None:
            self.counters["unsynced writes lost"] += 1
        return True

    def _reboot(self, node):
        node.boots += 1
        node.clock_origin_s = self.random.uniform(0, 1000) - self.timeline.now
