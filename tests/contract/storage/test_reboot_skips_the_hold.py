"""After an outage nothing expires for as long again, even if the machines have rebooted.

A time namespace gives the node another monotonic clock, as a reboot does.
"""

import subprocess
import time

import pytest
from support.machines import machines_in
from support.reconfiguring import statuses

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

REBOOTED = ["unshare", "-r", "--time", "--monotonic", "1000", "--fork"]


def story(tmp_path, command):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=1, retention_s=25)) as m:
        jobs = m.completed("n1", 5)
        time.sleep(23)
        assert statuses(m, "n1", jobs) == {200}
        m.kill("n1")
        time.sleep(25)
        m.start("n1", command=command)
        m.wait_ready("n1")
        time.sleep(14)
        assert statuses(m, "n1", jobs) == {200}, "gone within 14 s of an outage of 25 s"


def test_nothing_expires_just_after_a_power_loss(tmp_path):
    if subprocess.run([*REBOOTED, "true"], capture_output=True).returncode:
        pytest.skip("needs time namespaces")
    story(tmp_path, [*REBOOTED, *KEELHAUL])


def test_control_with_no_reboot(tmp_path):
    story(tmp_path, KEELHAUL)
