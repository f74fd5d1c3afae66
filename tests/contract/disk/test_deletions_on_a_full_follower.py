"""A follower with no room for jobs keeps its last room, which it needs to delete and restart."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.job_calls import accept, ended
from support.machines import Machines
from support.releases import release
from support.small_disk import mounted

from keelhaul.local.processes import KEELHAUL

pytestmark = pytest.mark.heavy
NODES, STEPS = ["n1", "n2", "n3"], [{"output": "An answer."}]


def story(folder, deletions, command=KEELHAUL):
    def run_and_delete(_):
        names = {"tenant": "t" * 64, "headers": {"Keelhaul-Workflow": "w" * 64}}
        job = ended(m, accept(m, STEPS, node="n2", **names)["id"], "n2")
        m.call("n2", f"/v1/jobs/{job['id']}", method="DELETE")

    with mounted(folder / "disk", 30) as (inside, disk), Machines(folder) as m:
        small = {"data": folder / "disk" / "data", "command": [*inside, *command]}
        m.start("n2", "n3", file=m.file(NODES), command=command)
        m.start("n1", **small)
        m.wait_ready(*NODES)
        m.completed("n2", 3)
        time.sleep(4)
        with (disk / "other").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - (600 << 10))
        time.sleep(4)
        m.submit("n2", os.urandom(2 << 20).hex(), steps=STEPS, open=True)
        with ThreadPoolExecutor(16) as threads:
            list(threads.map(run_and_delete, range(deletions)))
        time.sleep(5)
        free = shutil.disk_usage(disk).free
        assert free > 100_000, f"n1 has {free} bytes left of 600 KiB"


def test_deleting_jobs_that_it_never_had_takes_none_of_its_room(tmp_path):
    story(tmp_path, 4500)


def test_control_few_deletions(tmp_path):
    story(tmp_path, 10)


def test_control_release_0_6_0(tmp_path):
    story(tmp_path, 4500, release("0.6.0"))
