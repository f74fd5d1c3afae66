"""Cost and latency under a steady load, or none."""

import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

from keelhaul.sim.load.ledger import Event, Rows
from keelhaul.sim.load.report import Report, Summary, spread
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.servers.record import read_records
from keelhaul.sim.servers.spec import USUAL_LOAD
from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster import clients, meter
from keelhaul_bench.cluster.figures import Figures, WrongResult, milliseconds, prefixed
from keelhaul_bench.cluster.meter import Reading
from keelhaul_bench.cluster.setup import Setup, System
from keelhaul_bench.cluster.steps import SeenSteps, with_free_slot

_SETTLE_S = 10.0
# The last reading comes this long before the offers stop, so that it sees the full load.
_MARGIN_S = 0.5
_MOST_UNFINISHED = 0.002
_LOOSE_ENDS = "unanswered", "unfinished"
MOST_CLOCK_STEP_S = 0.005


@dataclass(frozen=True)
class SteadyRun:
    plan: LoadPlan
    # The Unix time at which the load began, and how far the wall clock was stepped after that.
    began_at: float
    clock_step_s: float
    # These three are from the start and the end of the measured span.
    first: Reading
    last: Reading
    midway: Summary
    report: Report
    rows: Rows
    elections: float | None
    disk_bytes: int


def run_steady(
    setup: Setup,
    system: System,
    folder: Path,
    watch: Callable[[Stage, float], None] | None = None,
) -> SteadyRun:
    """`watch` is called as the measured span begins, with the seconds that it may take."""
    with setup.staged(system, folder, record=True) as stage:
        plan = setup.plan(
            stage,
            system,
            jobs_per_s=setup.jobs_per_s(stage),
            duration_s=setup.warmup_s + setup.measure_s + _MARGIN_S,
            warmup_s=setup.warmup_s,
        )
        with LoadRun(plan) as run:
            began_at = time.time() - run.elapsed_s
            run.wait_until(setup.warmup_s / 2)
            elections_before = meter.elections(stage)
            run.wait_until(setup.warmup_s)
            for name in stage.cluster.names[: setup.killed]:
                stage.cluster.children.pop(name).kill()
            first = meter.read(stage, run.children)
            if watch is not None:
                watch(stage, setup.warmup_s + setup.measure_s - run.elapsed_s)
            run.wait_until(setup.warmup_s + setup.measure_s)
            last, midway = meter.read(stage, run.children), run.so_far()
            report, rows = run.report(), run.rows()
            clock_step_s = time.time() - run.elapsed_s - began_at
        meter.require_right(stage, report)
        elections, disk_bytes = meter.elections(stage), meter.disk_bytes(stage)
    if elections is None or elections_before is None or setup.killed:
        elections = None
    else:
        elections -= elections_before
    return SteadyRun(
        plan, began_at, clock_step_s, first, last, midway, report, rows, elections, disk_bytes
    )


def measure_steady(setup: Setup, system: System, folder: Path) -> Figures:
    run = run_steady(setup, system, folder)
    plan, report, rows = run.plan, run.report, run.rows
    began_at, first, last = run.began_at, run.first, run.last
    seen = SeenSteps(read_records(folder / "records"))
    last_token_s = {
        job: at - began_at
        for job, at in seen.last_token_by_job().items()
        if first.at <= at < last.at
    }
    first_token_s = {
        job: at - began_at for job, at in seen.first_token.items() if first.at <= at < last.at
    }
    figures: Figures = {
        "jobs_offered_a_second": plan.jobs_per_s,
        **_cost(seen, first, last),
        **milliseconds("acknowledgement", report.warm.acknowledgement_s),
        **_gaps(seen, rows, first.at, last.at),
        **across_clocks(
            clients.notices(rows, last_token_s) | clients.live_chats(rows, first_token_s),
            run.clock_step_s,
        ),
        **milliseconds("busy_reply", report.warm.busy_reply_s),
        "clients_waiting": run.midway.acknowledged * plan.waiters - run.midway.notified,
        **_outcomes(report),
        "last_chat_ended_after_offers_s": _last_chat_end_s(rows, plan.duration_s),
        **clients.admitted(rows, setup.warmup_s, setup.warmup_s + setup.measure_s),
    }
    if run.elections is not None:
        figures["elections"] = run.elections
    if not system.is_peer:
        figures["largest_node_mib"] = last.largest_node_mib
        figures["disk_kb_a_job"] = run.disk_bytes / 1000 / report.total.acknowledged
    return figures


