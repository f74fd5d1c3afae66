"""A repeated `recover` gives up the jobs behind a read error, with no --force and without a word.

Promise (runbook 08): `recover` prints "any range of ended jobs that no folder had intact. If it was
interrupted, run the same command again." docs/storage.md: "Jobs behind a read error stay missing
until they read again, or you give them up with `keelhaul recover --force`."

The first run is interrupted. During the second, the disk gives read errors, which then pass. No
byte on the disk changes. A first run that meets the same errors refuses, as it should.
"""

from collections import Counter

import pytest
from support.disk_faults import WornDisk
from support.machines import machines_in
from support.recovering import try_to_recover
from support.stored_jobs import compact_logs, only_archived

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def run(tmp_path, *, interrupted):
    disk = WornDisk(tmp_path)
    with machines_in(tmp_path, 3) as m:
        jobs = only_archived(m, NODES, 30)
        compact_logs(m, NODES)
        m.kill(*NODES)
        data = m.folder("n1")
        if interrupted:
            m.spawn("first", ["recover", "--data", data])
            while not (data / "recovering").exists():
                assert m.alive("first")
            m.kill("first")
            assert (data / "recovering").exists()

        disk.fail_reads(*data.glob("worker-0/archive/segments/*"))
        m.spawn("second", ["recover", "--data", data], env=disk.env)
        exit_code = m.children["second"].wait(60)
        disk.recover()
        if exit_code:
            assert try_to_recover(m, "n1").returncode == 0

        m.start("n1", file=m.file(["n1"], "alone"))
        m.wait_ready("n1")
        replies = Counter(m.call("n1", f"/v1/jobs/{job['id']}")[0] for job in jobs.values())
        assert replies == {200: 30}, (
            f"all 30 jobs were intact on the disk, but the replies are {dict(replies)}. With no "
            f"--force, `recover` exited {exit_code} and said: "
            f"{m.log('second').split('1. Start')[0]}"
        )


def test_a_repeated_recovery_gives_up_no_job_for_a_read_error(tmp_path):
    run(tmp_path, interrupted=True)


def test_control_a_first_run_that_meets_the_same_errors(tmp_path):
    run(tmp_path, interrupted=False)
