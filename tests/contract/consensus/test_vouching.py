"""Real nodes after a vouch for intact disks: nothing that they acknowledge is lost."""

import json
import os
import signal
import time

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to, reconfigure, statuses, why_unready
from support.waiting import within

from keelhaul.config.schema import Cluster

# A node archives an ended job within the first time, and keeps it in memory for the second.
ARCHIVED_S, IN_MEMORY_S = 6, 12
TWO_PARTITIONS = Cluster(workers=1, partitions=2)
ALL = "n1", "n2", "n3"


def lose_log(m, machine):
    for manifest in m.folder(machine).glob("worker-*/log/manifest"):
        manifest.write_bytes(b"spoilt")


def test_after_a_vouch_that_lost_nothing_an_absent_node_and_a_damaged_log_return_unaided(tmp_path):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        jobs = m.completed("n1", 20)
        m.kill(*ALL)
        m.start("n2", "n3", vouch=True)
        m.wait_ready("n2", "n3")
        jobs |= m.completed("n2", 20, "after")
        time.sleep(IN_MEMORY_S)
        m.start("n1")
        m.wait_ready(*ALL)
        assert statuses(m, "n1", jobs) == {200}
        m.kill("n2")
        lose_log(m, "n2")
        m.start("n2")
        m.wait_ready("n2")
        assert statuses(m, "n2", jobs) == {200}


@pytest.mark.heavy
def test_a_change_that_a_crash_interrupts_ends_in_a_cluster_that_was_once_vouched_for(tmp_path):
    with machines_in(tmp_path, 2, cluster=Cluster(workers=2, partitions=2)) as m:
        m.kill("n2")
        m.start("n2", vouch=True)
        m.wait_ready("n1", "n2")
        m.completed("n1", 5)
        m.start("n3", file=(file := m.file(ALL, "new")))
        assert within(30, lambda: "to add it" in why_unready(m, "n3"))
        # Each partition returns to its home: the first to n1, and the second to n2.
        assert within(30, lambda: [m.loads("n1")[n].get("shards_led") for n in ALL[:2]] == [1, 1])
        lines = [json.loads(line) for line in m.log("n2").splitlines() if line.startswith("{")]
        worker = [line["pid"] for line in lines if line["node"] == "n2/1"][-1]
        # So the second partition's leader has not heard of the stage when n1 dies.
        os.kill(worker, signal.SIGSTOP)
        m.spawn("operator", ["reconfigure", "--config", file, "--url", m.url("n1")])
        assert within(20, lambda: '"stage":"learning"' in m.log("n1"))
        m.kill("n1", "operator")
        os.kill(worker, signal.SIGCONT)
        m.start("n1")
        m.wait_ready("n1", "n2")
        change_to(m, ALL, "n1")


@pytest.mark.heavy
def test_a_node_that_missed_a_vouch_and_the_replacement_of_its_peers_returns_unaided(tmp_path):
    with machines_in(tmp_path, 3, cluster=TWO_PARTITIONS) as m:
        jobs = m.completed("n1", 6)
        m.kill("n1", "n3")
        m.start("n1", vouch=True)
        m.wait_ready("n1", "n2")
        m.start("n4", "n5", file=(file := m.file(["n3", "n4", "n5"], "new")))
        assert reconfigure(m, file, "n1", "n2").returncode == 0
        m.kill("n1", "n2")
        m.start("n3")
        m.wait_ready("n3", timeout_s=25)
        assert statuses(m, "n3", jobs) == {200}
