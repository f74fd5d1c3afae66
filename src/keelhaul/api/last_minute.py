"""The cluster's last minute, which must outlive the processes that saw it."""

from collections import defaultdict
from collections.abc import Sequence

from msgspec.structs import replace

from keelhaul.api.service import WorkerReport
from keelhaul.telemetry.counters import Counters, combine

# Processes that run throughout still differ by the time between two of their snapshots.
_WINDOWS_DIFFER_S = 6.0


def recent_total(reports: Sequence[WorkerReport]) -> Counters:
    """Each process's own counts, with jobs and elections from the replicas that saw the most."""
    own = combine([Counters(), *(report.vitals.recent for report in reports)])
    copies = defaultdict(list)
    for report in reports:
        for partition, counters in report.committed.items():
            copies[partition].append(counters)
    logged = combine([Counters(), *(max(each, key=_job_events) for each in copies.values())])
    elections = sum(max(copy.elections_won for copy in each) for each in copies.values())
    # A replica may have only just started.
    jobs = max(logged, own, key=_job_events)
    return replace(
        own,
        jobs_accepted=jobs.jobs_accepted,
        jobs_completed=jobs.jobs_completed,
        jobs_on_time=jobs.jobs_on_time,
        jobs_failed=jobs.jobs_failed,
        job_duration=jobs.job_duration,
        background_jobs_completed=jobs.background_jobs_completed,
        background_jobs_failed=jobs.background_jobs_failed,
        elections_won=max(elections, own.elections_won),
    )


def recent_s(reports: Sequence[WorkerReport]) -> float:
    """A runner that has outlived every node knows nothing of their jobs."""
    windows = [(not report.is_runner, report.vitals.recent_s) for report in reports]
    return max(windows)[1] if windows else 0.0


def machines_lacking(names: Sequence[str], reports: Sequence[WorkerReport]) -> list[str]:
    least_s = recent_s(reports) - _WINDOWS_DIFFER_S
    whole = {report.node for report in reports if report.vitals.recent_s >= least_s}
    return [name for name in names if name not in whole]


def _job_events(counters: Counters) -> int:
    completed = counters.jobs_completed + counters.background_jobs_completed
    return counters.jobs_accepted + completed + sum(counters.jobs_failed.values())
