"""`recover` exits 0 with no jobs, though the folder holds them all in `worker-0.damaged-1`.

The promise: `recover` takes all folders' ended jobs. Nothing is discarded before it is replaced.
"""

import time

import pytest
from support.disk_faults import flip_bit
from support.machines import machines_in
from support.reconfiguring import statuses
from support.recovering import recover
from support.waiting import within

from keelhaul.membership.data_folder import is_a_members

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, *, loses_identity):
    with machines_in(tmp_path, 3, relays=True) as m:
        jobs = m.completed("n1", 20)
        time.sleep(6)
        m.stop("n1")
        if loses_identity:
            flip_bit(m.folder("n1") / "identity", 30)
            # These stand for the time that a real archive takes to copy.
            for node in "n2", "n3":
                m.way(node, "n1").lag(0.2)
            m.start("n1")
            assert within(30, lambda: is_a_members(m.folder("n1")))
        m.kill("n2", "n3")
        time.sleep(1)
        m.stop("n1")
        printed = recover(m, "n1")
        names = sorted(path.name for path in m.folder("n1").iterdir())
        assert statuses(m, "n1", jobs) == {200}, f"{names}\n{printed}"


def test_recover_takes_the_jobs_that_a_rejoining_node_set_aside(tmp_path):
    story(tmp_path, loses_identity=True)


def test_control_with_its_identity(tmp_path):
    story(tmp_path, loses_identity=False)
