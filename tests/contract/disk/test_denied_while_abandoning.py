"""On one disk of three, a bit flips in a sealed segment's text and another in its index.

Promises: "404 means never accepted, another tenant's, deleted or past retention", and "a node that
cannot be sure answers 503" (docs/guarantees.md, Reads).
"""

import time
from collections import Counter

import pytest
from support.disk_faults import flip_bit
from support.sick_disk import sealed_indexes, with_a_sealed_segment
from support.stored_jobs import place_of
from support.waiting import repeating

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, *, text_too):
    with with_a_sealed_segment(tmp_path) as (machines, disks, jobs):
        path = f"/v1/jobs/{jobs['job-3']['id']}"
        # As on a busy disk. It only widens the moment, which lasts for two syncs.
        disks["n3"].set(sync_s=0.15)
        with repeating(lambda: machines.call("n3", path)[0], threads=8, pause_s=0.005) as reads:
            if text_too:
                flip_bit(*place_of(machines, "n3", jobs["job-15"]["id"]))
            flip_bit(sealed_indexes(machines, "n3")[0], 100)
            time.sleep(20)
        found = dict(Counter(status for *_, status in reads))
        assert 404 not in found, f"expected only 200 or 503 for a kept job, got {found}"


def test_a_node_denies_no_job_while_it_gives_up_a_damaged_segment(tmp_path):
    run(tmp_path, text_too=True)


def test_control_only_the_index_is_damaged(tmp_path):
    run(tmp_path, text_too=False)
