"""`/readyz` is "200 if it can accept jobs, and otherwise 503 with the reason" (docs/api.md).

Each node has a small disk of its own, which other files fill.
"""

import os
import time
from contextlib import ExitStack

import pytest
from support.machines import Machines
from support.small_disk import fill, mounted, nearly_fill
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

NODES = ["n1", "n2", "n3"]


def start_on_a_small_disk(stack, m, name):
    inside, disk = stack.enter_context(mounted(m.root / f"disk-{name}", 120))
    m.start(name, data=m.root / f"disk-{name}" / "data", command=[*inside, *KEELHAUL])
    return disk


def check(folder, full_followers):
    with ExitStack() as stack, Machines(folder) as m:
        m.file(NODES)
        disks = {name: start_on_a_small_disk(stack, m, name) for name in NODES}
        m.wait_ready(*NODES)
        m.completed("n1", 3)
        leader = m.leader()
        for name in [name for name in NODES if name != leader][:full_followers]:
            nearly_fill(disks[name])
        time.sleep(12)
        seen = {name: set() for name in NODES}
        for _ in range(10):
            for name in NODES:
                code, reply = m.post(name)
                seen[name].add((m.call(name, "/readyz")[0], code, reply.get("detail")))
            time.sleep(1)
        assert all(
            (ready == 200) == (code == 202) for s in seen.values() for ready, code, _ in s
        ), (
            f"a node should be ready only if it accepts jobs. {leader} leads. "
            f"By node, (/readyz, submit, detail) were {seen}"
        )


def test_no_node_is_ready_while_every_job_is_refused(tmp_path):
    check(tmp_path, full_followers=2)


def test_control_with_one_full_disk(tmp_path):
    check(tmp_path, full_followers=1)


def test_a_node_whose_archive_has_no_room_passes_the_probe_that_ignores_room(tmp_path):
    """C194."""
    with ExitStack() as stack, Machines(tmp_path) as m:
        m.file(["n1"])
        disk = start_on_a_small_disk(stack, m, "n1")
        m.wait_ready("n1")
        old = m.completed("n1", 1)["job-0"]["id"]
        fields = {"steps": [{"output": "a"}], "open": True}
        ids = [m.submit("n1", os.urandom(100_000).hex(), **fields) for _ in range(40)]
        fill(disk / "other")
        for each in ids:
            assert m.call("n1", f"/v1/jobs/{each}/cancel", method="POST")[0] == 200
        assert within(30, lambda: "the archive failed" in m.log("n1"))
        assert m.call("n1", "/readyz")[0] == 503
        assert within(10, lambda: m.call("n1", "/readyz?ignore=room")[0] == 200)
        assert m.call("n1", f"/v1/jobs/{old}", method="DELETE")[0] == 204
