"""Real nodes with a real bucket."""

import json
import math
import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace
from support.machines import Machines, machines_in
from support.reconfiguring import change_to
from support.recovering import back_up, recover, restore
from support.steady_load import steady_load
from support.stored_cluster import check
from support.stored_jobs import feed, files_holding, patiently, statuses
from support.waiting import within

from keelhaul.config.schema import Cluster
from keelhaul.consensus.limits import Limits
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.errors import Missing
from keelhaul_chaos.seaweed import WEED, running_seaweed

pytestmark = [pytest.mark.heavy, pytest.mark.skipif(not WEED, reason="needs SeaweedFS")]
THREE = ["n1", "n2", "n3"]
# With this retention and no `local_s`, an upload is made each second.
CLUSTER = Cluster(workers=1, retention_s=3600)


@pytest.fixture
def seaweed(tmp_path):
    with running_seaweed(tmp_path / "seaweed") as running:
        yield running


def uploaded(settings):
    """The content of each upload's object."""
    bucket = Bucket.of(settings)
    try:
        return {name: bucket.get(name)[0] for name in bucket.names("") if "/uploads/" in name}
    except Missing:
        return uploaded(settings)


def only_in_the_bucket(m, nodes, jobs):
    # No reply shows when the log's tail has let go of them.
    time.sleep(Limits().tail_s + 3)
    places = [(m.folder(node), job["id"]) for node in nodes for job in jobs.values()]
    assert within(90, lambda: not any(files_holding(*place) for place in places))


def alerts(m, machine):
    status = patiently(m, machine, "/v1/status")[1]
    return {alert["kind"] for alert in status["alerts"] if "bucket" in alert["kind"]}


def large_job(m, machine, key):
    job_id = m.submit(machine, os.urandom(20_000).hex(), key)
    return {key: patiently(m, machine, f"/v1/jobs/{job_id}?wait=10")[1]}


def has_erased_a_large_job(settings):
    parts = [content for name, content in uploaded(settings).items() if "index" not in name]
    return any(bytes(20_000) in content for content in parts)


def delete(m, machine, job):
    assert patiently(m, machine, f"/v1/jobs/{job['id']}", method="DELETE")[0] in (204, 404)


def test_an_outage_fails_no_job_and_hides_none(tmp_path, seaweed):
    settings = seaweed.settings()
    with machines_in(tmp_path, 3, cluster=CLUSTER, archive=settings) as m:
        old = m.completed("n1", 6, "old", tags=["old"])
        path = f"/v1/jobs/{old['old-0']['id']}"
        assert patiently(m, "n1", f"{path}/feedback", {"correct": True})[0] == 204
        only_in_the_bucket(m, THREE, old)
        with steady_load(m, THREE) as load:
            seaweed.gateway.pause()
            assert within(60, lambda: all(m.call(node, path)[0] == 503 for node in THREE))
            # An empty node joins without the bucket, and is then needed for a majority.
            m.kill("n3")
            shutil.rmtree(m.folder("n3"))
            m.start("n3")
            m.wait_ready("n3")
            assert within(60, lambda: "bucket" in m.call("n3", path)[1].get("detail", ""))
            m.kill("n2")
            load.go_on()
            # A node may still have the upload's index in memory.
            status, listed = m.call("n3", "/v1/jobs?tag=old")
            assert status == 503 or len(listed["jobs"]) == 6
            for method, action, is_done in ("DELETE", "", False), ("POST", "/cancel", True):
                unbound = f"/v1/tags/old{action}"
                bound = (
                    f"{unbound}?through={patiently(m, 'n3', unbound, method=method)[1]['through']}"
                )
                reply = patiently(m, "n3", bound, method=method, seconds=20 * is_done)[1]
                assert reply.get("done", False) is is_done
            asks = [partial(m.call, path=each) for each in (path, "/v1/ended", f"{path}/timing")]
            asks.append(partial(m.call, path=f"{path}/feedback", body={"correct": False}))
            asks.append(partial(m.call, path=path, method="DELETE"))
            left = "n1", "n3"
            with ThreadPoolExecutor(12) as threads:
                repeats = [threads.submit(m.post, n, "old-1", "old-1", tags=["old"]) for n in left]
                replies = [threads.submit(ask, node) for ask in asks for node in left]
            assert {each.result()[0] for each in replies} == {503}
            assert {each.result()[0] for each in repeats} <= {503, 504}
            assert [patiently(m, node, "/v1/jobs?limit=5")[0] for node in left] == [200, 200]
            assert patiently(m, "n1", "/v1/report")[1]["rows"][0]["correct"] == 1
            assert alerts(m, "n1") == {"bucket_failing"}

            seaweed.gateway.resume()
            assert statuses(m, "n1", old) == statuses(m, "n3", old) == {200}
            assert patiently(m, "n3", path)[1]["correct"] is True
            assert m.submit("n3", "old-1", "old-1", tags=["old"]) == old["old-1"]["id"]
            assert len(patiently(m, "n3", "/v1/jobs?tag=old")[1]["jobs"]) == 6
            for job in old.values():
                delete(m, "n3", job)
        shown = json.dumps([m.call("n1", each) for each in ("/v1/status", "/metrics")]).encode()
        assert b"keelhaul_bucket_bytes" in shown
        m.kill("n1", "n3")
        written = [*tmp_path.glob("*.log"), *tmp_path.glob("data-*/**/*")]
        for content in [shown, *(each.read_bytes() for each in written if each.is_file())]:
            assert settings.secret_key.encode() not in content
            assert settings.access_key.encode() not in content


