"""What a job gains when it skips `revise` after a `check` that passes. Checks are sometimes wrong.

uv run python benchmarks/routing/skipping.py [WORLD]...
"""

import random
import sys
from concurrent.futures import ProcessPoolExecutor
from statistics import fmean
from unittest.mock import patch

from msgspec.structs import replace

from keelhaul.jobs.request import SkipIf
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul_bench.routing import stored
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.trial import OURS, Trial, learn, run

SEEDS = 1, 2, 3
CASE = "steady-70"
# These are assumed, not measured on real models.
PASSES_SOUND_WORK, PASSES_FLAWED_WORK = 0.9, 0.4
IF_CHECK_PASSES = SkipIf("check", "solve", starts_with="PASS")


class SkippingEngine(Engine):
    """Settles a conditional step as an executor does, with the check's verdict drawn at random."""

    def _arrive(self, arrival):
        request = arrival.task.request
        kinds_before = [None, *[step.kind for step in request.steps]]
        steps = tuple(
            replace(step, skip_if=IF_CHECK_PASSES)
            if (before, step.kind) == ("check", "revise")
            else step
            for before, step in zip(kinds_before, request.steps, strict=False)
        )
        arrival.task.request = replace(request, steps=steps)
        arrival.task.has_local_steps = steps != request.steps
        super()._arrive(arrival)

    def _advance(self, arrival):
        task = arrival.task
        steps, index = task.request.steps, len(task.results)
        if index < len(steps) and steps[index].skip_if is not None:
            is_sound = arrival.lives == self.ground.world.lives
            passes = PASSES_SOUND_WORK if is_sound else PASSES_FLAWED_WORK
            if random.Random(f"{task.request.input} {index}").random() < passes:
                task.results.append(StepResult("", "", None, 0, SKIPPED, 0))
                arrival.history.append(arrival.lives)
        super()._advance(arrival)


def measure(world, seed):
    trial = Trial.tuned(stored.load(stored.PACKAGED, world), world, CASE, OURS, seed)
    learned = learn(trial.warm_up())
    with patch("keelhaul_bench.routing.trial.Engine", SkippingEngine):
        skipping = run(trial, learned)
    return run(trial, learned), skipping


def main():
    with ProcessPoolExecutor(len(SEEDS)) as pool:
        for world in sys.argv[1:] or ["quillmark"]:
            pairs = list(pool.map(measure, [world] * len(SEEDS), SEEDS))
            for seed, (always, skipping) in zip(SEEDS, pairs, strict=True):
                print(
                    f"{world}, seed {seed}: missed {always.miss:.1%} and {skipping.miss:.1%}, "
                    f"mean {always.mean_s:.1f} s and {skipping.mean_s:.1f} s"
                )
            points = fmean(100 * (always.miss - skipping.miss) for always, skipping in pairs)
            share = fmean(1 - skipping.mean_s / always.mean_s for always, skipping in pairs)
            print(f"{world}: skipping saves {points:.1f} points of misses and {share:.0%} of time")


if __name__ == "__main__":
    main()
