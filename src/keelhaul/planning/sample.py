"""Makes the sampled jobs fit to be replayed: whole, and in terms of the pool's present models."""

import math
from collections import defaultdict
from collections.abc import Mapping
from random import Random

from msgspec.structs import replace

from keelhaul.planning.traces import JobTrace, OptionTrace, PartTrace, StepTrace, Traffic

# An unfinished job takes its other steps from the most alike of this many that have finished.
_DONORS = 12
# The part of its excess length so far, as a logarithm, that lasts through its other steps.
_LASTING_SIZE = 0.85
_TRIVIAL = OptionTrace(0.95, 1, 0.0)


def whole_jobs(traffic: Traffic) -> list[JobTrace]:
    """In an overload the long jobs are the unfinished ones, so these must not be left out."""
    bases = {name: model.name for model in traffic.models for name in (model.name, *model.adapters)}
    jobs = [
        replace(job, steps=[_on_the_pool(step, bases) for step in job.steps])
        for job in traffic.jobs
        if job.steps and job.outcome != "failed"
    ]
    finished = [job for job in jobs if all(step.parts for step in job.steps)]
    alike, rng = defaultdict[object, list[JobTrace]](list), Random(0)
    for job in finished:
        alike[_shape(job)].append(job)
    for job in jobs if finished else ():
        if not all(step.parts for step in job.steps):
            _complete(job, rng.choices(alike[_shape(job)] or finished, k=_DONORS))
    has_run = any(part.outputs for job in finished for step in job.steps for part in step.parts)
    return jobs if has_run else []


def _shape(job: JobTrace) -> object:
    return job.workflow, *[step.kind for step in job.steps]


def _on_the_pool(step: StepTrace, bases: Mapping[str, str]) -> StepTrace:
    """An adapter counts as its base. A paid model, or one that has gone, is no part of the pool."""
    parts, elsewhere_s = [], 0.0
    for part in step.parts:
        options = {bases[name]: each for name, each in part.options.items() if name in bases}
        outputs = [replace(each, model=bases.get(each.model, "")) for each in part.outputs]
        if not all(output.model in options for output in outputs):
            outputs = []
        if options:
            parts.append(replace(part, options=options, outputs=outputs))
        else:
            # It takes its time, and next to nothing of the pool.
            elsewhere_s = max(elsewhere_s, part.outputs[part.committed].seconds)
            parts.append(PartTrace(dict.fromkeys(bases.values(), _TRIVIAL), [], 0, 1, 0, False))
    return replace(step, parts=parts, pause_s=step.pause_s + elsewhere_s)


def _complete(job: JobTrace, donors: list[JobTrace]) -> None:
    def excess(donor: JobTrace) -> float:
        logs = [
            math.log((own.parts[0].output_tokens + 1) / (other.parts[0].output_tokens + 1))
            for own, other in zip(job.steps, donor.steps, strict=False)
            if own.parts
        ]
        return sum(logs) / max(len(logs), 1)

    def distance(donor: JobTrace) -> float:
        deadlines = [max(each.deadline_s or 1.0, 0.001) for each in (job, donor)]
        return abs(excess(donor)) + abs(math.log(deadlines[0] / deadlines[1]))

    donor = min(donors, key=distance)
    stretch = math.exp(_LASTING_SIZE * excess(donor))
    for place, step in enumerate(job.steps):
        step.parts = step.parts or [
            replace(part, output_tokens=round(stretch * part.output_tokens), outputs=[])
            for part in donor.steps[place % len(donor.steps)].parts
        ]
