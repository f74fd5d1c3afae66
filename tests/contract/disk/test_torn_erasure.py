"""The promises hold through crashes and power losses, and a node becomes ready unaided.

A single node "survives crashes", and "a write that a crash cut short ... is dropped".

The node is killed between the text of a batch and its journal entry. After the restart it erases a
deleted job of that batch, and the power fails when only the first page of the erasure has arrived.
"""

import base64
import os
import time
from collections import Counter

import pytest
from support.power_loss import Disk, TracedMachines, first
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

PAGE = 4096


def story(tmp_path, *, killed_before_journal):
    with TracedMachines(tmp_path) as m:
        # Syncs take a while, so that the deletion is confirmed during the store.
        m.env["POWER_ROWS_US"] = "500000"
        m.start("n1", file=m.file(["n1"]))
        m.wait_ready("n1")
        known = len(first(m, "write-synced", ".journal"))
        jobs = m.completed("n1", 20)
        doomed = m.submit("n1", base64.b64encode(os.urandom(12_000)).decode())
        assert m.call("n1", f"/v1/jobs/{doomed}?wait=10")[1]["status"] == "completed"
        stored = first(m, "write", ".rows", lambda event: doomed.encode() in event.data)
        assert len(stored) > known
        assert m.call("n1", f"/v1/jobs/{doomed}", method="DELETE")[0] in (200, 204)
        confirmed_at = m.trace.stat().st_size
        events = first(m, "write-synced", ".journal", lambda event: event.end > stored[-1].end)
        m.kill("n1")
        while killed_before_journal and events[-1].path.endswith(".journal"):
            events.pop()
        assert events[-1].end >= confirmed_at
        disk = Disk().follow(events).write_to(m.disks)

        m.new_trace(reboot=False)
        m.start("n1")
        *events, erasure = first(m, "write", stored[-1].path)
        m.kill("n1")
        torn = erasure._replace(data=erasure.data[: PAGE - erasure.number % PAGE])
        disk.follow([*events, torn]).lose_power("kept").write_to(m.disks)

        m.new_trace()
        m.start("n1")
        within(30, lambda: m.is_ready("n1") or not m.alive("n1"))
        if not (is_ready := m.is_ready("n1")):
            said = m.log("n1").splitlines()[-1]
            # What an operator with no backup is told to do.
            m.kill("n1")
            m.start("n1", vouch=True)
            m.wait_ready("n1")
            paths, answers = [f"/v1/jobs/{job['id']}" for job in jobs.values()], []
            # For a few seconds, the rows may still be in memory from the log.
            for pause_s in 0, 12:
                time.sleep(pause_s)
                answers.append(dict(Counter(m.call("n1", path)[0] for path in paths)))
        assert is_ready, f"expected a ready node, got: {said}. With --vouch, reads gave {answers}"
        for job in jobs.values():
            assert m.call("n1", f"/v1/jobs/{job['id']}") == (200, job)
        assert m.call("n1", f"/v1/jobs/{doomed}")[0] == 404


def test_a_lone_node_survives_a_kill_and_then_a_power_loss(tmp_path):
    story(tmp_path, killed_before_journal=True)


def test_control_with_the_kill_one_write_later(tmp_path):
    story(tmp_path, killed_before_journal=False)
