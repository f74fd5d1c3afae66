"""The highest rate that a cluster keeps up with, on a pool too fast to be the limit."""

import math
import time
from pathlib import Path

from keelhaul.bench.cluster import meter
from keelhaul.bench.cluster.setup import Figures, Setup, System, p99_ms
from keelhaul.sim.load.report import Summary
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.stage import Stage

_PRECISION = 1.12
_LOWEST_JOBS_PER_S = 1.0
_TRIAL_S, _DRAIN_S, _RECOVERY_S = 10.0, 4.0, 30.0
_MOST_ACKNOWLEDGEMENT_S = 0.25


def measure_limit(setup: Setup, system: System, folder: Path) -> Figures:
    """Doubles the rate until the cluster falls behind, then narrows in."""
    held, failed = 0.0, math.inf
    best: Figures = {}
    beyond: Figures = {}
    with setup.staged(system, folder) as stage:
        rate = stage.pool.spec.jobs_per_s(setup.load)
        while failed > max(held * _PRECISION, _LOWEST_JOBS_PER_S):
            summary, figures = _trial(stage, system, rate, seed=setup.seed + round(rate))
            if keeps_up(summary):
                held, best = rate, figures
            else:
                failed, beyond = rate, figures
                _await_quiet(stage)
            rate = rate * 2 if failed == math.inf else math.sqrt(held * failed) or rate / 2
    return best | {f"beyond_{name}": value for name, value in beyond.items()}


def keeps_up(summary: Summary) -> bool:
    """Long jobs outlast a trial on any cluster, so it is acknowledgements that tell."""
    return (
        summary.acknowledged >= 0.99 * summary.offered
        and summary.completed >= 0.7 * summary.offered
        and summary.acknowledgement_s is not None
        and summary.acknowledgement_s.p99 <= _MOST_ACKNOWLEDGEMENT_S
    )


def _trial(stage: Stage, system: System, rate: float, seed: int) -> tuple[Summary, Figures]:
    plan = stage.plan(
        jobs_per_s=rate,
        duration_s=_TRIAL_S,
        warmup_s=_TRIAL_S / 2,
        drain_s=_DRAIN_S,
        seed=seed,
        sticky=system.peer_processes is not None,
    )
    with LoadRun(plan) as run:
        run.wait_until(plan.warmup_s)
        first = meter.read(stage, run.children)
        run.wait_until(_TRIAL_S)
        last = meter.read(stage, run.children)
        report = run.report()
    meter.require_right(stage, report)
    warm, seconds = report.warm, last.at - first.at
    return warm, {
        "jobs_a_second": rate,
        "cores": (last.cpu_s - first.cpu_s) / seconds,
        "servers_cores": (last.servers_cpu_s - first.servers_cpu_s) / seconds,
        "generator_cores": (last.generator_cpu_s - first.generator_cpu_s) / seconds,
        "share_busy": warm.busy / max(1, warm.offered),
        "share_completed": warm.completed / max(1, warm.offered),
        "acknowledgement_p99_ms": p99_ms(warm.acknowledgement_s),
        "generator_lag_p99_ms": p99_ms(warm.lag_s),
    }


def _await_quiet(stage: Stage) -> None:
    deadline = time.monotonic() + _RECOVERY_S
    while time.monotonic() < deadline:
        if sum(each.open_streams for each in stage.pool.control.counters().values()) < 10:
            return
        time.sleep(0.5)
