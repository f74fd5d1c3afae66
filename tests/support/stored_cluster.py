"""A stopped cluster's folders and backups, with a note of all that it had told its clients.

    PYTHONPATH=tests RELEASE/bin/python -m support.stored_cluster NEW.tar.xz [NODES WORKERS]

`write` uses only what release 0.3.0 has, so that any release can make what a later one must open.
"""

import json
import shutil
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from contextlib import contextmanager
from pathlib import Path

from support.local_cluster import eventually, running_cluster

from keelhaul.config.schema import Cluster, Workflow
from keelhaul.jobs.request import StepRequest
from keelhaul.local.fetch import fetch
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.servers.condition import Condition
from keelhaul.storage.backup import back_up, restore
from keelhaul.storage.files import FORMAT_VERSION

STEP = {"instruction": "Think.", "max_tokens": 20}
WORKFLOW = Workflow("review", (StepRequest("Plan.", max_tokens=20), StepRequest(**STEP)))
TALK = [{"role": "system", "content": "Be brief."}, {"role": "user", "content": "Why, é?"}]
# By then every log has been compacted, so the first jobs are only in the archives.
COMPACTED_S = 125


@contextmanager
def started(folder, nodes, workers, retention_s=36_500 * 86_400, **settings):
    cluster = Cluster(retention_s=retention_s, workers=workers)
    settings |= {"cluster": cluster, "workflows": (WORKFLOW,)}
    with running_cluster(folder, nodes=nodes, settings=settings) as running:
        yield running


def call(url, body=None, key=None, method=None):
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    data = None if body is None else json.dumps(body).encode()
    with urllib.request.urlopen(urllib.request.Request(url, data, headers, method=method)) as reply:
        return json.loads(reply.read() or "null")


def requests(name):
    """By key: a path, and what is posted to it."""
    plain = {"input": f"Why {name}?", "steps": [STEP] * 2, "metadata": {"n": 2**70}}
    newer = {"tags": ["é"]} if FORMAT_VERSION > 1 else {}
    return {
        f"{name}-plain": ("jobs", plain | newer),
        f"{name}-workflow": ("jobs", {"input": name, "workflow": "review", "deadline_s": 99}),
        f"{name}-chat": ("chat/completions", {"model": "review", "messages": TALK}),
    }


def write(folder, nodes, workers):
    told = {"nodes": nodes, "workers": workers, "keyed": {}, "deleted": [], "live": []}
    with started(folder, nodes, workers) as (cluster, pool):
        api = f"{cluster.urls[0]}/v1"
        for age, wait_s in ("old", COMPACTED_S), ("new", 0):
            for n in range(2 * workers + nodes):
                for key, (path, body) in requests(f"{age}{n}").items():
                    told["keyed"][key] = path, body, call(f"{api}/{path}", body, key)["id"]
            doomed = call(f"{api}/jobs", {"input": "Forget it.", "steps": [STEP]})["id"]
            call(f"{api}/jobs/{doomed}?wait=30")
            call(f"{api}/jobs/{doomed}", method="DELETE")
            told["deleted"].append(doomed)
            time.sleep(wait_s)
        listed = call(f"{api}/jobs?limit=1000")["jobs"]
        told["ended"] = [call(f"{api}/jobs/{job['id']}?wait=30") for job in listed]
        if FORMAT_VERSION > 1:
            for job in told["ended"][::5]:
                call(f"{api}/jobs/{job['id']}/feedback", {"correct": True})
                job["correct"] = True
            told["tagged"] = call(f"{api}/jobs?tag=%C3%A9&limit=1000")["jobs"]
        for n in range(2 * workers + nodes):
            long_job = {"input": f"Go on {n}.", "steps": [STEP] * 32, "timeout_s": 30 * 86_400}
            told["live"].append(call(f"{api}/jobs", long_job)["id"])
        eventually(lambda: call(f"{api}/jobs/{told['live'][0]}")["status"] == "in_progress")
        servers = [url for model in cluster.config.models for url in model.servers]
        pool.control.set(servers, Condition(fault="frozen"))
        time.sleep(1)
        cancelled = call(f"{api}/jobs/{told['live'].pop()}/cancel", {})
        told["ended"].append(cancelled)
        told["live"] = [call(f"{api}/jobs/{job_id}") for job_id in told["live"]]
        cluster.kill()
    for name in cluster.names:
        back_up(cluster.folder(name), folder / "stored" / "backups" / name)
        shutil.move(cluster.folder(name), folder / "stored" / name)
    (folder / "stored" / "told.json").write_text(json.dumps(told))


