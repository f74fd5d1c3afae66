"""Recorded text in other pools than compare.py's, from a cold start, beside the last release.

    python benchmarks/routing/text_pools.py DIR gsm8k:30 fixed:30:blind gsm8k:70:worse=1:routers=12

A run is POOL:LOAD and any of `worse=MODEL` (by its place from 0), `routers=N`, `seed=N`,
`seconds=N` and `blind`. Questions recur, so a router can memorise the hard ones. A blind job shows
other questions than it asks, which rules that out.
"""

import argparse
import multiprocessing
import random
from collections import Counter
from dataclasses import replace
from pathlib import Path

import msgspec
import suites
from measuring import RELEASED

from keelhaul_bench.routing.answers import AnswerReplay
from keelhaul_bench.routing.cases import TROUBLE_AT_S, Case
from keelhaul_bench.routing.summary import run_and_summarise
from keelhaul_bench.routing.trial import OURS, Trial, collector_paused, ground_of, set_up

LEAD_IN_S = 100
# Each pool's recording, what it changes of that one's replay, and its capacity. In the last two, a
# model has one recording and so repeats itself, as at a temperature of 0.
POOLS = {
    "gsm8k": (0, None, 31_000),
    "mmlu": (1, None, 78_300),
    "fixed": (0, (("qwen2-7b",), ("gemma2-9b",), ("llama3.1-70b",)), 34_000),
    "fixed-mmlu": (1, (("llama3.1-8b",), ("llama3.1-70b",), ("gemini1.5-pro",)), 55_000),
}


class BlindReplay(AnswerReplay):
    def jobs(self, seed, *, training):
        source, rng = super().jobs(seed, training=training), random.Random(seed)
        next_job = source.next_job

        def disguised(**options):
            job = next_job(**options)
            # A job's seed sets its number of questions too, so this keeps it modulo 6.
            other = replace(job.truth, seed=job.truth.seed + 6 * rng.randrange(1, 1 << 30))
            shown = "\n\n".join(question.prompt for question in self.questions(other))
            job.request = msgspec.structs.replace(job.request, input=shown)
            return job

        source.next_job = disguised
        return source


@collector_paused()
def run(answers, text, router):
    pool, load, *rest = text.split(":")
    options = {name: int(value or 1) for name, _, value in (each.partition("=") for each in rest)}
    recording, groups, capacity = POOLS[pool]
    replay, path, usual, *more = suites.suite("full", answers)["text"][0][recording]
    place = BlindReplay if "blind" in options else replay, path, groups or usual, *more
    seconds = options.get("seconds", 160)
    case = Case("text", "", int(load) / 100, cold=True, lead_in_s=LEAD_IN_S, measured_s=seconds)
    routers = options.get("routers", 1)
    trial = Trial(place, case, router, options.get("seed", 1), capacity, routers)
    engine, named = set_up(replace(trial, scale=max(routers / 36, trial.scale)), None), {}

    def look():
        counts = Counter()
        for each in engine.routers:
            for model in each.model_loads(engine.now):
                flags = [flag for flag in ("degraded", "changed") if getattr(model, flag, False)]
                counts.update(f"{model.name} {flag}" for flag in flags)
            loads = each.server_loads(engine.now)
            counts.update({load.url: routers for load in loads if load.state == "degraded"})
        for name in [name for name, count in counts.items() if 3 * count >= routers]:
            named.setdefault(name, round(engine.now) - LEAD_IN_S - round(TROUBLE_AT_S))

    if "worse" in options:
        drop = options["worse"], ground_of(place).world.models[-1].skill
        engine.at(LEAD_IN_S + TROUBLE_AT_S + 0.01, engine.skill_drops.__setitem__, *drop)
    for at_s in range(0, LEAD_IN_S + seconds + round(case.lead_out_s) + 20, 5):
        engine.at(at_s, look)
    return run_and_summarise(engine), named


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("answers", type=Path)
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--processes", type=int)
    parser.add_argument("--alone", action="store_true", help="without the release")
    options = parser.parse_args()
    routers = (OURS,) if options.alone else (OURS, RELEASED)
    with multiprocessing.Pool(options.processes) as pool:
        started = [
            [pool.apply_async(run, (options.answers, text, router)) for router in routers]
            for text in options.runs
        ]
        for text, results in zip(options.runs, started, strict=True):
            (new, named), (old, _) = results[0].get(), results[-1].get()
            print(
                f"{text:36} {new.offered} jobs, {new.miss:.1%} missed, {new.miss / old.miss:.2f}, "
                f"time {new.mean_s / old.mean_s:.2f}, {new.attempts_per_step:.2f} requests a step, "
                f"named {named}",
                flush=True,
            )


if __name__ == "__main__":
    main()
