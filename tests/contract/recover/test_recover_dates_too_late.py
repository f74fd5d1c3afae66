"""`backup`, `restore` and `recover` print a time up to which they do not have the jobs.

Promise (runbook 08): `recover` prints "the time of the last entry that it kept", then "Any later
jobs are lost, and any later deletions are undone", and "`keelhaul jobs` lists the jobs up to the
time that `recover` printed". That time is all that tells an operator which jobs to submit again,
and which deletions to repeat (step 10).

A node with two partitions is backed up while it serves. The command is paused for 6 s while it
copies the first partition's text, which stands for the minutes that a day of jobs takes to copy.
"""

import os
import re
import time
from datetime import UTC, datetime

import pytest
from support.disk_faults import flip_bit
from support.machines import machines_in
from support.recovering import back_up, recover, restore

from keelhaul.config.schema import Cluster

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

LARGE_JOBS = 60


def ended_job(m, text="x"):
    body = {"input": text, "steps": [{"output": "Done."}]}
    while (reply := m.call("n1", "/v1/jobs", body))[0] != 202:
        time.sleep(0.2)
    assert m.call("n1", f"/v1/jobs/{reply[1]['id']}?wait=10")[1]["status"] == "completed"
    return reply[1]["id"]


def check(m, printed, kept, deleted):
    shown = re.search(r"last entry is of (.{19}) UTC", printed)[1]
    at = datetime.fromisoformat(shown).replace(tzinfo=UTC).timestamp()
    lost = [at - t for job, t in kept if t < at and m.call("n1", f"/v1/jobs/{job}")[0] == 404]
    back = [at - t for job, t in deleted if t < at and m.call("n1", f"/v1/jobs/{job}")[0] == 200]
    assert not lost and not back, (
        f"`recover` said that only what came after {shown} is lost or undone. But {len(lost)} jobs "
        f"acknowledged before that are 404, and {len(back)} deleted before it are served again, "
        f"from up to {max(lost + back):.1f} s earlier"
    )


def from_a_backup(tmp_path, partitions):
    with machines_in(tmp_path, 1, cluster=Cluster(workers=partitions)) as m:
        for _ in range(LARGE_JOBS):
            ended_job(m, os.urandom(1 << 20).hex())
        old = [ended_job(m) for _ in range(60)]
        time.sleep(6)
        kept, deleted, to = [], [], tmp_path / "backup-n1"
        m.spawn("backup", ["backup", "--data", m.folder("n1"), "--to", to])
        while not any(to.glob("worker-0/archive/segments/*.rows")):
            assert m.alive("backup")
        m.pause("backup")
        for job in old:
            kept.append((ended_job(m), time.time()))
            assert m.call("n1", f"/v1/jobs/{job}", method="DELETE")[0] == 204
            deleted.append((job, time.time()))
            time.sleep(0.1)
        m.resume("backup")
        assert m.children["backup"].wait(60) == 0
        m.kill("n1")
        restore(m, "n1")
        check(m, recover(m, "n1"), kept, deleted)


def test_a_backup_has_everything_up_to_the_printed_time(tmp_path):
    from_a_backup(tmp_path, partitions=2)


def test_a_damaged_log_with_an_older_backup_has_everything_up_to_the_printed_time(tmp_path):
    """Runbook 08, "The damaged log of a cluster's only node". The jobs here are open."""
    with machines_in(tmp_path, 1, cluster=Cluster(workers=2)) as m:
        m.completed("n1", 10)
        back_up(m, "n1")
        kept = []
        for _ in range(40):
            kept.append((m.submit("n1", open=True), time.time()))
            time.sleep(0.25)
        m.kill("n1")
        flip_bit(min((m.folder("n1") / "worker-1" / "log").glob("*.segment")), 30)
        printed = recover(m, "n1", tmp_path / "backup-n1")
        print(printed)
        check(m, printed, kept, [])


def test_control_with_one_partition(tmp_path):
    from_a_backup(tmp_path, partitions=1)
