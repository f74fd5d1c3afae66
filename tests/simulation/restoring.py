"""Most disks are lost, and `keelhaul recover` is given what is left: disks, backups or remnants.

The choice of a log and the first checkpoint are production code. The archives are merged here.
"""

from copy import copy
from types import SimpleNamespace

from keelhaul.consensus.membership import Membership, next_term
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.records import Accepted
from keelhaul.recover.first_entry import first_checkpoint
from keelhaul.recover.survivors import LogCopy, newest_first, replayed
from simulation.checks import require
from simulation.endings import await_progress
from simulation.storm import Storm

_ALONE = Membership.founding("a")


def what_is_left_is_recovered(cluster):
    """Each job that the given disks hold is kept, and none ends twice."""
    random = cluster.random
    await_progress(cluster, "every node recovers", lambda: all(n.up for n in cluster.nodes))
    storm = Storm(cluster, spares_disks=True)
    backups = [_back_up(cluster, node) for node in cluster.nodes]
    cluster.timeline.run(random.uniform(0, 2))
    left = [*backups, *(copy(node.disk) for node in cluster.nodes)]
    storm.end()
    disks = random.sample(left, random.randint(1, min(3, len(left))))
    for disk in disks:
        if random.random() < 0.3:
            disk.damage(random)
    logs = [replayed(cluster.founding, cluster.shards, disk.payloads()) for disk in disks]
    for number, shards in enumerate(zip(*logs, strict=True)):
        newest = newest_first([LogCopy(None, shard) for shard in shards])[0].shard
        rows, held = _merged(number, shards, disks)
        term = next_term(max(newest.log.last.term, held.term), 0, random)
        checkpoint = first_checkpoint(newest, _archive(number, rows, held), term, _ALONE)
        _check(cluster.checks.committed[number], shards, rows, held, checkpoint)


def _back_up(cluster, node):
    """As `keelhaul backup` does, it copies the log and some time later the archive."""
    cluster.timeline.run(cluster.random.uniform(0, 0.3))
    backup = copy(node.disk)
    cluster.timeline.run(cluster.random.choice([0, 0.1, 1.0]))
    backup.archive = copy(node.disk.archive)
    return backup


def _merged(number, shards, disks):
    rows, held = {}, Coverage()
    for shard, disk in zip(shards, disks, strict=True):
        rows |= disk.archive.rows[number] | {row.index: row for row in shard.ledger.rows_since(0)}
        archived = disk.archive.coverage[number]
        for after, through in archived.ranges():
            held = held.plus(after, through, archived.term)
        held = held.plus(shard.ledger.rows_after, shard.commit, shard.committed[0])
    return rows, held


def _archive(number, rows, held):
    newest = {row.key_hash: index for index, row in sorted(rows.items())}
    return SimpleNamespace(
        archived=lambda: {number: held},
        uploads=lambda _: set(),
        likely_indexes=lambda keys: {key: newest[key] for key in keys if key in newest},
        last_ended_s=lambda _: rows[max(rows)].ended_s if rows else -1.0,
    )


def _check(committed, shards, rows, held, checkpoint):
    ledger = checkpoint.ledger
    ended = [row.key_hash for row in (*rows.values(), *ledger.rows) if row.records]
    require(len({*ledger.live, *ended}) == len(ledger.live) + len(ended), "a job ends once")
    require(all(index < checkpoint.index for index in rows), "no index is used again")
    if not held.gaps:
        known = committed[: max(shard.commit for shard in shards)]
        accepted = {entry.record.key_hash for entry in known if type(entry.record) is Accepted}
        require(accepted <= {*ledger.live, *ended}, "no job on a given disk is lost")
