"""docs/guarantees.md: an acknowledged job is never lost, and only "jobs that ended over `local_s`
ago" depend on the bucket. docs/storage.md: "nothing is discarded before it is replaced".
"""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, overwrite
from support.machines import machines_in
from support.stored_jobs import files_holding, patiently
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)
THREE = ["n1", "n2", "n3"]


def let_the_copies_go(tmp_path, *, mask):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings(local_s=30))
        with machines_in(tmp_path, 3, cluster=CLUSTER) as m:
            (job,) = ids_of(m.completed("n1", 1))
            # The first upload then comes at once.
            m.file(THREE, archive=settings)
            m.reload(*THREE)
            assert within(25, lambda: len(objects(bucket)) == 2)
            time.sleep(1)
            name, content = min(objects(bucket).items())
            overwrite(bucket, name, bytes([content[0] ^ mask]) + content[1:])
            assert all(files_holding(m.folder(node), job) for node in THREE)

            within(60, lambda: not any(files_holding(m.folder(node), job) for node in THREE))
            mended = m.run("mend-bucket", name, "--url", m.url("n1"))
            status = patiently(m, "n1", f"/v1/jobs/{job}", seconds=10)[0]
            assert status == 200, (
                "Three nodes had the job when its object was damaged, so expected 200. "
                f"It answers {status}, and mend-bucket says: {mended.stdout}"
            )


def test_good_copies_outlast_a_damaged_object(tmp_path):
    let_the_copies_go(tmp_path, mask=1)


def test_control_the_object_is_rewritten_unchanged(tmp_path):
    let_the_copies_go(tmp_path, mask=0)
