"""What a cluster does when it is offered twice what its CPU carries, and afterwards."""

from pathlib import Path

import numpy as np

from keelhaul.sim.load.ledger import Event, Rows
from keelhaul.sim.load.report import summarize
from keelhaul.sim.load.run import LoadRun
from keelhaul_bench.cluster import meter
from keelhaul_bench.cluster.figures import Figures, WrongResult, milliseconds
from keelhaul_bench.cluster.limit import find_limit
from keelhaul_bench.cluster.setup import Setup, System

# As shares of the peak. The calm load runs throughout, and the surge comes on top of it.
_CALM, _SURGE = 0.5, 1.5
_BEFORE_S, _AFTER_S = 5.0, 20.0
_INTERVAL_S = 10.0


def measure_surge(setup: Setup, system: System, folder: Path) -> Figures:
    with setup.staged(system, folder) as stage:
        if not (peak := setup.rate or find_limit(stage, setup, system).get("jobs_a_second")):
            raise WrongResult("It kept up with no load at all.")
        calm_s = _BEFORE_S + setup.measure_s + _AFTER_S
        calm_plan = setup.plan(stage, system, jobs_per_s=_CALM * peak, duration_s=calm_s)
        surge_plan = setup.plan(
            stage, system, jobs_per_s=_SURGE * peak, duration_s=setup.measure_s, seed=-setup.seed
        )
        with LoadRun(calm_plan) as calm:
            calm.wait_until(_BEFORE_S)
            with LoadRun(surge_plan) as surge:
                lead_s, generators = (
                    calm.elapsed_s - surge.elapsed_s,
                    calm.children + surge.children,
                )
                first = meter.read(stage, generators)
                surge.wait_until(setup.measure_s)
                last = meter.read(stage, generators)
                for run in (surge, calm):
                    meter.require_right(stage, run.report())
                calm_rows, surge_rows = calm.rows(), surge.rows()
    calm_rows["due_s"] -= lead_s
    figures = surge_figures(np.concatenate([calm_rows, surge_rows]), peak, setup.measure_s)
    return figures | meter.cores(first, last) | {"largest_node_mib": last.largest_node_mib}


def surge_figures(rows: Rows, peak: float, surge_s: float) -> Figures:
    """The rows are timed from the start of the surge. A job is carried once it has completed."""
    during = summarize(rows, 0, surge_s)
    completed, busy = (rows[rows["event"] == event] for event in (Event.COMPLETED, Event.BUSY))
    intervals = max(2, round(surge_s / _INTERVAL_S))
    ends, _ = np.histogram(completed["due_s"] + completed["after_s"], intervals, (0, surge_s))
    # In the first interval the cluster is still filling.
    carried = ends[1:] * intervals / surge_s
    return {
        "peak_jobs_a_second": peak,
        "jobs_offered_a_second": during.offered / surge_s,
        "jobs_carried_a_second": float(carried.mean()),
        "share_of_peak": float(carried.mean()) / peak,
        "share_of_peak_in_worst_interval": float(carried.min()) / peak,
        "share_busy": during.busy / during.offered,
        "share_unanswered": during.unanswered / during.offered,
        **milliseconds("busy_reply", during.busy_reply_s),
        **milliseconds("acknowledgement", during.acknowledgement_s),
        "refusals_outlast_surge_by_s": float(busy["due_s"].max(initial=surge_s)) - surge_s,
        **milliseconds("generator_lag", during.lag_s),
    }
