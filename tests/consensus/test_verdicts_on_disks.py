"""Two simulated partitions on the same nodes, which pass on what they find of old disks."""

from copy import copy
from unittest.mock import Mock

import pytest
from simulation.checks import Violation
from simulation.planted import Bug, planted
from simulation.script import Script
from support.open_bugs import open_bug

from keelhaul.consensus.rollbacks import DiskVerdict


class Partitions:
    def __init__(self, size, seed=0):
        self.both = self.first, self.second = [Script(size, shards=1, seed=seed) for _ in "12"]

    def start(self, *numbers, only=None, vouched=False):
        for cluster in [only] if only else self.both:
            for node in cluster.pick(*numbers):
                cluster.start(node, vouched=vouched)

    def kill(self, *numbers):
        for cluster in self.both:
            for node in cluster.pick(*numbers):
                cluster.kill(node)

    def wait(self, seconds):
        for _ in range(round(seconds / 0.2)):
            for cluster, other in self.both, self.both[::-1]:
                for process in cluster.running():
                    sibling = other.nodes[process.me].process
                    verdict = sibling.replica.judge_disks() if sibling else DiskVerdict()
                    process.replica.hear_verdicts({1: verdict})
                cluster.wait(0.2)

    def roll_back(self, old, seen):
        """Kills all. The last node has seen later writes of `seen`, in the second partition."""
        everyone = range(self.first.size)
        backups = [[copy(node.disk) for node in cluster.nodes] for cluster in self.both]
        self.first.kill(self.first.nodes[-1])
        for cluster in self.both:
            cluster.commit(0)
            cluster.wait(0.5)
            cluster.commit(0)
            cluster.wait(0.5)
        self.kill(*everyone)
        for cluster, disks, numbers in zip(self.both, backups, (old, seen), strict=True):
            for number in numbers:
                cluster.restore_disk(cluster.nodes[number], disks[number])


def two_old_of_four(seen, late_s, seed=0):
    nodes = Partitions(4, seed)
    nodes.roll_back([1, 2], seen)
    nodes.start(1, 2, 3, only=nodes.first)
    nodes.wait(late_s)
    nodes.start(1, 2, 3)
    nodes.wait(12)
    assert not nodes.first.is_led()
    nodes.start(0)
    nodes.wait(5)
    for cluster in nodes.both:
        cluster.commit(0)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("late_s", [0, 4, 20, 30])
@pytest.mark.parametrize("seen", [[1], [2], [1, 2]])
def test_old_disks_that_another_partition_has_noticed_wait_for_the_absent_node(seen, late_s, seed):
    two_old_of_four(seen, late_s, seed)


def test_without_the_verdicts_they_lose_a_commit():
    deaf = Bug("consensus.replica", "dict(verdicts)", "{}")
    with planted(deaf), pytest.raises(Violation):
        two_old_of_four([1, 2], 0)


def test_a_false_vouch_that_another_partition_has_noticed_loses_nothing():
    nodes = Partitions(3)
    nodes.roll_back([1], [1])
    nodes.start(1, 2, vouched=True)
    nodes.wait(12)
    assert not nodes.first.is_led()
    nodes.start(0, vouched=True)
    nodes.wait(5)
    nodes.first.commit(0)


def test_a_damaged_log_holds_up_no_other_partition():
    nodes = Partitions(4)
    nodes.kill(0, 1, 2, 3)
    nodes.second.damage_log(nodes.second.nodes[1])
    nodes.start(1, 2, 3)
    nodes.wait(1.6)
    assert all(node.up for node in nodes.first.pick(1, 2, 3))


def test_with_all_in_reach_a_worker_that_never_answers_only_delays_the_other_partition():
    nodes = Partitions(4)
    nodes.kill(0, 1, 2, 3)
    nodes.start(1, only=nodes.first)
    nodes.start(0, 2, 3)
    nodes.wait(9)
    nodes.first.commit(0)


def test_with_a_node_away_that_worker_is_waited_for_longer_unless_its_node_stops():
    nodes = Partitions(6)
    nodes.kill(*range(6))
    nodes.start(1, only=nodes.first)
    nodes.start(2, 3, 4, 5)
    nodes.wait(9)
    assert not nodes.first.is_led()
    nodes.first.kill(nodes.first.nodes[1])
    nodes.wait(4)
    nodes.first.commit(0)


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_hung_worker_is_given_up_if_the_others_are_enough_without_its_node(is_empty):
    nodes = Partitions(6)
    nodes.kill(*range(6))
    if is_empty:
        for cluster in nodes.both:
            cluster.empty_disk(cluster.nodes[0])
        nodes.start(0)
    nodes.start(1, only=nodes.first)
    nodes.start(2, 3, 4, 5)
    nodes.wait(25)
    assert all(node.up for node in nodes.first.pick(*range(not is_empty, 6)))
    nodes.first.commit(0)


