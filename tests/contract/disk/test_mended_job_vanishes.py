"""One disk of three has a job mended, and later the same segment's text and index are damaged.

Promises: "Both the text and the index of one segment: the segment is copied again from the peers"
(docs/storage.md, Damage). "404 means never accepted, another tenant's, deleted or past retention",
and a list "leaves out no acknowledged job" (docs/guarantees.md).
"""

import time

import pytest
from support.disk_faults import flip_bit
from support.sick_disk import THREE, sealed_indexes, with_a_sealed_segment
from support.stored_jobs import feed, patiently, place_of
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, was_mended):
    with with_a_sealed_segment(tmp_path) as (machines, disks, jobs):
        job_id = jobs["job-7"]["id"]
        path, (index,) = f"/v1/jobs/{job_id}", sealed_indexes(machines, "n3")
        if was_mended:
            # One read meets an error, so the node takes a peer's copy, and writes it elsewhere.
            disks["n3"].set(reads=1, part=f"{index.stem}.rows")
            machines.call("n3", path)
            disks["n3"].recover()
            time.sleep(7)
        assert machines.call("n3", path) == (200, jobs["job-7"])

        flip_bit(*place_of(machines, "n3", job_id))
        flip_bit(index, 100)
        assert within(40, lambda: not index.exists()), "the segment was not copied again"
        machines.wait_ready(*THREE)
        time.sleep(5)

        found = {
            node: (
                patiently(machines, node, path)[0],
                job_id in str(patiently(machines, node, "/v1/jobs?limit=1000")),
                job_id in feed(machines, node),
            )
            for node in THREE
        }
        assert found == dict.fromkeys(THREE, (200, True, True)), (
            f"expected (200, listed, in the feed) at each node, got {found}"
        )


def test_a_segment_that_is_copied_again_has_a_job_that_was_once_mended(tmp_path):
    run(tmp_path, was_mended=True)


def test_control_it_was_never_mended(tmp_path):
    run(tmp_path, was_mended=False)
