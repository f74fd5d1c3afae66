"""Five of twelve nodes lose power, the leader among them, and five of the rest have slow disks."""

from collections import Counter
from contextlib import closing
from random import Random

import pytest
from simulation.agents import AgentWorkload
from simulation.cluster import Cluster
from simulation.script import Script
from simulation.tuning import Setup
from support.open_bugs import open_bug

FSYNC_S = 1.4


def fail_over(shards, slow_first_s, seed, *, is_steady):
    """Returns once there is a new leader, with what is left of the 10 s."""
    cluster = Script(12, shards=shards, seed=seed, requests_per_s=50)
    slow = cluster.random.sample(cluster.nodes[1:], 5)
    for node in slow:
        if is_steady:
            node.process.disk_delay_s = lambda: FSYNC_S
        else:
            # From 0.4 to 2.4 s, with the same mean. A commit waits for the worst of five.
            node.disk_delay_s = FSYNC_S / 0.7
    cluster.wait(slow_first_s)
    for node in [node for node in cluster.nodes if node not in slow][:5]:
        cluster.cut_power(node)
    until = cluster.timeline.now + 10
    assert cluster.within(10, cluster.is_led)
    return cluster, until - cluster.timeline.now


STEADY = [(True, slow_first_s, 0) for slow_first_s in (0, 0.7, 2.9, 10)]
UNEVEN = [(False, slow_first_s, seed) for slow_first_s in (0, 10) for seed in range(6)]


@pytest.mark.parametrize("shards", [1, 12])
@pytest.mark.parametrize(("is_steady", "slow_first_s", "seed"), STEADY + UNEVEN)
def test_the_fail_over_and_a_request_take_under_10_s(shards, is_steady, slow_first_s, seed):
    cluster, left_s = fail_over(shards, slow_first_s, seed, is_steady=is_steady)
    cluster.wait(0.1)
    proposals = [cluster.propose(shard) for shard in range(shards)]
    assert cluster.within(left_s - 0.1, lambda: all(done() for done in proposals))


def test_the_fail_over_and_a_request_take_under_10_s_if_every_write_takes_three():
    cluster = Script(3, shards=1)
    for node in cluster.nodes:
        node.process.disk_delay_s = lambda: 3.0
    cluster.propose(0)
    cluster.wait(1)
    cluster.kill(cluster.nodes[0])
    until = cluster.timeline.now + 10
    assert cluster.within(10, cluster.is_led), "the fail-over took over 10 s"
    assert cluster.within(until - cluster.timeline.now, cluster.propose(0)), "they took over 10 s"


@open_bug("B8", "took over 10 s")
def test_so_they_do_if_the_survivors_logs_differ():
    cluster = Script(3, shards=1)
    for node in cluster.nodes:
        node.process.disk_delay_s = lambda: 3.0
    cluster.cut([0], [2])
    cluster.propose(0)
    cluster.wait(0.1)
    cluster.kill(cluster.nodes[0])
    until = cluster.timeline.now + 10
    assert cluster.within(10, cluster.is_led), "the fail-over took over 10 s"
    assert cluster.within(until - cluster.timeline.now, cluster.propose(0)), "they took over 10 s"


@pytest.mark.parametrize(("size", "shards"), [(3, 1), (3, 4), (5, 1)])
@pytest.mark.parametrize("seed", range(4))
def test_so_they_do_in_a_busy_cluster(size, shards, seed):
    cluster = Script(size, shards=shards, seed=seed, requests_per_s=50)
    for node in cluster.nodes:
        node.process.disk_delay_s = lambda: 3.0
    cluster.wait(cluster.random.uniform(10, 13))
    cluster.kill(cluster.nodes[cluster.leader()])
    until = cluster.timeline.now + 10
    assert cluster.within(10, cluster.is_led)
    cluster.wait(0.1)
    proposals = [cluster.propose(shard) for shard in range(shards)]
    assert cluster.within(until - cluster.timeline.now, lambda: all(done() for done in proposals))


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("shards", [1, 12])
@pytest.mark.parametrize("slow_first_s", [0, 10])
def test_uneven_delays_cost_no_second_election(shards, slow_first_s, seed):
    cluster, _ = fail_over(shards, slow_first_s, seed, is_steady=False)
    cluster.wait(20)
    assert cluster.moves == 2


def test_appends_are_answered_although_other_records_keep_slow_disks_busy():
    # A seed may draw only jobs that are closed or gone.
    counters = sum(map(eight_appends_on_slow_disks, range(3)), Counter())
    assert sum(counters[f"append: {end}"] for end in ("done", "conflict", "not_found")) == 24
    assert counters["append: done"] > 0


def eight_appends_on_slow_disks(seed):
    setup = Setup(3, 1, 1, requests_per_s=5)
    cluster = Cluster(setup, Random(seed), AgentWorkload)
    with closing(workload := cluster.workload):
        workload._kinds = {workload._submit: 1}
        # A call that the network holds up for a minute is rightly left in doubt.
        workload.held_share = 0
        cluster.timeline.run(5)
        for node in cluster.nodes:
            node.process.disk_delay_s = lambda: 2.0
        worker = cluster.nodes[0].process.application
        for _ in range(8):
            worker.loop.create_task(workload._timed(workload._append, worker))
            cluster.timeline.run(7)
    assert cluster.counters["append: outcome_unknown"] == 0
    return cluster.counters
