"""Real node processes: forming, restarting, losing disks and running several workers."""

import json
import shutil
import time

import msgspec
import pytest
from support.local_cluster import eventually, running_cluster

from keelhaul.client import Client
from keelhaul.config.schema import Cluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import write_config

JOB = {"input": "Why?", "steps": [{"instruction": "Think.", "max_tokens": 40}] * 3}


def submit(url, **fields):
    status, body = fetch(f"{url}/v1/jobs", json.dumps(JOB | fields).encode())
    assert status == 202, body
    return json.loads(body)["id"]


def read(url, job_id, wait_s=30):
    status, body = fetch(f"{url}/v1/jobs/{job_id}?wait={wait_s}", timeout_s=wait_s + 15)
    return status, json.loads(body)


def completed(url, count=12):
    jobs = [read(url, job_id)[1] for job_id in [submit(url) for _ in range(count)]]
    assert [job["status"] for job in jobs] == ["completed"] * count
    return jobs


def assert_kept(url, jobs):
    assert [read(url, job["id"]) for job in jobs] == [(200, job) for job in jobs]


def waits_for(cluster, name):
    return fetch(f"{cluster.url(name)}/readyz")[1].decode()


def test_jobs_outlive_the_loss_of_every_disk_in_turn(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        jobs = completed(cluster.urls[0])
        for name in cluster.names:
            cluster.kill(name)
            shutil.rmtree(cluster.folder(name))
            cluster.start(name)
            cluster.wait_ready()
        for url in cluster.urls:
            assert_kept(url, jobs)
        assert cluster.folder("n1").stat().st_mode & 0o077 == 0


def test_a_restart_with_a_bare_odd_majority_waits_until_the_disk_is_vouched_for(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        jobs = completed(cluster.urls[0], 3)
        cluster.kill("n2", "n3")
        cluster.start("n2")
        eventually(lambda: "of which 1 are in reach" in waits_for(cluster, "n2"))
        assert read(cluster.url("n2"), jobs[0]["id"], 0)[1]["code"] == "unavailable"
        cluster.kill("n2")
        cluster.start("n2", vouch=True)
        cluster.wait_ready("n1", "n2")
        assert_kept(cluster.url("n2"), jobs)


def test_planned_restarts_in_a_bare_odd_majority_need_no_operator(tmp_path):
    settings = {"cluster": Cluster(workers=2, partitions=2)}
    with running_cluster(tmp_path, settings=settings) as (cluster, _):
        jobs = completed(cluster.urls[0], 3)
        cluster.kill("n3")
        for name in "n1", "n2":
            assert cluster.stop(name) == [0]
            cluster.start(name)
            cluster.wait_ready("n1", "n2")
            assert_kept(cluster.url(name), jobs)
            jobs += completed(cluster.url(name), 2)


def test_two_empty_nodes_do_not_form_a_cluster_beside_the_one_that_is_away(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        cluster.kill()
        for name in "n1", "n2":
            shutil.rmtree(cluster.folder(name))
        cluster.start("n1", "n2")
        eventually(lambda: "waits for n3, to form a new cluster" in waits_for(cluster, "n1"))


@pytest.mark.parametrize("later_workers", [1, 3])
def test_workers_serve_each_others_jobs_and_their_number_can_change(tmp_path, later_workers):
    settings = {"cluster": Cluster(workers=2, partitions=2)}
    with running_cluster(tmp_path, nodes=2, settings=settings) as (cluster, _):
        jobs = completed(cluster.urls[0], 20)
        assert cluster.stop() == [0, 0]
        changed = msgspec.structs.replace(cluster.config, cluster=Cluster(workers=later_workers))
        write_config(cluster.config_path, changed)
        cluster.start()
        cluster.wait_ready()
        assert_kept(cluster.urls[1], jobs)
        jobs += completed(cluster.urls[0], 20)
        status = json.loads(fetch(f"{cluster.urls[0]}/v1/status")[1])
        assert [node["load"]["workers"] for node in status["nodes"]] == [later_workers] * 2
        listed = json.loads(fetch(f"{cluster.urls[0]}/v1/jobs?limit=100")[1])["jobs"]
        assert sorted(job["id"] for job in listed) == sorted(job["id"] for job in jobs)
        with Client(cluster.urls) as client:
            client.delete(jobs[0]["id"])
        eventually(lambda: read(cluster.urls[1], jobs[0]["id"], 0)[0] == 404)


def test_an_ended_job_is_kept_for_its_retention_and_no_longer(tmp_path):
    settings = {"cluster": Cluster(retention_s=2)}
    with running_cluster(tmp_path, nodes=1, settings=settings) as (cluster, _):
        before = time.monotonic()
        (job,) = completed(cluster.urls[0], 1)
        eventually(lambda: read(cluster.urls[0], job["id"], 0)[0] == 404)
        assert time.monotonic() - before > 2


def test_a_number_of_partitions_that_the_cluster_can_never_have_is_refused(tmp_path):
    with running_cluster(tmp_path, nodes=2, settings={"cluster": Cluster(partitions=2)}) as (
        cluster,
        _,
    ):
        cluster.kill()
        changed = msgspec.structs.replace(cluster.config, cluster=Cluster(partitions=3))
        write_config(cluster.config_path, changed)
        cluster.start("n1")
        eventually(lambda: not cluster.children["n1"].alive)
        assert "keelhaul repartition" in cluster.log("n1").read_text().splitlines()[-1]