def test_a_rehearsal_harms_nothing_and_a_recovery_takes_over_by_adopting(tmp_path, seaweed):
    settings, brief = seaweed.settings(), replace(CLUSTER, retention_s=1)
    with machines_in(tmp_path, 1, cluster=CLUSTER, archive=settings) as m:
        jobs, doomed = m.completed("n1", 4), large_job(m, "n1", "doomed")
        assert m.run("repartition", "--url", m.url("n1"), "--partitions", 2).returncode == 0
        jobs |= m.completed("n1", 8, "later")
        only_in_the_bucket(m, ["n1"], jobs | doomed)
        assert "stay in the bucket" in back_up(m, "n1")
        before = uploaded(settings)

        restore(m, "rehearsal", "n1")
        recover(m, "rehearsal", name="n1", force=True)
        assert statuses(m, "rehearsal", jobs | doomed) == {200}
        delete(m, "rehearsal", doomed["doomed"])
        m.completed("rehearsal", 8, "own")
        assert within(60, lambda: uploaded(settings).keys() > before.keys())
        m.shorten_retention("rehearsal", m.file({"n1": "rehearsal"}, "brief", cluster=brief))
        assert within(60, lambda: uploaded(settings).keys() <= before.keys())
        assert uploaded(settings) == before and statuses(m, "n1", jobs | doomed) == {200}
        m.kill("rehearsal", "n1")

        restore(m, "n1")
        recover(m, "n1")
        change_to(m, ["n1", "n2"], "n1")
        file = change_to(m, ["n2"], "n2")
        m.kill("n1")
        assert m.submit("n2", "job-1", "job-1") == jobs["job-1"]["id"]
        delete(m, "n2", doomed["doomed"])
        assert sorted(feed(m, "n2")) == sorted(job["id"] for job in jobs.values())
        assert within(30, lambda: "bucket_not_adopted" in alerts(m, "n2"))
        assert not has_erased_a_large_job(settings)
        assert m.run("adopt-bucket", "--url", m.url("n2")).returncode == 0
        assert m.run("repartition", "--url", m.url("n2"), "--partitions", 4).returncode == 0
        assert within(60, lambda: has_erased_a_large_job(settings) and not alerts(m, "n2"))
        assert statuses(m, "n2", jobs) == {200}
        m.shorten_retention("n2", m.file(["n2"], file.stem, cluster=brief))
        assert within(60, lambda: not uploaded(settings))
        assert statuses(m, "n2", jobs) == {404}


