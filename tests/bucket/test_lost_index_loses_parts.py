"""docs/bucket.md: `--give-up` "keeps the jobs that any node has, or that can still be read from the
bucket". docs/storage.md: everything else "can be made again from the text".
"""

import pytest
from support.faulty_bucket import NEEDS_WEED, ids_of, objects, only_in_the_bucket, overwrite
from support.machines import machines_in
from support.stored_jobs import statuses

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def mend(tmp_path, *, mask):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:
            jobs = m.completed("n1", 10)
            only_in_the_bucket(m, ["n1"], ids_of(jobs))
            for name, content in (before := objects(bucket)).items():
                if name.endswith("/index"):
                    overwrite(bucket, name, content[:-1] + bytes([content[-1] ^ mask]))
                    words = "mend-bucket", name, "--url", m.url("n1")
                    assert not (m.run(*words).returncode and m.run(*words, "--give-up").returncode)
            found = statuses(m, "n1", jobs)
            assert found == {200}, (
                "Only one bit of the index was wrong, so expected 200. The ten jobs "
                f"answer {found}, "
                f"and {len(before.keys() - objects(bucket).keys())} intact parts were removed."
            )


def test_jobs_with_intact_text_outlast_a_damaged_index(tmp_path):
    mend(tmp_path, mask=1)


def test_control_the_index_is_sound(tmp_path):
    mend(tmp_path, mask=0)
