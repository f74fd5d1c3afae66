"""A node that cannot accept a job does not call itself ready."""

from dataclasses import replace

from simulation.script import Script

from keelhaul.gateway.serving.condition import Condition


def causes_over(cluster, seconds, conditions):
    for _ in range(int(seconds * 10)):
        cluster.wait(0.1)
        for condition in conditions:
            condition.tick()
    return [condition.unready() for condition in conditions]


def test_neither_a_congested_node_nor_the_leader_that_needs_it_is_ready():
    cluster = Script(3)
    cluster.kill(cluster.nodes[1])
    cluster.wait(3)
    conditions = [Condition(cluster.replica(n), {}) for n in (0, 2)]
    assert causes_over(cluster, 6, conditions) == [None, None]
    cluster.replica(2)._limits = replace(cluster.setup.limits, backlog_bytes=-1)
    cluster.wait(0.1)
    cluster.propose(0)
    leader, congested = causes_over(cluster, 6, conditions)
    assert "Nothing is being committed" in leader
    assert congested is not None
    cluster.replica(2)._limits = cluster.setup.limits
    assert causes_over(cluster, 4, conditions) == [None, None]


def test_a_node_that_learns_of_its_removal_while_it_recovers_asks_for_no_vouch():
    cluster = Script(3)
    for node in cluster.nodes:
        cluster.kill(node)
    cluster.start(cluster.nodes[2])
    cluster.wait(4)
    replica = cluster.replica(2)
    assert "--vouch" in Condition(replica, {}).unready()
    replica.learn(replica.membership.settled_on(frozenset({0, 1})))
    assert Condition(replica, {}).unready() == "This node has been removed from the cluster."
