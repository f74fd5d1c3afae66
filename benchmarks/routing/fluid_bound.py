"""What any admission rule could reach in a lasting overload, as ratios to the last release.

    python benchmarks/routing/fluid_bound.py quillmark atrium

Today's router runs the case once. Each rule then admits as much work as it did, with no queue and
no start-up, and a job succeeds as often as admitted jobs of its true length did.
"""

import sys
from dataclasses import replace

import numpy as np
from measuring import RELEASED

from keelhaul_bench.routing import stored
from keelhaul_bench.routing.arrivals import Fate
from keelhaul_bench.routing.cases import CASES
from keelhaul_bench.routing.trial import OURS, Trial, learn, set_up

CASE = replace(CASES["lasting-overload"], pool_share=0.4)


def run(world, router):
    trial = Trial(world, CASE, router, 1, stored.load(stored.PACKAGED, world).capacity)
    engine, predicted = set_up(trial, learn(trial.warm_up())), {}
    if router == OURS:
        policy = engine.routers[0].policy
        refusal = policy.refusal

        def noting(now, job, restricted_s):
            predicted[job.task.id] = job.remaining_tokens
            return refusal(now, job, restricted_s)

        policy.refusal = noting
    engine.run()
    jobs = [job for job in engine.arrivals.values() if 0 <= job.at_s < CASE.measured_s]
    return engine.ground, jobs, np.array([predicted.get(job.task.id, 0) for job in jobs])


def ranks(values, parts):
    return np.argsort(np.argsort(values)) * parts // len(values)


def mean_by(groups, values, weights=None):
    weights = np.ones(len(values)) if weights is None else weights
    return (np.bincount(groups, values * weights) / np.bincount(groups, weights))[groups]


def fill(cost, size, work, admitted=None):
    """Adds the cheapest jobs until they come to this much work."""
    admitted = np.zeros(len(size), bool) if admitted is None else admitted.copy()
    order = [index for index in np.argsort(cost) if not admitted[index]]
    admitted[np.array(order)[np.cumsum(size[order]) <= work - size[admitted].sum()]] = True
    return admitted


def report(world):
    ground, jobs, predicted = run(world, OURS)
    hit, old_hit = (
        np.array([j.fate is Fate.HIT for j in js]) for js in (jobs, run(world, RELEASED)[1])
    )
    steps = [range(len(job.job.request.steps)) for job in jobs]
    size = np.array(
        [
            sum(ground.pairing(j.job, n, 0).tokens for n in ns)
            for j, ns in zip(jobs, steps, strict=True)
        ]
    )
    taken = np.array([job.fate is not Fate.REFUSED for job in jobs])
    work, longest = size[taken].sum(), ranks(size, 10) == 9
    chance, bins = mean_by(ranks(size, 20), hit, taken), ranks(predicted, 50)
    tenants = np.array([job.task.request.tenant for job in jobs])
    rules = {"true length": fill(size, size, work), "predicted length": fill(predicted, size, work)}
    for extra in 6, 12, 50:
        cost = mean_by(bins, size) / mean_by(bins, chance * (1 + extra * longest))
        rules[f"the longest tenth counts {1 + extra} times"] = fill(cost, size, work)
    for part in 0.5, 1.0:
        assured = np.zeros(len(size), bool)
        for tenant in set(tenants):
            own = tenants == tenant
            assured[own] = fill(predicted[own], size[own], part * work / len(set(tenants)))
        rules[f"{part} of an equal share assured"] = fill(predicted, size, work, assured)
    for name, hits in {
        "today": hit,
        **{name: rule * chance for name, rule in rules.items()},
    }.items():
        ratios = [(1 - hits[k].mean()) / (1 - old_hit[k].mean()) for k in (slice(None), longest)]
        print(f"| {world} | {name} | {ratios[0]:.2f} | {ratios[1]:.2f} |", flush=True)


if __name__ == "__main__":
    print("| world | admission by | misses | the longest tenth's misses |")
    for name in sys.argv[1:]:
        report(name)
