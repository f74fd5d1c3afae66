"""A report as pictures. Needs matplotlib."""

import math
from pathlib import Path
from statistics import fmean

from matplotlib.figure import Figure

from keelhaul_bench.routing.cases import CASES, MEASURED_S
from keelhaul_bench.routing.report import Report
from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.trial import BOUND, OURS, TUNABLE

_PERIOD_S = 10
_BEST_RIVAL = "best rival"


def draw(report: Report, folder: Path) -> list[Path]:
    folder.mkdir(parents=True, exist_ok=True)
    figures = {"load.png": _by_load(report), "trouble.png": _over_time(report)}
    for name, figure in figures.items():
        if figure:
            figure.savefig(folder / name, dpi=90)
    return [folder / name for name, figure in figures.items() if figure]


def _style(router: str) -> dict[str, object]:
    if router == BOUND:
        return {"color": "grey", "linestyle": "--"}
    if router in TUNABLE:
        return {"color": f"C{[*TUNABLE].index(router)}", "linewidth": 1}
    return {"linewidth": 2.2, "color": {OURS: "black", _BEST_RIVAL: "C3"}.get(router, "C9")}


def _by_load(report: Report) -> Figure | None:
    steady = {(run.world, run.case) for run in report.runs if run.case.startswith("steady")}
    worlds = sorted({world for world, _ in steady})
    if not worlds:
        return None
    figure = Figure(figsize=(1.5 + 3 * len(worlds), 3.6), layout="constrained")
    for world, axes in zip(worlds, figure.subplots(1, len(worlds), squeeze=False)[0], strict=True):
        cases = sorted(case for name, case in steady if name == world)
        loads = [100 * CASES[case].load for case in cases]
        rivals = [report.best_rival(world, case) for case in cases]
        lines = {_BEST_RIVAL: [rival[1] if rival else None for rival in rivals]}
        for router in dict.fromkeys([BOUND, *report.routers(world, cases[0])]):
            if router not in RIVALS:
                lines[router] = [report.miss(world, case, router) for case in cases]
        for label, misses in lines.items():
            percents = [math.nan if miss is None else 100 * miss for miss in misses]
            axes.plot(loads, percents, marker=".", label=label, **_style(label))
        axes.set(title=world, xlabel="load, % of capacity", ylim=(0, None))
    figure.supylabel("jobs missed, %")
    figure.legend(*figure.axes[0].get_legend_handles_labels(), loc="outside right upper")
    return figure


def _over_time(report: Report) -> Figure | None:
    troubled = {(run.world, run.case) for run in report.runs if not run.case.startswith("steady")}
    if not troubled:
        return None
    worlds, cases = (sorted({*names}) for names in zip(*troubled, strict=True))
    figure = Figure(figsize=(1.5 + 2.3 * len(cases), 1 + 1.9 * len(worlds)), layout="constrained")
    grid = figure.subplots(len(worlds), len(cases), squeeze=False, sharex=True)
    starts, lines = range(0, int(MEASURED_S), _PERIOD_S), {}
    for world, case in troubled:
        axes = grid[worlds.index(world)][cases.index(case)]
        for router, summaries in report.routers(world, case).items():
            misses = [
                100 * fmean(summary.miss_between(t, t + _PERIOD_S) for summary in summaries)
                for t in starts
            ]
            middles = [start + _PERIOD_S / 2 for start in starts]
            [lines[router]] = axes.plot(middles, misses, **_style(router))
        axes.set_title(f"{world}, {case}", fontsize=9)
        axes.set_ylim(0, None)
    figure.supxlabel("arrival, s")
    figure.supylabel("jobs missed, %")
    figure.legend([*lines.values()], [*lines], loc="outside right upper")
    return figure
