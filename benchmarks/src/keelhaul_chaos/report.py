"""The verdict on a record, as data and as text."""

import gc
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

import msgspec

from keelhaul_chaos.checks import Check, check
from keelhaul_chaos.checks.history import History, Violation
from keelhaul_chaos.figures import FaultCost, Misses, cost_of, misses_by_minute
from keelhaul_chaos.record import read_folders

_EXAMPLES = 4


class Report(msgspec.Struct):
    start: float
    jobs: int
    attempts: int
    # Counts by status and code.
    replies: dict[str, int]
    endings: dict[str, int]
    client_lag_s: float
    minutes: list[Misses]
    faults: list[FaultCost]
    violations: dict[str, list[Violation]]

    @property
    def broken(self) -> list[str]:
        return [name for name, violations in self.violations.items() if violations]


def judge(folders: Iterable[Path], expected: tuple[Check, ...] = ()) -> Report:
    # Millions of entries and no cycles: collections would take most of the time.
    gc.disable()
    try:
        return _report(History(read_folders(folders)), expected)
    finally:
        gc.enable()


def _report(history: History, expected: tuple[Check, ...]) -> Report:
    calls = (call for job in history.jobs for call in job.calls)
    replies = Counter(f"{c.status} {c.code}".strip() if c.status > 0 else "none" for c in calls)
    views = (job.ending[1] for job in history.jobs if job.ending)
    return Report(
        start=history.run.start,
        jobs=len(history.jobs),
        attempts=len(history.attempts),
        replies=dict(replies.most_common()),
        endings=dict(Counter(view.error_code or view.status for view in views).most_common()),
        client_lag_s=history.client_lag_s,
        minutes=misses_by_minute(history),
        faults=[cost_of(fault, history) for fault in history.timeline.faults],
        violations=check(history, expected),
    )


def lines(report: Report) -> Iterator[str]:
    yield (
        f"{report.jobs:,} jobs, {sum(report.replies.values()):,} calls and {report.attempts:,} "
        f"requests to servers; clients lagged by at most {report.client_lag_s:.2f} s"
    )
    for title, counts in ("Replies", report.replies), ("Endings", report.endings):
        yield f"{title}: " + ", ".join(f"{name} x{count:,}" for name, count in counts.items())
    yield "\nminute  offered  missed  refused  failed   late  wrong"
    for minute, m in enumerate(report.minutes, 1):
        causes = f"{m.refused:8} {m.failed:7} {m.late:6} {m.wrong:6}"
        yield f"{minute:6} {m.offered:8} {m.rate:7.1%} {causes}"
    if report.faults:
        yield "\n  at s  held s  stall s  ready s  next minute  fault"
    for cost in report.faults:
        stall, ready = ("-" if s is None else f"{s:.2f}" for s in (cost.stall_s, cost.ready_s))
        yield (
            f"{cost.at_s:6.1f} {cost.held_s:7.1f} {stall:>8} {ready:>8} "
            f"{cost.next_minute.rate:12.1%}  {cost.kind} {' '.join(cost.nodes)}"
        )
    yield ""
    for name in report.broken:
        violations = report.violations[name]
        yield f"BROKEN {name}, {len(violations):,} times"
        for at, subject, what in violations[:: -(-len(violations) // _EXAMPLES)]:
            yield f"  at {at - report.start:.2f} s, {subject}: {what}"
    passed = len(report.violations) - len(report.broken)
    yield f"{passed} of {len(report.violations)} checks passed."
