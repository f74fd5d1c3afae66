"""The figures of one run."""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from keelhaul_bench.routing.arrivals import Arrival, Fate
from keelhaul_bench.routing.cases import BURSTING_TENANT
from keelhaul_bench.routing.engine import Engine

BUCKET_S = 5
# Jobs are ranked by their length on the first model, and split at these shares.
SIZE_EDGES = (0.0, 0.5, 0.9, 1.0)


class Bucket(msgspec.Struct, array_like=True):
    """The jobs that arrived in one period."""

    offered: int = 0
    admitted: int = 0
    on_time: int = 0
    hits: int = 0


class Summary(msgspec.Struct):
    """Shares are of all jobs offered, but `right`, `right_by_size` and times are of completed."""

    offered: int
    miss: float
    wrong: float
    late: float
    refused: float
    failed: float
    right: float
    mean_s: float
    p99_s: float
    miss_by_size: list[float]
    right_by_size: list[float]
    # Of all tenants but the one that bursts in the `burst` case.
    miss_of_others: float
    attempts_per_step: float
    # By model: the share of committed steps, and of slots in use while measured jobs arrive.
    step_shares: list[float]
    slots_used: list[float]
    most_past_slots: int
    timeline: list[Bucket]
    # The most steps running or waiting for each slot of the last model, sampled every bucket.
    last_model_peak: float = 0.0
    # Of all requests, and of all prompt tokens.
    side_share: float = 0.0
    cached_share: float = 0.0

    def between(self, start_s: float, end_s: float) -> Bucket:
        buckets = self.timeline[round(start_s / BUCKET_S) : round(end_s / BUCKET_S)]
        return Bucket(*map(sum, zip(*map(msgspec.structs.astuple, buckets), strict=True)))

    def miss_between(self, start_s: float, end_s: float) -> float:
        bucket = self.between(start_s, end_s)
        return 1 - bucket.hits / bucket.offered


def run_and_summarise(engine: Engine) -> Summary:
    case, busy, backlogs = engine.case, [], [0.0]

    def note_busy() -> None:
        for server in engine.servers.values():
            server.advance(engine.now)
        busy.append([sum(s.busy_slot_s / s.model.slots for s in t) / len(t) for t in engine.models])

    def note_backlog() -> None:
        last = engine.models[-1]
        steps = sum(len(server.running) + len(server.waiting) for server in last)
        steps += sum(
            load.waiting for r in engine.routers for load in r.model_loads(engine.now)[-1:]
        )
        backlogs.append(_share(steps, sum(s.model.slots for s in last if not s.dead)))

    for at_s in range(0, int(case.measured_s), BUCKET_S):
        engine.at(case.lead_in_s + at_s, note_backlog)
    engine.at(case.lead_in_s, note_busy)
    engine.at(case.lead_in_s + case.measured_s, note_busy)
    engine.run()
    note_busy()

    jobs = [a for a in engine.arrivals.values() if 0 <= a.at_s < case.measured_s]
    fates = Counter(job.fate for job in jobs)
    times = [job.took_s for job in jobs if job.took_s is not None] or [0.0]
    models = Counter(result.model for job in jobs for result in job.task.results)
    steps = sum(len(job.task.results) for job in engine.arrivals.values())
    sizes = _split_by_size(engine, jobs)
    bursting = engine.ground.world.tenants[BURSTING_TENANT].name
    return Summary(
        offered=len(jobs),
        miss=_miss(jobs),
        wrong=_share(fates[Fate.WRONG], len(jobs)),
        late=_share(fates[Fate.LATE], len(jobs)),
        refused=_share(fates[Fate.REFUSED], len(jobs)),
        failed=_share(fates[Fate.FAILED], len(jobs)),
        right=_right(jobs),
        mean_s=round(float(np.mean(times)), 2),
        p99_s=round(float(np.quantile(times, 0.99)), 2),
        miss_by_size=[_miss(group) for group in sizes],
        right_by_size=[_right(group) for group in sizes],
        miss_of_others=_miss([job for job in jobs if job.task.request.tenant != bursting]),
        attempts_per_step=_share(engine.attempts, steps),
        step_shares=[_share(models[t.name], models.total()) for t in engine.ground.world.models],
        slots_used=[_share(b - a, case.measured_s) for a, b in zip(*busy[:2], strict=True)],
        most_past_slots=max(server.most_waiting for server in engine.servers.values()),
        timeline=_timeline(jobs, case.measured_s),
        last_model_peak=max(backlogs),
        side_share=_share(engine.side_requests, engine.attempts),
        cached_share=_share(engine.cached_tokens, engine.prompt_tokens),
    )


def _share(part: float, whole: float) -> float:
    return round(part / whole, 4) if whole else 0.0


def _miss(jobs: Sequence[Arrival]) -> float:
    return _share(sum(job.fate is not Fate.HIT for job in jobs), len(jobs))


def _right(jobs: Sequence[Arrival]) -> float:
    completed = [job.lives > 0 for job in jobs if job.took_s is not None]
    return _share(sum(completed), len(completed))


def _split_by_size(engine: Engine, jobs: list[Arrival]) -> list[list[Arrival]]:
    def size(arrival: Arrival) -> float:
        steps = range(len(arrival.job.request.steps))
        return sum(engine.ground.pairing(arrival.job, step, 0).tokens for step in steps)

    ranked = sorted(jobs, key=size)
    edges = [round(edge * len(jobs)) for edge in SIZE_EDGES]
    return [ranked[edges[n] : edges[n + 1]] for n in range(len(edges) - 1)]


def _timeline(jobs: Sequence[Arrival], measured_s: float) -> list[Bucket]:
    timeline = [Bucket() for _ in range(int(-(-measured_s // BUCKET_S)))]
    for job in jobs:
        bucket = timeline[int(job.at_s // BUCKET_S)]
        bucket.offered += 1
        bucket.admitted += job.fate is not Fate.REFUSED
        bucket.on_time += job.fate in (Fate.HIT, Fate.WRONG)
        bucket.hits += job.fate is Fate.HIT
    return timeline
