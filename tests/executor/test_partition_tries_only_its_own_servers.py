"""After an unusable output, "each allowed server is tried once" (docs/routing.md)."""

import pytest
from support.job_calls import ended
from support.machines import machines_in
from support.scripted_server import answering

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def test_a_job_that_all_its_partitions_servers_reject_goes_to_others(tmp_path):
    servers = [lambda _: answering(""), lambda _: answering("Fine.")]
    pool = {"only": (servers, {"slots": 1, "side_requests": False})}
    with machines_in(tmp_path, 1, pool=pool, cluster=Cluster(workers=1, partitions=2)) as m:
        for _ in range(16):
            job = ended(m, m.submit("n1"), wait_s=30)
            assert job["status"] == "completed", "another partition's server would have answered"
