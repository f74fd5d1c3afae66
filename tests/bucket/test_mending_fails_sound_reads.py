"""docs/guarantees.md: "A connected majority serves every request". docs/bucket.md: jobs answer 503
only "until" their upload is written again, and an alert that names an object means that it is lost.
"""

import time

import pytest
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, objects, only_in_the_bucket
from support.machines import machines_in

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
THREE = ["n1", "n2", "n3"]
CLUSTER = Cluster(workers=1, retention_s=3600)


def read_twice(tmp_path, *, mends):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        bucket = Bucket.of(settings := seaweed.settings())
        with machines_in(tmp_path, 3, cluster=CLUSTER, archive=settings) as m:
            (job,) = ids_of(m.completed("n1", 1))
            only_in_the_bucket(m, THREE, [job])
            assert [m.call(node, f"/v1/jobs/{job}")[0] for node in THREE] == [200] * 3
            if mends:
                words = "mend-bucket", min(objects(bucket)), "--url", m.url("n1")
                assert m.run(*words).returncode == 0
            time.sleep(12)
            found = [m.call(node, f"/v1/jobs/{job}")[0] for node in THREE]
            time.sleep(2)
            assert (found, alerts(m, "n1")) == ([200] * 3, []), (
                "The bucket is sound, so expected 200 at each node and no alert. "
                f"Got {found} and {alerts(m, 'n1')}"
            )


def test_a_mended_upload_reads_at_every_node_and_raises_no_alert(tmp_path):
    read_twice(tmp_path, mends=True)


def test_control_nothing_is_mended(tmp_path):
    read_twice(tmp_path, mends=False)
