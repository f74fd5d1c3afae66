"""A single node restarts in the middle of converting 0.5.0's archive, and meets a passing read
error.

Promises (docs/storage.md): "A read error may pass ... so nothing is discarded before it is
replaced. A damaged segment stays where it is, and whatever can be read there later is copied back."
The conversion "goes on after a crash", and the upgrade loses no job (runbook 04).
"""

import os
import time
from collections import Counter

import pytest
from support.machines import Machines
from support.releases import release
from support.sick_disk import SickDisk
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, while_converting):
    with Machines(tmp_path) as machines:
        disk, old = SickDisk(machines, "n1"), machines.folder("n1") / "worker-0" / "archive.old"
        machines.start("n1", file=machines.file(["n1"]), command=release("0.5.0"))
        machines.wait_ready("n1")
        ids = [machines.submit("n1", os.urandom(1 << 20).hex()) for _ in range(80)]
        for each in ids:
            assert machines.call("n1", f"/v1/jobs/{each}?wait=10")[1]["status"] == "completed"
        time.sleep(6)
        machines.stop("n1")

        # The slow disk only stands in for an archive of gigabytes.
        disk.set(sync_s=0.1 * while_converting, part="archive/segments")
        machines.start("n1", env=disk.env)
        machines.wait_ready("n1")
        gone = old / "rows" / "000000000001.rows" if while_converting else old
        assert within(60, lambda: not gone.exists())
        machines.kill("n1")
        assert old.exists() == while_converting

        disk.set(reads=1, part="archive/segments/000000001-")
        machines.start("n1", env=disk.env)
        assert within(60, lambda: "a segment of the archive is damaged" in machines.log("n1"))
        time.sleep(2)
        disk.recover()
        machines.wait_ready("n1")

        def reads():
            return dict(Counter(machines.call("n1", f"/v1/jobs/{each}")[0] for each in ids))

        within(30, lambda: reads() == {200: len(ids)})
        assert (found := reads()) == {200: len(ids)}, (
            f"30 s after the error ended, expected 200 for each job, got {found}: "
            f"{machines.call('n1', f'/v1/jobs/{ids[0]}')[1].get('detail')}"
        )


def test_a_read_error_that_passes_loses_no_converted_job(tmp_path):
    run(tmp_path, while_converting=True)


def test_control_the_conversion_has_ended(tmp_path):
    run(tmp_path, while_converting=False)
