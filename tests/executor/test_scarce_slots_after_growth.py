"""A server never gets more requests than its `slots`. If a model has fewer slots than there are
partitions, "one process runs every job", and the partitions take turns (docs/architecture.md).

After `repartition` on nodes with several workers, two processes fill the same slots for good.
"""

import time

import pytest
from msgspec.structs import replace
from support.machines import machines_in
from support.model_servers import Gauge

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

_SLOTS = 3


def most_at_once(tmp_path, first):
    gauge, models = Gauge(), {"only": {"slots": _SLOTS, "context_tokens": 100_000}}
    cluster = Cluster(workers=4, partitions=first)
    with machines_in(tmp_path, 1, cluster=cluster, models=models, answer=gauge) as m:
        m.repartition(4, "n1")
        m.wait_ready("n1")
        # The cluster is idle, so no step is in a slot as that moves.
        time.sleep(10)
        ids = [m.submit("n1", "Take 1 s.", deadline_s=600) for _ in range(32)]
        for each in ids:
            assert (
                m.call("n1", f"/v1/jobs/{each}?wait=60", timeout_s=70)[1]["status"] == "completed"
            )
    return gauge.most


def test_a_server_gets_no_more_than_its_slots_after_a_growth(tmp_path):
    most = most_at_once(tmp_path, first=2)
    assert most <= _SLOTS, f"a server with {_SLOTS} slots had {most} requests at once"


def test_nor_after_the_settings_leave_a_model_fewer_slots_than_partitions(tmp_path):
    gauge, cluster = Gauge(), Cluster(workers=2, partitions=2)
    with machines_in(
        tmp_path, 1, cluster=cluster, models={"only": {"slots": 2}}, answer=gauge
    ) as m:
        m.apply_file(m.file(["n1"], models=(replace(m.models[0], slots=1),)))
        time.sleep(5)
        for each in [m.submit("n1", "Take 1 s.", deadline_s=600) for _ in range(12)]:
            assert (
                m.call("n1", f"/v1/jobs/{each}?wait=60", timeout_s=70)[1]["status"] == "completed"
            )
    assert gauge.most == 1


def test_control_a_cluster_that_began_with_that_many_partitions(tmp_path):
    assert most_at_once(tmp_path, first=4) <= _SLOTS
