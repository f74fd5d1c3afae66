"""A sealed segment cannot be read on any node for 40 s. No stored byte changes.

Promise (docs/storage.md, Damage): "A read error may pass, and may strike every node at once, so
nothing is discarded before it is replaced. A damaged segment stays where it is, and whatever can be
read there later is copied back." And: "An acknowledged job is never lost."
"""

import time
from collections import Counter

import pytest
from support.sick_disk import THREE, sealed_indexes, with_a_sealed_segment
from support.waiting import within

pytestmark = [pytest.mark.heavy, pytest.mark.idle]


def run(tmp_path, struck):
    with with_a_sealed_segment(tmp_path) as (machines, disks, jobs):
        paths = [f"/v1/jobs/{job['id']}" for job in jobs.values()]
        texts = [sealed_indexes(machines, node)[0].with_suffix(".rows") for node in THREE]
        # Once the jobs have left memory, a read at each node puts the index in its cache.
        time.sleep(6)
        assert [machines.call(node, paths[0])[0] for node in THREE] == [200] * 3
        for node, text in zip(struck, texts, strict=False):
            disks[node].set(reads=1, part=text.name)
        # The indexes follow one by one, since nodes seldom check theirs in the same second.
        for node, text in zip(struck, texts, strict=False):
            disks[node].set(reads=1, part=text.stem)
            time.sleep(6)
        time.sleep(22)
        for disk in disks.values():
            disk.recover()

        def reads():
            return Counter(machines.call(node, path)[0] for node in THREE for path in paths)

        within(20, lambda: machines.is_ready(*THREE) and set(reads()) == {200})
        found = dict(reads())
        assert found == {200: 3 * len(paths)}, (
            f"20 s after the errors ended, expected 200 for each job at each node, got {found}. "
            f"Of the three sound files of text, {sum(text.exists() for text in texts)} are left. "
            f"n1 says: {machines.call('n1', paths[0])[1].get('detail')}"
        )


def test_a_read_error_on_every_node_that_passes_loses_no_job(tmp_path):
    run(tmp_path, THREE)


def test_control_one_node_is_spared(tmp_path):
    run(tmp_path, THREE[:2])