def test_lost_uploads_are_made_again_or_given_up(tmp_path, seaweed):
    settings = seaweed.settings()
    with machines_in(tmp_path, 3, cluster=CLUSTER, archive=settings) as m:
        old = m.completed("n1", 3, "old", tags=["both"])
        only_in_the_bucket(m, THREE, old)
        m.kill("n3")
        keeping = m.file(THREE, "keeping", archive=replace(settings, local_s=math.inf))
        m.start("n3", file=keeping)
        m.wait_ready("n3")
        new = m.completed("n1", 3, "new", tags=["both"])
        only_in_the_bucket(m, ["n1", "n2"], new)
        Bucket.of(settings).delete(names := list(uploaded(settings)))

        mend = partial(m.run, "mend-bucket", "--url", m.url("n2"), names[0].partition("/")[0])
        assert within(60, lambda: "--give-up" in mend().stderr)
        assert statuses(m, "n1", new) == statuses(m, "n2", new) == {200}
        assert m.call("n1", f"/v1/jobs/{old['old-0']['id']}")[0] == 503
        assert within(60, lambda: mend("--give-up").returncode == 0)
        for node in THREE:
            assert statuses(m, node, old) == {404}
            assert sorted(feed(m, node)) == sorted(job["id"] for job in new.values())
        erase = partial(patiently, m, "n1", method="DELETE")
        bound = f"/v1/tags/both?through={erase('/v1/tags/both')[1]['through']}"
        assert within(60, lambda: erase(bound)[1]["done"])
        assert statuses(m, "n1", new) == {404}


@pytest.mark.parametrize("disk_format", [1, 3])
def test_a_converted_archive_moves_to_the_bucket(tmp_path, seaweed, disk_format):
    def once_ready(cluster, ended):
        only_in_the_bucket(cluster, cluster.names, dict(enumerate(ended)))

    packed = Path(__file__).parents[1] / "storage" / f"cluster_format_{disk_format}.tar.xz"
    settings = {"archive": seaweed.settings(), "retention_s": CLUSTER.retention_s}
    check(packed, tmp_path, from_backups=False, once_ready=once_ready, **settings)


def test_check_tries_the_bucket(tmp_path, seaweed):
    with Machines(tmp_path) as m:
        good = seaweed.settings()
        for settings, errors in (good, []), (replace(good, secret_key="wrong"), ["Signature"]):
            done = m.run("check", "--json", "--config", m.file(["n1"], archive=settings))
            found = json.loads(done.stdout)["errors"]
            assert all(word in each for word, each in zip(errors, found, strict=True))
        assert "bucket passed" in m.run("check", "--config", m.file(["n1"], archive=good)).stdout
        assert not list(Bucket.of(good).names(""))


def test_late_and_wrong_jobs_are_listed_from_the_bucket(tmp_path, seaweed):
    with machines_in(tmp_path, 1, cluster=CLUSTER, archive=seaweed.settings()) as m:
        late = m.completed("n1", 2, "late", deadline_s=0.001)
        wrong, others = m.completed("n1", 3, "wrong"), m.completed("n1", 3, "other")
        for job in wrong.values():
            assert m.call("n1", f"/v1/jobs/{job['id']}/feedback", {"correct": False})[0] == 204
        only_in_the_bucket(m, ["n1"], late | wrong | others)
        assert m.call("n1", f"/v1/jobs/{wrong.pop('wrong-0')['id']}", method="DELETE")[0] == 204
        for query, jobs in ("late=true", late), ("correct=false", wrong):
            found, cursor = set(), ""
            while cursor is not None:
                page = patiently(m, "n1", f"/v1/jobs?{query}{cursor}")[1]
                found |= {job["id"] for job in page["jobs"]}
                cursor = page["next_cursor"] and f"&cursor={page['next_cursor']}"
            assert found == {job["id"] for job in jobs.values()}
