"""docs/guarantees.md: "One idempotency key is one job", though the key's next job is uploaded."""

import shutil
from contextlib import contextmanager

import pytest
from msgspec.structs import replace
from support.faulty_bucket import NEEDS_WEED, ids_of, only_in_the_bucket, overwrite
from support.job_calls import partition
from support.machines import job, machines_in
from support.open_bugs import open_bug
from support.recovering import back_up, recover, try_to_recover
from support.stored_jobs import patiently, place_of

from keelhaul.config.schema import Cluster
from keelhaul.storage.bucket.client import Bucket
from keelhaul_chaos.seaweed import running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.idle, NEEDS_WEED]
CLUSTER = Cluster(workers=1, retention_s=3600)


@contextmanager
def reused_key(tmp_path, *, is_offloaded=True, is_first_unerased=False):
    """The first partition is left only in a backup, from before the key's first job was deleted."""
    with running_seaweed(tmp_path / "seaweed") as seaweed:
        archive = seaweed.settings(local_s=1 if is_offloaded else 3600)
        with machines_in(tmp_path, 1, cluster=CLUSTER, archive=archive) as m:
            jobs = m.completed("n1", 16)
            if is_first_unerased:
                # A recovered cluster erases nothing from its predecessor's uploads.
                only_in_the_bucket(m, ["n1"], ids_of(jobs))
                m.kill("n1")
                recover(m, "n1")
            m.repartition(2, "n1")
            back_up(m, "n1")
            key, old = next((k, j["id"]) for k, j in jobs.items() if partition(j["id"], 2))
            assert patiently(m, "n1", f"/v1/jobs/{old}", method="DELETE")[0] == 204
            follows = {"Keelhaul-Follows": m.post("n1", "Second.", key)[1]["follows"]}
            new = m.call("n1", "/v1/jobs", job("Second."), key=key, headers=follows)[1]["id"]
            only_in_the_bucket(m, ["n1"], [new]) if is_offloaded else place_of(m, "n1", new)
            m.kill("n1")
            shutil.rmtree(m.folder("n1") / "worker-0")

            def check():
                found = [patiently(m, "n1", f"/v1/jobs/{each}")[0] for each in (old, new)]
                assert found != [200, 200], "two jobs"
                assert (found, m.post("n1", "Second.", key)[0]) == ([404, 200], 200)
                others = set(ids_of(jobs)) - {old}
                assert {patiently(m, "n1", f"/v1/jobs/{each}")[0] for each in others} == {200}

            yield m, archive, check


@pytest.mark.parametrize("is_first_unerased", [False, True])
def test_a_key_whose_second_job_is_in_the_bucket_has_one_job(tmp_path, is_first_unerased):
    with reused_key(tmp_path, is_first_unerased=is_first_unerased) as (m, archive, check):
        assert try_to_recover(m, "n1", tmp_path / "backup-n1").returncode == 0
        for wrong in None, replace(archive, url=f"{archive.url}/mistyped"):
            file = m.file({"n1": "n1"}, "wrong", archive=wrong)
            start = m.run("node", "--config", file, "--name", "n1", "--data", m.folder("n1"))
            assert (start.returncode, "must read the bucket" in start.stderr) == (1, True)

        spare = shutil.copytree(m.folder("n1"), tmp_path / "spare")
        assert m.run("recover", "--data", spare, "--without-bucket").returncode == 0
        assert not (spare / "recovering").exists()

        recover(m, "n1", tmp_path / "backup-n1")
        check()


def later_uploads(bucket, ending):
    names = [name for name in bucket.names("") if "/1-" in name and "/uploads/" in name]
    found = {name: bucket.get(name)[0] for name in names if name.endswith(ending)}
    assert found
    return found


# A slow run uploads the first job before the backup, and its erasure would then hide an open bug.
@pytest.mark.parametrize(
    ("ending", "is_first_unerased"),
    [("/index", False), pytest.param("", True, marks=open_bug("W216", "two jobs"))],
    ids=["index", "all"],
)
def test_objects_that_are_put_back_give_no_key_two_jobs(tmp_path, ending, is_first_unerased):
    with reused_key(tmp_path, is_first_unerased=is_first_unerased) as (m, archive, check):
        saved = later_uploads(bucket := Bucket.of(archive), ending)
        bucket.delete(list(saved))
        recover(m, "n1", tmp_path / "backup-n1")
        for name, content in saved.items():
            if name not in bucket.names(name):
                bucket.create(name, content)
        check()


@open_bug("W216", "two jobs")
def test_a_lost_index_beside_a_damaged_part_gives_no_key_two_jobs(tmp_path):
    with reused_key(tmp_path, is_first_unerased=True) as (m, archive, check):
        saved = later_uploads(bucket := Bucket.of(archive), "")
        for name, content in saved.items():
            if name.endswith("/index"):
                bucket.delete([name])
            else:
                overwrite(bucket, name, content[:-20] + bytes(20))
        recover(m, "n1", tmp_path / "backup-n1")
        for name, content in saved.items():
            if name in bucket.names(""):
                overwrite(bucket, name, content)
            else:
                bucket.create(name, content)
        check()


def test_a_damaged_index_does_not_stop_a_recovered_cluster(tmp_path):
    """C175."""
    with reused_key(tmp_path) as (m, archive, check):
        saved = later_uploads(bucket := Bucket.of(archive), "/index")
        for name, content in saved.items():
            overwrite(bucket, name, content[:100] + bytes([content[100] ^ 1]) + content[101:])
        recover(m, "n1", tmp_path / "backup-n1")
        for name, content in saved.items():
            overwrite(bucket, name, content)
        check()


@pytest.mark.control
def test_control_the_second_job_is_on_disk(tmp_path):
    with reused_key(tmp_path, is_offloaded=False) as (m, _, check):
        recover(m, "n1", tmp_path / "backup-n1")
        check()