def check(packed, folder, *, from_backups, once_ready=None, **settings):
    """Every node must answer as the cluster did, and the unfinished jobs must go on."""
    with tarfile.open(packed) as archive:
        archive.extractall(stored := folder / "stored", filter="data")
    told = json.loads((stored / "told.json").read_text())
    with started(folder, told["nodes"], told["workers"], **settings) as (cluster, _):
        cluster.kill()
        first, *others = cluster.names
        for name in cluster.names:
            shutil.rmtree(cluster.folder(name))
            if not from_backups:
                shutil.move(stored / name, cluster.folder(name))
            elif name == first:
                restore(stored / "backups" / name, cluster.folder(name))
        if from_backups:
            _recover(cluster, first, [stored / "backups" / name for name in others[:1]])
        cluster.start()
        if from_backups and others:
            words = ["--config", cluster.config_path, "--url", cluster.url(first)]
            eventually(lambda: not subprocess.run([*KEELHAUL, "reconfigure", *words]).returncode)
        cluster.wait_ready()
        if once_ready:
            once_ready(cluster, told["ended"])
        for name in cluster.names:
            _check_node(f"{cluster.url(name)}/v1", told, is_refilled=from_backups and name != first)


def _recover(cluster, name, backups):
    # The release that runs `write` may have no such module.
    from keelhaul.recover.recovery import recover

    others = [backup.with_name(f"restored-{backup.name}") for backup in backups]
    for backup, other in zip(backups, others, strict=True):
        restore(backup, other)
    # The addresses that the folders have saved are no longer theirs.
    recover(cluster.folder(name), others, force=True)


def _check_node(api, told, is_refilled):
    for job in told["ended"]:
        assert _includes(call(f"{api}/jobs/{job['id']}"), job), job["id"]
    for job_id in told["deleted"]:
        assert fetch(f"{api}/jobs/{job_id}")[0] == 404
    for key, (path, body, answer_id) in told["keyed"].items():
        assert call(f"{api}/{path}", body, key)["id"] == answer_id, key
    for before in told["live"]:
        job = call(f"{api}/jobs/{before['id']}?wait=60")
        done = [step for step in before["steps"] if step["status"] == "completed"]
        assert job["status"] == "completed"
        assert _includes(job["steps"][: len(done)], done)
    listed = [job["id"] for job in call(f"{api}/jobs?limit=1000")["jobs"]]
    assert sorted(listed) == sorted(job["id"] for job in told["ended"] + told["live"])
    pages = [call(f"{api}/ended")]
    while pages[-1]["more"]:
        pages.append(call(f"{api}/ended?cursor={pages[-1]['cursor']}"))
    assert sorted(job["id"] for page in pages for job in page["jobs"]) == sorted(listed)
    if "tagged" in told:
        assert call(f"{api}/jobs?tag=%C3%A9&limit=1000")["jobs"] == told["tagged"] != []
        (row,) = call(f"{api}/report?by=tenant&since_s=1e9")["rows"]
        # A refilled node counts a deleted job only if it got that with the log and not with a
        # page of an archive, which depends on when the others first trim their logs.
        counted, deleted = row["ended"] - len(listed), len(told["deleted"])
        least = 0 if is_refilled else deleted
        assert least <= counted <= deleted, (api, counted, least, deleted)
        assert row["correct"] == sum(job["correct"] is True for job in told["ended"])


def _includes(now, then):
    """A later release may add fields."""
    if isinstance(then, dict):
        return all(name in now and _includes(now[name], value) for name, value in then.items())
    if isinstance(then, list):
        return len(now) == len(then) and all(map(_includes, now, then))
    return now == then


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(sys.argv[1], "x:xz") as target:
        write(Path(scratch), *map(int, sys.argv[2:] or (3, 2)))
        target.add(Path(scratch, "stored"), ".")
