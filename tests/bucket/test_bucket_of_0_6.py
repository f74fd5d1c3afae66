"""The bucket and the backups that releases 0.6.0 and 0.7.0 wrote."""

import pytest
from support.faulty_bucket import NEEDS_WEED, alerts, ids_of, objects, only_in_the_bucket
from support.machines import Machines
from support.recovering import back_up, recover, restore
from support.releases import release
from support.stored_jobs import statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.local.processes import KEELHAUL
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, partitions=2, retention_s=3600)


def test_its_uploads_outlast_upgrades_a_recovery_and_their_indexes(tmp_path):
    with running_seaweed(tmp_path / "seaweed") as seaweed, Machines(tmp_path) as m:
        bucket, jobs = Bucket.of(settings := seaweed.settings()), {}
        file = m.file(["n1"], cluster=CLUSTER, archive=settings)
        for turn, command in enumerate([release("0.6.0"), release("0.7.0"), KEELHAUL]):
            m.start("n1", file=file, command=command)
            m.wait_ready("n1")
            jobs |= m.completed("n1", 8, f"turn-{turn}")
            only_in_the_bucket(m, ["n1"], ids_of(jobs))
            assert statuses(m, "n1", jobs) == {200} and not alerts(m, "n1")
            m.stop("n1")
            if turn == 1:
                back_up(m, "n1", command=command)
                backed_up = dict(jobs)
                indexes = [name for name in objects(bucket) if name.endswith("/index")]

        restore(m, "n1")
        recover(m, "n1", cluster=CLUSTER, archive=settings)
        assert statuses(m, "n1", backed_up) == {200}
        assert m.run("adopt-bucket", "--url", m.url("n1")).returncode == 0
        bucket.delete(indexes)
        assert within(60, lambda: set(indexes) <= set(bucket.names("")))
        assert statuses(m, "n1", backed_up) == {200}
