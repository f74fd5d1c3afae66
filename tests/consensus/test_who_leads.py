import pytest
from simulation.script import Script

from keelhaul.consensus.membership import leader_of_term
from keelhaul.consensus.messages import Means
from keelhaul.consensus.placement import Placement


def test_a_staggered_start_gives_the_partition_to_its_home_node_at_once():
    cluster = Script(5, settled=False)
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.timeline.after(0.4 * (4 - node.number), cluster.start, node)
    cluster.wait(6)
    assert cluster.leader() == 0
    assert cluster.moves == 1


@pytest.mark.parametrize("shards", [1, 12])
@pytest.mark.parametrize(("fault", "bound_s"), [("kill", 0.3), ("cut_power", 0.7)])
def test_five_of_twelve_fail_and_one_node_takes_every_shard(shards, fault, bound_s):
    cluster = Script(12, shards=shards)
    for node in cluster.pick(0, 2, 4, 8, 11):
        getattr(cluster, fault)(node)
    assert cluster.within(bound_s, cluster.is_led)
    assert cluster.moves == 2


@pytest.mark.parametrize(
    ("partitions", "down"), [(4, ()), (4, (0, 1, 5)), (8, (0, 4, 6, 8, 10)), (12, (0, 3, 4, 8, 11))]
)
def test_the_leaders_of_different_partitions_spread_over_the_nodes(partitions, down):
    voters, up = range(12), set(range(12)) - set(down)
    leaders = [Placement(number, partitions).choose(voters, up) for number in range(partitions)]
    assert set(leaders) <= up
    assert max(map(leaders.count, up)) == (1 if partitions < len(up) else 2)


@pytest.mark.parametrize(("partitions", "returns"), [(1, False), (2, True)])
def test_a_partition_returns_home_only_if_there_are_others_to_balance(partitions, returns):
    cluster = Script(3, partitions=partitions)
    first = cluster.leader()
    cluster.restart(first)
    cluster.wait(6)
    assert cluster.is_led()
    assert (cluster.leader() == first) == returns


def test_a_shard_that_another_node_wins_rejoins_the_first():
    cluster = Script(3)
    cluster.replica(2)._elections.stand(cluster.replica(2).shards[1], "a test")
    assert cluster.within(0.1, lambda: cluster.leader_numbers()[1] == 2)
    assert cluster.within(0.2, lambda: cluster.leader() == 0)


def test_a_candidate_that_is_killed_costs_no_wait():
    cluster = Script(5)
    cluster.kill(cluster.nodes[0])
    assert cluster.within(0.1, lambda: leader_of_term(cluster.replica(3).shards[0].term) == 2)
    cluster.kill(cluster.nodes[2])
    assert cluster.within(0.2, cluster.is_led)


def test_a_candidate_that_only_others_hear_is_not_opposed():
    cluster = Script(5, shards=1)
    cluster.cut([0], [1])
    cluster.wait(1)
    for node in cluster.nodes:
        node.disk_delay_s = 0.1
    # Node 0 hears of node 1's candidacy only through the voters, whose slow disks prolong it.
    cluster.replica(1)._elections.stand(cluster.replica(1).shards[0], "a test")
    cluster.wait(1.2)
    assert cluster.leader() == 1
    assert cluster.moves == 2


def test_a_leader_that_only_stuck_disks_keep_in_office_hands_over():
    cluster = Script(5)
    cluster.cut([0], [2, 4])
    cluster.nodes[3].disk_failures = 1
    cluster.propose(0)
    assert cluster.within(2.5, lambda: cluster.leader_numbers()[0] in (1, 2, 4))
    cluster.commit(0)


def test_a_stall_of_every_disk_moves_nothing():
    cluster = Script(5)
    for node in cluster.nodes:
        node.disk_failures = 1
    committed = cluster.propose(0)
    cluster.wait(4)
    for node in cluster.nodes:
        node.disk_failures = 0
        cluster.wait(0.2)
    cluster.wait(3)
    assert committed()
    assert cluster.moves == 1


def test_trouble_on_every_node_moves_nothing():
    cluster = Script(3)
    for able in False, True:
        for number in range(3):
            cluster.replica(number).able = able
            cluster.wait(0.15)
        cluster.wait(3)
    assert cluster.moves == 1


@pytest.mark.parametrize("flag", [{"leaving": True}, {"able": False}])
def test_a_node_that_is_leaving_or_unable_hands_over(flag):
    cluster = Script(3)
    vars(cluster.replica(0)).update(flag)
    assert cluster.within(1, lambda: cluster.leader() in (1, 2))


def test_an_even_split_stops_work_and_healing_resumes_it():
    cluster = Script(4)
    mend = cluster.cut([0, 1], [2, 3])
    committed = cluster.propose(0)
    cluster.wait(3)
    assert cluster.leader_numbers() == [None] * 4
    assert not committed()
    mend()
    assert cluster.within(1, cluster.is_led)


def test_when_one_link_is_down_the_lead_moves_to_where_both_ends_can_reach_it():
    cluster = Script(3)
    mend = cluster.cut([0], [2])
    assert cluster.within(4, lambda: cluster.leader() == 1)
    mend()
    assert cluster.within(4, lambda: cluster.leader() == 0)


