"""The nodes start while their archives give read errors. These pass, and no stored byte changes.

Promises: "A read error may pass, and may strike every node at once, so nothing is discarded before
it is replaced" (docs/storage.md, Damage). "A node becomes ready unaided" (docs/guarantees.md).
"""

import time
from collections import Counter

import pytest
from support.machines import Machines
from support.sick_disk import THREE, SickDisk
from support.stored_jobs import compact_logs, files_holding, place_of
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, nodes, *, a_job_has_expired):
    with Machines(tmp_path, cluster=Cluster(workers=1, retention_s=8)) as machines:
        disks, file = {node: SickDisk(machines, node) for node in nodes}, machines.file(nodes)

        def start():
            for node in nodes:
                machines.start(node, file=file, env=disks[node].env)

        start()
        machines.wait_ready(*nodes)
        if a_job_has_expired:
            early = machines.submit("n1")
            place_of(machines, "n1", early)
            assert within(30, lambda: not files_holding(tmp_path, early))
        machines.file(nodes, cluster=Cluster(workers=1))
        machines.reload(*nodes)
        time.sleep(2)
        jobs = machines.completed("n1", 5)
        compact_logs(machines, nodes)
        machines.stop(*nodes)

        for disk in disks.values():
            disk.set(reads=1, part="archive")
        start()
        time.sleep(8)
        for disk in disks.values():
            disk.recover()
        if not within(15, lambda: machines.is_ready(*nodes)):
            # Not even a restart on the sound disks helps.
            machines.stop(*filter(machines.alive, nodes))
            start()
            within(20, lambda: machines.is_ready(*nodes))

        ready = {
            node: machines.call(node, "/readyz")[1].get("detail", "ready")
            if machines.alive(node)
            else machines.log(node).splitlines()[-1]
            for node in nodes
        }
        paths = ["/v1/jobs", *(f"/v1/jobs/{job['id']}" for job in jobs.values())]
        reads = dict(Counter(machines.call("n1", path)[0] for path in paths))
        assert set(ready.values()) == {"ready"} and set(reads) == {200}, (
            f"expected ready nodes and 200s once the errors had passed, got {reads} and {ready}"
        )


@pytest.mark.parametrize("nodes", [THREE, ["n1"]], ids=len)
def test_nodes_serve_again_once_a_read_error_at_their_start_has_passed(tmp_path, nodes):
    run(tmp_path, nodes, a_job_has_expired=True)


@pytest.mark.parametrize("nodes", [THREE, ["n1"]], ids=len)
def test_control_no_job_has_ever_expired(tmp_path, nodes):
    run(tmp_path, nodes, a_job_has_expired=False)
