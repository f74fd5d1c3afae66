"""How many bytes a node sends to its disk for each job of five steps and 2 KB of input.

    python bytes_written.py FOLDER JOBS_PER_S SECONDS [KEELHAUL]

Three nodes run that command, or this release. The kernel's count for their processes has the logs
and the archives, but not the file system's own journal.
"""

import sys
import tempfile
from collections import Counter
from pathlib import Path

import psutil

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

NODES, WARMUP_S, SPEED = 3, 20, 10


def written(stage):
    """By thread, since the log and the archive each have their own."""
    nodes = [psutil.Process(child.pid) for child in stage.cluster.children.values()]
    return Counter(
        {
            path: int(path.read_text().split("write_bytes: ")[1].split()[0])
            for node in nodes
            for process in (node, *node.children(recursive=True))
            for path in Path(f"/proc/{process.pid}").glob("task/*/io")
        }
    )


def measure(folder, jobs_per_s, seconds, command):
    spec = PoolSpec.sized(max(12, round(2 * jobs_per_s / SPEED)), speed=SPEED)
    with staged(
        folder, spec, NODES, command=command, cluster=Cluster(workers=2, partitions=1)
    ) as stage:
        plan = stage.plan(jobs_per_s=jobs_per_s, duration_s=3600, steps=5, input_chars=2000)
        with LoadRun(plan) as load:
            load.wait_until(WARMUP_S)
            before, first = written(stage), load.so_far()
            load.wait_until(WARMUP_S + seconds)
            after, last = written(stage) - before, load.so_far()
    assert not last.lost
    jobs = last.completed - first.completed
    print(f"{jobs / seconds:.0f} jobs a second; busiest threads:", end=" ")
    print(*(f"{size / jobs:.0f}" for _, size in after.most_common(3 * NODES)))
    print(f"{after.total() / NODES / jobs:.0f} bytes a job")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        measure(Path(folder), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:] or None)
