"""Random faults, each undone after a while or when the storm ends."""

from collections import defaultdict
from copy import copy

from simulation.disk import Loss


class Storm:
    def __init__(self, cluster, *, loses_any_disks=False, spares_disks=False):
        self._cluster = cluster
        self._random = random = cluster.random
        # Otherwise, so few are lost at once that the rest can refill them.
        self._loses_any_disks = loses_any_disks
        self._undos = []
        self._backups = defaultdict(list, {n.number: [copy(n.disk)] for n in cluster.nodes})
        self._raging = True
        every = [
            self._crash,
            self._crash_many,
            self._pause,
            self._partition,
            self._harm_links,
            self._reset_links,
            self._narrow_links,
            self._slow_disk,
            self._fail_disk,
            self._leave,
            self._disable,
        ]
        if not spares_disks:
            every += [self._lose_disk, self._restore_disk, self._ambush, self._ambush]
        # A few kinds in each schedule meet each other more often than all kinds would.
        self._kinds = random.choices(every, k=random.choice([2, 4, 8]))
        self._gap_s = random.choice([0.06, 0.2, 0.4])
        self._lasts_s = random.choice([0.1, 0.5, 1.0])
        cluster.backfill_s = random.choice([0.0, 0.3, 3.0])
        cluster.timeline.after(random.uniform(0, 0.8), self._strike)

    def end(self):
        self._raging = False
        self._cluster.backfill_s = 0.0
        while self._undos:
            self._undo(self._undos[0])

    def crash_alone(self, process):
        """For a workload that knows the worst moment."""
        cluster = self._cluster
        if self._raging and process.alive and len(cluster.running()) == len(cluster.nodes):
            self._crash(process.node)

    def _strike(self):
        if not self._raging:
            return
        random, nodes = self._random, self._cluster.nodes
        self._cluster.timeline.after(random.expovariate(1 / self._gap_s), self._strike)
        if self._restore_disk in self._kinds:
            node = random.choice(nodes)
            self._backups[node.number].append(copy(node.disk))
        random.choice(self._kinds)(self._victim())

    def _victim(self):
        leaders = self._cluster.leaders(self._random.randrange(self._cluster.shards))
        if leaders and self._random.random() < 0.5:
            return leaders[0].node
        return self._random.choice(self._cluster.nodes)

    def _group_with(self, node):
        others = [other for other in self._cluster.nodes if other is not node]
        return [node, *self._random.sample(others, self._random.randint(0, len(others)))]

    def _until_later(self, action, *arguments, lasts_s=None):
        undo = [action, arguments, object()]
        self._undos.append(undo)
        lasts_s = lasts_s or self._random.expovariate(1 / self._lasts_s)
        self._cluster.timeline.after(lasts_s, self._undo, undo)

    def _undo(self, undo):
        if undo in self._undos:
            self._undos.remove(undo)
            undo[0](*undo[1])

    def _restart(self, node):
        # An operator who vouches for a disk that did lose data gets no promise.
        self._cluster.start(node, vouched=node.loss is None and self._random.random() < 0.1)

    def _crash(self, node):
        self._random.choice([self._cluster.kill, self._cluster.cut_power])(node)
        self._until_later(self._restart, node)

    def _crash_many(self, node):
        for member in self._group_with(node):
            self._crash(member)

    def _other_losses(self, node):
        return [n.loss for n in self._cluster.nodes if n is not node and n.loss is not None]

    def _memberships(self):
        """Every one that is in force somewhere, or may yet be committed."""
        cluster = self._cluster
        logged = [shard.membership for p in cluster.running() for shard in p.replica.shards]
        newer = [m for m in logged if m.version > cluster.membership.version]
        return [*cluster.checks.memberships, *newer]

    def _is_changing(self):
        return any(membership.before != membership.after for membership in self._memberships())

    def _fewest_voters(self):
        return min(min(len(m.before), len(m.after)) for m in self._memberships())

    def _may_age(self, node):
        was_alone = self._cluster.was_alone(node)
        return not self._other_losses(node) and self._fewest_voters() > 1 and not was_alone

    def _lose_disk(self, node):
        cluster, losses = self._cluster, self._other_losses(node)
        # Exactly half the disks may go only while no other is being backfilled.
        rest_whole = all(n.whole or n.loss for n in cluster.nodes if n is not node)
        size = self._fewest_voters()
        most = size // 2 if rest_whole and not self._is_changing() else (size - 1) // 2
        if Loss.HIDDEN in losses or (len(losses) >= most and not self._loses_any_disks):
            return
        self._crash(node)
        ways = [cluster.empty_disk, cluster.empty_disk, cluster.damage_log, cluster.empty_archive]
        self._random.choice(ways)(node)

    def _restore_disk(self, node):
        if not self._may_age(node) or not self._backups[node.number]:
            return
        self._crash(node)
        log, archive = self._random.choice([(True, True)] * 3 + [(True, False), (False, True)])
        backup = self._random.choice(self._backups[node.number])
        self._cluster.restore_disk(node, backup, log=log, archive=archive)

    def _ambush(self, node):
        """Let only a bare majority, or one fewer, take some entries. Then strike at just those."""
        cluster, random, process = self._cluster, self._random, node.process
        others = [other for other in cluster.nodes if other is not node]
        majority = len(cluster.membership.eligible) // 2 + 1
        holders = random.sample(others, max(0, majority - random.choice([1, 2])))
        rest = [other for other in others if other not in holders]
        spring_s = random.uniform(0.02, 0.2)
        self._harm(cluster.links_between(holders, rest), "links cut", spring_s)
        self._harm(cluster.links_between([node], rest), "links cut", random.uniform(0.2, 0.8))
        cluster.timeline.after(spring_s, self._spring, node, holders)
        if process is not None and process.running:
            for shard in filter(process.replica.serves, range(cluster.shards)):
                process.replica.propose(process.now, shard, None)
            process.settle()

    def _spring(self, node, holders):
        if not self._raging:
            return
        random = self._random
        for member in holders:
            ways = [self._lose_disk, self._lose_disk, self._restore_disk, self._crash]
            random.choice(ways)(member)
            self._restart(member)
        if random.random() < 0.5:
            self._harm(self._cluster.links_between([node], holders), lasts_s=1.0)
        else:
            random.choice([self._pause, self._crash, self._lose_disk])(node)

    def _pause(self, node):
        if node.process is not None:
            self._cluster.note("pause", node.number)
            node.process.pause()
            self._until_later(node.process.resume)

    def _partition(self, node):
        cluster = self._cluster
        side = self._group_with(node) if self._random.random() < 0.6 else [node]
        rest = [other for other in cluster.nodes if other not in side]
        both_ways = cluster.links_between(side, rest)
        one_way = cluster.links_from(*self._random.sample([side, rest], 2))
        self._harm(self._random.choice([both_ways, both_ways, one_way]))

    def _harm_links(self, node):
        cluster = self._cluster
        near = [node] if self._random.random() < 0.5 else cluster.nodes
        links = dict.fromkeys(cluster.links_between(near, cluster.nodes))
        self._harm([link for link in links if self._random.random() < 0.4])

    def _harm(self, links, how=None, lasts_s=None):
        network, roll = self._cluster.network, self._random.random()
        how = how or self._random.choice(["links cut", "links stalled"] * 3 + ["links slowed"])
        self._cluster.note(how, *(f"{link.sender}>{link.target}" for link in links))
        for link in links:
            if how == "links cut":
                network.cut(link, noticed=roll < 0.4)
            elif how == "links stalled":
                network.stall(link)
            else:
                link.delay_s = self._random.uniform(0, 0.7)
        self._until_later(self._heal, how, links, lasts_s=lasts_s)

    def _heal(self, how, links):
        network = self._cluster.network
        self._cluster.note("links healed", *(f"{link.sender}>{link.target}" for link in links))
        for link in links:
            if how == "links cut":
                network.mend(link)
            elif how == "links stalled":
                network.release(link)
            else:
                link.delay_s = 0.0

    def _reset_links(self, node):
        self._cluster.note("connections reset", node.number)
        for link in self._cluster.links_between([node], self._group_with(node)):
            self._cluster.network.reset(link)

    def _narrow_links(self, node):
        """A checkpoint or a page then takes seconds, and heartbeats queue behind it."""
        cluster, random = self._cluster, self._random
        bytes_per_s = random.choice([2_000, 10_000, 50_000])
        cluster.note("links narrowed", node.number, bytes_per_s)
        for link in cluster.links_between([node], self._group_with(node)):
            if random.random() < 0.7:
                link.bytes_per_s = bytes_per_s
                self._until_later(cluster.network.widen, link)

    def _slow_disk(self, node):
        self._cluster.note("slow disk", node.number)
        node.disk_delay_s = self._random.uniform(0.05, 0.8)
        self._until_later(setattr, node, "disk_delay_s", 0.0)

    def _fail_disk(self, node):
        self._cluster.note("failing disk", node.number)
        node.disk_failures += 1
        self._until_later(self._mend_disk, node)

    def _mend_disk(self, node):
        self._cluster.note("disk mended", node.number)
        node.disk_failures -= 1

    def _leave(self, node):
        """A planned restart: hand the shards over, then stop."""
        if node.process is not None:
            self._cluster.note("hand-over", node.number)
            node.process.replica.leaving = True
            self._until_later(self._replace, node.process)

    def _replace(self, process):
        if process.running and self._raging:
            process.replica.stop()
        self._until_later(self._finish_stop, process, lasts_s=self._random.uniform(0.01, 0.5))

    def _finish_stop(self, process):
        if process.alive:
            self._cluster.kill(process.node)
            self._backups[process.me].append(copy(process.node.disk))
            self._restart(process.node)

    def _disable(self, node):
        """It reaches its peers but no model server."""
        if node.process is not None:
            self._cluster.note("no servers", node.number)
            node.process.replica.able = False
            self._until_later(setattr, node.process.replica, "able", True)
