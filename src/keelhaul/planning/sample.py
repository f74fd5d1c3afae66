"""Makes the sampled jobs fit to be replayed: whole, and in terms of the pool's present models."""

import math
from collections import defaultdict
from collections.abc import Mapping
from random import Random

from msgspec.structs import replace

from keelhaul.planning.traces import JobTrace, PartTrace, StepTrace, Traffic

# An unfinished job takes its other steps from the most alike of this many that have finished.
_DONORS = 12
# The part of its excess length so far, as a logarithm, that lasts through its other steps.
_LASTING_SIZE = 0.85


def whole_jobs(traffic: Traffic) -> list[JobTrace]:
    """In an overload the long jobs are the unfinished ones, so these must not be left out."""
    bases = {name: model.name for model in traffic.models for name in (model.name, *model.adapters)}
    jobs = [
        replace(job, steps=[_on_present_models(step, bases) for step in job.steps])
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
    return jobs if finished else []


def _shape(job: JobTrace) -> object:
    return job.workflow, *[step.kind for step in job.steps]


def _on_present_models(step: StepTrace, bases: Mapping[str, str]) -> StepTrace:
    """An adapter counts as its base. What ran on a model that has gone counts as yet to run."""
    parts: list[PartTrace] = [
        replace(
            part,
            options={bases[name]: each for name, each in part.options.items() if name in bases},
            outputs=[replace(output, model=bases[output.model]) for output in part.outputs],
        )
        for part in step.parts
        if all(output.model in bases and output.model in part.options for output in part.outputs)
    ]
    return replace(step, parts=parts)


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
