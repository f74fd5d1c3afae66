"""docs/guarantees.md: "One idempotency key is one job". This is what the fix of L75 left."""

import shutil

import pytest
from support.faulty_bucket import NEEDS_WEED, only_in_the_bucket
from support.job_calls import partition
from support.machines import job, machines_in
from support.open_bugs import open_bug
from support.recovering import back_up, recover
from support.stored_jobs import patiently, place_of

from keelhaul.config.schema import Cluster
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


def run(tmp_path, *, is_offloaded):
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        archive = seaweed.settings(local_s=1 if is_offloaded else 3600)
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=archive) as m:
            jobs = m.completed("n1", 16)
            m.repartition(2, "n1")
            back_up(m, "n1")
            key, old = next((k, j["id"]) for k, j in jobs.items() if partition(j["id"], 2))
            assert patiently(m, "n1", f"/v1/jobs/{old}", method="DELETE")[0] == 204
            follows = {"Keelhaul-Follows": m.post("n1", "Second.", key)[1]["follows"]}
            new = m.call("n1", "/v1/jobs", job("Second."), key=key, headers=follows)[1]["id"]
            only_in_the_bucket(m, ["n1"], [new]) if is_offloaded else place_of(m, "n1", new)
            m.kill("n1")
            shutil.rmtree(m.folder("n1") / "worker-0")
            recover(m, "n1", tmp_path / "backup-n1")
            found = [patiently(m, "n1", f"/v1/jobs/{each}")[0] for each in (old, new)]
            assert found != [200, 200], "two jobs"
            assert (found, m.post("n1", "Second.", key)[0]) == ([404, 200], 200)


@open_bug("W194", "two jobs")
def test_a_key_whose_second_job_is_in_the_bucket_has_one_job(tmp_path):
    run(tmp_path, is_offloaded=True)


def test_control_the_second_job_is_on_disk(tmp_path):
    run(tmp_path, is_offloaded=False)
