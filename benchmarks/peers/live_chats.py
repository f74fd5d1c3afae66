"""The CPU of a live chat through keelhaul and through sglang-router, in turn on the same servers.

    python benchmarks/peers/live_chats.py PEERS_PYTHON [--old KEELHAUL] [--rate 40] [--nodes 1]

PEERS_PYTHON has requirements.txt installed. Each system gets the first of this process's cores.
The router forwards every token and saves nothing. Keelhaul saves each chat, and gathers tokens.
"""

import argparse
import os
import tempfile
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import msgspec

from keelhaul.config.schema import Cluster
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import KEELHAUL, Child
from keelhaul.local.usage import usage_by_group
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

WARMUP_S = 8


@contextmanager
def keelhaul(command, nodes, pinned, model, folder):
    layout = lay_out(nodes, [model], cluster=Cluster(workers=1))
    config = write_config(folder / "keelhaul.toml", layout)
    with LocalCluster(config, folder / "data", command=[*pinned, *command]) as cluster:
        cluster.start()
        cluster.wait_ready()
        yield cluster.urls, [child.pid for child in cluster.children.values()]


@contextmanager
def router(python, pinned, model, folder):
    port, metrics_port = free_ports(2)
    options = f"--host 127.0.0.1 --port {port} --prometheus-host 127.0.0.1"
    options += f" --prometheus-port {metrics_port} --policy round_robin --log-level error"
    options += " --history-backend none --worker-urls"
    servers, url = [each.removesuffix("/v1") for each in model.servers], f"http://127.0.0.1:{port}"
    command = [*pinned, python, "-m", "sglang_router.launch_router", *options.split(), *servers]
    child = Child(command, log=folder / "router.log")

    def is_ready():
        status, body = fetch(f"{url}/readiness")
        return status == 200 and msgspec.json.decode(body)["healthy_workers"] == len(servers)

    try:
        child.wait_until(is_ready, "The router", time.monotonic() + 60)
        yield [url], [child.pid]
    finally:
        child.kill()


def measure(urls, groups, rate, seconds, seed):
    def cpu_s():
        return sum(usage.cpu_s for usage in usage_by_group(groups).values())

    end_s = WARMUP_S + seconds
    plan = LoadPlan(urls=urls, jobs_per_s=rate, duration_s=end_s, drain_s=1, chats=1.0, seed=seed)
    plan = msgspec.structs.replace(plan, input_chars=4000, warmup_s=WARMUP_S)
    with LoadRun(plan) as run:
        run.wait_until(WARMUP_S)
        cpu_before_s, before = cpu_s(), run.so_far().completed
        run.wait_until(end_s)
        used_s, chats = cpu_s() - cpu_before_s, run.so_far().completed - before
        report = run.report()
    if not report.kept_promises or not chats:
        raise SystemExit(f"Wrong answers, or none: {report.examples} {report.causes}")
    return (
        f"{1000 * used_s / chats:.1f} ms a chat, {chats} chats, {report.total.busy} busy, "
        f"median {report.warm.job_s.p50:.1f} s, "
        f"longest pause p50 {1000 * report.warm.longest_pause_s.p50:.0f} ms"
    )


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("python")
    parser.add_argument("--old")
    parser.add_argument("--model", choices=["small", "medium", "large"], default="small")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1])
    parser.add_argument("--rate", type=float, default=40)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    systems = {"sglang-router": partial(router, options.python)}
    systems |= {f"keelhaul on {n}": partial(keelhaul, KEELHAUL, n) for n in options.nodes}
    systems |= {"old": partial(keelhaul, [options.old], 1)} if options.old else {}
    first, *others = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, others)
    # With this many slots no chat waits for one, whichever server it is sent to.
    spec = PoolSpec.sized(counts=(20, 20, 20), servers_per_process=20, tokens_per_chunk=1, slots=64)
    (model,) = [each for each in spec.models() if each.name == options.model]
    with LocalPool(spec):
        for seed in range(options.repeats):
            for name, start in systems.items():
                with (
                    tempfile.TemporaryDirectory() as folder,
                    start(["taskset", "-c", str(first)], model, Path(folder)) as (urls, groups),
                ):
                    figures = measure(urls, groups, options.rate, options.seconds, seed)
                print(f"{name}: {figures}", flush=True)


if __name__ == "__main__":
    main()
