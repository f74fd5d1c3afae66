"""`reconfigure` adds a node that runs on an empty folder (runbook 06)."""

import time

import pytest
from support.machines import machines_in
from support.reconfiguring import voters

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
