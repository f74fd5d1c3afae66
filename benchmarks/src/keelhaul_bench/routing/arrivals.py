"""The open-loop schedule of one run, and what became of each job in it."""

import enum
from dataclasses import dataclass, field
from itertools import accumulate, takewhile

import msgspec

from keelhaul.jobs.result import SKIPPED
from keelhaul.routing.interface import Task
from keelhaul.sim.world import Job, Tenant
from keelhaul.sim.world.skipping import with_skips
from keelhaul.sim.world.truth import Outcome
from keelhaul_bench.routing.cases import BURSTING_TENANT, Case
from keelhaul_bench.routing.ground import Ground

_STREAMS_PER_SEED = 16


class Fate(enum.Enum):
    HIT = "hit"
    WRONG = "wrong"  # but on time
    LATE = "late"  # whether right or wrong
    REFUSED = "refused"
    FAILED = "failed"


@dataclass(slots=True, eq=False)
class Arrival:
    job: Job
    task: Task
    # Seconds from the start of the measured period.
    at_s: float
    # The job's lives at its start, and after each committed step.
    history: list[int]
    cell: int = 0
    # The step and model of each request, and the step of each that is open.
    tried: list[tuple[int, int]] = field(default_factory=list)
    open_steps: list[int] = field(default_factory=list)
    # What each output for the current step stands for.
    drafts: dict[str, Outcome] = field(default_factory=dict)
    # The model that gave the latest of them.
    author: int = 0
    fate: Fate | None = None
    took_s: float | None = None

    @property
    def lives(self) -> int:
        return self.history[-1]

    def prompt(self, step: int) -> str:
        request, results = self.task.request, self.task.results[:step]
        outputs = [result.output for result in results if result.finish_reason != SKIPPED]
        return "\n\n".join([request.input, *outputs, request.steps[step].instruction])


def schedule(ground: Ground, case: Case, capacity_per_s: float, seed: int) -> list[Arrival]:
    """Each part has its own stream, so cases of equal load measure the very same ordinary jobs."""
    parts: list[tuple[float, float, float, Tenant | None]] = [
        (-case.lead_in_s, 0, case.load, None),
        (0, case.measured_s + case.lead_out_s, case.load, None),
    ]
    for surge in case.surges:
        tenant = ground.world.tenants[BURSTING_TENANT] if surge.one_tenant else None
        parts.append((surge.start_s, surge.end_s, surge.extra_load, tenant))
    arrivals: list[Arrival] = []
    for index, (start_s, end_s, load, tenant) in enumerate(parts):
        stream = seed * _STREAMS_PER_SEED + index
        jobs = ground.jobs(stream)
        rate = load * capacity_per_s
        for due in takewhile(
            float((end_s - start_s) * rate).__gt__, accumulate(ground.gaps(stream, case.burstiness))
        ):
            at_s = start_s + due / rate
            stretch = case.stretch if at_s >= case.trouble_at_s else 1.0
            job = jobs.next_job(tenant=tenant, stretch=stretch)
            if case.prefer != job.request.prefer:
                job.request = msgspec.structs.replace(job.request, prefer=case.prefer)
            if case.skips:
                job.request = with_skips(job.request)
            task = Task(f"job_{len(arrivals)}", job.request, accepted_at=at_s + case.lead_in_s)
            arrivals.append(Arrival(job, task, at_s, [ground.world.lives]))
    return arrivals
