"""Followers of a calm cluster seldom send to each other, and nothing is noticed later for it."""

from collections import Counter

import pytest
from simulation.script import Script

from keelhaul.consensus.limits import Limits
from keelhaul.consensus.messages import Heartbeat

NEVER_QUIET = Limits(least_quiet_nodes=99)


def calm(size, seed=0, **options):
    cluster = Script(size, shards=1, seed=seed, **options)
    cluster.wait(3 + seed / 7)
    return cluster


def quiet_nodes(cluster):
    return {process.me for process in cluster.running() if process.replica._quiet.is_quiet}


def heartbeats_in(cluster, seconds):
    """By sender and receiver."""
    sent, send = Counter(), cluster.network.send

    def count(sender, targets, message):
        sent.update((sender, target) for target in targets if isinstance(message, Heartbeat))
        send(sender, targets, message)

    cluster.network.send = count
    cluster.wait(seconds)
    del cluster.network.send
    return sent


@pytest.mark.parametrize("requests_per_s", [0, 20])
def test_they_send_to_each_other_about_once_a_second_and_stay_in_reach(requests_per_s):
    cluster = calm(5, requests_per_s=requests_per_s)
    sent = heartbeats_in(cluster, 9)
    assert all(count >= 89 if 0 in pair else 9 <= count <= 11 for pair, count in sent.items())
    assert len(sent) == 20
    replicas = [cluster.replica(number) for number in range(5)]
    assert not cluster.within(3, lambda: any(len(each.up_peers()) < 4 for each in replicas))
    # The wait for the next round is neither a slow link nor a slow peer.
    peers = [peer for each in replicas for peer in each._detector.peers.values()]
    assert all(peer.round_trip_s < 0.2 and peer.slowness < 1.01 for peer in peers)


def test_an_idle_follower_seldom_reviews_its_state_and_a_busy_one_always_does():
    def reviews(requests_per_s):
        cluster = calm(5, requests_per_s=requests_per_s)
        replica = cluster.replica(1)
        before = replica._ticks
        cluster.wait(10)
        return replica._ticks - before

    assert 20 <= reviews(0) <= 35
    assert reviews(100) >= 95


def test_a_small_cluster_is_never_quiet():
    assert not quiet_nodes(calm(4))


def fail_over_s(seed, head_start_s, end, **options):
    """The two nodes that would lead next lose power, and then the leader ends."""
    cluster = calm(7, seed, **options)
    assert len(quiet_nodes(cluster)) == (0 if options else 6)
    for node in cluster.pick(1, 2):
        cluster.cut_power(node)
    cluster.wait(head_start_s)
    getattr(cluster, end)(cluster.nodes[0])
    began = cluster.timeline.now
    assert cluster.within(5, cluster.is_led)
    return cluster.timeline.now - began


@pytest.mark.parametrize(("head_start_s", "end"), [(0, "cut_power"), (0, "kill"), (0.7, "kill")])
def test_a_fail_over_is_no_slower_though_quiet_followers_have_died_too(head_start_s, end):
    quiet = [fail_over_s(seed, head_start_s, end) for seed in range(3)]
    talking = [fail_over_s(seed, head_start_s, end, limits=NEVER_QUIET) for seed in range(3)]
    # Timers are only looked at once in a tick.
    assert max(quiet) < max(talking) + 0.06


def test_a_dead_follower_is_soon_missed_by_all_and_the_rest_are_quiet_again():
    cluster = calm(5)
    cluster.cut_power(cluster.nodes[4])
    assert cluster.within(
        0.7, lambda: all(4 not in p.replica.in_reach() for p in cluster.running())
    )
    cluster.wait(4)
    assert quiet_nodes(cluster) == {1, 2, 3} and cluster.moves == 1


def test_a_follower_that_is_cut_from_the_leader_stays_in_the_others_reach():
    cluster = calm(5)
    cluster.cut([0], [4])
    assert not cluster.within(2, lambda: 4 not in cluster.replica(1).in_reach())


def test_a_broken_link_between_two_followers_shows():
    cluster = calm(5)
    cluster.cut([1], [2])
    assert cluster.within(3.5, lambda: 2 not in cluster.replica(1).in_reach())
    cluster.wait(3)
    assert quiet_nodes(cluster) == {3, 4} and cluster.moves == 1


@pytest.mark.parametrize("seed", range(3))
def test_they_hear_from_the_leader_how_far_each_disk_has_got(seed):
    """That is how a node knows a disk that was put back."""
    cluster = calm(5, seed)
    before = cluster.replica(1)._writes.serial
    cluster.commit(0)
    cluster.wait(0.2)
    assert quiet_nodes(cluster) == {1, 2, 3, 4}
    assert all(cluster.replica(n)._detector.witnessed[1] > before for n in (2, 3, 4))
