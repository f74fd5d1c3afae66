"""A report as tables."""

from collections.abc import Iterator

import numpy as np
from rich import box
from rich.table import Table

from keelhaul_bench.routing.report import Report
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.trial import BOUND, TUNABLE

# Each column's field, factor and decimals.
_DETAILS = {
    **{fate: (fate, 100, 1) for fate in ("miss", "wrong", "late", "refused", "failed")},
    "miss by size": ("miss_by_size", 100, 0),
    "right by size": ("right_by_size", 100, 0),
    "mean s": ("mean_s", 1, 1),
    "p99 s": ("p99_s", 1, 0),
    "tries": ("attempts_per_step", 1, 2),
    "cached": ("cached_share", 100, 0),
    "slots used": ("slots_used", 100, 0),
}


def table(title: str, *headers: str) -> Table:
    made = Table(title=title, box=box.MARKDOWN, title_justify="left", padding=(0, 1))
    for header in headers:
        named = header in ("world", "case", "router", "best rival", "measure")
        made.add_column(header, justify="left" if named else "right", no_wrap=True)
    return made


def percent(share: float | None) -> str:
    return "-" if share is None else f"{100 * share:.1f}"


def details(report: Report) -> Iterator[Table]:
    for world in report.worlds():
        made = table(
            f"{world}: % of jobs; sizes are the shortest half / next 40% / longest tenth",
            *("case", "router", *_DETAILS),
        )
        for case in report.cases(world):
            for router, summaries in report.routers(world, case).items():
                made.add_row(case, router, *(_cell(summaries, *how) for how in _DETAILS.values()))
        yield made


def _cell(summaries: list[Summary], field: str, factor: int, decimals: int) -> str:
    means = np.mean([getattr(summary, field) for summary in summaries], axis=0)
    return "/".join(f"{factor * mean:.{decimals}f}" for mean in np.atleast_1d(means))


def standings(report: Report) -> Table:
    made = table(
        "Miss rate, %; rivals and bound that were not run are as last stored",
        *("world", "case", "router", "miss", "best rival", "its miss", "bound", "ratio"),
        "way to bound",
    )
    for world, case in dict.fromkeys((run.world, run.case) for run in report.runs):
        name, rival = report.best_rival(world, case) or ("-", None)
        bound = report.miss(world, case, BOUND)
        for router in [r for r in report.routers(world, case) if r not in TUNABLE] or ["-"]:
            miss = report.miss(world, case, router)
            ratio = way = "-"
            if miss is not None and rival:
                ratio = f"{miss / rival:.2f}"
                if bound is not None and bound < rival:
                    way = f"{(rival - miss) / (rival - bound):.0%}"
            figures = percent(miss), name, percent(rival), percent(bound), ratio, way
            made.add_row(world, case, router, *figures)
    return made
