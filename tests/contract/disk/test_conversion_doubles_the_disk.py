"""With 256 unreadable jobs the conversion frees no old file at all, and so needs the archive twice.

Promise (docs/storage.md, Formats): "Each old file goes once its jobs have been read back ..., so it
needs about 200 bytes a job of extra room. A job that cannot be read ... keeps its old file."

A lone node of 0.5.0 has several files of ended jobs, and 128 KiB of the first are zeroed.
"""

import os
import time

import pytest
from support.disk_faults import overwrite
from support.job_calls import many_jobs
from support.machines import Machines
from support.releases import release
from support.waiting import within

pytestmark = [pytest.mark.heavy]

LARGE_JOBS = 130


def run(tmp_path, damaged_bytes):
    with Machines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]), command=release("0.5.0"))
        m.wait_ready("n1")
        many_jobs(m, "n1", 600)
        for _ in range(LARGE_JOBS):
            body = {"input": os.urandom(1 << 20).hex(), "steps": [{"output": "Done."}]}
            while (reply := m.call("n1", "/v1/jobs", body))[0] != 202:
                time.sleep(0.2)
            m.call("n1", f"/v1/jobs/{reply[1]['id']}?wait=10")
        time.sleep(6)
        m.stop("n1")
        worker = m.folder("n1") / "worker-0"

        def mib():
            return sum(path.stat().st_size for path in worker.glob("archive*/*/*.rows")) >> 20

        def old_files():
            return sorted(path.name for path in worker.glob("archive.old/rows/*"))

        before = mib()
        overwrite(worker / "archive" / "rows" / f"{1:012}.rows", 4096, bytes(damaged_bytes))
        m.start("n1")
        m.wait_ready("n1")
        assert within(45, lambda: len(old_files()) <= 1), (
            f"only the damaged file may stay, but {len(old_files())} do. The archive took {before} "
            f"MiB and now takes {mib()}. The status warns of {m.warnings('n1')}"
        )


def test_only_the_damaged_file_stays(tmp_path):
    run(tmp_path, 128 << 10)


def test_control_with_fewer_unreadable_jobs(tmp_path):
    run(tmp_path, 16 << 10)
