"""Another program fills every disk, once. The operator cancels six jobs, and deletes ten others.

Promises: "Deleting, cancelling and lowering `retention_s` still work" when "something else has
filled the disk", and a deleted job leaves the archive "within about two seconds" (docs/storage.md,
Space). "A full node erases ended jobs even so" (docs/guarantees.md).
"""

import os
import shutil
import time
from contextlib import ExitStack

import pytest
from support.machines import Machines
from support.small_disk import fill, mounted
from support.stored_jobs import files_holding, patiently
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, nodes, *, cancel_first):
    with ExitStack() as stack, Machines(tmp_path) as machines:
        machines.file(nodes)
        disks = []
        for node in nodes:
            inside, disk = stack.enter_context(mounted(tmp_path / node, 200))
            machines.start(node, data=tmp_path / node / "data", command=[*inside, *KEELHAUL])
            disks.append(disk)
        machines.wait_ready(*nodes)
        ended = [machines.submit("n1", os.urandom(1 << 20).hex()) for _ in range(10)]
        assert within(30, lambda: all(files_holding(d, each) for d in disks for each in ended))
        time.sleep(6)
        unfinished = [machines.submit("n1", os.urandom(1 << 20).hex(), open=True) for _ in range(6)]
        for each in unfinished:
            assert machines.call("n1", f"/v1/jobs/{each}?wait=10")[1]["waiting"]
        time.sleep(3)

        for disk in disks:
            fill(disk / "filler")
        for each in unfinished if cancel_first else ():
            assert patiently(machines, "n1", f"/v1/jobs/{each}/cancel", {})[0] == 200
        for each in ended:
            assert patiently(machines, "n1", f"/v1/jobs/{each}", method="DELETE")[0] == 204

        def left():
            return [sum(bool(files_holding(disk, each)) for each in ended) for disk in disks]

        assert within(30, lambda: not any(left()) or time.sleep(1)), (
            "30 s after ten deletions got 204, expected none of those jobs in any "
            "archive, but the "
            f"disks hold {left()} of them, and have {[shutil.disk_usage(d).free for d in disks]} "
            f"bytes free. Warnings: {machines.warnings('n1')}"
        )


@pytest.mark.parametrize("nodes", [["n1"], ["n1", "n2", "n3"]], ids=len)
def test_deletions_erase_text_on_full_disks_after_other_jobs_have_ended(tmp_path, nodes):
    run(tmp_path, nodes, cancel_first=True)


@pytest.mark.parametrize("nodes", [["n1"], ["n1", "n2", "n3"]], ids=len)
def test_control_no_job_ends_first(tmp_path, nodes):
    run(tmp_path, nodes, cancel_first=False)
