"""One disk of three loses the write that erases a job. Later a bit flips in that segment's index.

Promises: "No node serves a job 5 s after its deletion" (docs/guarantees.md). "If the disk loses the
write that erases a job, its text stays until it would have expired, though no read finds it"
(docs/storage.md, Damage).
"""

import time

import pytest
from support.disk_faults import flip_bit, overwrite
from support.sick_disk import THREE, sealed_indexes, with_a_sealed_segment
from support.stored_jobs import feed, files_holding, patiently, place_of
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, loses_the_write):
    deleted = []

    def delete(machines, jobs):
        deleted.append(job_id := jobs.pop("job-2")["id"])
        text, _ = place_of(machines, "n3", job_id)
        before = text.read_bytes()
        assert machines.call("n1", f"/v1/jobs/{job_id}", method="DELETE")[0] == 204
        assert within(10, lambda: not files_holding(machines.folder("n3"), job_id))
        if loses_the_write:
            overwrite(text, 0, before)

    with with_a_sealed_segment(tmp_path, count=5, while_open=delete) as (machines, _, _):
        flip_bit(sealed_indexes(machines, "n3")[0], 100)
        assert within(30, lambda: "index again" in machines.log("n3"))
        time.sleep(6)
        found = {
            node: (
                deleted[0] in str(patiently(machines, node, "/v1/jobs?limit=1000")),
                deleted[0] in feed(machines, node),
            )
            for node in THREE
        }
        assert found == dict.fromkeys(THREE, (False, False)), (
            f"expected the deleted job in no list and no feed, got (listed, in the feed) = {found}"
        )


def test_an_index_that_is_made_again_brings_back_no_deleted_job(tmp_path):
    run(tmp_path, loses_the_write=True)


def test_control_no_write_is_lost(tmp_path):
    run(tmp_path, loses_the_write=False)
