"""A slow machine costs no more than a dead one, and what slows every leader moves little."""

import pytest
from simulation.script import Script

from keelhaul.consensus.messages import Means
from keelhaul.jobs.records import Accepted


def slow_down(cluster, slow, round_trip_s, others=None):
    """By degrees, so that no link falls silent."""
    others = cluster.nodes if others is None else cluster.pick(*others)
    links = set(cluster.links_between(cluster.pick(*slow), others))
    for _ in range(round(round_trip_s / 0.1)):
        for link in links:
            link.lag_s += 0.05
        cluster.wait(0.1)


def mend(cluster):
    for link in cluster.links_between(cluster.nodes, cluster.nodes):
        link.lag_s = 0.0


def commits(cluster, within_s):
    return cluster.within(within_s, cluster.is_led) and cluster.within(within_s, cluster.propose(0))


@pytest.mark.parametrize(("size", "shards"), [(3, 1), (3, 3), (4, 1), (5, 1)])
@pytest.mark.parametrize("round_trip_s", [0.8, 1.4, 4.0])
def test_a_leader_with_long_round_trips_is_replaced_once(size, shards, round_trip_s):
    cluster = Script(size, shards=shards)
    slow_down(cluster, [0], round_trip_s)
    assert cluster.within(4, lambda: all(cluster.replica(1).leader_of(n) for n in range(shards)))
    cluster.wait(20)
    assert cluster.leader() not in (0, None)
    assert cluster.moves == 2
    cluster.commit(0)


@pytest.mark.parametrize(
    ("slow", "others", "round_trip_s"),
    [
        ([0, 1, 2], None, 0.8),
        ([0, 1, 2], None, 3.0),
        ([0], None, 0.3),
        ([0], [1], 2),
        ([2], None, 2),
    ],
    ids=["all", "all, very", "slightly", "one link", "a follower"],
)
def test_the_lead_stays_unless_a_quorum_is_much_quicker_without_it(slow, others, round_trip_s):
    cluster = Script(3, shards=1)
    slow_down(cluster, slow, round_trip_s, others)
    cluster.wait(30)
    assert (cluster.leader(), cluster.moves) == (0, 1)


@pytest.mark.parametrize(("round_trip_s", "moves"), [(2, 1), (4, 2)])
def test_a_leader_that_works_off_a_load_is_allowed_more(round_trip_s, moves):
    cluster = Script(3, shards=1)
    cluster.replica(0).means = Means(is_busy=True)
    slow_down(cluster, [0], round_trip_s)
    cluster.wait(20)
    assert cluster.moves == moves


def test_a_lag_that_follows_the_lead_moves_it_ever_more_seldom():
    cluster = Script(3, shards=1)
    moves = []
    for _ in range(2):
        before = cluster.moves
        for _ in range(1800):
            leader = cluster.leader()
            for link in cluster.links_between(cluster.nodes, cluster.nodes):
                link.lag_s = min(link.lag_s + 0.05, 1.0) if link.sender == leader else 0.0
            cluster.wait(0.1)
        moves.append(cluster.moves - before)
    assert 2 <= moves[0] <= 6
    assert moves[1] <= 3


def test_a_partition_returns_to_a_home_that_no_longer_lags():
    cluster = Script(3, shards=1)
    slow_down(cluster, [0], 1)
    assert cluster.within(5, lambda: cluster.leader() in (1, 2))
    mend(cluster)
    assert cluster.within(70, lambda: cluster.leader() == 0)


@pytest.mark.parametrize("partitions", [1, 2])
@pytest.mark.parametrize("round_trip_s", [1.4, 3.0])
@pytest.mark.parametrize("fault", ["crash", "restart"])
def test_a_slow_follower_does_not_keep_the_cluster_without_a_leader(
    fault, round_trip_s, partitions
):
    cluster = Script(3, shards=1, partitions=partitions)
    leader = cluster.leader()
    slow, _ = sorted({0, 1, 2} - {leader})
    slow_down(cluster, [slow], round_trip_s)
    cluster.wait(20)
    if fault == "restart":
        cluster.replica(leader).leaving = True
        cluster.wait(4)
    cluster.kill(cluster.nodes[leader])
    if fault == "restart":
        cluster.wait(1)
        cluster.start(cluster.nodes[leader])
    assert commits(cluster, 10)
    cluster.wait(20)
    moves = cluster.moves
    cluster.wait(20)
    assert cluster.is_led() and cluster.moves == moves
    assert fault == "crash" or cluster.leader() != slow


def test_a_leader_outlasts_the_loss_of_its_only_quick_follower():
    cluster = Script(3, shards=1)
    slow_down(cluster, [1], 2)
    cluster.wait(20)
    cluster.kill(cluster.nodes[2])
    cluster.wait(10)
    assert (cluster.leader(), cluster.moves) == (0, 1)


