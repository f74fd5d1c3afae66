"""How close `keelhaul plan` comes to what then happens, on the virtual clock.

    python benchmarks/planning/accuracy.py --first 2000 --keep FOLDER

A case is drawn from its number: a world, a pool of 10 to 20 servers, a load, and a change to the
servers, the load or both. The plan sees ten minutes of traffic. The changed pool then runs several
streams of other jobs, as it is and with more servers of each model in turn. Cases below 2000 were
used for tuning.
"""

import argparse
import gc
import math
import multiprocessing
import pickle
import tempfile
import time
from dataclasses import replace
from functools import partial
from hashlib import sha256
from pathlib import Path
from random import Random
from statistics import fmean, stdev

from keelhaul.planning.forecast import make_plan
from keelhaul_bench.planning import Measured, Setting
from keelhaul_bench.routing.trial import Pool

TRAFFIC_S, TRAFFIC_SEED = 600, 1
MEASURED_JOBS = 8000
# One server's gain is lost in the noise of a large pool, so this share of the pool is added.
ADDED_SHARE = 0.08
OTHER_FORMS = "sessions", "fork", "sessions", "items", "sessions", "loop"


def draw(number, labelled=1.0, form="chains"):
    """The setting before, the one after, and the factor on the load."""
    rng = Random(f"plan {number}")
    world = f"random-{number}" + "-unscored" * (number % 5 == 4) if number % 3 else "quillmark"
    before = Setting(world, (), 0.0, labelled, form)
    pool = Pool(before.ground, rng.choice((1 / 60, 1 / 50, 1 / 40, 1 / 30)))
    rate = rng.choice((0.4, 0.6, 0.8, 1.0, 1.5)) * pool.capacity
    before, servers, load = replace(before, servers=pool.counts, jobs_per_s=rate), pool.counts, 1.0
    while servers == pool.counts and load == 1:
        load = rng.choice((1.0, 1.0, 1.0, 0.5, 0.7, 1.5, 1.5, 2.0))
        servers = [max(round(n * rng.choice((1, 1, 1, 0.5, 1.5, 2))), 1) for n in pool.counts]
    return before, replace(before, servers=servers, jobs_per_s=load * rate), load


class Case:
    def __init__(self, options, number):
        form = OTHER_FORMS[number % len(OTHER_FORMS)] if options.other_forms else "chains"
        self.before, self.after, self.load = draw(number, options.labelled, form)
        self.number, self.seeds, servers = number, range(2, 2 + options.repeats), self.after.servers
        self.added = max(round(ADDED_SHARE * sum(servers)), 1)
        self.larger = [
            replace(self.after, servers=[*servers[:n], servers[n] + self.added, *servers[n + 1 :]])
            for n in range(0 if options.no_gains else len(servers))
        ]

    def runs(self):
        later = [(setting, seed) for seed in self.seeds for setting in (self.after, *self.larger)]
        return [(self.before, TRAFFIC_SEED), *later]


def run(folder, setting, seed):
    if not (path := folder / sha256(repr((setting, seed)).encode()).hexdigest()).exists():
        seconds = min(max(300, MEASURED_JOBS / setting.jobs_per_s), 1500)
        is_sample = seed == TRAFFIC_SEED
        found = setting.traffic(TRAFFIC_S, seed) if is_sample else setting.measure(seconds, seed)
        path.write_bytes(pickle.dumps(found))
    return pickle.loads(path.read_bytes())


def with_error(values, digits):
    return f"{fmean(values):.{digits}f} ± {stdev(values) / math.sqrt(len(values)):.{digits}f}"


def judge(folder, case):
    """Its row, the errors of the plan and of expecting no change, and if it named the best."""
    before, after = case.before, case.after
    traffic, began = run(folder, before, TRAFFIC_SEED), time.process_time()
    servers = {m.name: count for m, count in zip(traffic.models, after.servers, strict=True)}
    plan = make_plan(traffic, servers, case.load)
    cpu_s, runs = time.process_time() - began, [run(folder, after, seed) for seed in case.seeds]
    true = Measured(*map(fmean, zip(*runs, strict=True)))
    cells = [
        *(case.number, f"{before.world} {before.form}", f"{before.servers} to {after.servers}"),
        *(case.load, *(f"{100 * each.miss_rate:.1f}" for each in (plan.now, plan.planned))),
        with_error([100 * each.miss_rate for each in runs], 1),
        " / ".join(f"{100 * (e.refused_share + e.late_share):.1f}" for e in (plan.planned, true)),
        *(f"{plan.planned.mean_s:.0f} / {true.mean_s:.0f}", f"{cpu_s:.0f}"),
    ]
    gains, is_best = [*plan.next_server.values()], False
    if case.larger:
        hourly = 3600 * after.jobs_per_s / case.added
        misses = [[hourly * run(folder, e, s).miss_rate for s in case.seeds] for e in case.larger]
        named, best = misses[gains.index(max(gains))], min(misses, key=fmean)
        behind, is_best = [a - b for a, b in zip(named, best, strict=True)], named is best
        saved = [round(hourly * true.miss_rate - fmean(each)) for each in misses]
        cells += [[*map(round, gains)], saved, "best" if is_best else with_error(behind, 0)]
    errors = [each.miss_rate - true.miss_rate for each in (plan.planned, plan.now)]
    return f"| {' | '.join(map(str, cells))} |", *errors, is_best


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"first": 2000, "cases": 10, "repeats": 4, "at-once": 3}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--labelled", type=float, default=1.0, help="the share with feedback")
    parser.add_argument("--no-gains", action="store_true", help="skip the runs with more servers")
    parser.add_argument("--other-forms", action="store_true", help="send sessions and graphs")
    parser.add_argument("--keep", type=Path, help="a folder of runs, good until the router changes")
    parser.add_argument("--no-plans", action="store_true", help="only fill that folder")
    options = parser.parse_args()
    cases = [Case(options, options.first + n) for n in range(options.cases)]
    # Each process makes one run, and nearly all that it makes lives to the end.
    gc.disable()
    processes = multiprocessing.Pool(options.at_once, maxtasksperchild=1)
    with tempfile.TemporaryDirectory() as scratch, processes:
        (folder := options.keep or Path(scratch)).mkdir(exist_ok=True)
        processes.starmap(partial(run, folder), [each for case in cases for each in case.runs()], 1)
        if options.no_plans:
            return
        judged = processes.map(partial(judge, folder), cases, 1)
    rows, errors, unchanged, named = zip(*judged, strict=True)
    header = (
        "| case | world | servers | load | now | planned | true | late or refused, planned / true "
        "| mean s, planned / true | CPU s |"
    )
    gains = " one more saves, planned | true | the named one's loss |"
    print(header + gains * (not options.no_gains), *rows, sep="\n")
    for title, found in ("The plan", errors), ("Expecting no change", unchanged):
        print(
            f"{title}: {sum(abs(error) <= 0.02 for error in found)} within 2 points, "
            f"{100 * fmean(map(abs, found)):.1f} off in the mean, bias {100 * fmean(found):+.1f}."
        )
    if not options.no_gains:
        print(f"The best server was named in {sum(named)} of {len(named)}.")


if __name__ == "__main__":
    main()
