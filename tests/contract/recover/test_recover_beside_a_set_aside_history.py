"""Runbook 08: `recover` makes a new cluster of one sound disk, and two histories never mix.

An old machine has lost its `identity`, so it joins the recovered cluster and sets its folders
aside. Later its disk is the last one left.
"""

import shutil
import time

import pytest
from support.machines import machines_in
from support.reconfiguring import change_to
from support.recovering import back_up, recover, restore
from support.stored_jobs import place_of, statuses

pytestmark = pytest.mark.heavy
THREE = ["n1", "n2", "n3"]


def recover_twice(tmp_path, *lost):
    with machines_in(tmp_path, 3) as m:
        kept = m.completed("n1", 4, "early")
        back_up(m, "n1")
        # The old cluster reaches a later term than the new one will.
        for _ in range(4):
            m.kill(*THREE)
            m.start(*THREE)
            m.wait_ready(*THREE)
        given_up = m.completed("n1", 40)
        place_of(m, "n3", given_up["job-39"]["id"])
        m.kill(*THREE)
        restore(m, "n1")
        recover(m, "n1")
        shutil.rmtree(m.folder("n2"))
        for path in (m.folder("n3") / name for name in lost):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        change_to(m, THREE, "n1")
        m.wait_ready(*THREE)
        assert statuses(m, "n3", given_up) == {404}
        again = m.submit("n3", "job-39", "job-39")
        place_of(m, "n3", again)
        time.sleep(1)
        m.kill(*THREE)

        recover(m, "n3")
        assert statuses(m, "n3", kept) == {200}
        found = statuses(m, "n3", {"again": {"id": again}}), statuses(m, "n3", given_up)
        assert found == ({200}, {404}), f"the cluster's own job, and the other history's: {found}"


def test_a_set_aside_history_does_not_stop_a_recovery(tmp_path):
    recover_twice(tmp_path, "identity")


def test_a_set_aside_archive_of_another_history_is_not_merged(tmp_path):
    recover_twice(tmp_path, "identity", "worker-0/log")


def test_control_the_old_machine_was_emptied(tmp_path):
    recover_twice(tmp_path, "identity", "worker-0")
