"""Most disks are lost, and the operator restores and vouches for a majority.

Commits may then be given up, so the usual checks no longer apply. These take their place.
"""

from contextlib import suppress
from copy import copy
from itertools import combinations

from keelhaul.consensus.changes import UnsafeChange
from keelhaul.consensus.outbox import Applied
from keelhaul.jobs.records import Accepted
from simulation.checks import require
from simulation.endings import await_progress, finish_change
from simulation.reconfiguring import ask_for
from simulation.storm import Storm


def most_disks_are_restored(cluster):
    """Nothing that the vouched disks hold, or that is committed afterwards, is ever lost."""
    random, timeline, workload = cluster.random, cluster.timeline, cluster.workload
    await_progress(cluster, "every node recovers", lambda: all(n.up for n in cluster.nodes))
    backups = {node: _back_up(cluster, node) for node in cluster.nodes}
    if random.random() < 0.5:
        _rage(cluster)
    timeline.run(random.uniform(0, 1))
    chosen = random.sample(cluster.nodes, cluster.quorum)
    survivors = [node for node in cluster.nodes if node not in chosen]
    if has_grown := cluster.size > 1 and random.random() < 0.25:
        _grow(cluster)
    added = [node for node in cluster.nodes if node not in backups]
    for node in cluster.nodes:
        cluster.cut_power(node)
    for node in chosen:
        _put_back(cluster, node, backups[node], "restored" if has_grown else None)
    for node in survivors:
        if random.random() < 0.5:
            _put_back(cluster, node, backups[node])
    cluster.nodes, cluster.membership = list(chosen), cluster.founding

    checks = cluster.checks = _Checks(cluster, chosen)
    for node in chosen:
        node.is_vouched_for = True
        cluster.start(node)
    if not has_grown and cluster.size % 2 and random.random() < 0.3:
        _return_meanwhile(cluster, chosen, survivors)
    else:
        _return_afterwards(cluster, chosen, survivors, added)
    if random.random() < 0.5:
        _rage(cluster)
    workload.active = False
    await_progress(cluster, "every copy catches up", lambda: _agreed(cluster))
    checks.compare_copies()


def _return_meanwhile(cluster, chosen, survivors):
    """The old machines boot during the restore, so either history may win, or neither."""
    cluster.nodes += survivors
    for node in survivors:
        cluster.timeline.after(cluster.random.uniform(0, 2), cluster.start, node)
    _rage(cluster)
    cluster.timeline.run(6.0)
    # The operator keeps the side that has acknowledged jobs, and vouches for it.
    kept = cluster.checks.last_to_accept or chosen[0]
    cluster.checks.forget_restored_rows()
    for node in cluster.nodes:
        if node.number in kept.process.replica.apart:
            cluster.note("a node stays apart", node.number)
            cluster.empty_disk(node)
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.start(node, vouched=True)
        node.is_vouched_for = False
    await_progress(cluster, "every node recovers", lambda: all(n.up for n in cluster.nodes))


def _return_afterwards(cluster, chosen, survivors, added):
    if cluster.random.random() < 0.5:
        _rage(cluster)
    await_progress(cluster, "a vouched majority commits", cluster.checks.has_accepted)
    cluster.timeline.run(cluster.random.uniform(0, 2))
    for node in chosen:
        node.is_vouched_for = False
    cluster.nodes += survivors + added
    for node in survivors + added:
        cluster.start(node)
    await_progress(
        cluster,
        "a node that returns joins or stays apart",
        lambda: all(node.up or node.process.replica.apart for node in survivors),
    )
    for node in survivors:
        if not node.up or node.process.replica.history.forks == ():
            cluster.note("a node stays apart", node.number)
            cluster.empty_disk(node)
            # It joins on the word of the members that the operator has restored. Only a node's
            # first partition is told of their forks.
            if added or cluster.random.random() < 0.5:
                node.disk.membership_forks = chosen[0].process.replica.membership_forks
            cluster.start(node)
            await_progress(cluster, "an emptied node joins", lambda n=node: n.up)
    for node in added:
        cluster.destroy(node)


