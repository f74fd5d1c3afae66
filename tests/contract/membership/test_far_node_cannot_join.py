"""`reconfigure` adds a node that runs on an empty folder (runbook 06)."""

import ssl
import time

import pytest
from support.certificates import self_signed
from support.machines import Machines, machines_in
from support.reconfiguring import voters, why_unready
from support.waiting import within

from keelhaul.config.schema import Tls

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def check(folder, lag_s):
    with machines_in(folder, 3, relays=True) as m:
        m.completed("n1", 3)
        file = m.file([*m.founders, "n4"], "new")
        for node in m.founders:
            m.way(node, "n4").lag(lag_s, 100)
            m.way("n4", node).lag(lag_s, 100)
        m.start("n4", file=file)
        time.sleep(5)
        done = m.run("reconfigure", "--config", file, "--url", m.url("n1"), timeout_s=150)
        assert done.returncode == 0, f"n4 runs on an empty folder, yet: {done.stderr}"
        assert "n4" in voters(m, "n1")


def test_a_node_with_a_round_trip_of_two_seconds_can_be_added(tmp_path):
    check(tmp_path, 1.0)


def test_control_a_near_node(tmp_path):
    check(tmp_path, 0.2)


def test_tls_has_time_for_a_round_trip_of_two_seconds(tmp_path):
    with Machines(tmp_path, relays=True) as m:
        certificate, key = self_signed(tmp_path, names=f"IP:{m.host('n1')},IP:{m.host('n2')}")
        m.tls, tls = ssl.create_default_context(cafile=certificate), Tls(str(certificate), str(key))
        m.way("n1", "n2").lag(1.0, 100)
        m.way("n2", "n1").lag(1.0, 100)
        m.start("n1", file=m.file(["n1"], tls=tls))
        m.start("n2", file=m.file(["n1", "n2"], "new", tls=tls))
        assert within(60, lambda: "to add it to the cluster of n1" in why_unready(m, "n2"))


def test_partitions_can_be_added_beside_a_distant_node(tmp_path):
    with machines_in(tmp_path, 3, relays=True, later_partitions=2) as m:
        leader, far = m.leader(), m.follower()
        for node in set(m.founders) - {far}:
            m.way(node, far).lag(0.6, 0.2)
            m.way(far, node).lag(0.6, 0.2)
        time.sleep(8)
        m.repartition(2, leader)
