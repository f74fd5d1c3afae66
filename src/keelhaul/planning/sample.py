"""Makes the sampled jobs fit to be replayed: whole, and in terms of the pool's present models."""

import heapq
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from random import Random
from statistics import fmean
from typing import NamedTuple

from msgspec.structs import replace

from keelhaul.planning.traces import JobTrace, OptionTrace, Outcome, PartTrace, StepTrace, Traffic

# A step that has yet to run is drawn from the few most alike of this many that have.
_CANDIDATES, _NEAREST = 60, 8
# The variance of log lengths between a job's steps, over that between jobs.
_STEP_VARIANCE = 0.2
# A job with no label is taken to be like this many labelled ones that are nearest in length.
_NEAREST_LABELS = 30
_TRIVIAL = OptionTrace(0.95, 1, 0.0)


class _Donor(NamedTuple):
    # Of its job: the mean log length of the steps before it, and the logarithm of the deadline.
    size: float
    patience: float
    parts: list[PartTrace]


def whole_jobs(traffic: Traffic) -> list[JobTrace]:
    """The unfinished jobs are the long ones, so they must not be left out."""
    bases = {name: model.name for model in traffic.models for name in (model.name, *model.adapters)}
    jobs = [
        replace(
            job,
            steps=[_on_the_pool(step, bases) for step in job.steps],
            outcome=outcome_of(job, traffic.sampled_at),
        )
        for job in traffic.jobs
        if job.steps and job.outcome != "failed"
    ]
    donors, rng = defaultdict[object, list[_Donor]](list), Random(0)
    for job in jobs:
        for _, step, keys, own in _steps_in_turn(job):
            for key in keys if step.parts else ():
                donors[key].append(own)
    if not any(part.outputs for donor in donors[None] for part in donor.parts):
        return []
    unfinished = [job for job in jobs if not all(step.parts for step in job.steps)]
    slots = sum(model.slots * model.mean_servers for model in traffic.models)
    for job in unfinished:
        is_running = rng.random() * len(unfinished) * traffic.accepted < slots * len(traffic.jobs)
        for place, step, keys, own in _steps_in_turn(job):
            if not step.parts:
                key = next(key for key in keys if donors[key])
                lasting = place / (place + _STEP_VARIANCE) if key else 0.0
                step.parts = _drawn(own, donors[key], lasting, rng, is_running=is_running)
                is_running = False
    return jobs


def outcome_of(job: JobTrace, sampled_at: float) -> Outcome:
    """An open job with no step to run is waiting for its client, which does not make it late."""
    is_busy = job.outcome == "running" and not all(step.parts for step in job.steps)
    return "late" if is_busy and job.due_at <= sampled_at else job.outcome


def wrong_share(jobs: Sequence[JobTrace]) -> float:
    """Of the whole jobs that are, or may be, on time. It is 0 if none has a label.

    Those with no label yet are the longer ones, which are often the harder.
    """
    timely = sorted((job for job in jobs if job.outcome != "late"), key=tokens_of)
    wrongs = [not job.correct for job in timely if job.correct is not None]
    if not wrongs:
        return 0.0
    total, passed = float(sum(wrongs)), 0
    for job in timely:
        passed += job.correct is not None
        if job.correct is None:
            first = max(min(passed - _NEAREST_LABELS // 2, len(wrongs) - _NEAREST_LABELS), 0)
            total += fmean(wrongs[first : first + _NEAREST_LABELS])
    return total / len(timely)


def tokens_of(job: JobTrace) -> int:
    return sum(part.output_tokens for step in job.steps for part in step.parts)


def _steps_in_turn(job: JobTrace) -> Iterator[tuple[int, StepTrace, list[object], _Donor]]:
    """With each come the classes that it is in, narrowest first."""
    logs, patience = list[float](), math.log(max(job.deadline_s or 1.0, 0.001))
    for place, step in enumerate(job.steps):
        keys: list[object] = [(job.workflow, place, step.kind), (place > 0, step.kind), None]
        yield place, step, keys, _Donor(fmean(logs or [0.0]), patience, step.parts)
        logs += [math.log(part.output_tokens + 1) for part in step.parts[:1]]


def _drawn(
    own: _Donor, donors: list[_Donor], lasting: float, rng: Random, *, is_running: bool
) -> list[PartTrace]:
    """`lasting` is the part of a difference in size that holds for the next step too."""
    nearest = heapq.nsmallest(
        _NEAREST,
        rng.choices(donors, k=_CANDIDATES),
        key=lambda donor: abs(donor.size - own.size) + abs(donor.patience - own.patience),
    )
    stretches = {id(each): math.exp(lasting * (own.size - each.size)) for each in nearest}
    # The longer a step, the likelier it is to be caught running.
    weights = [(stretches[id(d)] * d.parts[0].output_tokens) * is_running + 1 for d in nearest]
    (donor,) = rng.choices(nearest, weights)
    return [
        replace(part, output_tokens=round(stretches[id(donor)] * part.output_tokens), outputs=[])
        for part in donor.parts
    ]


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
