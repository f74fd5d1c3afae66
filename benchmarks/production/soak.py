"""Each node's resident memory, minute by minute, under a steady load of jobs, chats and sessions.

    python soak.py FOLDER JOBS_PER_S MINUTES

Retention is two minutes, so that what the nodes must keep stops growing early. Each job brings a
document, and servers cache prefixes, so that the routers' index of them fills within the hour.
"""

import sys
import tempfile
from pathlib import Path

import psutil

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

NODES, SPEED = 3, 4
CLUSTER = Cluster(workers=2, retention_s=120)
JOBS = {"chats": 0.3, "sessions": 0.1, "graphs": 0.1, "labelled": 0.1}


def resident_mib(pid):
    node = psutil.Process(pid)
    return sum(each.memory_info().rss for each in (node, *node.children())) / 2**20


def soak(folder, jobs_per_s, minutes):
    servers = round(2 * jobs_per_s / SPEED)
    spec = PoolSpec.sized(servers, world="library", speed=SPEED, servers_per_process=60)
    with staged(folder, spec, NODES, cluster=CLUSTER) as stage:
        nodes = stage.cluster.children.values()
        with LoadRun(stage.plan(jobs_per_s=jobs_per_s, duration_s=60 * minutes, **JOBS)) as load:
            for elapsed_s in load.ticks(60, 60 * minutes):
                sizes = [f"{resident_mib(node.pid):.1f}" for node in nodes]
                done = load.so_far().completed
                print(f"minute {elapsed_s / 60:.0f}: {done} jobs; MiB", *sizes, flush=True)
            report = load.report()
    print(report.total, report.causes, sep="\n")
    assert not report.total.lost and not report.total.broken


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        soak(Path(folder), int(sys.argv[2]), int(sys.argv[3]))
