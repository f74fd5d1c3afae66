"""One of three nodes is gone, and another is stopped on purpose and started again."""

from copy import copy

import pytest
from simulation.script import Script

from keelhaul.consensus.limits import Limits


def bare_majority(size=3):
    cluster = Script(size, shards=1)
    cluster.commit(0)
    for node in cluster.nodes[cluster.quorum :]:
        cluster.cut_power(node)
    return cluster


def comes_up(cluster, number):
    cluster.start(cluster.nodes[number])
    return cluster.within(5, lambda: cluster.nodes[number].up)


@pytest.mark.parametrize("size", [3, 5])
def test_each_node_of_a_bare_majority_restarts_in_turn(size):
    cluster = bare_majority(size)
    for number in [*range(cluster.quorum)] * 2:
        cluster.stop(number)
        cluster.wait(1)
        assert comes_up(cluster, number)
        assert cluster.within(4, lambda: cluster.leaders(0))
        cluster.commit(0)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("after_s", [-0.7, -0.3, 0.0])
def test_a_witness_that_stalls_for_a_moment_is_waited_for(size, after_s):
    cluster = bare_majority(size)
    replica, (link,) = cluster.replica(1), cluster.links_from(cluster.pick(1), cluster.pick(0))
    cluster.timeline.after(0.7 + after_s, cluster.network.stall, link)
    cluster.timeline.after(0.7 + after_s + 1.5, cluster.network.release, link)
    cluster.wait(0.7)
    replica.stop()
    assert cluster.within(3, lambda: replica.has_stopped)
    cluster.kill(cluster.nodes[1])
    assert comes_up(cluster, 1)


def test_a_stop_waits_only_briefly_for_silent_peers_and_not_for_those_that_have_exited():
    for fault, limit_s in (Script.cut_power, 3.0), (Script.kill, 0.1):
        cluster = Script(3, shards=1)
        for node in cluster.pick(0, 2):
            fault(cluster, node)
        (replica := cluster.replica(1)).stop()
        assert cluster.within(limit_s, lambda replica=replica: replica.has_stopped)


def test_a_copy_made_at_the_stop_is_not_trusted_once_the_node_has_run_again():
    cluster = bare_majority()
    cluster.stop(1)
    backup = copy(cluster.nodes[1].disk)
    assert comes_up(cluster, 1)
    cluster.restore_disk(cluster.nodes[1], backup)
    assert not comes_up(cluster, 1)


def test_an_empty_or_older_disk_is_not_attested():
    cluster = bare_majority()
    backup = copy(cluster.nodes[1].disk)
    cluster.stop(1)
    cluster.restore_disk(cluster.nodes[1], backup)
    assert not comes_up(cluster, 1)
    cluster = bare_majority()
    cluster.stop(1)
    cluster.empty_disk(cluster.nodes[1])
    assert not comes_up(cluster, 1)


def test_a_witness_that_restarts_has_forgotten_the_stop():
    cluster = bare_majority()
    cluster.stop(1)
    cluster.restart(0)
    assert not comes_up(cluster, 1)


def test_a_start_that_misses_a_witness_waits():
    cluster = Script(3, shards=1)
    cluster.stop(1)
    cluster.cut([1], [2])
    assert not comes_up(cluster, 1)


def test_witnesses_that_make_no_quorum_with_their_node_attest_nothing():
    cluster = Script(5, shards=1)
    mend = cluster.cut([1], [2, 3, 4])
    cluster.wait(1)
    cluster.stop(1)
    mend()
    for node in cluster.pick(3, 4):
        cluster.kill(node)
    assert not comes_up(cluster, 1)


def test_a_witness_attests_though_its_disk_takes_no_write():
    cluster = Script(3, shards=1)
    cluster.nodes[2].disk_failures = 1
    cluster.stop(1)
    assert comes_up(cluster, 1)


@pytest.mark.parametrize("size", [3, 5])
def test_a_node_that_was_seen_to_stop_counts_when_another_crashes(size):
    cluster = Script(size, shards=1)
    cluster.stop(size - 1)
    for node in cluster.nodes[cluster.quorum : -1]:
        cluster.kill(node)
    cluster.commit(0)
    cluster.kill(cluster.nodes[1])
    assert comes_up(cluster, 1)


def test_a_stopped_node_does_not_count_while_it_has_what_the_others_lack():
    cluster = Script(3, shards=1)
    # Node 2 hears everything, but takes no more entries.
    cluster.replica(2)._limits = Limits(backlog_bytes=-1)
    cluster.wait(0.1)
    cluster.commit(0)
    cluster.replica(0).stop()
    assert cluster.within(2, lambda: cluster.replica(0).has_stopped)
    cluster.kill(cluster.nodes[0])
    cluster.empty_disk(cluster.nodes[1])
    assert 0 in cluster.replica(2)._life.witness.stops
    assert not comes_up(cluster, 1)


def test_a_stopped_node_no_longer_counts_once_it_has_started_again():
    cluster = Script(3, shards=1)
    cluster.stop(2)
    assert comes_up(cluster, 2)
    for node in cluster.pick(1, 2):
        cluster.kill(node)
    assert not comes_up(cluster, 1)
