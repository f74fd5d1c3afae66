"""A real node on a disk of its own that is small enough to fill."""

import os
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from support.machines import Machines
from support.stored_jobs import patiently
from support.waiting import within

from keelhaul.local.processes import KEELHAUL


@contextmanager
def small_disk(folder, size_mib):
    """Yields `Machines`, a function that starts n1 on the disk, and the disk's path from here."""
    (disk := folder / "disk").mkdir()
    mount = f'mount -t tmpfs -o size={size_mib}m tmpfs "{disk}" && echo && exec cat'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with (
        subprocess.Popen(["unshare", "-rm", "sh", "-c", mount], **pipes) as holder,
        Machines(folder, models={"only": {"slots": 8, "context_tokens": 1_000_000}}) as machines,
    ):
        if not holder.stdout.readline():
            pytest.skip("needs a mount namespace")
        seen = Path(f"/proc/{holder.pid}/root", disk.relative_to("/"))
        machines.file(["n1"])
        inside = [
            "nsenter",
            f"--target={holder.pid}",
            "-U",
            "-m",
            "--preserve-credentials",
            *KEELHAUL,
        ]
        yield machines, lambda: machines.start("n1", data=disk / "data", command=inside), seen


def fill(path):
    with suppress(OSError), path.open("wb", buffering=0) as file:
        while file.write(bytes(4096)):
            pass


def test_a_backlog_leaves_room_for_its_own_end(tmp_path):
    with small_disk(tmp_path, 120) as (machines, start, _):
        start()
        machines.wait_ready("n1")
        holders = [machines.submit("n1", "Take 500 s.", deadline_s=3000) for _ in range(8)]
        accepted = []
        while (reply := machines.post("n1", os.urandom(150_000).hex(), priority="background"))[
            0
        ] == 202:
            accepted.append(reply[1]["id"])
        assert "nearly full" in reply[1]["detail"] and len(accepted) > 100
        for holder in holders:
            machines.call("n1", f"/v1/jobs/{holder}/cancel", {})
        unfinished = "/v1/jobs?status=unfinished"
        assert within(90, lambda: machines.call("n1", unfinished)[1].get("jobs") == [])
        listed = machines.call("n1", "/v1/jobs?status=completed&limit=1000")[1]["jobs"]
        assert len(listed) == len(accepted)
        assert machines.call("n1", f"/v1/jobs/{accepted[0]}", method="DELETE")[0] == 204
        assert "cannot write" not in machines.log("n1")


def test_a_node_on_a_full_disk_restarts_and_deletes(tmp_path):
    with small_disk(tmp_path, 120) as (machines, start, disk):
        start()
        machines.wait_ready("n1")
        jobs = [each["id"] for each in machines.completed("n1", 100).values()]
        fill(disk / "another program's")
        for job_id in jobs[:80]:
            assert patiently(machines, "n1", f"/v1/jobs/{job_id}", method="DELETE")[0] == 204
        machines.kill("n1")
        fill(disk / "and more")
        start()
        assert patiently(machines, "n1", f"/v1/jobs/{jobs[-1]}")[0] == 200
