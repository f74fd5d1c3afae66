"""Memory, restart, old reads and the refill of an empty disk, with millions of jobs kept.

    python many_retained.py FOLDER fill COUNT [INPUT_CHARS]    # adds COUNT jobs
    python many_retained.py FOLDER measure [JOBS_PER_S]
    python many_retained.py FOLDER refill [JOBS_PER_S]
    python many_retained.py FOLDER shrink                      # lowers the retention to 5 s

The API would take hours to fill a cluster on a small machine. So `fill` runs one real job, stops
the nodes, and stores copies of it under new ids through the archive's own code. The rest is done
by 3 real nodes of 2 workers.
"""

import json
import os
import random
import shutil
import sys
import time
from contextlib import closing, suppress
from pathlib import Path

from keelhaul.config.schema import Cluster
from keelhaul.gateway.naming import key_hash_of_id
from keelhaul.jobs.history import history_of
from keelhaul.local.fetch import fetch
from keelhaul.membership.generations import partition_of
from keelhaul.membership.identity import worker_folder
from keelhaul.sim.load.run import LoadRun, run_load
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul.storage.archive import Archive
from keelhaul_bench.cluster import meter
from keelhaul_chaos.faults.ageing import add_ended_jobs

NODES, LANES = 3, 2
SAMPLES_A_FILL = 200


def running(folder, **settings):
    spec = PoolSpec.sized(24, servers_per_process=24, speed=10)
    return staged(folder, spec, NODES, cluster=Cluster(workers=LANES, **settings))


def fill(folder, count, input_chars=100):
    folder.mkdir(exist_ok=True)
    with running(folder) as stage:
        text = os.urandom(input_chars // 2).hex()
        request = {"input": text, "steps": [{"instruction": "Think.", "max_tokens": 20}]}
        _, body = fetch(f"{stage.cluster.urls[0]}/v1/jobs", json.dumps(request).encode())
        job = read(stage.cluster.urls[0], json.loads(body)["id"] + "?wait=9")
        time.sleep(8)
        stage.cluster.stop()
    nodes = [stage.cluster.folder(name) for name in stage.cluster.names]
    key_hash = key_hash_of_id(job["id"])
    with closing(
        Archive(worker_folder(nodes[0], partition_of(key_hash, LANES)) / "archive")
    ) as archive:
        original = archive.find(key_hash)
    started = time.process_time()
    ids = add_ended_jobs(nodes, [entry.record for entry in history_of(original)], count)
    with (folder / "samples").open("a") as samples:
        for job_id in random.sample(ids, min(SAMPLES_A_FILL, len(ids))):
            print(json.dumps(job | {"id": job_id}), file=samples)
    print(
        f"added {count:,} jobs of {len(original.records)} bytes "
        f"in {time.process_time() - started:.0f} s of CPU"
    )


def read(url, job_id):
    status, body = fetch(f"{url}/v1/jobs/{job_id}")
    if status != 200:
        raise SystemExit(f"{job_id} read as {status} {body!r}")
    return json.loads(body)


def read_samples(folder, url):
    times = []
    for job in map(json.loads, (folder / "samples").read_text().splitlines()):
        started = time.perf_counter()
        found = read(url, job["id"])
        times.append(1000 * (time.perf_counter() - started))
        if found != job:
            raise SystemExit(f"{job} read as {found}")
    times.sort()
    p50, p99 = times[len(times) // 2], times[len(times) * 99 // 100]
    print(f"{len(times)} old jobs read: p50 {p50:.1f}, p99 {p99:.1f}, worst {times[-1]:.1f} ms")


def drop_from_page_cache(folder):
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure(folder, jobs_per_s=40):
    with running(folder) as stage:
        cluster, victim = stage.cluster, stage.cluster.names[-1]
        meter.require_right(stage, run_load(stage.plan(jobs_per_s=jobs_per_s, duration_s=30)))
        print(f"largest node: {meter.read(stage).largest_node_mib:.0f} MiB")
        for _ in range(3):
            cluster.kill(victim)
            drop_from_page_cache(cluster.folder(victim))
            started = time.perf_counter()
            cluster.start(victim)
            cluster.wait_ready(victim, timeout_s=300)
            print(f"ready {time.perf_counter() - started:.1f} s after a kill, with a cold cache")
            read_samples(folder, cluster.url(victim))
        # So that a later fill finds every job archived.
        time.sleep(8)
        cluster.stop()


def refill(folder, jobs_per_s=10):
    with running(folder) as stage:
        cluster, victim = stage.cluster, stage.cluster.names[-1]
        cluster.kill(victim)
        shutil.rmtree(cluster.folder(victim))
        plan = stage.plan(urls=cluster.urls[:-1], jobs_per_s=jobs_per_s, duration_s=3600)
        with LoadRun(plan) as load:
            load.wait_until(5)
            started, cpu_s = time.perf_counter(), stage.nodes_cpu_s()
            cluster.start(victim)
            cluster.wait_ready(victim, timeout_s=3000)
            print(f"ready after {time.perf_counter() - started:.1f} s")
            read_samples(folder, cluster.url(victim))
            while b"copying" in fetch(f"{cluster.url(victim)}/v1/cluster")[1]:
                time.sleep(0.5)
            took_s, cpu_s = time.perf_counter() - started, stage.nodes_cpu_s() - cpu_s
            seen = load.so_far()
        print(f"largest node: {meter.read(stage).largest_node_mib:.0f} MiB")
        print(f"meanwhile {seen.busy} busy, {seen.lost} lost; ack {seen.acknowledgement_s}")
        size = sum(path.stat().st_size for path in cluster.folder(victim).rglob("*"))
        print(f"whole with {size / 1e9:.2f} GB after {took_s:.1f} s, and {cpu_s:.0f} s of CPU")
        read_samples(folder, cluster.url(victim))


def shrink(folder):
    """A list of every job finds none, so it must get past all that have expired."""
    with running(folder, retention_s=5) as stage:
        node, url = stage.cluster.folder("n1"), f"{stage.cluster.urls[0]}/v1/jobs"
        while b"job_" in fetch(url)[1]:
            time.sleep(0.1)
        started, held, lists = time.perf_counter(), row_bytes(node), []
        while time.perf_counter() < started + 5 or row_bytes(node) > held / 100:
            sent = time.perf_counter()
            lists.append((fetch(url, timeout_s=15)[0], time.perf_counter() - sent))
            time.sleep(0.1)
        print(f"{held / 1e9:.2f} GB of rows freed within {time.perf_counter() - started:.0f} s")
        refused = sum(status != 200 for status, _ in lists)
        print(f"{len(lists)} lists, {refused} refused; slowest {max(s for _, s in lists):.2f} s")


def row_bytes(node):
    total = 0
    for path in node.glob("*/archive/segments/*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_size
    return total


if __name__ == "__main__":
    command = {"fill": fill, "measure": measure, "refill": refill, "shrink": shrink}
    command[sys.argv[2]](Path(sys.argv[1]), *map(int, sys.argv[3:]))
