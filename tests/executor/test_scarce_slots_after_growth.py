"""A server never gets more requests than its `slots`. If a model has fewer slots than there are
partitions, "one process runs every job", and the partitions take turns (docs/architecture.md).

After `repartition` on nodes with several workers, two processes fill the same slots for good.
"""

import time

import pytest
from support.machines import machines_in
from support.model_servers import Gauge
from support.open_bugs import open_bug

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


@open_bug("B113", "requests at once", always=False)
def test_a_server_gets_no_more_than_its_slots_after_a_growth(tmp_path):
    most = most_at_once(tmp_path, first=2)
    assert most <= _SLOTS, f"a server with {_SLOTS} slots had {most} requests at once"


def test_control_a_cluster_that_began_with_that_many_partitions(tmp_path):
    assert most_at_once(tmp_path, first=4) <= _SLOTS
