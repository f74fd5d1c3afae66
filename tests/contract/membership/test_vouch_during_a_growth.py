"""A bare majority goes on once you "vouch for their disks" (docs/guarantees.md, When nodes wait),
and a growth "finishes even if the command or a node is killed".

One node of three crashes just as a growth is ordered, and the others finish it. Later both of those
crash, and one is gone for good. The two that are left are started with a true `--vouch`.
"""

import time

import pytest
from support.machines import machines_in
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def unready_after_a_vouch(tmp_path, *, misses_the_growth):
    with machines_in(tmp_path, 3, relays=True, later_partitions=8) as m:
        leader = m.leader()
        gone, early = sorted(set(m.founders) - {leader})
        # So that the order is still on its way when the node dies.
        for source in leader, gone:
            m.way(source, early).lag(0.3)
        time.sleep(1)
        body = {"partitions": 2}
        while m.call(leader, "/v1/cluster/partitions", body, method="PUT")[1]["waiting_for"]:
            pass
        if misses_the_growth:
            m.kill(early)
        m.mend()
        m.repartition(2, leader)
        m.completed(leader, 10)
        m.kill(*m.founders)

        m.start(leader, early, vouch=True)
        within(40, lambda: m.is_ready(leader, early))
        replies = [m.call(node, "/readyz") for node in (leader, early)]
        return [reply.get("detail") for status, reply in replies if status != 200]


def test_a_vouch_covers_the_partitions_that_a_node_has_yet_to_open(tmp_path):
    unready = unready_after_a_vouch(tmp_path, misses_the_growth=True)
    assert not unready, f"expected both nodes ready within 40 s of the vouch, got {unready}"


def test_control_a_vouch_after_a_growth_that_the_node_saw(tmp_path):
    assert not unready_after_a_vouch(tmp_path, misses_the_growth=False)
