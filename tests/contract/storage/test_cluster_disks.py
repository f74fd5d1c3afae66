"""Real nodes whose folders are damaged, backed up and restored."""

import json
from pathlib import Path

from support.disk_faults import flip_bit
from support.local_cluster import eventually, running_cluster

from keelhaul.local.fetch import fetch

JOB = json.dumps({"input": "Why?", "steps": [{"instruction": "Think.", "max_tokens": 20}]}).encode()


def submit(url):
    def accepted():
        status, body = fetch(f"{url}/v1/jobs", JOB)
        return status == 202 and json.loads(body)["id"]

    return eventually(accepted)


def read(url, job_id):
    def answered():
        status, body = fetch(f"{url}/v1/jobs/{job_id}?wait=30", timeout_s=45)
        return status != 503 and (status, json.loads(body))

    return eventually(answered)


def rows_file(cluster, name):
    return min(eventually(lambda: list(cluster.folder(name).glob("worker-0/archive/*/*.rows"))))


def archived_jobs(cluster):
    ids = [submit(cluster.urls[0]) for _ in range(6)]
    jobs = {job_id: read(cluster.urls[0], job_id) for job_id in ids}
    assert all(job["status"] == "completed" for _, job in jobs.values())
    for path in (rows_file(cluster, name) for name in cluster.names):
        eventually(lambda p=path: p.exists() and all(i.encode() in p.read_bytes() for i in ids))
    return jobs


def test_nodes_that_each_have_other_rows_damaged_mend_them_from_each_other(tmp_path):
    with running_cluster(tmp_path) as (cluster, _):
        jobs = archived_jobs(cluster)
        paths = [rows_file(cluster, name) for name in cluster.names]
        intact = [path.read_bytes() for path in paths]
        for number, job_id in enumerate(jobs):
            for node in (number % 3, (number + 1) % 3):
                flip_bit(paths[node], intact[node].index(job_id.encode()))

        def all_mended():
            # For a while a node answers from memory, and does not meet the damage.
            assert all(read(url, job_id) == jobs[job_id] for url in cluster.urls for job_id in jobs)
            # Batches with no rows may have followed.
            return all(map(bytes.startswith, map(Path.read_bytes, paths), intact))

        eventually(all_mended, timeout_s=60)
        assert not list(cluster.data.rglob("*.damaged-*"))
