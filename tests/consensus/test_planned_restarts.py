"""One of three nodes is gone, and another is stopped on purpose and started again."""

from copy import copy

import pytest
from simulation.script import Script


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
