"""How many more jobs twice the runners carry, on one machine.

    python benchmarks/runner_scaling.py --cores 24,25,26,27,28,29,30,31 6 12 24

Three runners share each of those cores, so each is a slow machine, and everything else runs on the
other cores. They answer the API and are offered more than they can run, on a pool with room to
spare. The nodes are made to say that they reach no server, so they run no jobs.
"""

import argparse
import os
import tempfile
from pathlib import Path

import psutil
from msgspec.structs import replace

from keelhaul.config.schema import Cluster
from keelhaul.local.layout import write_config
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

RUNNERS_A_CORE = 3
SPEED = 4
WARM_S, MEASURED_S = 25, 20
BLIND = """from keelhaul.executor.slot_assignment import SlotAssignment
SlotAssignment.reaches_servers = lambda self, now: False
"""


def cpu_s(children):
    """By process, with those that they started."""
    parents = [psutil.Process(child.pid) for child in children]
    processes = [each for parent in parents for each in (parent, *parent.children(recursive=True))]
    return {process.pid: sum(process.cpu_times()[:2]) for process in processes}


def start_runners(cluster, count, cores):
    cluster.env, others = None, os.sched_getaffinity(0)
    one_worker = replace(cluster.config, cluster=Cluster(workers=1))
    cluster.config_path = write_config(cluster.data / "runner.toml", one_worker)
    names = []
    for number in range(count):
        os.sched_setaffinity(0, {cores[number // RUNNERS_A_CORE]})
        names.append(cluster.start_runner())
    os.sched_setaffinity(0, others)
    cluster.wait_ready(*names)
    return names


def measure(count, options, folder):
    (folder / "sitecustomize.py").write_text(BLIND)
    env = {"PYTHONPATH": os.pathsep.join([str(folder), os.environ.get("PYTHONPATH", "")])}
    spec = PoolSpec.sized(options.servers * count, speed=SPEED, servers_per_process=54)
    with staged(folder, spec, 3, env=env, cluster=Cluster(workers=2, partitions=2)) as stage:
        cluster = stage.cluster
        runners = start_runners(cluster, count, options.cores)
        plan = LoadPlan(
            urls=[*map(cluster.url, runners)],
            jobs_per_s=spec.jobs_per_s(),
            duration_s=WARM_S + MEASURED_S,
            speed=SPEED,
            drain_s=options.drain,
        )
        with LoadRun(plan) as run:
            roles = {
                "runners": [cluster.children[name] for name in runners],
                "nodes": [cluster.children[name] for name in cluster.names],
                "servers": [stage.pool.child],
                "load": run.children,
            }
            run.wait_until(WARM_S)
            before = {role: cpu_s(children) for role, children in roles.items()}
            run.wait_until(plan.duration_s - 0.5)
            cores = {
                role: [(s - before[role][pid]) / MEASURED_S for pid, s in cpu_s(children).items()]
                for role, children in roles.items()
            }
            total, warm = run.report().total, summarize(run.rows(), WARM_S)
    print(
        f"{count} runners: {warm.completed / MEASURED_S:.0f} jobs a second completed",
        f"of {warm.offered / MEASURED_S:.0f} offered, {warm.share_on_time:.1%} of them on time;",
        f"{total.failed} failed, {total.lost + total.broken} lost or wrong,",
        f"{total.unfinished} unfinished; the load lagged {warm.lag_s.p99:.3f} s at p99\n ",
        "cores, and the busiest process:",
        ", ".join(f"{role} {sum(each):.2f}, {max(each):.2f}" for role, each in cores.items()),
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runners", nargs="+", type=int)
    parser.add_argument("--cores", required=True, type=lambda text: [*map(int, text.split(","))])
    parser.add_argument("--servers", type=int, default=18, help="for each runner; sets the load")
    parser.add_argument("--drain", type=float, default=30, help="seconds to wait for the last jobs")
    options = parser.parse_args()
    os.sched_setaffinity(0, os.sched_getaffinity(0) - set(options.cores))
    for count in options.runners:
        with tempfile.TemporaryDirectory() as folder:
            measure(count, options, Path(folder))


if __name__ == "__main__":
    main()