@pytest.mark.parametrize(("size", "both_ways"), [(3, True), (3, False), (5, True), (5, False)])
def test_a_link_that_stays_down_moves_the_lead_only_once(size, both_ways):
    cluster = Script(size)
    cluster.cut([0], [2], both_ways=both_ways)
    cluster.wait(20)
    assert cluster.leader() not in (0, 2, None)
    assert cluster.moves == 2


def test_a_leader_that_reaches_a_bare_majority_hands_over():
    cluster = Script(5)
    cluster.cut([0], [3, 4])
    cluster.wait(6)
    assert cluster.leader() in (1, 2)
    assert cluster.moves == 2


def test_the_lead_does_not_chase_disks_that_are_all_slow():
    cluster = Script(5)
    for node in cluster.nodes:
        node.disk_delay_s = 3.0
    for _ in range(8):
        proposals = [cluster.propose(shard) for shard in range(5)]
        assert cluster.within(8, lambda waited=proposals: all(done() for done in waited))
        cluster.wait(2)
    assert cluster.moves == 1


def test_a_leader_whose_disk_stuck_for_a_moment_stays():
    cluster = Script(3)
    cluster.nodes[0].disk_failures = 1
    cluster.propose(0)
    cluster.wait(1.2)
    cluster.nodes[0].disk_failures = 0
    cluster.wait(8)
    assert cluster.moves == 1


UNSERVED, STARVED = Means(served_models=0), Means(served_models=1, starved_share=0.9)
ROBBED = Means(served_models=1, stolen_share=0.35)


@pytest.mark.parametrize(
    ("poor", "struck", "moves"),
    [
        *[(UNSERVED, 1, 2), (UNSERVED, 2, 1), (UNSERVED, 3, 1)],
        *[(STARVED, 1, 2), (STARVED, 2, 2), (STARVED, 3, 1)],
        *[(ROBBED, 1, 2), (ROBBED, 2, 1), (Means(served_models=1, stolen_share=0.1), 1, 1)],
    ],
)
def test_a_leader_hands_over_for_what_it_lacks_only_if_enough_peers_have_it(poor, struck, moves):
    cluster = Script(3)
    for number in range(3):
        cluster.replica(number).means = poor if number < struck else Means(served_models=1)
    cluster.wait(20)
    assert cluster.is_led()
    assert cluster.moves == moves
    assert moves == 1 or cluster.leader() >= struck


def test_a_leader_whose_round_trips_take_four_seconds_gives_way():
    """A submit at a follower takes two of them, and has 6 s."""
    cluster = Script(3, shards=1)
    for _ in range(100):
        for link in cluster.links_between(cluster.pick(0), cluster.nodes):
            link.lag_s += 0.02
        cluster.wait(0.1)
    assert cluster.within(30, lambda: cluster.leader() in (1, 2))


def test_a_starved_leader_hands_over_though_one_peer_was_starved_a_while_ago():
    cluster = Script(3, shards=1)
    cluster.replica(0).means = Means(starved_share=0.9)
    cluster.replica(1).means = Means(starved_share=0.5)
    assert cluster.within(20, lambda: cluster.leader() == 2)


def test_a_leader_without_servers_hands_over_though_its_peers_were_starved():
    cluster = Script(3, shards=1)
    for number, means in enumerate([UNSERVED, STARVED, STARVED]):
        cluster.replica(number).means = means
    assert cluster.within(20, lambda: cluster.leader() in (1, 2))


@pytest.mark.parametrize(("share", "limit"), [("starved_share", 0.7), ("stolen_share", 0.15)])
def test_a_shard_returns_only_once_its_home_is_well_below_the_limit_that_it_passed(share, limit):
    cluster = Script(3, shards=1)
    for part, is_at_home in (0.9, True), (1.1, False), (0.9, False), (0.4, True):
        cluster.replica(0).means = Means(**{share: part * limit})
        cluster.wait(10)
        assert (cluster.leader() == 0) == is_at_home
    assert cluster.moves == 3


def test_a_shard_does_not_return_to_a_robbed_home_because_a_third_node_is_robbed_too():
    cluster = Script(3, shards=1)
    cluster.replica(0).means = Means(stolen_share=0.3)
    assert cluster.within(20, lambda: cluster.leader() == 2)
    cluster.replica(1).means = Means(stolen_share=0.3)
    cluster.wait(10)
    assert cluster.leader() == 2
    cluster.replica(2).means = Means(stolen_share=0.25)
    assert cluster.within(10, lambda: cluster.leader() == 0)


def test_a_shard_does_not_return_to_a_home_that_is_still_starved():
    cluster = Script(3)
    for number, means in enumerate([STARVED, STARVED, Means(served_models=1)]):
        cluster.replica(number).means = means
    assert cluster.within(20, lambda: cluster.leader() == 2)
    cluster.replica(2).means = Means(served_models=1, starved_share=0.5)
    cluster.wait(30)
    assert cluster.leader() == 2
