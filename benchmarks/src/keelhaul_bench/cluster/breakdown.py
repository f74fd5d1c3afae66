"""Where the time goes under a steady load: the tables of `--breakdown`."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import astuple, dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Any

import numpy as np
import psutil

from keelhaul.sim.load.ledger import Event, Rows
from keelhaul.sim.servers.record import Exchange, read_records
from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster import meter
from keelhaul_bench.cluster.figures import WrongResult
from keelhaul_bench.cluster.phases import PHASES, WHOLE_ANSWERS, Timeline, split
from keelhaul_bench.cluster.process_time import ProcessTime, watch_nodes
from keelhaul_bench.cluster.setup import Setup, System
from keelhaul_bench.cluster.steady import MOST_CLOCK_STEP_S, SteadyRun, run_steady
from keelhaul_bench.cluster.steps import SeenSteps


@dataclass
class _Machines:
    """What is watched while the measured span lasts."""

    processes: list[ProcessTime] = field(default_factory=list)
    slots_used: dict[str, float] = field(default_factory=dict)
    withheld_cores: float = 0.0

    def watch(self, stage: Stage, seconds: float) -> None:
        began = time.monotonic()
        slot_s, stolen_s = stage.slot_seconds(), psutil.cpu_times().steal
        self.processes = watch_nodes(stage, seconds)
        took_s = time.monotonic() - began
        self.withheld_cores = (psutil.cpu_times().steal - stolen_s) / took_s
        for model, used_s in stage.slot_seconds().items():
            self.slots_used[model] = (used_s - slot_s[model]) / took_s


def measure_breakdown(setup: Setup, system: System, folder: Path) -> str:
    machines = _Machines()
    run = run_steady(setup, system, folder, machines.watch)
    requests = list(read_records(folder / "records"))
    rows = run.rows[run.rows["due_s"] >= setup.warmup_s]
    jobs = _timelines(requests, rows, run.began_at)
    if not jobs:
        raise WrongResult("No chained job of the measured span ended.")
    tables = (
        _totals(run, SeenSteps(requests), machines),
        _phases(jobs, rows),
        _processes(machines.processes),
        _slowest(sorted(jobs.values(), key=lambda job: job.whole_s)),
        _models([request for job in jobs.values() for request in job.requests], machines),
    )
    return "\n\n".join("\n".join(lines) for lines in tables)


def _timelines(requests: list[Exchange], rows: Rows, began_at: float) -> dict[int, Timeline]:
    by_job = defaultdict(list)
    for request in requests:
        by_job[int(request.job, 16)].append(request)
    return {
        job: split(by_job[job], began_at + due_s, began_at + due_s + after_s)
        for job, due_s, after_s in _chains(rows, Event.NOTIFIED, "job", "due_s", "after_s")
        if job in by_job
    }


def _totals(run: SteadyRun, seen: SeenSteps, machines: _Machines) -> Iterator[str]:
    first, last, warm = run.first, run.last, run.report.warm
    steps, cores = max(1, seen.finished_between(first.at, last.at)), meter.cores(first, last)
    if abs(run.clock_step_s) > MOST_CLOCK_STEP_S:
        yield f"The wall clock was stepped by {run.clock_step_s:.3f} s. Do not trust the phases."
    elections = "unknown" if run.elections is None else round(run.elections)
    yield (
        f"{warm.offered} jobs: {warm.busy} refused, {warm.failed} failed, {warm.unfinished}"
        f" unfinished, {warm.miss_rate or 0:.1%} missed; elections {elections}"
    )
    yield (
        f"{steps / (last.at - first.at):.0f} steps/s,"
        f" CPU {1000 * (last.cpu_s - first.cpu_s) / steps:.2f} ms a step; cores: nodes"
        f" {cores['cores']:.1f}, servers {cores['servers_cores']:.1f}, clients"
        f" {cores['generator_cores']:.1f}, withheld {machines.withheld_cores:.2f}"
    )


def _phases(jobs: dict[int, Timeline], rows: Rows) -> Iterator[str]:
    """Over machines, each node or server stands for the mean of the times that passed on it."""
    steps = [step for job in jobs.values() for step in job.steps]
    acknowledgements = _chains(rows, Event.ACKNOWLEDGED, "node", "after_s")

    def by_node(event: Event, phase: str) -> list[tuple[object, float]]:
        nodes = _chains(rows, event, "node", "job")
        return [(node, jobs[job].seconds[phase]) for node, job in nodes if job in jobs]

    by_machine: dict[str, list[tuple[object, float]]] = {
        "to first request": by_node(Event.ACKNOWLEDGED, "to first request"),
        "first attempts": [(step[0].server, _took_s(step[0])) for step in steps],
        "second attempts": [(each.server, _took_s(each)) for step in steps for each in step[1:]],
        "between steps": [
            (step[0].server, gap_s)
            for job in jobs.values()
            for step, gap_s in zip(job.steps[1:], job.gaps_s[1:], strict=True)
        ],
        "notice": by_node(Event.NOTIFIED, "notice"),
    }
    # An unfinished job counts with its age, or leaving it out would shorten the tail.
    ages_s = [age_s for (age_s,) in _chains(rows, Event.UNFINISHED, "after_s")]
    yield _row("s", "jobs p50 p90 p99 last", "machines p50 p90 p99 last")
    times = [after_s for _, after_s in acknowledgements]
    yield _row("acknowledgement", _tail(times), _tail(_means(acknowledgements).values()))
    for phase in PHASES:
        times = [job.seconds[phase] for job in jobs.values()]
        yield _row(phase, _tail(times), _tail(_means(by_machine[phase]).values()))
    yield _row("whole", _tail([job.whole_s for job in jobs.values()] + ages_s), "")
    yield _row("limit", _tail(job.least_s for job in jobs.values()), "")
    yield _row("chat's first text", _tail(rows[rows["event"] == Event.STREAMED]["after_s"]), "")


def _processes(processes: list[ProcessTime]) -> Iterator[str]:
    yield _row("%", "user kernel core-wait disk idle", "CPU p50 p90 p99 last")
    for role, count in sorted(Counter(process.role for process in processes).items()):
        alike = [process for process in processes if process.role == role]
        shares = 100 * np.mean([astuple(process)[1:] for process in alike], axis=0)
        cpu = _tail(100 * (process.computing + process.kernel) for process in alike)
        yield _row(f"{count} {role}", " ".join(f"{share:.1f}" for share in shares), cpu)


def _slowest(jobs: list[Timeline]) -> Iterator[str]:
    """The jobs come quickest first."""
    cut = len(jobs) * 99 // 100
    pace = _paces([request for job in jobs[:cut] for request in job.requests])

    def of_requests(read: Callable[[Exchange], float]) -> Callable[[Timeline], float]:
        return lambda job: fmean(map(read, job.requests))

    measures: dict[str, Callable[[Timeline], float]] = {
        "whole": lambda job: job.whole_s,
        "limit": lambda job: job.least_s,
        **{phase: _seconds_in(phase) for phase in PHASES},
        "awaiting a second": lambda job: job.unserved_s,
        "steps": lambda job: len(job.steps),
        "requests": lambda job: len(job.requests),
        "s a request": of_requests(_took_s),
        "servers' slowness": of_requests(lambda request: pace.get(request.server, 1.0)),
        "share cut off": of_requests(lambda request: request.outcome not in WHOLE_ANSWERS),
    }
    yield _row("mean", "all", "slowest 1%")
    for name, read in measures.items():
        yield _row(name, *(_number(fmean(map(read, some))) for some in (jobs, jobs[cut:])))


def _models(requests: list[Exchange], machines: _Machines) -> Iterator[str]:
    yield _row("model", "slots used", "requests", "s a request, servers p50 p90 p99 last")
    for model, used in machines.slots_used.items():
        times = [(each.server, _took_s(each)) for each in requests if each.model == model]
        yield _row(model, f"{used:.0%}", str(len(times)), _tail(_means(times).values()))


def _paces(requests: list[Exchange]) -> dict[object, float]:
    """How long each server's requests took, against those of all the servers of its model."""
    usual_s = _means((request.model, _took_s(request)) for request in requests)
    return _means((each.server, _took_s(each) / usual_s[each.model]) for each in requests)


def _seconds_in(phase: str) -> Callable[[Timeline], float]:
    return lambda job: job.seconds[phase]


def _chains(rows: Rows, event: Event, *columns: str) -> list[tuple[Any, ...]]:
    """Live chats are left out, since their acknowledgement waits for their text."""
    chosen: list[tuple[Any, ...]] = rows[(rows["event"] == event) & ~rows["live"]][
        list(columns)
    ].tolist()
    return chosen


def _took_s(request: Exchange) -> float:
    return request.ended - request.started


def _means(pairs: Iterable[Sequence[Any]]) -> dict[object, float]:
    groups = defaultdict(list)
    for key, value in pairs:
        groups[key].append(value)
    return {key: fmean(values) for key, values in groups.items()}


def _tail(values: Iterable[float]) -> str:
    listed = list(values)
    return " ".join(map(_number, np.percentile(listed, (50, 90, 99, 100)))) if listed else "-"


def _number(value: float) -> str:
    return f"{value:.3f}" if abs(value) < 1 else f"{value:.3g}"


def _row(*cells: str) -> str:
    return " | ".join(cell for cell in cells if cell)
