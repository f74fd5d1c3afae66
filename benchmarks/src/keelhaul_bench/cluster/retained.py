"""Memory, restart and old reads as ended jobs pile up."""

import itertools
import statistics
import time
from pathlib import Path

import msgspec

from keelhaul.jobs.request import JobRequest
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.run import run_load
from keelhaul.sim.load.verdict import decode_job, grade_job
from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster import meter
from keelhaul_bench.cluster.figures import Figures, WrongResult
from keelhaul_bench.cluster.setup import Setup, System

_OLD_JOBS = 50
_FIRST_READING = 100_000
_ROUND_S = 60.0


def measure_retained(setup: Setup, system: System, folder: Path) -> Figures:
    figures: Figures = {}
    with setup.staged(system, folder) as stage:
        requests = itertools.islice(stage.plan(duration_s=0, seed=0).requests(0), _OLD_JOBS)
        old = [(request, _submit(stage.cluster.urls[0], request)) for request in requests]
        kept = 0
        for name, goal in (
            ("early", min(_FIRST_READING, setup.retained // 2)),
            ("late", setup.retained),
        ):
            kept = _fill(stage, setup, kept, goal)
            figures[f"{name}_jobs_retained"] = kept
            figures[f"{name}_largest_node_mib"] = meter.read(stage).largest_node_mib
        return figures | _restart_and_read(stage, old)


def _restart_and_read(stage: Stage, old: list[tuple[JobRequest, str]]) -> Figures:
    cluster, world = stage.cluster, stage.pool.spec.world()
    victim = cluster.names[-1]
    cluster.kill(victim)
    started = time.perf_counter()
    cluster.start(victim)
    cluster.wait_ready(victim, timeout_s=300)
    restart_s = time.perf_counter() - started
    reads_ms = []
    for request, job_id in old:
        started = time.perf_counter()
        status, body = fetch(f"{cluster.url(victim)}/v1/jobs/{job_id}")
        reads_ms.append(1000 * (time.perf_counter() - started))
        if status != 200 or grade_job(world, request, decode_job(body)).violation:
            raise WrongResult(f"After the restart, {job_id} read as {status} {body[:200]!r}")
    return {
        "restart_s": restart_s,
        "old_read_p50_ms": statistics.median(reads_ms),
        "old_read_max_ms": max(reads_ms),
    }


def _submit(url: str, request: JobRequest) -> str:
    # With no deadline, since these arrive all at once at a cluster that has learned nothing yet.
    body = msgspec.json.encode(msgspec.structs.replace(request, deadline_s=None))
    status, reply = fetch(f"{url}/v1/jobs", body)
    if status != 202:
        raise WrongResult(f"An idle cluster answered {status} {reply[:200]!r}")
    return decode_job(reply).id


def _fill(stage: Stage, setup: Setup, kept: int, goal: int) -> int:
    rate = stage.pool.spec.jobs_per_s(setup.load)
    while kept < goal:
        duration_s = min(_ROUND_S, 1 + (goal - kept) / rate)
        report = run_load(
            stage.plan(jobs_per_s=rate, duration_s=duration_s, seed=setup.seed + kept, **setup.jobs)
        )
        meter.require_right(stage, report)
        kept += report.total.completed + report.total.failed
    return kept
