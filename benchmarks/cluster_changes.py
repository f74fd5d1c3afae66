"""What a planned change, or the loss of five nodes of twelve, costs a cluster under its usual load.

    python benchmarks/cluster_changes.py none restart runner grow kill pause

Each change gets a new cluster and the same jobs, and is made after a warm-up. `none` is the control
for the planned ones. The two faults strike the leader and four nodes that run no jobs, so any
request that a server sees closed early belonged to a survivor.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

WARM_S = 50
FAULT_S = 5


def restart(cluster, pool):
    for name in cluster.running():
        assert cluster.stop(name) == [0]
        cluster.start(name)
        cluster.wait_ready(name)


def runner(cluster, pool):
    cluster.wait_ready(cluster.start_runner())


def grow(cluster, pool):
    cluster.config_path = write_config(cluster.data / "five.toml", cluster.config)
    cluster.start(*cluster.names[3:])
    argv = [*KEELHAUL, "reconfigure", "--config", cluster.config_path, "--url", cluster.urls[0]]
    subprocess.run(argv, check=True, capture_output=True)


def lose_five(cluster, pool, strike):
    nodes = json.loads(fetch(f"{cluster.urls[0]}/v1/status")[1])["nodes"]
    nodes.sort(key=lambda node: (-node["load"]["shards_led"], node["load"]["jobs_in_flight"]))
    lost, survivors = [node["name"] for node in nodes[:5]], [node["name"] for node in nodes[5:]]

    def total(counter):
        return sum(getattr(each, counter) for each in pool.control.counters().values())

    closed = total("closed")
    time.sleep(FAULT_S)
    running, closed, usual = total("open_streams"), total("closed"), total("closed") - closed
    strike(*lost)
    began = time.monotonic()
    job = json.dumps({"input": "Hello?", "steps": [{"instruction": "Answer."}]})
    post = ["curl", "-sf", "--json", job, "-H", "Idempotency-Key: probe"]
    subprocess.run([*post, f"{cluster.url(survivors[0])}/v1/jobs"], check=True, capture_output=True)
    write_s = time.monotonic() - began
    time.sleep(max(0, FAULT_S - write_s))
    print(
        f"  the lost ran {sum(node['load']['jobs_in_flight'] for node in nodes[:5])} jobs;",
        f"a write took {write_s:.2f} s; of {running} requests, {total('closed') - closed}",
        f"were closed in {FAULT_S} s, against {usual} in the {FAULT_S} s before",
    )


CHANGES = {
    "none": lambda cluster, pool: None,
    "restart": restart,
    "runner": runner,
    "grow": grow,
    "kill": lambda cluster, pool: lose_five(cluster, pool, cluster.kill),
    "pause": lambda cluster, pool: lose_five(cluster, pool, cluster.pause),
}


def measure(change, options, folder):
    is_fault = change in ("kill", "pause")
    spec = PoolSpec.sized(options.servers, servers_per_process=options.servers)
    config = lay_out(12 if is_fault else 5, spec.models())
    first = config.nodes if is_fault else config.nodes[:3]
    path = write_config(folder / "all.toml", config)
    with LocalPool(spec) as pool, LocalCluster(path, folder) as cluster:
        cluster.config_path = write_config(folder / "first.toml", replace(config, nodes=first))
        names = [node.name for node in first]
        cluster.start(*names)
        cluster.wait_ready(*names)
        plan = LoadPlan(
            urls=[*map(cluster.url, names)],
            jobs_per_s=spec.jobs_per_s(),
            duration_s=WARM_S + (20 if is_fault else options.seconds),
            drain_s=options.drain,
            seed=options.seed,
        )
        with LoadRun(plan) as run:
            run.wait_until(WARM_S)
            CHANGES[change](cluster, pool)
            took_s = run.elapsed_s - WARM_S
            causes, after = run.report().causes, summarize(run.rows(), WARM_S - 10)
    print(
        f"{change}: took {took_s:.0f} s; of {after.offered} jobs {after.miss_rate:.2%} missed",
        f"({1 - after.share_right:.2%} wrong, {1 - after.share_on_time:.2%} late),",
        f"{after.busy + after.rejected + after.unanswered} refused, {after.failed} failed,",
        f"{after.lost + after.broken} lost or wrong, {after.unfinished} unfinished; {causes}",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("changes", nargs="+", choices=CHANGES)
    parser.add_argument("--servers", type=int, default=150)
    parser.add_argument("--seconds", type=float, default=100, help="of load after the warm-up")
    parser.add_argument("--drain", type=float, default=90, help="seconds to wait for the last jobs")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for change in options.changes:
        with tempfile.TemporaryDirectory() as folder:
            measure(change, options, Path(folder))


if __name__ == "__main__":
    main()
