"""A read error of `archive/manifest` that passes leaves the whole cluster down for good.

Promise (docs/storage.md, Damage): an unreadable `archive/manifest` "is made again" in a cluster. "A
read error may pass, and may strike every node at once, so nothing is discarded before it is
replaced." docs/guarantees.md: "A node becomes ready unaided."

Some jobs have expired, as in any cluster that is a day old. The nodes start while that one file
gives read errors. No byte changes, and the error passes after some seconds.
"""

import time

import pytest
from support.disk_faults import WornDisk
from support.machines import machines_in
from support.stored_jobs import compact_logs, files_holding, place_of
from support.waiting import within

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def run(tmp_path, unreadable):
    disk = WornDisk(tmp_path)
    with machines_in(tmp_path, 3, cluster=Cluster(workers=1, retention_s=8)) as m:
        kept = m.submit("n1", open=True)
        old = m.completed("n1", 1)["job-0"]["id"]
        for node in NODES:
            place_of(m, node, old)
        compact_logs(m, NODES)
        assert within(60, lambda: not files_holding(tmp_path, old))
        m.stop(*NODES)

        disk.fail_reads(*[m.folder(node) / "worker-0" / unreadable for node in NODES])
        m.start(*NODES, env=disk.env)
        time.sleep(12)
        disk.recover()
        for vouch in False, True:
            if not within(15, lambda: m.is_ready(*NODES)):
                m.stop(*NODES)
                m.start(*NODES, vouch=vouch)
        assert within(15, lambda: m.is_ready(*NODES)), (
            "the cluster must serve once its disks read again. After a restart, and another with "
            f"--vouch, the nodes say {[m.call(n, '/readyz')[1].get('detail') for n in NODES]}"
        )
        assert m.call("n1", f"/v1/jobs/{kept}")[0] == 200


def test_the_cluster_outlives_a_passing_error_of_the_archives_manifest(tmp_path):
    run(tmp_path, "archive/manifest")


def test_control_the_same_error_of_the_logs_manifest(tmp_path):
    run(tmp_path, "log/manifest")
