"""`recover` takes every job that its folders can give, and gives up nothing without `--force`.

One bit of the log's small manifest is wrong. Every record of the log is intact.
"""

import time

import pytest
from support.disk_faults import flip_bit
from support.machines import Machines

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, damaged):
    command = KEELHAUL
    with Machines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]), command=command)
        m.wait_ready("n1")
        m.completed("n1", 5)
        ids = [m.submit("n1", open=True) for _ in range(20)]
        time.sleep(4)
        m.stop("n1")
        data = m.folder("n1")

        def on_disk():
            stored = b"".join(p.read_bytes() for p in data.rglob("*.segment"))
            return sum(each.encode() in stored for each in ids)

        flip_bit(data / damaged, (data / damaged).stat().st_size - 12)
        assert on_disk() == 20
        done = m.run("recover", "--data", data, command=command)
        if done.returncode:
            assert on_disk() == 20
            return
        left = on_disk()
        m.start("n1", command=command)
        m.wait_ready("n1")
        lost = sum(m.call("n1", f"/v1/jobs/{each}")[0] == 404 for each in ids)
        assert not lost, f"{lost} of 20 are 404, and {left} are still in a file.\n{done.stdout}"


def test_one_bad_bit_in_the_logs_manifest_loses_no_job(tmp_path):
    story(tmp_path, "worker-0/log/manifest")


def test_control_the_same_bit_in_the_identity(tmp_path):
    story(tmp_path, "identity")
