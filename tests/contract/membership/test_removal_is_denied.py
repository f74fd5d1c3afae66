"""Runbook 06: a change that worked prints `Done`, and nothing may be destroyed unless it does.

A node is added, and later removed again.
"""

import pytest
from support.machines import Machines
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
THREE, FOUR = ["n1", "n2", "n3"], ["n1", "n2", "n3", "n4"]


def story(tmp_path, removed, command=KEELHAUL):
    with Machines(tmp_path) as m:

        def change(nodes):
            words = "--config", m.file(nodes, "new"), "--url", m.url("n1")
            done = m.run("reconfigure", *words, command=command)
            assert done.returncode == 0, done.stderr
            return done.stdout

        m.start(*THREE, file=m.file(THREE), command=command)
        m.wait_ready(*THREE)
        m.completed("n1", 5)
        m.start("n4", file=m.file(FOUR, "four"), command=command)
        assert within(30, lambda: m.call("n4", "/readyz")[0])
        assert "Done" in change(FOUR)
        printed = change([each for each in FOUR if each != removed])
        assert within(40, lambda: not m.alive(removed))
        assert "Done" in printed, f"{removed} was removed and has exited, but: {printed}"


def test_removing_an_added_node_says_done(tmp_path):
    story(tmp_path, "n4")


def test_control_removing_a_founder(tmp_path):
    story(tmp_path, "n3")
