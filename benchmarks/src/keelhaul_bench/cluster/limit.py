"""The highest rate that a cluster keeps up with, on a pool too fast to be the limit."""

import math
import time
from pathlib import Path

from keelhaul.sim.load.report import Summary
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster import meter
from keelhaul_bench.cluster.figures import Figures, milliseconds, prefixed
from keelhaul_bench.cluster.setup import Setup, System

_PRECISION = 1.12
_LOWEST_JOBS_PER_S = 1.0
_TRIAL_S, _DRAIN_S, _RECOVERY_S = 10.0, 4.0, 30.0
_LEAST_ACKNOWLEDGED, _LEAST_COMPLETED = 0.99, 0.7
_MOST_ACKNOWLEDGEMENT_S = 0.25
_QUIET_STREAMS = 10


def measure_limit(setup: Setup, system: System, folder: Path) -> Figures:
    with setup.staged(system, folder) as stage:
        return find_limit(stage, setup, system)


def find_limit(stage: Stage, setup: Setup, system: System) -> Figures:
    held, failed = 0.0, math.inf
    best: Figures = {}
    beyond: Figures = {}
    rate: float | None = setup.jobs_per_s(stage)
    while rate:
        summary, figures = _trial(stage, setup, system, rate)
        if _keeps_up(summary):
            held, best = rate, figures
        else:
            failed, beyond = rate, figures
            _await_quiet(stage)
        rate = next_rate(held, failed)
    return best | prefixed("beyond", beyond)


def next_rate(held: float, failed: float) -> float | None:
    """Doubles or halves until one rate has held and one has failed, then narrows in."""
    if failed <= max(held * _PRECISION, _LOWEST_JOBS_PER_S):
        return None
    if failed == math.inf:
        return 2 * held
    return math.sqrt(held * failed) if held else failed / 2


def _keeps_up(summary: Summary) -> bool:
    """Long jobs outlast a trial on any cluster, so it is acknowledgements that tell."""
    return (
        summary.acknowledged >= _LEAST_ACKNOWLEDGED * summary.offered
        and summary.completed >= _LEAST_COMPLETED * summary.offered
        and summary.acknowledgement_s is not None
        and summary.acknowledgement_s.p99 <= _MOST_ACKNOWLEDGEMENT_S
    )


def _trial(stage: Stage, setup: Setup, system: System, rate: float) -> tuple[Summary, Figures]:
    plan = setup.plan(
        stage,
        system,
        jobs_per_s=rate,
        duration_s=_TRIAL_S,
        warmup_s=_TRIAL_S / 2,
        drain_s=_DRAIN_S,
        seed=setup.seed + round(rate),
    )
    with LoadRun(plan) as run:
        run.wait_until(plan.warmup_s)
        first = meter.read(stage, run.children)
        run.wait_until(_TRIAL_S)
        last = meter.read(stage, run.children)
        report = run.report()
    meter.require_right(stage, report)
    warm = report.warm
    return warm, {
        "jobs_a_second": rate,
        **meter.cores(first, last),
        "share_busy": warm.busy / max(1, warm.offered),
        "share_completed": warm.completed / max(1, warm.offered),
        **milliseconds("acknowledgement", warm.acknowledgement_s),
        **milliseconds("generator_lag", warm.lag_s),
    }


def _await_quiet(stage: Stage) -> None:
    deadline = time.monotonic() + _RECOVERY_S
    while time.monotonic() < deadline:
        servers = stage.pool.control.counters().values()
        if sum(server.open_streams for server in servers) < _QUIET_STREAMS:
            return
        time.sleep(0.5)
