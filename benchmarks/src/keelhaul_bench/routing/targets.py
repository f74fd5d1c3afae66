"""The figures that our router's targets are stated in, for the cases that a report holds."""

from collections.abc import Callable
from statistics import fmean

from rich.table import Table

from keelhaul_bench.routing.cases import DRIFT_KNOWN, MEASURED_S, OVERLOAD_ENDS_S, TROUBLE_AT_S
from keelhaul_bench.routing.report import Report
from keelhaul_bench.routing.summary import Summary
from keelhaul_bench.routing.tables import table
from keelhaul_bench.routing.trial import BOUND, OURS

_RECOVERY_S = 15
_ADAPTING_S = 30
_COLD_S = 60


class _NotRun(Exception):
    pass


class _World:
    """Each method gives one cell of the table."""

    def __init__(self, report: Report, world: str) -> None:
        self._report, self._world = report, world

    def _mean(self, case: str, of: Callable[[Summary], float], router: str = OURS) -> float:
        if summaries := self._report.routers(self._world, case).get(router):
            return fmean(map(of, summaries))
        raise _NotRun

    def _points(self, case: str, calm: str, of: Callable[[Summary], float]) -> str:
        return f"{100 * (self._mean(case, of) - self._mean(calm, of)):+.1f}"

    def _contests(self) -> list[tuple[str, str, float, float, float]]:
        """The case, its best rival, and the misses of ours, that rival and the bound."""
        contests, world = [], self._world
        for case in self._report.cases(world):
            # `drift-known` is only what `drift` is held against.
            if case != DRIFT_KNOWN.name and (rival := self._report.best_rival(world, case)):
                ours, bound = (self._report.miss(world, case, name) for name in (OURS, BOUND))
                if ours is not None and bound is not None:
                    # Knowing more cannot hurt, since the bound could copy the rival.
                    contests.append((case, rival[0], ours, rival[1], min(bound, rival[1])))
        if not contests:
            raise _NotRun
        return contests

    def halved(self) -> str:
        return _counters([o <= r / 2 for _, _, o, r, bound in self._contests() if bound <= r / 2])

    def half_way(self) -> str:
        return _counters([ours <= (rival + b) / 2 for _, _, ours, rival, b in self._contests()])

    def never_worse(self) -> str:
        return _counters([ours <= rival + 0.01 for _, _, ours, rival, _ in self._contests()])

    def longest_tenth(self) -> str:
        def miss(case: str, router: str) -> float:
            return self._mean(case, lambda summary: summary.miss_by_size[-1], router)

        return _counters(
            [miss(case, OURS) <= miss(case, name) for case, name, *_ in self._contests()]
        )

    def overload_hits(self) -> str:
        def hits(summary: Summary) -> float:
            return summary.between(TROUBLE_AT_S, OVERLOAD_ENDS_S).hits

        return f"{self._mean('overload', hits) / self._mean('steady-95', hits):.2f}"

    def overload_on_time(self) -> str:
        def on_time(summary: Summary) -> float:
            bucket = summary.between(TROUBLE_AT_S, OVERLOAD_ENDS_S)
            return bucket.on_time / max(1, bucket.admitted)

        return f"{self._mean('overload', on_time):.1%}"

    def overload_recovery(self) -> str:
        start_s = OVERLOAD_ENDS_S + _RECOVERY_S
        return self._points(
            "overload", "steady-70", lambda s: s.miss_between(start_s, start_s + 15)
        )

    def burst(self) -> str:
        return self._points("burst", "steady-70", lambda summary: summary.miss_of_others)

    def drift(self) -> str:
        start_s = TROUBLE_AT_S + _ADAPTING_S
        return self._points("drift", "drift-known", lambda s: s.miss_between(start_s, MEASURED_S))

    def drift_jam(self) -> str:
        return f"{self._mean('drift', lambda summary: summary.last_model_peak):.2f}"

    def cold(self) -> str:
        return self._points("cold", "steady-70", lambda s: s.miss_between(_COLD_S, MEASURED_S))

    def labels(self) -> str:
        return self._points("labelled", "steady-70", lambda summary: summary.miss)


_ROWS = (
    ("cases with half the best rival's misses, where the bound has", "all", _World.halved),
    ("cases at least half way from the best rival to the bound", "all", _World.half_way),
    ("cases not over 1 point worse than the best rival", "all", _World.never_worse),
    ("cases where the longest tenth miss no more than under it", "all", _World.longest_tenth),
    ("overload: hits a second, over those at 95% load", ">= 1", _World.overload_hits),
    ("overload: admitted jobs on time", ">= 95%", _World.overload_on_time),
    ("overload: points above calm, 15 to 30 s after", "about 0", _World.overload_recovery),
    ("burst: points added to other tenants", "<= 2", _World.burst),
    ("drift: points above a router that knew, from 30 s on", "<= 2", _World.drift),
    ("drift: peak steps for each slot of the last model", "about 1", _World.drift_jam),
    ("cold: points above warm, from 60 s on", "<= 2", _World.cold),
    ("2% of jobs labelled: points added", "", _World.labels),
)


def _counters(met: list[bool]) -> str:
    return f"{sum(met)} of {len(met)}"


def targets(report: Report) -> Table:
    worlds = report.worlds()
    made = table("Our router's targets", "measure", "target", *worlds)
    for measure, target, figure in _ROWS:
        cells = []
        for world in worlds:
            try:
                cells.append(figure(_World(report, world)))
            except _NotRun:
                cells.append("-")
        if set(cells) - {"-"}:
            made.add_row(measure, target, *cells)
    return made