def _back_up(cluster, node):
    """As `keelhaul backup` does, it copies the log and some time later the archive."""
    cluster.timeline.run(cluster.random.uniform(0, 0.3))
    backup = copy(node.disk)
    cluster.timeline.run(cluster.random.choice([0, 0.1, 1.0]))
    backup.archive, backup.damaged = copy(node.disk.archive), True
    return backup


def _grow(cluster):
    """A change of nodes that the restore will give up."""
    names = [member.name for member in cluster.membership.members.values()]
    await_progress(cluster, "every node recovers", lambda: all(n.up for n in cluster.nodes))
    await_progress(cluster, "a change begins", lambda: _asks_for(cluster, [*names, "new"]))
    cluster.timeline.run(1.0)
    finish_change(cluster)


def _asks_for(cluster, names):
    with suppress(UnsafeChange):
        return ask_for(cluster, names)


def _put_back(cluster, node, backup, way=None):
    way = way or cluster.random.choice(["restored"] * 4 + ["damaged", "empty", "intact"])
    if way == "restored":
        cluster.restore_disk(node, backup)
    elif way == "damaged":
        cluster.damage_log(node)
    elif way == "empty":
        cluster.empty_disk(node)


def _rage(cluster):
    storm = Storm(cluster, spares_disks=True)
    cluster.timeline.run(cluster.random.uniform(1, 3))
    storm.end()


def _agreed(cluster):
    replicas = [node.process.replica for node in cluster.nodes]
    return all(replica.up and all(replica.elections.following) for replica in replicas) and all(
        len({(r.shards[n].commit, r.shards[n].log.last_index, r.shards[n].gaps) for r in replicas})
        == 1
        and replicas[0].shards[n].commit == replicas[0].shards[n].log.last_index
        for n in range(cluster.shards)
    )


def _rows(process, number):
    shard = process.replica.shards[number]
    recent = {row.index: row for row in shard.ledger.rows_since(0)}
    return process.node.disk.archive.rows[number] | recent


class _Checks:
    def __init__(self, cluster, chosen):
        self._cluster = cluster
        self._began_with = next(cluster.workload.numbers)
        shards = range(cluster.shards)
        self.committed = [[] for _ in shards]
        # By shard: the rows of the vouched archives, and the jobs accepted since.
        self._kept = [
            {i: row for node in chosen for i, row in node.disk.archive.rows[number].items()}
            for number in shards
        ]
        self._accepted = [set() for _ in shards]
        self.last_to_accept = None

    def has_accepted(self):
        return any(self._accepted) and all(map(self._cluster.leaders, range(self._cluster.shards)))

    def observe(self, process, events):
        for event in events:
            for entry in event.entries if type(event) is Applied else ():
                record = entry.record
                if type(record) is Accepted and int(record.key_hash) > self._began_with:
                    self._accepted[event.shard].add(record.key_hash)
                    self.last_to_accept = process.node

    def forget_restored_rows(self):
        self._kept = [{} for _ in self._kept]

    def synced(self, process, durable):
        if not durable.recovering:
            process.node.loss = None

    def compare_copies(self):
        processes = self._cluster.running()
        for number in range(self._cluster.shards):
            shards = [process.replica.shards[number] for process in processes]
            rows = [_rows(process, number) for process in processes]
            for (one, ours), (other, theirs) in combinations(zip(shards, rows, strict=True), 2):
                require(one.ledger.live == other.ledger.live, "replicas agree", "live jobs")
                require(ours == theirs, "replicas agree", "ended jobs")
            live, ended = shards[0].ledger.live, [r.key_hash for r in rows[0].values() if r.records]
            require(self._kept[number].items() <= rows[0].items(), "restored rows are kept")
            require(self._accepted[number] <= {*live, *ended}, "no job is lost after a restore")
            if not shards[0].gaps:
                require(len({*live, *ended}) == len(live) + len(ended), "a job ends once")

    def _ignore(self, *_):
        pass

    started = note_leader = ticked = check_read = check_copy = _ignore
