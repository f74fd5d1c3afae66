"""`bare_majority` pages when "one more failure would stop the cluster" (docs/operations.md).

Runbook 02 restarts a node once "every node is `up`", and promises that the cluster serves
throughout. The chart's disruption budget allows an eviction while every pod is ready.
"""

import time

import pytest
from support.disk_faults import WornDisk
from support.machines import job, machines_in
from support.monitoring import alerts, status, traffic
from support.waiting import within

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


def test_a_node_whose_disk_hangs_fails_the_charts_probe(tmp_path):
    disk = WornDisk(tmp_path)
    with machines_in(tmp_path, 3, envs={"n3": disk.env}) as m, traffic(m, 2, job, at=["n1"]):
        disk.hang()
        assert within(40, lambda: ("bare_majority", "page") in alerts(m, "n1"))
        is_unready = within(5, lambda: m.call("n3", "/readyz?ignore=room")[0] != 200)
        assert is_unready, "the budget allows an eviction"
        assert m.is_ready("n1", "n2")
