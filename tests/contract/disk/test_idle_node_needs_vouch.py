"""A single node has been idle for five minutes. No job has expired. A bit flips in its manifest.

Promise (docs/storage.md, Damage): a damaged `archive/manifest` "is made again". A single node needs
`--vouch` for that only "if any job has expired".
"""

import shutil
import time

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines
from support.stored_jobs import archive_of, compact_logs, statuses
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, is_idle):
    if not shutil.which("faketime"):
        pytest.skip("needs faketime")
    with Machines(tmp_path) as machines:
        # The fast clock only saves the wait.
        fast = ["faketime", "-m", "-f", "+0 x10", *KEELHAUL]
        env = {"FAKETIME_DONT_FAKE_MONOTONIC": "0"}
        machines.start("n1", file=machines.file(["n1"]), command=fast, env=env)
        machines.wait_ready("n1")
        if not is_idle:
            machines.submit("n1")
        time.sleep(35)
        machines.kill("n1")

        machines.start("n1")
        machines.wait_ready("n1")
        jobs = machines.completed("n1", 3)
        compact_logs(machines, ["n1"])
        machines.stop("n1")
        flip_bit(archive_of(machines, "n1") / "manifest", 14)
        machines.start("n1")
        assert within(15, lambda: machines.is_ready("n1")), (
            f"expected the node to start unaided, got: {machines.log('n1').splitlines()[-1]}"
        )
        assert statuses(machines, "n1", jobs) == {200}


def test_a_manifest_is_made_again_unaided_if_no_job_has_expired(tmp_path):
    run(tmp_path, is_idle=True)


def test_control_a_job_ended_in_those_five_minutes(tmp_path):
    run(tmp_path, is_idle=False)