def test_what_that_node_knows_in_its_sound_partition_still_counts():
    nodes = Partitions(6)
    nodes.first.kill(nodes.first.nodes[4])
    nodes.roll_back([1, 2], [])
    nodes.start(3, only=nodes.first)
    nodes.start(1, 2, 4, 5)
    nodes.wait(25)
    assert not nodes.first.is_led()
    nodes.start(0, 3)
    nodes.wait(5)
    nodes.first.commit(0)


def test_an_empty_disk_does_not_give_up_on_a_worker():
    nodes = Partitions(4)
    nodes.roll_back([1, 2], [1, 2])
    for cluster in nodes.both:
        cluster.empty_disk(cluster.nodes[0])
    nodes.start(3, only=nodes.first)
    nodes.start(0, 1, 2)
    nodes.wait(30)
    assert not any(node.up for node in nodes.first.nodes)


@pytest.mark.parametrize("late_s", [0, 20])
def test_a_disk_that_another_partition_has_noticed_does_not_fill_an_empty_one(late_s):
    nodes = Partitions(3)
    nodes.roll_back([1], [1])
    unmounted = [copy(cluster.nodes[0].disk) for cluster in nodes.both]
    for cluster in nodes.both:
        cluster.empty_disk(cluster.nodes[0])
    nodes.start(0, 1, 2, only=nodes.first)
    nodes.wait(late_s)
    nodes.start(0, 1, 2)
    nodes.wait(12)
    assert not nodes.first.is_led()
    nodes.kill(0)
    for cluster, disk in zip(nodes.both, unmounted, strict=True):
        cluster.restore_disk(cluster.nodes[0], disk)
    nodes.start(0)
    nodes.wait(5)
    nodes.first.commit(0)


def test_it_does_not_delay_a_node_whose_peers_are_up():
    nodes = Partitions(4)
    nodes.kill(2, 3)
    nodes.start(2, only=nodes.first)
    nodes.wait(0.6)
    assert nodes.first.nodes[2].up


def test_two_old_disks_of_three_that_another_partition_has_noticed_wait_with_all_in_reach():
    nodes = Partitions(3)
    nodes.roll_back([0, 1], [0, 1])
    nodes.start(0, 1, 2)
    nodes.wait(12)
    assert not nodes.first.is_led()


@open_bug("L126", "a commit was lost")
def test_they_wait_too_if_the_only_worker_that_knows_starts_late():
    nodes = Partitions(3)
    nodes.roll_back([0, 1], [0, 1])
    nodes.start(0, 1, 2, only=nodes.first)
    nodes.start(0, 1)
    try:
        nodes.wait(12)
    except Violation as violation:
        pytest.fail(f"a commit was lost: {violation}")
    assert not nodes.first.is_led(), "a commit was lost"


@open_bug("L126", "a commit was lost")
def test_three_old_disks_of_six_wait_if_the_only_worker_that_knows_hangs():
    nodes = Partitions(6)
    nodes.kill(4)
    nodes.roll_back([1, 2, 3], [1, 2, 3])
    # That worker's own partition has no witness in reach, so only the other one is judged.
    nodes.second.checks = Mock()
    nodes.start(5, only=nodes.first)
    nodes.start(1, 2, 3, 4)
    try:
        nodes.wait(25)
    except Violation as violation:
        pytest.fail(f"a commit was lost: {violation}")
    assert not nodes.first.is_led(), "a commit was lost"


def test_two_nodes_that_each_have_one_old_log_wait_like_two_old_disks():
    nodes = Partitions(3)
    for number, cluster in enumerate(nodes.both, 1):
        backup = copy(cluster.nodes[number].disk)
        cluster.commit(0)
        cluster.wait(0.5)
        cluster.restore_disk(cluster.nodes[number], backup)
    nodes.kill(1, 2)
    nodes.start(1, 2, vouched=True)
    nodes.wait(12)
    assert not any(node.up for cluster in nodes.both for node in cluster.pick(1, 2))


def test_one_node_whose_logs_are_old_recovers_in_both_partitions():
    nodes = Partitions(3)
    nodes.roll_back([1], [1])
    nodes.start(0, 1, 2)
    nodes.wait(5)
    assert all(node.up for cluster in nodes.both for node in cluster.nodes)
