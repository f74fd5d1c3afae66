from copy import copy

import pytest
from simulation.endings import finish_change
from simulation.reconfiguring import ask_for
from simulation.script import Script

from keelhaul.consensus.changes import UnsafeChange
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.membership import Stage


def begin(cluster, names):
    assert cluster.within(5, lambda: ask_for(cluster, names))
    assert cluster.within(1, lambda: cluster.membership.stage is Stage.LEARNING)


def change_to(cluster, names):
    begin(cluster, names)
    finish_change(cluster)
    assert cluster.membership.names(cluster.membership.voters) == sorted(names)
    assert cluster.within(5, cluster.is_led)
    cluster.commit(0, count=5)


def test_one_node_grows_to_three_and_twelve_and_back_with_every_entry_kept():
    cluster = Script(1, limits=Limits(tail_s=0.2))
    cluster.commit(0, count=30)
    for names in "abc", "abcdefghijkl", "jkl", "l":
        change_to(cluster, names)
    (last,) = cluster.running()
    assert not last.replica.backfilling
    cluster.checks.check_copy(last, last.replica.shards[0])


def test_a_name_that_returns_gets_a_new_id():
    cluster = Script(3)
    change_to(cluster, "ab")
    change_to(cluster, "abc")
    assert cluster.membership.id_of("c") == 3


def test_a_dead_node_is_replaced_and_learns_of_it_when_it_returns():
    cluster = Script(3)
    dead = cluster.nodes[2]
    cluster.cut_power(dead)
    cluster.wait(1)
    begin(cluster, "abd")
    cluster.start(cluster.machines[3])
    assert cluster.within(3, lambda: cluster.membership.has_removed(2))
    cluster.start(dead)
    assert cluster.within(1, lambda: dead.process is None)


@pytest.mark.parametrize("unchecked", [(0, 1), (3,)], ids=["the old nodes", "the new node"])
def test_a_swap_waits_for_the_audits_of_an_old_node_and_a_new_one(unchecked):
    cluster = Script(3)
    begin(cluster, "abd")
    cluster.start(cluster.machines[3])
    replicas = [cluster.machines[node].process.replica for node in unchecked]
    for replica in replicas:
        replica.audited_version = -1
    cluster.wait(5)
    assert cluster.membership.stage is Stage.LEARNING
    replicas[0].audited_version = cluster.membership.version
    assert cluster.within(3, lambda: cluster.membership.has_removed(2))


@pytest.mark.parametrize(("names", "reason"), [("xyz", "keeps none"), ("ac", "without c")])
def test_an_unsafe_change_is_refused(names, reason):
    cluster = Script(3)
    cluster.kill(cluster.nodes[2])
    cluster.wait(1)
    with pytest.raises(UnsafeChange, match=reason):
        ask_for(cluster, names)
    cluster.wait(1)
    assert cluster.membership == cluster.founding


def test_a_change_whose_new_node_never_comes_is_called_off():
    cluster = Script(3)
    begin(cluster, "abcd")
    cluster.wait(5)
    assert cluster.replica(0).changes.progress().waiting_for == "d to be in reach"
    cluster.commit(0)
    assert cluster.within(20, lambda: cluster.membership.stage is Stage.STABLE)
    assert cluster.membership.voters == {0, 1, 2}


def test_a_change_goes_on_after_every_node_loses_power():
    cluster = Script(3)
    begin(cluster, "cde")
    for node in cluster.nodes[3:]:
        cluster.start(node)
    assert cluster.within(3, lambda: cluster.membership.stage is Stage.JOINT)
    for node in cluster.nodes:
        cluster.cut_power(node)
    finish_change(cluster)
    assert cluster.membership.names(cluster.membership.voters) == list("cde")


def test_a_change_that_needs_a_stuck_disk_is_refused():
    cluster = Script(3)
    cluster.nodes[2].disk_failures = 1
    cluster.commit(0)
    cluster.wait(3)
    with pytest.raises(UnsafeChange, match="need c, whose disk is stuck"):
        ask_for(cluster, "bc")


def stays_as_it_was(cluster, reason):
    cluster.wait(8)
    assert reason in cluster.leaders(0)[0].replica.changes.progress().waiting_for
    assert cluster.within(25, lambda: cluster.membership.stage is Stage.STABLE)
    assert cluster.membership.voters == {0, 1, 2}
    assert cluster.within(5, cluster.is_led)
    cluster.commit(0)


