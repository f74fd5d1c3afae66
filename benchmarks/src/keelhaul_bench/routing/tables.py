"""Results as Markdown tables."""

from collections.abc import Iterable, Sequence
from statistics import fmean, median

from keelhaul_bench.routing.results import Results, geometric_mean
from keelhaul_bench.routing.rows import AGENT_ROWS, ALL_ROWS
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.targets import verdicts

_SHARES = {
    "missed": "miss",
    "wrong": "wrong",
    "late": "late",
    "refused": "refused",
    "failed": "failed",
    "longest tenth": "miss_of_longest",
}
_TIMES = {"mean time": "mean_s", "p99": "p99_s", "on-time mean": "on_time_mean_s"}
_AGENT_FIGURES = (
    *list(_SHARES)[:5],
    "cached",
    "moved",
    "first token s",
    "p99",
    "requests",
    "missed by kind",
)


def standings(results: Results, base: str) -> str:
    """Shares are means over worlds, in percent. Ratios are geometric means."""
    if results.row in AGENT_ROWS:
        return _agent_standings(results, base)
    lines = []
    for router in results.runs:
        ratios = results.ratios(router, base)
        times = [geometric_mean(results.ratios(router, base, each)) for each in _TIMES.values()]
        lines.append(
            [
                router,
                f"{geometric_mean(ratios):.3f}",
                f"{ratios.min():.2f} to {ratios.max():.2f}",
                *[f"{100 * results.of(router, each).mean():.1f}" for each in _SHARES.values()],
                *[f"{each.value:.2f}" for each in times],
                f"{results.of(router, 'attempts_per_step').mean():.2f}",
            ]
        )
    title = f"{results.row}, {len(results.worlds)} worlds"
    return _table([title, f"misses / {base}'s", "range", *_SHARES, *_TIMES, "requests"], lines)


def _agent_standings(results: Results, base: str) -> str:
    lines = [
        [router, f"{geometric_mean(results.ratios(router, base)):.3f}", *_agent_figures(runs)]
        for router, runs in results.runs.items()
    ]
    title = f"{results.row}, {len(results.worlds)} worlds"
    return _table([title, f"misses / {base}'s", *_AGENT_FIGURES], lines)


def _agent_figures(runs: Sequence[Summary]) -> list[str]:
    """Shares are means over the runs, in percent. Times are medians."""
    shares = [*list(_SHARES.values())[:5], "cached_share", "moved_share"]
    kinds = runs[0].miss_by_kind
    return [
        *[f"{100 * fmean(getattr(run, each) for run in runs):.1f}" for each in shares],
        f"{median(run.first_token_s for run in runs):.2f}",
        f"{median(run.first_token_p99_s for run in runs):.1f}",
        f"{fmean(run.attempts_per_step for run in runs):.2f}",
        ", ".join(
            f"{kind} {100 * fmean(run.miss_by_kind.get(kind, 0) for run in runs):.1f}"
            for kind in kinds
        ),
    ]


def _agents_by_world(results: Results) -> str:
    lines = [
        [
            f"{number}",
            router,
            *_agent_figures([run]),
            _percents(run.step_shares),
            *[f"{each:.0f}" for each in (run.offered, run.preemptions, run.cpu_s)],
        ]
        for place, number in enumerate(results.worlds)
        for router, run in [(router, runs[place]) for router, runs in results.runs.items()]
    ]
    more = "steps by model", "jobs", "preemptions", "CPU s"
    return _table([results.row, "router", *_AGENT_FIGURES, *more], lines)


def by_world(results: Results) -> str:
    if results.row in AGENT_ROWS:
        return _agents_by_world(results)
    lines = [
        [
            f"{number}",
            router,
            *[f"{100 * getattr(run, each):.1f}" for each in _SHARES.values()],
            f"{run.mean_s:.1f}",
            f"{run.attempts_per_step:.2f}",
            *map(_percents, (run.miss_by_third, run.step_shares, run.slots_used)),
        ]
        for place, number in enumerate(results.worlds)
        for router, run in [(router, runs[place]) for router, runs in results.runs.items()]
    ]
    more = "mean s", "requests", "missed by third", "steps by model", "slots used"
    return _table([results.row, "router", *_SHARES, *more], lines)


def targets(all_results: Iterable[Results], router: str) -> str:
    lines = [
        [results.row, target, measured, "met" if is_met else "MISSED"]
        for results in all_results
        if {*ALL_ROWS[results.row].rivals} <= results.runs.keys()
        for target, measured, is_met in verdicts(results, router)
    ]
    return _table(["row", "target", router, ""], lines) if lines else ""


def _percents(shares: Sequence[float]) -> str:
    return " ".join(f"{100 * share:.0f}" for share in shares)


def _table(header: list[str], lines: list[list[str]]) -> str:
    widths = [max(3, *map(len, column)) for column in zip(header, *lines, strict=True)]
    rows = header, ["-" * width for width in widths], *lines
    return "".join(f"| {' | '.join(map(str.ljust, row, widths))} |\n" for row in rows)
