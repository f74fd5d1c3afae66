"""docs/bucket.md: "A leader writes nothing to a place that lacks the cluster's `home` objects, so a
mistyped `url` only raises an alert." An acknowledged job stays readable (docs/guarantees.md).
"""

import time

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, only_in_the_bucket
from support.machines import machines_in
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
THREE = ["n1", "n2", "n3"]


def mistype_for_a_while(tmp_path, *, adds_partitions):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        right = seaweed.settings(prefix="production")
        wrong = replace(right, url="s3://jobs/prodcution")
        cluster = Cluster(workers=1, retention_s=3600)
        with machines_in(tmp_path, 3, cluster=cluster, archive=right) as m:
            jobs = m.completed("n1", 4, "before")
            only_in_the_bucket(m, THREE, ids_of(jobs))

            m.file(THREE, archive=wrong)
            m.reload(*THREE)
            if adds_partitions:
                assert m.run("repartition", "--url", m.url("n1"), "--partitions", 2).returncode == 0
            jobs |= m.completed("n1", 20, "meanwhile")
            assert within(20, lambda: alerts(m, "n1"))
            time.sleep(15)

            m.file(THREE, archive=right)
            m.reload(*THREE)
            time.sleep(2)

            def unreadable():
                paths = [f"/v1/jobs/{each}" for each in ids_of(jobs)]
                return [p for p in paths if all(m.call(n, p)[0] != 200 for n in THREE)]

            within(20, lambda: not unreadable())
            left, written = unreadable(), list(Bucket.of(wrong).names(""))
            assert not (left or written), (
                "Expected nothing at the mistyped place, and every job readable once the file is "
                f"mended. It has {len(written)} objects, and no node can read {len(left)} of "
                f"{len(jobs)} jobs. Alerts: {alerts(m, 'n1')}"
            )


def test_a_partition_without_an_upload_writes_nothing_to_a_mistyped_place(tmp_path):
    mistype_for_a_while(tmp_path, adds_partitions=True)


def test_control_every_partition_has_an_upload(tmp_path):
    mistype_for_a_while(tmp_path, adds_partitions=False)
