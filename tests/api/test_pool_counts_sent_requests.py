"""`/v1/pool` gives each server's running requests, and not the steps that wait for it."""

from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster


def test_a_slot_that_partitions_share_runs_one_request(tmp_path):
    cluster, pool = Cluster(workers=1, partitions=4), {"only": (1, {"slots": 1})}
    with machines_in(tmp_path, 1, cluster=cluster, pool=pool) as m:
        for number in range(12):
            m.submit("n1", "Take 60 s.", f"key-{number}", priority="background")

        def total(path, rows):
            return m.call("n1", path)[1][rows][0]["running"]

        assert within(30, lambda: total("/v1/status", "models") == 1)
        assert within(10, lambda: total("/v1/pool", "servers") == 1)
