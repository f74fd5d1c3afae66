"""On slow disks, the votes may commit the winner's log. Here every disk counts as slow."""

from collections import Counter

import pytest
from simulation.schedule import run_schedule
from simulation.script import Script

from keelhaul.consensus import elections
from keelhaul.consensus.elections import Elections
from keelhaul.consensus.membership import next_term


@pytest.fixture(autouse=True)
def verdicts(monkeypatch):
    def counted(*arguments):
        counts[verdict := may_inherit(*arguments)] += 1
        return verdict

    counts, may_inherit = Counter(), Elections._may_inherit
    monkeypatch.setattr(elections, "SLOW_SYNC_S", -1.0)
    monkeypatch.setattr(Elections, "_may_inherit", counted)
    return counts


@pytest.mark.parametrize(
    ("workload", "size", "count"),
    [("records", 3, 30), ("records", 5, 10), ("changes", 3, 10), ("jobs", 3, 8)],
)
def test_seeded_schedules_keep_every_property(verdicts, workload, size, count):
    for seed in range(count):
        run_schedule(size, seed, workload)
    assert min(verdicts[True], verdicts[False]) > count / 2


@pytest.mark.parametrize("was_in_a_term_between", [False, True])
def test_a_voter_must_come_straight_from_the_logs_term(verdicts, was_in_a_term_between):
    cluster = Script(3, shards=1)
    cluster.commit(0)
    cluster.wait(1)
    verdicts.clear()
    cluster.kill(cluster.nodes[0])
    if was_in_a_term_between:
        # As if node 0 had stood once more, and might have won.
        for replica in map(cluster.replica, (1, 2)):
            (shard,) = replica.shards
            replica._elections.observe_term(shard, next_term(shard.term, 0, cluster.random))
    assert cluster.within(5, cluster.is_led)
    assert verdicts == {not was_in_a_term_between: 1}


def test_a_node_forgets_the_terms_that_it_left_while_it_recovered():
    cluster = Script(3, shards=1)
    cluster.kill(cluster.nodes[0])
    assert cluster.within(5, cluster.is_led)
    cluster.start(cluster.nodes[0])
    assert cluster.within(5, lambda: cluster.replica(0).up)
    assert [cluster.replica(node).shards[0].left_term > 0 for node in range(3)] == [0, 1, 1]


def test_no_change_of_membership_begins_before_an_entry_of_the_term_is_committed():
    cluster = Script(3, shards=1)
    for node in cluster.nodes:
        node.process.disk_delay_s = lambda: 1.0
    cluster.kill(cluster.nodes[0])
    assert cluster.within(5, cluster.is_led)
    changes = cluster.replica(cluster.leader()).changes
    assert not changes.coordinates
    assert cluster.within(2, lambda: changes.coordinates)
