"""The sampled jobs as a router can run them, and when they arrive in a replay."""

import math
from bisect import bisect
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from random import Random
from statistics import fmean

from msgspec.structs import replace

from keelhaul.jobs.request import ForEach, JobRequest, StepRequest
from keelhaul.planning.rightness import Rightness, parts_of, size_of
from keelhaul.planning.sample import tokens_of
from keelhaul.planning.speeds import fit_speed
from keelhaul.planning.traces import JobTrace, Traffic

_LONGEST_S = 300.0
_GOLDEN_RATIO = (math.sqrt(5) + 1) / 2
# A job's copies are spread over the time of this many jobs: not all at once, but in their burst.
_JITTER_JOBS = 30
_NEIGHBOURS = 20


@dataclass(slots=True, eq=False)
class Template:
    trace: JobTrace
    request: JobRequest
    # By step, part and model.
    margins: list[list[dict[str, float]]]
    # How many offered jobs it stands for.
    weight: float = 1.0


class Workload:
    def __init__(self, traffic: Traffic, jobs: Sequence[JobTrace]) -> None:
        self.models, self.sampled_at = traffic.models, traffic.sampled_at
        # Longer traffic is played in this time, and thinned out to keep its rate.
        self.seconds = min(traffic.seconds, _LONGEST_S)
        self._traffic = replace(traffic, jobs=[])
        self._accepted_weight = traffic.accepted / len(traffic.jobs)
        steps = [step for job in jobs for step in job.steps]
        parts = [part for step in steps for part in step.parts]
        parts_per_s = self._accepted_weight * len(parts) / traffic.seconds
        self.speeds = {m.name: fit_speed(m, parts, parts_per_s) for m in traffic.models}
        self.rightness = Rightness(jobs, [model.name for model in traffic.models])
        self.offered_models = {model for part in parts for model in part.options}
        self.compared_kinds = {s.kind for s in steps if any(p.has_agreement for p in s.parts)}
        outputs = [(s.kind, output) for s in steps for part in s.parts for output in part.outputs]
        scored = [(kind, output.model) for kind, output in outputs if output.score is not None]
        self.scored_kinds = {kind for kind, _ in scored}
        self.unscored_models = {o.model for _, o in outputs} - {model for _, model in scored}
        self.step_s = max(fmean([output.seconds for _, output in outputs]), 0.001)
        self.job_s = (self.step_s * len(steps) + sum(step.pause_s for step in steps)) / len(jobs)
        self.templates = [*map(self._template, sorted(jobs, key=lambda job: job.created_at))]
        self.deadline_s = fmean([each.request.time_limits_s[1] for each in self.templates])
        self.weigh(Counter(), 0.0)

    def parts_per_s(self) -> float:
        parts = sum(each.weight * len(parts_of(each.trace)) for each in self.templates)
        return parts / self._traffic.seconds

    def arrivals(self, load: float, end_s: float) -> Iterator[tuple[float, Template, int]]:
        """Times, jobs and seeds, with the traffic repeated until then.

        A job's nth copy has the same luck in every replay, so their differences are not chance.
        """
        rng, uses = Random(0), [0] * len(self.templates)
        # A share of the jobs must hold its share of the long ones, so they are dealt out by size.
        owed = [0.0] * len(uses)
        tokens = [tokens_of(each.trace) for each in self.templates]
        for rank, number in enumerate(sorted(range(len(uses)), key=tokens.__getitem__)):
            owed[number] = rank * _GOLDEN_RATIO % 1
        brevity = self.seconds / self._traffic.seconds
        jitter_s = _JITTER_JOBS * self.seconds / len(uses)
        for repeat in range(math.ceil(end_s / self.seconds)):
            for number, template in enumerate(self.templates):
                owed[number] += load * brevity * template.weight
                while uses[number] + 1 <= owed[number]:
                    uses[number] += 1
                    at_s = brevity * (template.trace.created_at - self._traffic.began_at)
                    at_s = (at_s + rng.uniform(0, jitter_s)) % self.seconds + repeat * self.seconds
                    if at_s < end_s:
                        yield at_s, template, uses[number] * len(uses) + number

    def weigh(self, likely_refused: Counter[int], share: float) -> None:
        """Nothing is kept of a refused job, so accepted ones stand for it.

        The templates with these numbers stand for this share, and those of its time for the rest.
        """
        refused, began_at = self._traffic.refused, self._traffic.began_at
        per_refusal = share * sum(refused) / max(likely_refused.total(), 1)
        for number, template in enumerate(self.templates):
            template.weight = self._accepted_weight + per_refusal * likely_refused[number]
        times = [(t.trace.created_at - began_at) / self._traffic.seconds for t in self.templates]
        for number, count in enumerate(refused):
            first, last = (bisect(times, edge / len(refused)) for edge in (number, number + 1))
            nearest = self.templates[max(first - _NEIGHBOURS, 0) : last + _NEIGHBOURS]
            for template in nearest:
                template.weight += (1 - share) * count / len(nearest)

    def _template(self, job: JobTrace) -> Template:
        is_chain = all(step.needs == [n - 1][:n] for n, step in enumerate(job.steps))
        usual = {model.name for model in self.models if not model.listed_only}
        steps, margins, size = [], [], size_of(job)
        for place, step in enumerate(job.steps):
            by_part = [self.rightness.margins(part, size) for part in step.parts]
            # A step's items share one list of models here, though they may have differed.
            either = {model: margin for each in by_part for model, margin in each.items()}
            margins.append([either | each for each in by_part])
            items = tuple(range(len(step.parts)))
            steps.append(
                StepRequest(
                    kind=step.kind,
                    name=f"step{place}",
                    needs=None if is_chain else tuple(f"step{need}" for need in step.needs),
                    for_each=ForEach(items) if len(items) > 1 else None,
                    models=None if either.keys() == usual else tuple(either),
                )
            )
        request = JobRequest(
            *(self._hints(job), tuple(steps), job.workflow, job.tenant),
            *(job.deadline_s, job.timeout_s),
            prefer=job.prefer,
            live=job.live,
        )
        return Template(job, request, margins)

    def _hints(self, job: JobTrace) -> str:
        """Words that stand for the job's text: they tell what the router made of that."""
        first = job.steps[0].parts[0]
        size = math.log(1 + min(option.tokens for option in first.options.values()))
        values = {"size": size, "ease": 2 * self.rightness.ease(first)}
        return " ".join(
            f"{name}{shift}x{int(100 + value + shift / 8)}"
            for name, value in values.items()
            for shift in range(8)
        )