def measure_beside_calm(setup: Setup, system: System, folder: Path) -> Figures:
    """Adds what became of admitted jobs in the same span at the usual load."""
    calm = measure_steady(replace(setup, load=USUAL_LOAD), system, folder / "calm")
    of_admitted = {name: value for name, value in calm.items() if name.startswith("admitted")}
    return measure_steady(setup, system, folder / "loaded") | prefixed("calm", of_admitted)


def measure_idle(setup: Setup, system: System, folder: Path) -> Figures:
    with setup.staged(system, folder) as stage:
        time.sleep(min(_SETTLE_S, setup.warmup_s))
        first = meter.read(stage)
        time.sleep(setup.measure_s)
        last = meter.read(stage)
        stage.cluster.wait_ready(timeout_s=0)
    return {"cores": meter.cores(first, last)["cores"], "largest_node_mib": last.largest_node_mib}


def across_clocks(figures: Figures, clock_step_s: float) -> Figures:
    """Withholds the times from a token to a client, if the wall clock was stepped during the run.

    Servers note Unix times and clients monotonic ones, so those times would be off by the step.
    """
    if abs(clock_step_s) <= MOST_CLOCK_STEP_S:
        return figures
    kept = {name: None if "token_to_client" in name else value for name, value in figures.items()}
    return kept | {"wall_clock_stepped_by_s": clock_step_s}


def _cost(seen: SeenSteps, first: Reading, last: Reading) -> Figures:
    seconds, steps = last.at - first.at, seen.finished_between(first.at, last.at)
    if not steps:
        raise WrongResult("No step finished while the cost was measured.")
    by_program = {
        f"cpu_ms_a_step_in_{name}": 1000 * (cpu_s - first.cpu_s_by_program.get(name, 0)) / steps
        for name, cpu_s in last.cpu_s_by_program.items()
    }
    return {
        "steps_a_second": steps / seconds,
        "requests_a_step": seen.requests_between(first.at, last.at) / steps,
        "cpu_ms_a_step": 1000 * (last.cpu_s - first.cpu_s) / steps,
        **(by_program if len(by_program) > 1 else {}),
        **meter.cores(first, last),
        "network_kb_a_step": (last.network_bytes - first.network_bytes) / 1000 / steps,
    }


def _gaps(seen: SeenSteps, rows: Rows, start: float, end: float) -> Figures:
    gaps = seen.gaps_between(start, end)
    if not gaps:
        return {}
    slot_waits = dict(rows[rows["event"] == Event.NOTIFIED][["job", "slot_waits"]].tolist())
    free = with_free_slot(gaps, slot_waits)
    known = sum(int(job, 16) in slot_waits for job, _ in gaps)
    return {
        **milliseconds("step_gap", spread(list(gaps.values()))),
        **milliseconds("free_slot_gap", spread(free)),
        "share_of_gaps_in_ended_jobs": known / len(gaps),
        "share_of_gaps_with_free_slot": len(free) / len(gaps),
    }


def _last_chat_end_s(rows: Rows, since_s: float) -> float | None:
    chats = rows[(rows["event"] == Event.NOTIFIED) & rows["live"]]
    return float((chats["due_s"] + chats["after_s"]).max()) - since_s if len(chats) else None


def _outcomes(report: Report) -> Figures:
    total, warm = report.total, report.warm
    # After a short drain these would tell more about the drain than about the cluster.
    waited = warm.unfinished <= _MOST_UNFINISHED * warm.acknowledged
    return {
        "jobs_verified": total.completed,
        "jobs_busy": total.busy,
        "share_busy": warm.busy / max(1, warm.offered),
        "jobs_failed": total.failed + total.rejected,
        "jobs_unanswered": total.unanswered,
        "jobs_unfinished": total.unfinished,
        **{cause: n for cause, n in report.causes.items() if cause.startswith(_LOOSE_ENDS)},
        "requests_repeated": sum(n for cause, n in report.causes.items() if "repeated" in cause),
        "miss_rate": warm.miss_rate if waited else None,
        "share_on_time": warm.share_on_time if waited else None,
        "job_time_mean_s": warm.job_s.mean if waited and warm.job_s else None,
        "job_time_p99_s": warm.job_s.p99 if waited and warm.job_s else None,
        **milliseconds("generator_lag", warm.lag_s),
    }
