""" "Only a slot's holder sends requests to it", so no server gets more than its `slots`."""

import time

import pytest
from support.job_calls import job_in
from support.machines import machines_in
from support.model_servers import Gauge
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

WIDE = [{"instruction": "Take 90 s.", "for_each": {"items": list(range(30))}}]


def check(folder, node):
    gauge = Gauge()
    options = {"models": {"only": {"slots": 16}}, "cluster": Cluster(workers=1, partitions=2)}
    with machines_in(folder, 3, answer=gauge, **options) as m:
        # A runner makes all requests, so that none is lost or left behind with a node.
        m.start_runner("runner")
        m.wait_ready("runner")
        assert within(30, lambda: m.loads("n1")["n2"].get("shards_led") == 1)
        time.sleep(3)
        job_in(m, 0, 2, WIDE, deadline_s=800)
        assert within(10, lambda: gauge.now == 16), gauge.now
        for _ in range(8):
            job_in(m, 1, 2, [{"instruction": "Take 90 s."}], deadline_s=800)
        assert gauge.most_held(3) == 16
        m.stop(node)
        most = gauge.most_held(8)
        assert most <= 16, f"the server has 16 slots, and ran {most} requests at once"


@pytest.mark.parametrize("node", ["n1", "n2"], ids=["the dealer", "another leader"])
def test_a_leaders_planned_stop_does_not_overfill_a_server(tmp_path, node):
    check(tmp_path, node)


def test_control_a_node_that_leads_nothing(tmp_path):
    check(tmp_path, "n3")
