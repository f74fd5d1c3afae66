"""A read error that passes during the upgrade's conversion destroys the converted jobs for good.

Promise (docs/storage.md, Damage): "A read error may pass, and may strike every node at once, so
nothing is discarded before it is replaced. A damaged segment stays where it is, and whatever can be
read there later is copied back." Runbook 04: "no job is lost".

The nodes crash while they convert an archive of 0.5.0. At their next start the new segment gives
read errors for some seconds. No byte on any disk changes, and then everything reads again.
"""

import os
import time
from collections import Counter

import pytest
from support.disk_faults import WornDisk
from support.machines import Machines
from support.releases import release
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]

# Several of the old archive's files.
JOBS, JOB_BYTES = 150, 1 << 20


def run(tmp_path, nodes, *, in_the_conversion):
    disk = WornDisk(tmp_path)
    with Machines(tmp_path) as m:
        m.start(*nodes, file=m.file(nodes), command=release("0.5.0"))
        m.wait_ready(*nodes)
        ids = []
        while len(ids) < JOBS:
            body = {"input": os.urandom(JOB_BYTES).hex(), "steps": [{"output": "Done."}]}
            status, job = m.call("n1", "/v1/jobs", body)
            if status == 202 and m.call("n1", f"/v1/jobs/{job['id']}?wait=10")[1].get("output"):
                ids.append(job["id"])
        time.sleep(6)
        m.stop(*nodes)

        for node in nodes:
            old = m.folder(node) / "worker-0" / "archive.old"
            last = old / "rows" / f"{1:012}.rows" if in_the_conversion else old
            m.start(node)
            while not old.exists():
                assert m.alive(node)
            while last.exists():
                assert m.alive(node)
            m.kill(node)
            assert old.exists() == in_the_conversion

        segments = [p for n in nodes for p in m.folder(n).glob("worker-0/archive/segments/*")]
        disk.fail_reads(*segments)
        m.start(*nodes, env=disk.env)
        time.sleep(12)
        disk.recover()

        def served():
            return Counter(m.call("n1", f"/v1/jobs/{id}")[0] for id in ids)

        if not within(30, lambda: served() == {200: JOBS}):
            m.stop(*nodes)
            m.start(*nodes)
            m.wait_ready(*nodes)
        gone = [
            str(p.relative_to(tmp_path)) for p in segments if p.suffix == ".rows" and not p.exists()
        ]
        assert within(15, lambda: served() == {200: JOBS}), (
            f"all {JOBS} jobs must be served once the disk reads again, but even after a restart "
            f"the replies are {dict(served())}. The nodes have deleted {gone}"
        )


@pytest.mark.parametrize("nodes", [["n1"], ["n1", "n2", "n3"]], ids=["one", "three"])
def test_a_passing_read_error_in_the_conversion_loses_no_job(tmp_path, nodes):
    run(tmp_path, nodes, in_the_conversion=True)


@pytest.mark.parametrize("nodes", [["n1"], ["n1", "n2", "n3"]], ids=["one", "three"])
def test_control_the_same_error_just_after_the_conversion(tmp_path, nodes):
    run(tmp_path, nodes, in_the_conversion=False)
