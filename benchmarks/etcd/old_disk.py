"""What etcd and keelhaul do when members come back on old copies of their disks.

    uv run python benchmarks/etcd/old_disk.py ETCD_PROGRAM FOLDER

Five of 12 members go down, and the other seven confirm 20 writes. Everything stops. The five come
back with some of the seven that were restored from copies, and later the rest come back too.
"""

import json
import shutil
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from etcd_cluster import MEMBERS, EtcdCluster

from keelhaul.local.fetch import fetch
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

WRITES = 20
PATIENCE_S = 25
JOB = json.dumps({"input": "x", "steps": [{"kind": "solve", "instruction": "Solve."}]}).encode()


@contextmanager
def etcd(folder):
    with EtcdCluster(sys.argv[1], folder) as cluster:

        def write(name):
            key = str(time.monotonic_ns())
            return cluster.put(name, key) and key

        yield cluster, write, cluster.has


@contextmanager
def keelhaul(folder):
    with staged(folder, PoolSpec.sized(6, speed=10, servers_per_process=6), MEMBERS) as stage:
        cluster = stage.cluster

        def write(name):
            status, body = fetch(f"{cluster.url(name)}/v1/jobs", JOB)
            return json.loads(body)["id"] if status == 202 else None

        def has(name, job_id):
            return {200: True, 404: False}.get(fetch(f"{cluster.url(name)}/v1/jobs/{job_id}")[0])

        yield cluster, write, has


def patiently(attempt, *arguments):
    deadline = time.monotonic() + PATIENCE_S
    while (answer := attempt(*arguments)) is None and time.monotonic() < deadline:
        time.sleep(0.2)
    return answer


def describe(has, name, keys):
    if patiently(has, name, keys[0]) is None:
        return "waits"
    answers = [patiently(has, name, key) for key in keys]
    return f"answers, {answers.count(False)} of {len(keys)} lost, {answers.count(None)} unanswered"


def run(system, folder, old_count, copied_after_outage):
    with system(folder) as (cluster, write, has):
        absent, old, witness = (
            cluster.names[:5],
            cluster.names[5 : 5 + old_count],
            cluster.names[-1],
        )
        first = cluster.names[:7]

        def confirmed_writes():
            keys = [patiently(write, witness) for _ in range(WRITES)]
            assert all(keys)
            return keys

        def copy_disks():
            for name in old:
                cluster.kill(name)
                shutil.copytree(cluster.folder(name), folder / f"copy-{name}")
                cluster.start(name)
                assert patiently(write, name)

        if not copied_after_outage:
            copy_disks()
        confirmed_writes()
        time.sleep(2)
        cluster.kill(*absent)
        if copied_after_outage:
            copy_disks()
        keys = confirmed_writes()
        cluster.kill()
        for name in old:
            shutil.rmtree(cluster.folder(name))
            (folder / f"copy-{name}").rename(cluster.folder(name))
        cluster.start(*first)
        with_seven = describe(has, absent[0], keys)
        cluster.start(*cluster.names[7:])
        time.sleep(5)
        with_all = describe(has, absent[0], keys)
        crashed = sum(not child.alive for child in cluster.children.values())
        return f"with 7: {with_seven}; with 12: {with_all}; {crashed} crashed"


if __name__ == "__main__":
    for old_count, after in ((1, True), (2, False), (2, True)):
        for system in (etcd, keelhaul):
            with tempfile.TemporaryDirectory(dir=sys.argv[2]) as folder:
                outcome = run(system, Path(folder), old_count, after)
            copied = f"{old_count} copied {'after' if after else 'before'} the five went down"
            print(f"{system.__name__:9} {copied}: {outcome}", flush=True)
