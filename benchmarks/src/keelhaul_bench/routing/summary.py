"""The figures of one run."""

import time
from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from keelhaul_bench.routing.arrivals import Arrival, Fate
from keelhaul_bench.routing.engine import Engine


class Summary(msgspec.Struct):
    """Shares are of all jobs offered in the measured period, and times are of those completed."""

    offered: int
    miss: float
    wrong: float
    late: float
    refused: float
    failed: float
    # Of the tenth of jobs that are longest on the first model.
    miss_of_longest: float
    # Of the jobs that came in each third of the period.
    miss_by_third: list[float]
    mean_s: float
    p99_s: float
    on_time_mean_s: float
    attempts_per_step: float
    # By model: the share of committed steps, and of slots in use while measured jobs arrive.
    step_shares: list[float]
    slots_used: list[float]
    most_past_slots: int
    # Of all prompt tokens.
    cached_share: float
    cpu_s: float
    # Only the `agents` rows have the rest.
    miss_by_kind: dict[str, float] = {}
    # Of streamed calls, from the client's first try until a server sent anything.
    first_token_s: float = 0.0
    first_token_p99_s: float = 0.0
    # Of the steps after a job's first: those that ran on another server than the one before.
    moved_share: float = 0.0
    preemptions: int = 0


def run_and_summarise(engine: Engine) -> Summary:
    case, busy, began_s = engine.case, [], time.process_time()

    def note_busy() -> None:
        for server in engine.servers.values():
            server.advance(engine.now)
        busy.append([sum(s.busy_slot_s / s.model.slots for s in t) / len(t) for t in engine.models])

    engine.at(case.lead_in_s, note_busy)
    engine.at(case.lead_in_s + case.measured_s, note_busy)
    engine.run()
    note_busy()

    jobs = sorted(filter(engine.is_measured, engine.arrivals.values()), key=lambda job: job.at_s)
    count, fates = len(jobs), Counter(job.fate for job in jobs)
    times = [job.took_s for job in jobs if job.took_s is not None] or [0.0]
    on_time = [job.took_s or 0.0 for job in jobs if job.fate in (Fate.HIT, Fate.WRONG)] or [0.0]
    models = Counter(result.model for job in jobs for result in job.task.results)
    steps = sum(len(job.task.results) for job in engine.arrivals.values())
    by_length = sorted(jobs, key=lambda each: sum(engine.ground.lengths(each.job, 0)))
    return Summary(
        offered=count,
        miss=miss_rate(jobs),
        wrong=share(fates[Fate.WRONG], count),
        late=share(fates[Fate.LATE], count),
        refused=share(fates[Fate.REFUSED], count),
        failed=share(fates[Fate.FAILED], count),
        miss_of_longest=miss_rate(by_length[count * 9 // 10 :]),
        miss_by_third=[miss_rate(jobs[count * n // 3 : count * (n + 1) // 3]) for n in range(3)],
        mean_s=float(np.mean(times)),
        p99_s=float(np.quantile(times, 0.99)),
        on_time_mean_s=float(np.mean(on_time)),
        attempts_per_step=share(engine.attempts, steps),
        step_shares=[share(models[t.name], models.total()) for t in engine.ground.world.models],
        slots_used=[share(b - a, case.measured_s) for a, b in zip(*busy[:2], strict=True)],
        most_past_slots=max(server.most_waiting for server in engine.servers.values()),
        cached_share=share(engine.cached_tokens, engine.prompt_tokens),
        cpu_s=time.process_time() - began_s,
    )


def miss_rate(jobs: Sequence[Arrival]) -> float:
    return share(sum(job.fate is not Fate.HIT for job in jobs), len(jobs))


def share(part: float, whole: float) -> float:
    return round(part / whole, 4) if whole else 0.0
