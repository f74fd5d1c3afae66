from copy import copy, deepcopy

import pytest
from simulation.disk import Loss
from simulation.script import Script

from keelhaul.consensus.limits import Limits

# For races that must run their course before a node gives up on a link that was cut.
UNHURRIED = Limits(silence_s=0.75)


def test_an_emptied_node_copies_pages_and_a_checkpoint_after_the_logs_are_trimmed():
    cluster = Script(3, limits=Limits(tail_s=0.2))
    cluster.commit(0, count=40)
    cluster.wait(1)
    cluster.wipe(2)
    assert cluster.within(2, lambda: cluster.nodes[2].up)
    assert cluster.counters["archive pages"] > 1
    assert cluster.replica(2).shards[0].commit == 41
    cluster.checks.check_copy(cluster.nodes[2].process, cluster.replica(2).shards[0])


def test_a_bare_majority_of_an_even_cluster_recovers_from_a_power_loss():
    cluster = Script(4)
    cluster.commit(3)
    for node in cluster.nodes:
        cluster.cut_power(node)
    for node in cluster.pick(0, 1, 2):
        cluster.start(node)
    assert cluster.within(6, lambda: None not in cluster.leader_numbers())
    cluster.commit(3)


def test_a_bare_majority_of_an_odd_cluster_waits_until_the_operator_vouches():
    cluster = Script(3)
    cluster.kill(cluster.nodes[2])
    cluster.restart(1)
    cluster.wait(5)
    assert "2 other nodes with intact disks" in cluster.replica(1).waiting_for
    cluster.restart(1, vouched=True)
    assert cluster.within(4, lambda: None not in cluster.leader_numbers())


def test_two_empty_disks_of_three_do_not_recover_from_each_other():
    cluster = Script(3)
    cluster.commit(0)
    cluster.wipe(0)
    cluster.wipe(1)
    cluster.wait(5)
    assert [node.up for node in cluster.nodes] == [False, False, True]


def test_an_ack_is_void_once_its_sender_has_restarted():
    cluster = Script(5, limits=UNHURRIED)
    mend_2 = cluster.cut([0], [2])
    cluster.cut([0], [3, 4])
    committed = cluster.propose(0)
    cluster.wait(0.05)
    # Node 1 has acknowledged. It now loses that, and recovers from nodes that never had it.
    cluster.cut([0], [1])
    cluster.wipe(1)
    assert cluster.within(0.5, lambda: cluster.nodes[1].up)
    mend_2()
    cluster.wait(0.3)
    assert cluster.replica(2).shards[0].log.position == cluster.replica(0).shards[0].log.position
    assert not committed()


def test_recovery_needs_word_that_its_first_reporter_outlived_the_last_report():
    cluster = Script(3, limits=UNHURRIED)
    mend_2 = cluster.cut([0], [2])
    cluster.restart(0)
    cluster.wait(1)
    mend = cluster.cut([0], [1], both_ways=False)
    cluster.wait(0.01)
    mend_2()
    cluster.wait(0.5)
    assert len(cluster.replica(0).in_reach()) == 2
    assert not cluster.nodes[0].up
    mend()
    assert cluster.within(1, lambda: cluster.nodes[0].up)


@pytest.mark.parametrize("seed", range(4))
def test_a_refilled_disk_is_not_taken_for_an_old_one(seed):
    cluster = Script(3, seed=seed)
    cluster.commit(0, count=30)
    cluster.wipe(1)
    assert cluster.within(2, lambda: cluster.nodes[1].up)
    cluster.wipe(0)
    cluster.restart(1)
    assert cluster.within(3, lambda: all(node.up for node in cluster.nodes))


def test_an_old_disk_that_a_peer_remembers_further_on_does_not_count_as_a_report():
    cluster = Script(5)
    backup = copy(cluster.nodes[0].disk)
    cluster.commit(0)
    cluster.wait(0.3)
    cluster.kill(cluster.nodes[2])
    cluster.restore_disk(cluster.nodes[0], backup)
    cluster.start(cluster.nodes[0])
    cluster.wipe(1)
    cluster.wait(4)
    assert "of which 2 are in reach" in cluster.replica(1).waiting_for


def test_a_process_resumed_from_a_snapshot_of_its_machine_recovers_again():
    cluster = Script(3)
    process = cluster.nodes[2].process
    snapshot = deepcopy(process.replica)
    cluster.commit(0, count=3)
    cluster.wait(0.3)
    process.replica = snapshot
    assert snapshot.up
    assert cluster.within(0.2, lambda: not snapshot.up)
    assert cluster.within(1, lambda: snapshot.up)
    assert snapshot.shards[0].commit == 4


def test_an_empty_disk_does_not_recover_from_an_old_one_that_is_itself_recovering():
    """Of four nodes, only the one that is away still has the entry."""
    cluster = Script(4, shards=1)
    backup = copy(cluster.nodes[1].disk)
    cluster.kill(cluster.nodes[3])
    cluster.commit(0)
    cluster.kill(cluster.nodes[0])
    cluster.restore_disk(cluster.nodes[1], backup)
    cluster.empty_disk(cluster.nodes[2])
    for node in cluster.pick(1, 2, 3):
        cluster.start(node)
    assert not cluster.within(10, lambda: cluster.nodes[2].up)
    cluster.start(cluster.nodes[0])
    assert cluster.within(5, lambda: all(node.up for node in cluster.nodes) and cluster.is_led())
    cluster.commit(0)


def test_a_node_that_copies_a_log_and_wins_does_not_set_its_clock_back():
    # Timing decides who wins, so this goes on until a node that had to copy the log does.
    assert any(winner_keeps_the_clock(seed) in (0, 2) for seed in range(10))


def winner_keeps_the_clock(seed):
    cluster = Script(5, shards=1, seed=seed)
    for node in cluster.pick(0, 2):
        cluster.kill(node)
    assert cluster.within(2, cluster.is_led)
    cluster.commit(0)
    (leader,) = cluster.leaders(0)
    lead_s = leader.replica.shards[0].clock(leader.now) - cluster.timeline.now
    cluster.kill(leader.node)
    cluster.wait(40)
    for node in cluster.pick(0, 2):
        cluster.start(node)
    assert cluster.within(8, cluster.is_led)
    (leader,) = cluster.leaders(0)
    clock_s = leader.replica.shards[0].clock(leader.now)
    assert clock_s - cluster.timeline.now == pytest.approx(lead_s, abs=0.1)
    return leader.me


def test_a_vouch_does_not_cover_a_machine_that_thaws_after_it_was_replaced():
    cluster = Script(3, shards=1)
    cluster.restart(1, vouched=True)
    cluster.wait(5)
    frozen = deepcopy(cluster.replica(1))
    cluster.wipe(1)
    cluster.wait(5)
    mend = cluster.cut([2], [0, 1])
    cluster.commit(0)
    cluster.kill(cluster.nodes[0])
    cluster.nodes[1].process.replica = frozen
    cluster.nodes[1].loss = Loss.HIDDEN
    mend()
    assert not cluster.within(10, cluster.is_led)
    cluster.start(cluster.nodes[0])
    assert cluster.within(10, cluster.is_led)
    cluster.commit(0)
