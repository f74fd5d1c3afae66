"""`bare_majority` pages when "one more failure would stop the cluster" (docs/operations.md).

Runbook 02 restarts a node once "every node is `up`", and promises that the cluster serves
throughout. The chart's disruption budget allows an eviction while every pod is ready.
"""

import time

import pytest
from support.disk_faults import WornDisk
from support.machines import job, machines_in
from support.monitoring import alerts, status, traffic

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, fault):
    disk = WornDisk(folder)
    with machines_in(folder, 3, pool={"only": (1, {})}, envs={"n3": disk.env}) as m:
        with traffic(m, 2, job, at=["n1"]):
            time.sleep(2)
            disk.hang() if fault == "disk" else m.kill("n3")
            time.sleep(40)
            shown, is_ready = alerts(m, "n1"), m.is_ready("n3")
            states = [node["state"] for node in status(m, "n1")["nodes"]]
        assert m.stop("n2") == [0]
        time.sleep(11)
        code, reply = m.post("n1")
        assert code == 202 or ("bare_majority", "page") in shown, (
            f"one planned stop took the cluster down ({code} {reply.get('detail')}), so "
            f"`bare_majority` was due. But the alerts were {shown}, the nodes were {states}, "
            f"and n3 was ready: {is_ready}"
        )


def test_a_hung_disk_on_one_of_three_pages(tmp_path):
    check(tmp_path, "disk")


def test_control_with_the_node_dead(tmp_path):
    check(tmp_path, "death")
