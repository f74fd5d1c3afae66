import pytest
from simulation.script import Script


def all_owned(cluster):
    return None not in cluster.owner_numbers()


def test_a_staggered_start_gives_each_shard_to_its_own_node_at_once():
    cluster = Script(5, settled=False)
    for node in cluster.nodes:
        cluster.kill(node)
        cluster.timeline.after(0.4 * node.number, cluster.start, node)
    cluster.wait(6)
    assert cluster.owner_numbers() == [0, 1, 2, 3, 4]
    assert cluster.tally["election"] == 5


@pytest.mark.parametrize(("fault", "bound_s"), [("kill", 0.3), ("cut_power", 0.7)])
def test_five_of_twelve_fail_and_their_shards_spread_evenly(fault, bound_s):
    cluster = Script(12)
    for node in cluster.pick(0, 3, 4, 8, 11):
        getattr(cluster, fault)(node)
    assert cluster.within(bound_s, lambda: all_owned(cluster))
    assert max(map(cluster.owner_numbers().count, range(12))) == 2


def test_a_candidate_that_is_killed_costs_no_wait():
    cluster = Script(5)
    cluster.kill(cluster.nodes[4])
    assert cluster.within(0.1, lambda: cluster.replica(3).shards[4].term % 5 == 0)
    cluster.kill(cluster.nodes[0])
    assert cluster.within(0.2, lambda: all_owned(cluster))


def test_a_candidate_that_only_others_hear_is_not_opposed():
    cluster = Script(5)
    cluster.cut([0], [1])
    cluster.wait(1)
    for node in cluster.nodes:
        node.disk_delay_s = 0.1
    before = cluster.tally["election"]
    # Node 1 hears of node 0's candidacy only through the voters, whose slow disks prolong it.
    cluster.replica(0).elections.stand(cluster.replica(0).shards[1], "a test")
    cluster.wait(1.5)
    assert cluster.owner_numbers()[1] == 0
    assert cluster.tally["election"] == before + 1


def test_an_owner_that_only_stuck_disks_keep_in_office_hands_over():
    cluster = Script(5)
    cluster.cut([0], [2, 4])
    cluster.nodes[3].disk_failures = 1
    cluster.propose(0)
    assert cluster.within(2.5, lambda: cluster.owner_numbers()[0] in (1, 2, 4))
    cluster.commit(0)


def test_a_stall_of_every_disk_moves_no_shard():
    cluster = Script(5)
    before = cluster.tally["election"]
    for node in cluster.nodes:
        node.disk_failures = 1
    committed = cluster.propose(0)
    cluster.wait(4)
    for node in cluster.nodes:
        node.disk_failures = 0
        cluster.wait(0.2)
    cluster.wait(3)
    assert committed()
    assert cluster.tally["election"] == before


def test_the_loss_of_every_model_server_moves_no_shard():
    cluster = Script(3)
    for able in False, True:
        for number in range(3):
            cluster.replica(number).able = able
            cluster.wait(0.15)
        cluster.wait(3)
    assert cluster.tally["election"] == 3


@pytest.mark.parametrize("flag", [{"leaving": True}, {"able": False}])
def test_a_node_that_is_leaving_or_reaches_no_server_gives_up_its_shard(flag):
    cluster = Script(3)
    vars(cluster.replica(1)).update(flag)
    assert cluster.within(1, lambda: cluster.owner_numbers()[1] in (0, 2))


def test_an_even_split_stops_work_and_healing_resumes_it():
    cluster = Script(4)
    mend = cluster.cut([0, 1], [2, 3])
    committed = cluster.propose(0)
    cluster.wait(3)
    assert cluster.owner_numbers() == [None] * 4
    assert not committed()
    mend()
    assert cluster.within(1, lambda: all_owned(cluster))


def test_when_one_link_is_down_shards_move_to_where_both_ends_can_reach_them():
    cluster = Script(3)
    mend = cluster.cut([0], [2])
    assert cluster.within(4, lambda: cluster.owner_numbers() == [1, 1, 1])
    mend()
    assert cluster.within(4, lambda: cluster.owner_numbers() == [0, 1, 2])


@pytest.mark.parametrize(("size", "both_ways"), [(3, True), (3, False), (5, True), (5, False)])
def test_a_link_that_stays_down_moves_the_shards_of_its_ends_only_once(size, both_ways):
    cluster = Script(size)
    cluster.cut([0], [2], both_ways=both_ways)
    cluster.wait(20)
    assert not {0, 2, None} & set(cluster.owner_numbers())
    assert cluster.tally["election"] == size + 2


def test_a_node_that_reaches_a_bare_majority_gives_up_its_shard_and_no_other_moves():
    cluster = Script(5)
    cluster.cut([4], [0, 1])
    cluster.wait(6)
    assert cluster.owner_numbers()[4] in (2, 3)
    assert cluster.tally["election"] == 6


def test_nodes_that_disagree_on_the_number_of_cells_do_not_pass_a_shard_to_and_fro():
    cluster = Script(3)
    cluster.replica(2).cells = 1
    cluster.wait(3)
    assert cluster.tally["election"] == 3
    for number in 0, 1:
        cluster.replica(number).cells = 1
    assert cluster.within(1, lambda: cluster.owner_numbers() == [0, 0, 0])


def test_shards_do_not_chase_disks_that_are_all_slow():
    cluster = Script(5)
    for node in cluster.nodes:
        node.disk_delay_s = 3.0
    for _ in range(8):
        proposals = [cluster.propose(shard) for shard in range(5)]
        assert cluster.within(8, lambda waited=proposals: all(done() for done in waited))
        cluster.wait(2)
    assert cluster.tally["election"] == 5


def test_an_owner_whose_disk_stuck_for_a_moment_keeps_its_shard():
    cluster = Script(3)
    cluster.nodes[0].disk_failures = 1
    cluster.propose(0)
    cluster.wait(1.2)
    cluster.nodes[0].disk_failures = 0
    cluster.wait(8)
    assert cluster.tally["election"] == 3
