"""A node that has lost its disk comes back beside a machine whose history a restore gave up."""

from copy import copy

import pytest
from simulation.script import Script

from keelhaul.consensus.epochs import newest_epoch


class Unchecked:
    """A restore gives commits up, which the usual checks forbid."""

    def __getattr__(self, _):
        return lambda *_: None


def write(cluster, count=5):
    assert cluster.within(10, cluster.is_led)
    for _ in range(count):
        cluster.workload.write(cluster.leaders(0)[0], 0)
        cluster.wait(0.1)


def restore_a_majority(cluster, backups):
    for node in cluster.nodes[: cluster.quorum]:
        cluster.restore_disk(node, backups[node.number])
    for node in cluster.nodes[: cluster.quorum]:
        cluster.start(node, vouched=True)
    write(cluster)


def beside_a_stray(size, seed, *, restores, stray_is_up, stops=False, commits_before=0):
    """The last node has the history that the last restore gave up. Returns the backups too."""
    cluster = Script(size, shards=1, seed=seed)
    cluster.checks, stray = Unchecked(), cluster.nodes[-1]
    write(cluster, commits_before)
    backups = [copy(node.disk) for node in cluster.nodes]
    for backup in backups:
        backup.damaged = True
    for node in cluster.nodes[cluster.quorum :]:
        cluster.empty_disk(node)
    if restores == 2:
        restore_a_majority(cluster, backups)
    for node in cluster.nodes[cluster.quorum :]:
        cluster.start(node)
    assert cluster.within(5, lambda: all(node.up for node in cluster.nodes))
    write(cluster, 20)
    for number in range(size - 1) if stops else ():
        cluster.stop(number)
    for node in cluster.nodes[cluster.quorum : -1]:
        cluster.kill(node)
    mend = cluster.cut([stray.number], range(size))
    restore_a_majority(cluster, backups)
    if not stray_is_up:
        cluster.restart(stray.number)
    mend()
    cluster.wait(1)
    assert cluster.replica(0).apart == {stray.number}
    return cluster, backups


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("disk", ["empty", "restored", "intact"])
@pytest.mark.parametrize("stray_is_up", [False, True])
@pytest.mark.parametrize("restores", [1, 2])
@pytest.mark.parametrize("alone_s", [0, 0.3, 3])
def test_a_lost_or_older_disk_takes_nothing_from_a_stray(
    alone_s, restores, stray_is_up, disk, seed
):
    """It hears only the stray for a while. Either history may have drawn the higher epoch."""
    cluster, backups = beside_a_stray(
        5, seed, restores=restores, stray_is_up=stray_is_up, commits_before=3 * (disk == "intact")
    )
    node, live = cluster.nodes[3], cluster.replica(0)
    epoch = newest_epoch(live.history.forks)
    backups[3].damaged = disk != "intact"
    cluster.empty_disk(node) if disk == "empty" else cluster.restore_disk(node, backups[3])
    mend = cluster.cut([3], [0, 1, 2])
    cluster.start(node)
    cluster.wait(alone_s)
    mend()
    assert cluster.within(5, lambda: node.up)
    write(cluster)
    assert cluster.replica(3).history.commit == live.history.commit
    assert cluster.replica(3).apart == {4}
    # An intact disk takes any term, and one from a later epoch costs the cluster an election.
    assert disk == "intact" or newest_epoch(live.history.forks) == epoch


@pytest.mark.parametrize("seed", range(3))
def test_an_intact_disk_does_not_add_a_stray_to_too_few_live_nodes(seed):
    cluster, backups = beside_a_stray(5, seed, restores=2, stray_is_up=True, commits_before=3)
    backups[3].damaged = False
    cluster.restore_disk(node := cluster.nodes[3], backups[3])
    mend = cluster.cut([3], [0])
    cluster.start(node)
    cluster.wait(3)
    assert "differ since a restore" in cluster.replica(3).recovery.waiting_for
    mend()
    assert cluster.within(5, lambda: node.up)
    assert cluster.replica(3).apart == {4}


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("stray_is_up", [False, True])
def test_an_empty_disk_between_two_histories_waits_until_one_has_enough_nodes(stray_is_up, seed):
    cluster, _ = beside_a_stray(3, seed, restores=2, stray_is_up=stray_is_up)
    cluster.wipe(1)
    cluster.wait(5)
    waiting = cluster.replica(1)
    assert "differ since a restore" in waiting.recovery.waiting_for
    assert waiting.shards[0].log.last_index == 0


@pytest.mark.parametrize(("size", "alone_s"), [(5, 3), (3, 0.3)])
def test_a_stray_does_not_speak_for_the_nodes_that_stopped_for_the_restore(size, alone_s):
    cluster, _ = beside_a_stray(size, 0, restores=1, stray_is_up=True, stops=True)
    empty = size - 2
    mend = cluster.cut([empty], range(empty))
    cluster.wipe(empty)
    cluster.wait(alone_s)
    mend()
    cluster.wait(5)
    assert not cluster.replica(empty).history.is_apart_from(cluster.replica(0).history)
    # Of three, one live node is too few to recover from.
    assert cluster.nodes[empty].up == (size == 5)


@pytest.mark.xfail(strict=True, reason="It is just like the maintenance of a node that stopped.")
def test_an_empty_disk_that_hears_only_a_stray_never_serves_its_history():
    cluster, _ = beside_a_stray(3, 0, restores=1, stray_is_up=True, stops=True)
    cluster.cut([1], [0])
    cluster.wipe(1)
    assert not cluster.within(10, lambda: cluster.nodes[1].up)
