"""How close `keelhaul plan` comes to what then happens, on the virtual clock.

    python benchmarks/planning/accuracy.py --first 1000 --cases 20

A case is drawn from its number: a world, a pool of 10 to 20 servers, a load, and a change to the
servers, the load or both. The plan sees five minutes of traffic. The changed pool then runs other
jobs, as it is and with more servers of each model in turn. Cases below 1000 were used for tuning.
"""

import argparse
import gc
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from random import Random
from statistics import fmean

from keelhaul.sim.world import WORLDS
from keelhaul_bench.planning import Setting
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.trial import Pool

TRAFFIC_S = 300
MEASURED_JOBS = 6000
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


def truth(after):
    """What happens, and the misses an hour that a further server of each model saves."""
    seconds = min(max(TRAFFIC_S, MEASURED_JOBS / after.jobs_per_s), 4 * TRAFFIC_S)
    measured, added = after.measure(seconds), max(round(ADDED_SHARE * sum(after.servers)), 1)
    saved = {}
    for place, model in enumerate(WORLDS[after.world].models):
        servers = [count + added * (n == place) for n, count in enumerate(after.servers)]
        gain = measured.miss_rate - replace(after, servers=servers).measure(seconds).miss_rate
        saved[model.name] = 3600 * after.jobs_per_s * gain / added
        gc.collect()
    return measured, saved
