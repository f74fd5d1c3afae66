"""One story on real processes and on the virtual clock: calm, an overload, then lost servers.

    uv run python benchmarks/routing/real_cluster.py WORLD SCALE    # 1 is 12 nodes and 600 servers

Both start cold. It takes about 8 minutes.
"""

import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.condition import Condition
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.cases import TROUBLE_AT_S, Case, Surge
from keelhaul_bench.routing.trial import CELLS_AT_FULL_SCALE, OURS, Trial, set_up

LOST_AT_S, END_S, DRAIN_S = 250, 330, 130
# From, until, and the share of capacity.
LOADS = ((0, END_S, 0.7), (130, 180, 2.3), (LOST_AT_S, END_S, 0.25))
PERIODS = {
    "70% load": (50, 110),
    "3 times capacity": (130, 180),
    "15 to 60 s later": (195, 240),
    "95% load, a third of the large servers lost": (LOST_AT_S, 310),
}


def virtual(world, capacity, scale, cells):
    """For each period: jobs offered, and the shares missed and refused."""
    lead_s = LOST_AT_S - TROUBLE_AT_S
    surges = tuple(Surge(start - lead_s, end - lead_s, load) for start, end, load in LOADS[1:])
    case = Case(
        "story",
        "",
        surges=surges,
        large_servers_die=True,
        lead_in_s=lead_s,
        measured_s=END_S - lead_s,
        lead_out_s=0,
    )
    engine = set_up(Trial(world, case, OURS, 1, capacity, cells, scale), None)
    engine.run(until=END_S + DRAIN_S)
    figures = []
    for start, end in PERIODS.values():
        fates = [a.fate for a in engine.arrivals.values() if start <= a.task.accepted_at < end]
        hits, refused = (fates.count(fate) / len(fates) for fate in (Fate.HIT, Fate.REFUSED))
        figures.append((len(fates), 1 - hits, refused))
    return figures


def real(world, capacity, scale, nodes):
    """For each period, a summary of the load."""
    spec = PoolSpec.sized(round(600 * scale), world=world, servers_per_process=10)
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        stage, runs, began_s = stack.enter_context(staged(folder, spec, nodes)), [], []
        for seed, (start, end, load) in enumerate(LOADS, 1):
            if runs:
                runs[0].wait_until(start - 1)
            plan = stage.plan(
                jobs_per_s=load * capacity * scale / 60,
                duration_s=end - start,
                drain_s=END_S + DRAIN_S - end,
                seed=seed,
            )
            runs.append(stack.enter_context(LoadRun(plan)))
            began_s.append(runs[0].elapsed_s - runs[-1].elapsed_s)
        stage.pool.control.set(spec.models()[-1].servers[1::3], Condition(fault="dead"))
        parts = []
        for run, offset_s in zip(runs, began_s, strict=True):
            run.report()
            parts.append(run.rows().copy())
            parts[-1]["due_s"] += offset_s
    return [summarize(np.concatenate(parts), *period) for period in PERIODS.values()]


def main():
    world, scale = sys.argv[1], float(sys.argv[2])
    capacity = stored.load(stored.PACKAGED, world).capacity
    story = world, capacity, scale, round(CELLS_AT_FULL_SCALE * scale)
    with ProcessPoolExecutor(1) as pool:
        expected = pool.submit(virtual, *story)
        found = real(*story)
    print(
        "| period | jobs, real / virtual | missed | refused | unfinished | lost or broken | lag |"
    )
    for name, ran, (offered, miss, refused) in zip(PERIODS, found, expected.result(), strict=True):
        print(
            f"| {name} | {ran.offered} / {offered} | {ran.miss_rate:.1%} / {miss:.1%} "
            f"| {ran.busy / ran.offered:.1%} / {refused:.1%} | {ran.unfinished} "
            f"| {ran.lost + ran.broken} | p99 {ran.lag_s.p99:.2f} s |"
        )


if __name__ == "__main__":
    main()
