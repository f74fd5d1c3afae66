"""A run's progress and figures, as text."""

from rich import box
from rich.table import Table

from keelhaul.sim.load.report import Report, Spread, Summary


def progress_line(elapsed_s: float, so_far: Summary) -> str:
    ended = so_far.completed + so_far.failed + so_far.lost + so_far.broken + so_far.unfinished
    return (
        f"{elapsed_s:4.0f} s  offered {so_far.offered:7,}  running {so_far.acknowledged - ended:6,}"
        f"  completed {so_far.completed:7,}  busy {so_far.busy:,}  failed {so_far.failed:,}"
    )


def figures(report: Report) -> dict[str, str]:
    total = report.total
    per_minute = total.offered / report.duration_s * 60
    rows = {
        "offered": f"{total.offered:,} jobs in {report.duration_s:g} s, {per_minute:,.0f} a minute",
        "acknowledged": _counts(total, "acknowledged", "busy", "rejected", "unanswered"),
        "completed": _counts(total, "completed", "failed", "unfinished", "lost"),
        "chains verified": f"{total.completed + total.failed:,} ({total.broken:,} broken)",
        "miss rate": f"{_percent(total.miss_rate)} (not both right and on time)",
        "of those completed": (
            f"{_percent(total.share_right)} right, {_percent(total.share_on_time)} on time"
        ),
    }
    if report.warm.start_s:
        rows[f"miss rate after {report.warm.start_s:g} s"] = _percent(report.warm.miss_rate)
    rows["job time"] = _times(total.job_s, "s")
    rows["acknowledgement"] = _times(total.acknowledgement_s, "ms")
    if total.busy:
        rows["busy reply"] = _times(total.busy_reply_s, "ms")
    rows["end until noticed"] = _times(total.notice_s, "ms")
    if total.streamed:
        rows["live chats' first text"] = _times(total.first_text_s, "ms")
        rows["their longest pause"] = _times(total.longest_pause_s, "ms")
    for trial, counts in sorted(report.trials.items()) if any(report.trials) else ():
        rows[f"trial {trial}" if trial else "no trial"] = ", ".join(
            f"{count:,} {name}" for name, count in counts.items()
        )
    rows["generator's lag"] = _times(total.lag_s, "ms")
    rows |= {cause: f"{count:,}" for cause, count in report.causes.items()}
    return rows | {f"violation {i}": text for i, text in enumerate(report.examples, 1)}


def figures_table(rows: dict[str, str]) -> Table:
    table = Table(box=None, show_header=False)
    table.add_column(style="bold")
    for name, value in rows.items():
        table.add_row(name, value)
    return table


def timeline_table(report: Report) -> Table:
    table = Table(box=box.SIMPLE_HEAD)
    for heading in ("from s", "offered", "busy", "failed", "missed", "job p99 s", "ack p99 ms"):
        table.add_column(heading, justify="right")
    for span in report.timeline:
        table.add_row(
            f"{span.start_s:g}",
            *(f"{count:,}" for count in (span.offered, span.busy, span.failed)),
            _percent(span.miss_rate),
            f"{span.job_s.p99:.1f}" if span.job_s else "-",
            f"{span.acknowledgement_s.p99 * 1000:.1f}" if span.acknowledgement_s else "-",
        )
    return table


def _counts(summary: Summary, main: str, *others: str) -> str:
    rest = ", ".join(f"{getattr(summary, name):,} {name}" for name in others)
    return f"{getattr(summary, main):,} ({rest})"


def _percent(share: float | None) -> str:
    return "-" if share is None else f"{share:.1%}"


def _times(times: Spread | None, unit: str) -> str:
    if times is None:
        return "-"
    factor = 1000 if unit == "ms" else 1
    return f"mean {times.mean * factor:.1f} {unit}, p99 {times.p99 * factor:.1f} {unit}"
