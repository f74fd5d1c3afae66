"""docs/bucket.md, "If it loses objects": if "any node still has its jobs, the leader writes it
again". `mend-bucket` has "the upload written again now. This also mends damaged bytes".

The S3 server loses a disk. It then still lists the objects that were there, answers 500 to a read
of them, and serves all new ones.
"""

import math
import time

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, seaweed_in_parts
from support.machines import machines_in
from support.stored_jobs import files_holding, patiently

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
THREE = ["n1", "n2", "n3"]
CLUSTER = Cluster(workers=1, retention_s=3600)


def lose_a_disk_of_the_bucket(tmp_path, *, stay_listed):
    with seaweed_in_parts(tmp_path) as (seaweed, servers):
        bucket = Bucket.of(settings := seaweed.settings())
        with machines_in(tmp_path, 3, cluster=CLUSTER, archive=settings) as m:
            m.stop("n3")
            m.start("n3", file=m.file(THREE, "keeps", archive=replace(settings, local_s=math.inf)))
            m.wait_ready(*THREE)
            (job,) = ids_of(m.completed("n1", 1))
            only_in_the_bucket(m, ["n1", "n2"], [job])
            assert files_holding(m.folder("n3"), job)

            names = list(objects(bucket))
            servers.kill("volume")
            for path in (tmp_path / "seaweed").glob("jobs_*"):
                path.unlink()
            servers.start("volume")
            time.sleep(6)
            bucket.create("it works again", bytes(50_000))
            if not stay_listed:
                bucket.delete(names)

            words = "mend-bucket", names[0], "--url", m.url("n1")
            said = [m.run(*words, *more).stderr.strip() for more in ([], ["--give-up"])]
            status = patiently(m, "n1", f"/v1/jobs/{job}", seconds=15)[0]
            assert status == 200, (
                f"n3 has the job, so expected the upload to be mended. n1 answers {status}. "
                f"mend-bucket said, without and with --give-up: {said}"
            )


def test_an_upload_that_the_server_lists_but_cannot_read_is_written_again(tmp_path):
    lose_a_disk_of_the_bucket(tmp_path, stay_listed=True)


def test_control_the_lost_objects_are_not_listed(tmp_path):
    lose_a_disk_of_the_bucket(tmp_path, stay_listed=False)
