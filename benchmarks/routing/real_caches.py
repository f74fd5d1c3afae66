"""Long prompts and prefix caches on real processes, at 70% of capacity and from a cold start.

    uv run python benchmarks/routing/real_caches.py WORLD SERVERS [COMMAND...]

COMMAND is the `keelhaul` that runs the nodes, such as an earlier release's. It takes 7 minutes.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_bench.routing import stored

MEASURED_FROM_S, END_S, DRAIN_S = 100, 240, 200


def prompt_tokens(stage):
    counters = stage.pool.control.counters().values()
    return np.sum([(each.cached_tokens, each.prompt_tokens) for each in counters], axis=0)


def main():
    world, servers, *command = sys.argv[1:]
    jobs_per_s = 0.7 * stored.load(stored.PACKAGED, world).capacity * int(servers) / 600 / 60
    spec = PoolSpec.sized(int(servers), world=world, servers_per_process=25)
    with (
        tempfile.TemporaryDirectory() as folder,
        staged(Path(folder), spec, 3, command=command) as stage,
        LoadRun(stage.plan(jobs_per_s=jobs_per_s, duration_s=END_S, drain_s=DRAIN_S)) as run,
    ):
        run.wait_until(MEASURED_FROM_S)
        before = prompt_tokens(stage)
        run.wait_until(END_S)
        cached, in_all = prompt_tokens(stage) - before
        run.report()
        ran = summarize(run.rows(), MEASURED_FROM_S, END_S)
    print(
        f"{world}: {ran.offered} jobs, {ran.miss_rate:.1%} missed, mean {ran.job_s.mean:.1f} s, "
        f"{cached / in_all:.0%} cached, {ran.unfinished} unfinished, "
        f"{ran.lost + ran.broken} lost or broken"
    )


if __name__ == "__main__":
    main()