@pytest.mark.parametrize("bytes_per_s", [100_000, 55_000])
def test_a_leader_is_replaced_though_long_messages_are_always_on_their_way(bytes_per_s):
    """Within 8 s, which leaves time for an election before requests must be served again."""
    cluster = Script(3, shards=1)
    for link in cluster.links_between(cluster.pick(0), cluster.nodes):
        link.bytes_per_s = bytes_per_s
    leader = cluster.nodes[0].process
    for number in range(32):
        # A job that a follower passes on.
        cluster.network.carry(1 + number % 2, 0, lambda: None, (), 100_000)
        if leader.replica.serves(0):
            job = Accepted(b"%d" % number, "job", "tenant", 0.0, bytes(100_000))
            leader.replica.propose(leader.now, 0, job)
            leader.settle()
        cluster.wait(0.25)
    assert cluster.replica(1).leader_of(0) in (1, 2)


def narrow(cluster, senders, bytes_per_s):
    for link in cluster.links_from(senders, cluster.nodes):
        link.bytes_per_s = bytes_per_s


def keeps_the_lead_with_a_queue(cluster, queued_jobs, job_bytes=20_000, seconds=10):
    leader = cluster.nodes[0].process
    shard = leader.replica.shards[0]
    for number in range(100 * seconds):
        if not leader.replica.serves(0) or cluster.replica(1).leader_of(0) != 0:
            return False
        if shard.log.last_index - shard.commit < queued_jobs:
            job = Accepted(b"%d" % number, "job", "tenant", 0.0, bytes(job_bytes))
            leader.replica.propose(leader.now, 0, job)
            leader.settle()
        cluster.wait(0.01)
    return True


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize(
    ("bytes_per_s", "queued_jobs", "job_bytes"),
    [
        (1e6, 50, 20_000),
        (1e6, 125, 20_000),
        (1e6, 200, 20_000),
        (1e6, 12, 300_000),
        (1e5, 40, 2000),
    ],
)
def test_a_network_that_jobs_keep_full_moves_nothing(size, bytes_per_s, queued_jobs, job_bytes):
    cluster = Script(size, shards=1)
    narrow(cluster, cluster.nodes, bytes_per_s)
    assert keeps_the_lead_with_a_queue(cluster, queued_jobs, job_bytes, seconds=20)
    assert cluster.moves == 1


@pytest.mark.parametrize("size", [3, 5])
def test_the_same_queue_moves_the_lead_to_a_node_with_a_wider_link(size):
    cluster = Script(size, shards=1)
    narrow(cluster, cluster.nodes, 10_000_000)
    narrow(cluster, cluster.pick(0), 1_000_000)
    assert not keeps_the_lead_with_a_queue(cluster, 125)
    assert cluster.within(4, lambda: cluster.leader() not in (0, None))


@pytest.mark.parametrize("job_bytes", [1_000_000, 8_000_000])
def test_long_messages_on_links_that_are_all_narrow_move_nothing(job_bytes):
    cluster = Script(3, shards=1)
    narrow(cluster, cluster.nodes, 1_000_000)
    leader = cluster.nodes[0].process
    for number in range(3):
        for follower in 1, 2:
            cluster.network.carry(follower, 0, lambda: None, (), job_bytes)
        cluster.wait(job_bytes / 1_000_000)
        job = Accepted(b"%d" % number, "job", "tenant", 0.0, bytes(job_bytes))
        leader.replica.propose(leader.now, 0, job)
        leader.settle()
    cluster.wait(20)
    assert (cluster.leader(), cluster.moves) == (0, 1)


def test_a_lag_that_flickers_within_one_term_is_one_offence():
    cluster = Script(3, shards=1)
    for number in 1, 2:
        cluster.replica(number).able = False
    for _ in range(4):
        slow_down(cluster, [0], 1)
        cluster.wait(5)
        mend(cluster)
        cluster.wait(2)
    for number in 1, 2:
        cluster.replica(number).able = True
    assert cluster.within(5, lambda: cluster.leader() in (1, 2))
    assert cluster.within(70, lambda: cluster.leader() == 0)


def test_a_very_slow_leader_is_replaced_though_the_others_were_slow_leaders_lately():
    cluster = Script(3, shards=1, partitions=1)
    for _ in range(3):
        slow = cluster.leader()
        slow_down(cluster, [slow], 2.4)
        assert cluster.within(7, lambda n=slow: cluster.replica(n - 1).leader_of(0) != n)
        mend(cluster)
        cluster.wait(5)


def test_large_jobs_do_not_excuse_a_lag_that_no_append_can_bear():
    cluster = Script(3, shards=1)
    slow_down(cluster, [0], 2.4)
    leader = cluster.nodes[0].process
    for number in range(50):
        if leader.replica.serves(0):
            job = Accepted(b"%d" % number, "job", "tenant", 0.0, bytes(600_000))
            leader.replica.propose(leader.now, 0, job)
            leader.settle()
        cluster.wait(0.1)
    assert cluster.replica(1).leader_of(0) in (1, 2)


def test_a_busy_leader_is_replaced_once_no_append_can_bear_its_lag():
    cluster = Script(3, shards=1)
    cluster.replica(0).means = Means(is_busy=True)
    slow_down(cluster, [0], 2.7)
    assert cluster.within(10, lambda: cluster.leader() in (1, 2))
