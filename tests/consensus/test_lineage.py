"""Beyond the fault model commits may be lost, but two histories are never taken for one."""

from copy import copy
from random import Random
from unittest.mock import Mock

import pytest
from simulation.script import Script

from keelhaul.consensus.lineage import NO_END, Lineage
from keelhaul.consensus.membership import next_term
from keelhaul.consensus.messages import Transfer
from keelhaul.consensus.old_formats import lineage_of


def write(cluster, count):
    assert cluster.within(10, cluster.is_led)
    for _ in range(count):
        cluster.workload.write(cluster.leaders(0)[0], 0)
        cluster.wait(0.05)


def vouched_for_old_disks(seed, *, lost, fail_overs=0, is_archive_current=False):
    """Node 2 is off, with entries that the disks of the others lack."""
    cluster = Script(3, shards=1, seed=seed)
    write(cluster, 3)
    cluster.wait(1)
    copies = [copy(node.disk) for node in cluster.nodes]
    for _ in range(fail_overs):
        cluster.restart(cluster.leader())
        cluster.wait(3)
    write(cluster, lost)
    cluster.wait(1)
    cluster.kill(cluster.nodes[2])
    cluster.checks = Mock()
    for node in cluster.pick(0, 1):
        cluster.restore_disk(node, copies[node.number], archive=not is_archive_current)
    for node in cluster.pick(0, 1):
        cluster.start(node, vouched=True)
    return cluster


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fail_overs", [0, 1])
@pytest.mark.parametrize(("lost", "since"), [(3, 30), (30, 3)])
def test_a_node_with_the_lost_commits_stays_apart_until_it_is_emptied(
    lost, since, fail_overs, seed
):
    cluster = vouched_for_old_disks(seed, lost=lost, fail_overs=fail_overs)
    write(cluster, since)
    # So that no log still has the entries at which they differ.
    cluster.wait(12)
    cluster.start(returned := cluster.nodes[2])
    before = cluster.replica(2).shards[0].log.position
    assert not cluster.within(5, lambda: returned.up)
    assert (cluster.replica(2).apart, cluster.replica(0).apart) == ({0, 1}, {2})
    assert cluster.replica(2).shards[0].log.position == before
    write(cluster, 1)
    cluster.wipe(2)
    assert cluster.within(5, lambda: returned.up)


def test_nobody_leads_with_a_log_that_ends_before_an_archive():
    cluster = vouched_for_old_disks(0, lost=20, is_archive_current=True)
    assert not cluster.within(10, cluster.is_led)
    assert any(process.replica.is_cut_short for process in cluster.running())
    cluster.start(cluster.nodes[2])
    assert cluster.within(15, cluster.is_led)
    cluster.wait(1)
    assert not any(process.replica.is_cut_short for process in cluster.running())


def test_a_vouch_counts_for_nothing_if_a_peer_has_seen_the_disk_further_on():
    cluster = Script(3, shards=1)
    old = copy(cluster.nodes[1].disk)
    cluster.commit(0, count=3)
    cluster.kill(cluster.nodes[2])
    cluster.restore_disk(cluster.nodes[1], old)
    cluster.start(cluster.nodes[1], vouched=True)
    assert not cluster.within(5, lambda: cluster.nodes[1].up)
    assert "keelhaul recover" in cluster.replica(1).waiting_for


def test_a_long_lineage_is_bounded_and_still_has_every_term():
    lineage, terms, random = Lineage(), [0], Random(0)
    for index in range(1000):
        terms.append(next_term(terms[-1], 0, random))
        lineage = lineage.closed(terms[-2], index, terms[-1])
    assert len(lineage.spans) == 256
    assert all(lineage.shared_through(term) >= index for index, term in enumerate(terms[:-1]))
    assert (lineage.shared_through(terms[-2]), lineage.shared_through(terms[-2] + 1)) == (999, 0)


@pytest.mark.parametrize(
    ("term", "through"),
    [(4096, 10), (8192, 7), (0, 7), (3 << 32, 0), (5 << 32 | 4096, 50), (9 << 32, 0)],
)
def test_a_fork_of_format_3_still_moves_a_cursor_back(term, through):
    """Entries 8 to 10 were taken over uncommitted. A cursor of 0.4.0 names no term."""
    fork = [5 << 32, 11, [4096, 10], [0, 0], 7]
    checkpoint = Transfer(0, 50, 5 << 32 | 8192, 0.0, [], forks=(fork,))
    assert lineage_of(checkpoint).shared_through(term) == through


def test_a_cursor_of_0_4_0_holds_as_far_as_that_releases_log_went():
    lineage = lineage_of(Transfer(0, 50, 7, 0.0, [])).closed(7, 60, 9)
    assert lineage.shared_through(0) == NO_END
    assert lineage.closed(9, 70, next_term(9, 0, Random(0))).shared_through(0) == 70
