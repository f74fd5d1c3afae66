"""`recover` takes the jobs that a rejoining node set aside (L87), in any cluster."""

import time

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines
from support.reconfiguring import statuses
from support.recovering import recover
from support.releases import release
from support.waiting import within

from keelhaul.membership.data_folder import is_a_members

pytestmark = [pytest.mark.heavy, pytest.mark.idle]
NODES = ["n1", "n2", "n3"]


def story(folder, *, was_recovered):
    old = release("0.6.0")
    with Machines(folder, relays=True) as m:
        m.start("n1", file=m.file(["n1"], "one"), command=old)
        m.wait_ready("n1")
        m.completed("n1", 1, "early")
        if was_recovered:
            m.stop("n1")
            assert m.run("recover", "--data", m.folder("n1"), command=old).returncode == 0
            m.start("n1", command=old)
            m.wait_ready("n1")
        m.start("n2", "n3", file=(file := m.file(NODES)), command=old)
        done = m.run("reconfigure", "--config", file, "--url", m.url("n1"), command=old)
        assert done.returncode == 0, done.stderr
        jobs = m.completed("n1", 20)
        time.sleep(6)
        m.stop("n1")
        flip_bit(m.folder("n1") / "identity", 30)
        # These stand for the time that a real archive takes to copy.
        for node in "n2", "n3":
            m.way(node, "n1").lag(0.2)
        m.start("n1", file=file, command=release("0.7.0"))
        assert within(30, lambda: is_a_members(m.folder("n1")))
        m.kill("n2", "n3")
        time.sleep(1)
        m.stop("n1")
        named = []
        if was_recovered:
            refused = m.run("recover", "--data", m.folder("n1"))
            named = [m.folder("n1") / "worker-0.damaged-1"]
            assert refused.returncode and f"add --from {named[0]}" in refused.stderr
        printed = recover(m, "n1", *named)
        time.sleep(10)
        names = sorted(path.name for path in m.folder("n1").iterdir())
        assert statuses(m, "n1", jobs) == {200}, f"{names}\n{printed}"


def test_a_cluster_of_0_6_0_that_was_once_recovered(tmp_path):
    story(tmp_path, was_recovered=True)


def test_control_it_never_was(tmp_path):
    story(tmp_path, was_recovered=False)
