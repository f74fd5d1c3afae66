"""Commit latency and cost of keelhaul's log and of etcd, each with 12 members on this machine.

uv run --with aetcd python benchmarks/etcd/speed.py ETCD_PROGRAM FOLDER JOBS_A_SECOND
"""

import json
import statistics
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from etcd_cluster import MEMBERS, EtcdCluster

from keelhaul.config.schema import Model
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.processes import Child, kill_all
from keelhaul.local.usage import usage_by_group

START_S, LOAD_S = 15, 20
WRITER = Path(__file__).with_name("writer.py")


def cpu_s(children):
    return sum(usage.cpu_s for usage in usage_by_group(child.pid for child in children).values())


def run(system, program, folder, jobs_per_s):
    with ExitStack() as stack:
        if system == "etcd":
            etcd = stack.enter_context(EtcdCluster(program, folder))
            names, target, servers = etcd.names, etcd.leader_port(), list(etcd.children.values())
        else:
            config = lay_out(MEMBERS, (Model(name="unused", servers=("http://127.0.0.1:1/v1",)),))
            target = write_config(folder / "keelhaul.toml", config)
            names, servers = [node.name for node in config.nodes], []
        start = time.monotonic() + START_S
        shared = [
            str(each) for each in (target, folder, jobs_per_s / MEMBERS, start, start + LOAD_S)
        ]
        writers = [Child([sys.executable, WRITER, system, name, *shared]) for name in names]
        stack.callback(kill_all, writers)
        time.sleep(start - time.monotonic())
        before = cpu_s(writers), cpu_s(servers)
        time.sleep(LOAD_S)
        cores = (cpu_s(writers) - before[0]) / LOAD_S, (cpu_s(servers) - before[1]) / LOAD_S
        memory = usage_by_group(child.pid for child in servers or writers).values()
        time.sleep(6)
    results = [json.loads((folder / f"{name}.json").read_text()) for name in names]
    latencies_ms = [s * 1e3 for _, latencies in results for s in latencies]
    percentiles = statistics.quantiles(latencies_ms, n=100)
    print(
        f"{system:5} {len(latencies_ms)} of {sum(offered for offered, _ in results)} committed,"
        f" p50 {percentiles[49]:.1f} ms, p99 {percentiles[98]:.1f} ms,"
        f" {cores[0]:.2f} cores in writers + {cores[1]:.2f} in etcd,"
        f" {max(usage.resident_bytes for usage in memory) >> 20} MiB in the largest member",
        flush=True,
    )


if __name__ == "__main__":
    program, parent, jobs_per_s = sys.argv[1:]
    for system in ("log", "etcd") * 3:
        with tempfile.TemporaryDirectory(dir=parent) as folder:
            run(system, program, Path(folder), float(jobs_per_s))
