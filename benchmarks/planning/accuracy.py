"""How close `keelhaul plan` comes to what then happens, on the virtual clock.

    python benchmarks/planning/accuracy.py --first 1000 --cases 20

A case is drawn from its number: a world, a pool of 10 to 20 servers, a load, and a change to the
servers, the load or both. The plan sees ten minutes of traffic. The changed pool then runs other
jobs, as it is and with more servers of each model in turn. Cases below 1000 were used for tuning.
"""

import argparse
import gc
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random
from statistics import fmean

from keelhaul.planning.forecast import make_plan
from keelhaul.sim.world import WORLDS
from keelhaul_bench.planning import Setting
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import Pool

TRAFFIC_S = 600
MEASURED_JOBS = 8000
# One server's gain is lost in the noise of a large pool, so this share of the pool is added.
ADDED_SHARE = 0.08


def draw(number):
    """The setting before, the one after, and the factor on the load."""
    rng = Random(f"plan {number}")
    world = f"random-{number}" + "-unscored" * (number % 5 == 4) if number % 3 else "quillmark"
    pool = Pool(Ground(WORLDS[world]), rng.choice((1 / 60, 1 / 50, 1 / 40, 1 / 30)))
    before = Setting(world, pool.counts, rng.choice((0.4, 0.6, 0.8, 1.0, 1.5)) * pool.capacity, 1.0)
    servers, load = list(pool.counts), 1.0
    while servers == pool.counts and load == 1:
        load = rng.choice((1.0, 1.0, 1.0, 0.5, 0.7, 1.5, 1.5, 2.0))
        servers = [max(round(n * rng.choice((1, 1, 1, 0.5, 1.5, 2))), 1) for n in pool.counts]
    return before, replace(before, servers=servers, jobs_per_s=load * before.jobs_per_s), load


def truth(after, with_gains):
    """What happens, and the misses an hour that a further server of each model saves."""
    seconds = min(max(300, MEASURED_JOBS / after.jobs_per_s), 1500)
    measured, added = after.measure(seconds), max(round(ADDED_SHARE * sum(after.servers)), 1)
    saved = {}
    for place, model in enumerate(WORLDS[after.world].models * with_gains):
        servers = [count + added * (n == place) for n, count in enumerate(after.servers)]
        gain = measured.miss_rate - replace(after, servers=servers).measure(seconds).miss_rate
        saved[model.name] = 3600 * after.jobs_per_s * gain / added
        gc.collect()
    return measured, saved


def run(options, number):
    gc.set_threshold(200_000)
    before, after, load = draw(number)
    before, after = (replace(each, labelled_share=options.labelled) for each in (before, after))
    traffic = before.traffic(TRAFFIC_S)
    servers = {m.name: count for m, count in zip(traffic.models, after.servers, strict=True)}
    began = time.process_time()
    plan = make_plan(traffic, servers, load)
    cpu_s, (measured, saved) = time.process_time() - began, truth(after, not options.no_gains)
    named = max(plan.next_server, key=plan.next_server.get)
    cells = (
        *(number, before.world, f"{before.servers} to {after.servers}", load),
        *(f"{each.miss_rate:.1%}" for each in (plan.now, plan.planned, measured)),
        f"{plan.planned.refused_share:.1%} / {measured.refused_share:.1%}",
        f"{plan.planned.mean_s:.0f} / {measured.mean_s:.0f}",
        *([round(gain) for gain in gains.values()] for gains in (plan.next_server, saved)),
        f"{cpu_s:.0f}",
    )
    print("|", " | ".join(map(str, cells)), "|", flush=True)
    errors = [abs(each.miss_rate - measured.miss_rate) for each in (plan.planned, plan.now)]
    return *errors, named == max(saved, key=saved.get, default=None)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first", type=int, default=1000)
    parser.add_argument("--cases", type=int, default=10)
    parser.add_argument("--at-once", type=int, default=3)
    parser.add_argument("--labelled", type=float, default=1.0, help="the share with feedback")
    parser.add_argument("--no-gains", action="store_true", help="skip the runs with more servers")
    options = parser.parse_args()
    print(
        "| case | world | servers | load | now | planned | true | refused, planned / true "
        "| mean s, planned / true | one more saves, planned | true | CPU s |"
    )
    with ProcessPoolExecutor(options.at_once) as processes:
        numbers = range(options.first, options.first + options.cases)
        errors, unchanged, named = zip(*processes.map(partial(run, options), numbers), strict=True)
    for title, found in ("The plan", errors), ("Expecting no change", unchanged):
        near = sum(error <= 0.02 for error in found)
        print(f"{title}: {near} within 2 points, {100 * fmean(found):.1f} off in the mean.")
    if not options.no_gains:
        print(f"The best server was named in {sum(named)} of {len(named)}.")


if __name__ == "__main__":
    main()
