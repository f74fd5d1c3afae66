"""Misses of the same work as whole jobs, as sessions and as bare chats, on the virtual clock.

python benchmarks/routing/sessions.py --worlds quillmark 0 1 2 --processes 3
"""

import argparse
import itertools
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean

from keelhaul.sim.world import WORLDS
from keelhaul_bench.routing import agents
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.family import tuning
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.summary import Summary, run_and_summarise
from keelhaul_bench.routing.trial import OURS, Pool, Trial


def run(options: argparse.Namespace, load: float, style: str, world: str) -> Summary:
    ground = Ground(WORLDS[world]) if world in WORLDS else tuning(int(world))
    pool = Pool(ground, options.scale * options.partitions, options.partitions)
    case = Case(
        measured_s=options.seconds, lead_out_s=20, load=load, labelled_share=options.labelled
    )
    trial = Trial(pool, case, options.seed)
    return run_and_summarise(agents.set_up(trial, agents.STYLES[style], options.router))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--worlds", nargs="+", default=["quillmark"], help="names or numbers")
    parser.add_argument("--loads", nargs="+", type=float, default=[0.7, 0.95, 1.1])
    parser.add_argument("--styles", nargs="+", choices=agents.STYLES, default=list(agents.STYLES))
    parser.add_argument("--scale", type=float, default=1 / 60, help="of a world, in a partition")
    parser.add_argument("--partitions", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=240)
    parser.add_argument("--labelled", type=float, default=0.0, help="the share that gets feedback")
    parser.add_argument("--router", default=OURS, help="or a release, such as 0.5.0")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    options = parser.parse_args()
    with ProcessPoolExecutor(options.processes) as processes:
        rows = {
            row: [processes.submit(run, options, *row, world) for world in options.worlds]
            for row in itertools.product(options.loads, options.styles)
        }
        for (load, style), futures in rows.items():
            runs = [future.result() for future in futures]
            means = "  ".join(
                f"{name} {100 * fmean(getattr(each, name) for each in runs):4.1f}"
                for name in ("miss", "wrong", "late", "refused", "failed")
            )
            misses = " ".join(f"{100 * each.miss:4.1f}" for each in runs)
            print(f"{load:4} {style:16} {means}  by world: {misses}", flush=True)


if __name__ == "__main__":
    main()
