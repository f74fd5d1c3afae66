"""Without `--force`, `recover` refuses while most of the old nodes answer.

One of the two is restarting when it starts, and is back before it has given anything up.
"""

import os
import signal
import subprocess
import time

import pytest
from support.machines import Machines
from support.sick_disk import THREE, SickDisk
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, how):
    command = KEELHAUL
    with Machines(tmp_path) as m:
        m.start(*THREE, file=m.file(THREE), command=command)
        m.wait_ready(*THREE)
        m.completed("n1", 5)
        m.kill("n1")
        time.sleep(5)
        m.wait_ready("n2", "n3")
        m.stop("n3")
        words, disk = ["recover", "--data", m.folder("n1")], SickDisk(m, "n1")

        def others_return():
            m.start("n3", command=command)
            m.wait_ready("n2", "n3")
            m.completed("n2", 5, "later")

        if how == "control":
            others_return()
        else:
            disk.set(sync_s=0.3)
            identity = m.folder("n1") / "identity"
            inode = identity.stat().st_ino
            with subprocess.Popen([*command, *words], env=os.environ | disk.env) as first:
                if how == "repeated":
                    assert within(60, (m.folder("n1") / "recovering").exists)
                    first.kill()
                    others_return()
                else:
                    # The pause stands for the time that a large archive takes to check and copy.
                    assert within(60, lambda: identity.stat().st_ino != inode)
                    first.send_signal(signal.SIGSTOP)
                    try:
                        assert not (m.folder("n1") / "recovering").exists()
                        others_return()
                    finally:
                        disk.recover()
                        first.send_signal(signal.SIGCONT)
        code = first.returncode if how == "long" else m.run(*words, command=command).returncode
        assert m.is_ready("n2", "n3")
        assert code != 0, "it made a second cluster, though n2 and n3 serve and have later jobs"


def test_a_repeated_run_refuses_beside_a_live_majority(tmp_path):
    story(tmp_path, "repeated")


def test_a_long_run_looks_again_before_the_step_that_cannot_be_undone(tmp_path):
    story(tmp_path, "long")


def test_control_they_are_back_before_the_first_run(tmp_path):
    story(tmp_path, "control")