def test_a_change_is_called_off_if_a_disk_that_it_needs_sticks_as_it_begins():
    cluster = Script(3)
    cluster.nodes[2].disk_failures = 1
    begin(cluster, "bc")
    stays_as_it_was(cluster, "save to their disks")


def test_a_change_to_nodes_that_cannot_reach_each_other_is_called_off():
    cluster = Script(3)
    begin(cluster, "bd")
    cluster.cut([3], [1], both_ways=False)
    cluster.start(cluster.machines[3])
    stays_as_it_was(cluster, "reach each other")


def test_a_first_heartbeat_over_a_one_way_link_does_not_let_a_change_go_on():
    cluster = Script(3)
    begin(cluster, "bd")
    cluster.cut([3], [1], both_ways=False)
    mend_way_from_b = cluster.cut([1], [3], both_ways=False)
    cluster.start(cluster.machines[3])
    # Meanwhile b learns of d's start from the others, so its heartbeat will look like an answer.
    cluster.wait(3)
    mend_way_from_b()
    stays_as_it_was(cluster, "reach each other")


def test_a_change_is_called_off_if_its_new_node_reaches_too_few_to_recover():
    cluster = Script(3)
    cluster.kill(cluster.nodes[2])
    cluster.wait(1)
    begin(cluster, "abd")
    cluster.cut([3], [1])
    cluster.start(cluster.machines[3])
    stays_as_it_was(cluster, "d to reach b, c")


def test_an_absent_learner_keeps_no_emptied_voter_from_recovering():
    cluster = Script(3)
    begin(cluster, "abcd")
    cluster.wait(1)
    for node in cluster.pick(0, 1, 2):
        cluster.cut_power(node)
    cluster.empty_disk(cluster.nodes[2])
    for node in cluster.pick(0, 1, 2):
        cluster.start(node)
    assert cluster.within(8, cluster.is_led)


def test_a_sole_voter_that_knows_of_the_joint_stage_does_not_recover_alone():
    """Its old disk is from the learning stage, and a peer has told it only of the next one."""
    cluster = Script(1, shards=1)
    first = cluster.nodes[0]
    begin(cluster, "abc")
    cluster.commit(0, count=2)
    learning, joint = copy(first.disk), cluster.membership.advanced()
    finish_change(cluster)
    assert cluster.within(5, cluster.is_led)
    mend = cluster.cut([2], [0, 1])
    cluster.wait(3)
    cluster.commit(0)
    for node in cluster.nodes:
        cluster.kill(node)
    mend()
    cluster.restore_disk(first, learning)
    first.disk.membership = joint
    cluster.start(first)
    assert not cluster.within(5, lambda: first.up)
    assert "2 other nodes" in cluster.replica(0).waiting_for
    cluster.start(cluster.machines[2])
    assert not cluster.within(5, cluster.is_led)
    cluster.start(cluster.machines[1])
    assert cluster.within(10, cluster.is_led)
    cluster.commit(0)


def upgrade(cluster):
    (leader,) = cluster.leaders(0)
    leader.replica.changes.upgrade(leader.now, 9, [], is_announced=True)
    leader.settle()
    return leader


def test_an_upgrade_reaches_every_shard_and_outlives_a_change_and_a_lost_disk():
    cluster = Script(3)
    upgrade(cluster)
    cluster.wait(1)
    change_to(cluster, "abd")
    cluster.kill(cluster.nodes[0])
    cluster.empty_disk(cluster.nodes[0])
    cluster.start(cluster.nodes[0])
    assert cluster.within(10, lambda: cluster.nodes[0].up)
    assert {s.committed_protocol for p in cluster.running() for s in p.replica.shards} == {9}


def test_an_upgrade_is_required_of_peers_before_it_is_committed_and_until_it_is_overwritten():
    cluster = Script(3, shards=1)
    (leader,) = cluster.leaders(0)
    before, mend = leader.replica.required_protocol, cluster.cut([leader.replica.me], range(3))
    upgrade(cluster)
    assert leader.replica.required_protocol == 9
    cluster.wait(5)
    assert leader.replica.shards[0].committed_protocol == before
    mend()
    assert cluster.within(5, lambda: leader.replica.required_protocol == before)
