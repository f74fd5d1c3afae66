"""With no --force, `recover` gives up a whole log for a read error that passes.

Promise (docs/storage.md, Damage): "A read error may pass ..., so nothing is discarded before it is
replaced." `keelhaul recover --help`: it takes --force to "go on although ... read errors may hide
jobs". Runbook 08: "A recovery cannot be undone".

The last disk of three gives read errors while `recover` runs. No byte on it changes.
"""

from collections import Counter

from support.disk_faults import WornDisk
from support.machines import machines_in
from support.open_bugs import open_bug
from support.recovering import try_to_recover
from support.stored_jobs import place_of

NODES = ["n1", "n2", "n3"]


def run(tmp_path, *patterns):
    disk = WornDisk(tmp_path)
    with machines_in(tmp_path, 3) as m:
        ids = [m.submit("n1", open=True) for _ in range(20)]
        place_of(m, "n1", m.completed("n1", 1)["job-0"]["id"])
        m.kill(*NODES)
        data = m.folder("n1")
        disk.fail_reads(*[path for pattern in patterns for path in data.glob(pattern)])
        m.spawn("recover", ["recover", "--data", data], env=disk.env)
        exit_code = m.children["recover"].wait(60)
        disk.recover()
        assert try_to_recover(m, "n1").returncode == 0

        m.start("n1", file=m.file(["n1"], "alone"))
        m.wait_ready("n1")
        replies = Counter(m.call("n1", f"/v1/jobs/{id}")[0] for id in ids)
        assert replies == {200: 20}, (
            f"20 acknowledged jobs were intact on the disk, but the replies are {dict(replies)}. "
            f"`recover` exited {exit_code} with no --force, and a repeat did not bring them back"
        )


@open_bug("L70", "20 acknowledged jobs were intact on the disk, but the")
def test_a_passing_read_error_in_the_log_loses_no_job_without_force(tmp_path):
    run(tmp_path, "worker-0/log/*.segment")


def test_control_the_error_strikes_the_archive_too(tmp_path):
    run(tmp_path, "worker-0/log/*.segment", "worker-0/archive/segments/*")
