"""200,000 waiting background jobs of 2 KB on real nodes, through a fail-over and restarts.

    python benchmarks/production/many_waiting.py [JOBS] [NODES]

The jobs need a model that has no working server, so they all wait. Normal jobs run throughout, and
each phase prints the longest that any of them waited to be acknowledged.
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from background import kill_leader

from keelhaul.client import AsyncClient, Client, Step
from keelhaul.config.schema import Model
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.ports import free_ports
from keelhaul.local.usage import usage_by_group
from keelhaul.sim.load.ledger import Event
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import Stage

STEP = Step("Mark this essay.", min_model="absent")


async def submit_all(urls, jobs):
    numbers = iter(range(jobs))

    async def submit_some(client):
        for _ in numbers:
            await client.submit(os.urandom(1024).hex(), [STEP], priority="background", tags=["all"])

    async with AsyncClient(urls) as client:
        await asyncio.gather(*(submit_some(client) for _ in range(64)))


def phases(stage, client, jobs):
    cluster = stage.cluster

    def waiting():
        loads = [node.load for node in client.status().nodes if node.load]
        return sum(load.background_jobs_waiting for load in loads)

    def time_out():
        job = client.submit("Hurry.", [STEP], priority="background", timeout_s=1)
        assert client.wait(job.id).error.code == "timed_out"

    def come_back():
        cluster.start(*(set(cluster.names) - set(cluster.running())))
        cluster.wait_ready()

    def erase():
        assert client.delete_tag("all") == jobs
        assert not client.jobs(tag="all").jobs and not waiting()

    yield "calm", lambda: time.sleep(15)
    yield "submit", lambda: asyncio.run(submit_all(cluster.urls, jobs))
    yield "calm, with checkpoints", lambda: time.sleep(130)
    groups = [child.pid for child in cluster.children.values()]
    print(f"{waiting():,} wait;", *usage_by_group(groups).values())
    yield "ten lists", lambda: [client.jobs(tag="all", limit=1000) for _ in range(10)]
    yield "kill the leader, and a time-out of 1 s", lambda: (kill_leader(stage), time_out())
    yield "it comes back", come_back
    yield "rolling restart", lambda: [(cluster.stop(name), come_back()) for name in cluster.names]
    yield "kill and restart all", lambda: (cluster.kill(), come_back(), time_out())
    time.sleep(5)
    print(f"{waiting():,} wait")
    yield "erase them by their tag", erase


def main(jobs=200_000, nodes=3):
    spec = PoolSpec.sized(24, servers_per_process=24, speed=3)
    absent = Model("absent", (f"http://127.0.0.1:{free_ports(1).start}/v1",))
    with tempfile.TemporaryDirectory() as scratch, LocalPool(spec) as pool:
        layout = lay_out(nodes, [*spec.models(), absent])
        config = write_config(Path(scratch, "keelhaul.toml"), layout)
        with LocalCluster(config, Path(scratch, "data")) as cluster, Client(cluster.urls) as client:
            cluster.start()
            cluster.wait_ready()
            stage = Stage(cluster, pool)
            with LoadRun(stage.plan(jobs_per_s=spec.jobs_per_s(0.5), duration_s=3600)) as load:
                for name, phase in phases(stage, client, jobs):
                    began_s = load.elapsed_s
                    phase()
                    took_s = load.elapsed_s - began_s
                    time.sleep(3)
                    rows = load.rows()
                    rows = rows[rows["due_s"] >= began_s]
                    waits = rows[rows["event"] == Event.ACKNOWLEDGED]["after_s"]
                    p99, busy = np.quantile(waits, 0.99), sum(rows["event"] == Event.BUSY)
                    print(f"{name}: {took_s:.1f} s; {busy} busy; acknowledgements", end=" ")
                    print(f"p99 {p99:.2f} s, longest {waits.max():.2f} s")
                seen = load.so_far()
                print(f"{seen.completed:,} normal jobs: {seen.lost} lost, {seen.broken} broken")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
