"""Every node's disk is slow and fails reads for ten seconds. No stored byte changes.

Promise (docs/storage.md, Damage): "A read error may pass, and may strike every node at once, so
nothing is discarded before it is replaced. A damaged segment stays where it is, and whatever can be
read there later is copied back." And: "An acknowledged job is never lost."
"""

import time
from collections import Counter

import pytest
from support.sick_disk import THREE, with_a_sealed_segment
from support.stored_jobs import files_holding
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, **fault):
    with with_a_sealed_segment(tmp_path) as (machines, disks, jobs):
        ids = [job["id"] for job in jobs.values()]
        assert len(files_holding(tmp_path, ids[0])) == 3
        for disk in disks.values():
            disk.set(**fault)
        time.sleep(10)
        for disk in disks.values():
            disk.recover()

        def reads():
            paths = [f"/v1/jobs/{each}" for each in ids]
            return Counter(machines.call(node, path)[0] for node in THREE for path in paths)

        time.sleep(5)
        within(30, lambda: machines.is_ready(*THREE) and set(reads()) == {200})
        found, copies = dict(reads()), len(files_holding(tmp_path, ids[0]))
        ready = {node: machines.call(node, "/readyz") for node in THREE}
        assert found == {200: 3 * len(ids)}, (
            f"35 s after the errors ended, expected 200 for each job at each node, got {found}. "
            f"{copies} files on the three disks still hold the first job. /readyz: {ready}"
        )


def test_a_read_error_on_slow_disks_that_passes_loses_no_job(tmp_path):
    run(tmp_path, reads=1, sync_s=0.7, part="archive")


def test_control_the_disks_are_not_slow(tmp_path):
    run(tmp_path, reads=1, part="archive")
