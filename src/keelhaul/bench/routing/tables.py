"""A report as tables."""

from collections.abc import Callable, Iterator
from operator import attrgetter

from rich import box
from rich.table import Table

from keelhaul.bench.routing.report import Report
from keelhaul.bench.routing.summary import Summary
from keelhaul.bench.routing.trial import BOUND, TUNABLE


def table(title: str, *headers: str) -> Table:
    made = Table(title=title, box=box.MARKDOWN, title_justify="left", padding=(0, 1))
    for header in headers:
        named = header in ("world", "case", "router", "best rival", "measure")
        made.add_column(header, justify="left" if named else "right", no_wrap=True)
    return made


def percent(share: float | None) -> str:
    return "-" if share is None else f"{100 * share:.1f}"


def details(report: Report) -> Iterator[Table]:
    for world in dict.fromkeys(world for world, _ in report.cases()):
        made = table(
            f"{world}: % of jobs; sizes are the shortest half / next 40% / longest tenth",
            *("case", "router", "miss", "wrong", "late", "refused", "failed", "miss by size"),
            *("right by size", "mean s", "p99 s", "tries", "slots used"),
        )
        for case in (case for name, case in report.cases() if name == world):
            for router in report.routers(world, case):
                made.add_row(case, router, *_cells(report, world, case, router))
        yield made


def _cells(report: Report, world: str, case: str, router: str) -> list[str]:
    def mean(of: Callable[[Summary], float]) -> float:
        return report.mean(world, case, router, of)

    def each(field: str) -> str:
        lists = attrgetter(field)
        count = len(lists(next(run.summary for run in report.runs if run.world == world)))
        return "/".join(f"{100 * mean(lambda s: lists(s)[n]):.0f}" for n in range(count))  # noqa: B023

    return [
        *(percent(mean(attrgetter(f))) for f in ("miss", "wrong", "late", "refused", "failed")),
        each("miss_by_size"),
        each("right_by_size"),
        f"{mean(attrgetter('mean_s')):.1f}",
        f"{mean(attrgetter('p99_s')):.0f}",
        f"{mean(attrgetter('attempts_per_step')):.2f}",
        each("slots_used"),
    ]


def standings(report: Report) -> Table:
    made = table(
        "Miss rate, %; rivals and bound that were not run are as last stored",
        *("world", "case", "router", "miss", "best rival", "its miss", "bound", "ratio"),
        "way to bound",
    )
    for world, case in report.cases():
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
