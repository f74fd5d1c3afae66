"""One backup is enough to recover, and a `recover` that did not finish says so.

One sync fails once while `keelhaul recover` runs. If the command then reports success, at once or
when it is repeated, the node must become ready with its jobs.
"""

import shutil

import pytest
from support.power_loss import TracedMachines, read_trace
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def story(tmp_path, *, shift):
    with TracedMachines(tmp_path) as m:
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        jobs, data, backup = m.completed("n1", 5), m.folder("n1"), m.folder("backup")
        assert m.run("backup", "--data", data, "--to", backup).returncode == 0
        m.kill("n1")

        def restore():
            shutil.rmtree(data)
            assert m.run("restore", "--from", backup, "--data", data).returncode == 0
            m.new_trace()

        # A rehearsal counts the syncs up to that of the new log's first record.
        restore()
        assert m.run("recover", "--data", data).returncode == 0
        syncs = [each for each in read_trace(m.trace) if each.kind.endswith("synced")]
        appends = [each.kind == "write-synced" and each.path.endswith(".segment") for each in syncs]

        restore()
        m.env["POWER_FAIL_NTH"] = str(appends.index(True) + 1 + shift)
        done = m.run("recover", "--data", data)
        del m.env["POWER_FAIL_NTH"]
        (failed,) = [each.path for each in read_trace(m.trace) if each.kind.endswith("failed")]
        if done.returncode:
            assert m.run("recover", "--data", data).returncode == 0

        m.start("n1")
        assert within(25, lambda: m.is_ready("n1")), (
            f"one sync of {failed} failed and `recover` exited {done.returncode}. "
            f"Expected a ready node, got {m.call('n1', '/readyz')[1].get('detail')}"
        )
        for job in jobs.values():
            assert m.call("n1", f"/v1/jobs/{job['id']}") == (200, job)


def test_a_recovery_that_reports_success_gives_a_ready_node(tmp_path):
    story(tmp_path, shift=1)


def test_control_with_the_sync_before_that_one_failing(tmp_path):
    story(tmp_path, shift=0)
