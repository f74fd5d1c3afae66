"""A comparison with the release as tables: each case's figures, and each target's measure."""

from dataclasses import dataclass
from operator import attrgetter
from statistics import fmean, median

import numpy as np
from measuring import Result

from keelhaul_bench.routing.tables import table


@dataclass
class Row:
    """One case in one world, with a result for each seed."""

    group: str
    case: str
    world: str
    new: list[Result]
    old: list[Result]
    # The first model alone, where a target needs it.
    alone: list[Result]
    rival: tuple[str, float] | None

    def of(self, field, side="new"):
        return fmean(attrgetter(field)(result) for result in getattr(self, side))

    def ratio(self, field="summary.miss", side="old"):
        return self.of(field) / self.of(field, side)

    @property
    def points(self):
        return 100 * (self.of("summary.miss") - self.of("summary.miss", "old"))

    def time_ratio(self, statistic=np.mean, side="old"):
        """On the jobs that both complete."""
        pairs = [
            pair
            for ours, theirs in zip(self.new, getattr(self, side), strict=True)
            for pair in zip(ours.took_s, theirs.took_s, strict=True)
            if None not in pair
        ]
        ours, theirs = zip(*pairs, strict=True)
        return statistic(ours) / statistic(theirs)

    def on_time(self, side="new"):
        buckets = [bucket for result in getattr(self, side) for bucket in result.summary.timeline]
        return sum(b.on_time for b in buckets) / sum(b.admitted for b in buckets)

    def longest_miss(self, side="new"):
        return fmean(result.summary.miss_by_size[-1] for result in getattr(self, side))

    @property
    def named_after_s(self):
        """The latest over the seeds. Naming anything before the trouble does not count."""
        times = [result.named_after_s for result in self.new]
        return max(np.inf if time is None or time < 0 else time for time in times)


def p99(times):
    return np.quantile(times, 0.99)


def figures(rows):
    made = table(
        "New / released; times are ratios on the jobs that both complete",
        *("case", "world", "jobs", "miss %", "ratio", "best rival", "mean", "p99", "requests"),
        *("side %", "cached %", "on time %", "longest miss %", "CPU µs", "named s"),
    )

    def both(figure, factor=100, decimals=0):
        return "/".join(f"{factor * figure(side):.{decimals}f}" for side in ("new", "old"))

    def cells(row):
        named = [f"{r.named_after_s:.0f}" for r in row.new if r.named_after_s is not None]
        return (
            *(row.case, row.world, str(sum(result.summary.offered for result in row.new))),
            both(lambda side: row.of("summary.miss", side), decimals=1),
            f"{row.ratio():.3f}",
            f"{100 * row.rival[1]:.1f} {row.rival[0]}" if row.rival else "-",
            *(f"{row.time_ratio(statistic):.2f}" for statistic in (np.mean, p99)),
            both(lambda side: row.of("summary.attempts_per_step", side), 1, 2),
            f"{100 * row.of('summary.side_share'):.1f}",
            both(lambda side: row.of("summary.cached_share", side)),
            *(both(row.on_time), both(row.longest_miss)),
            both(lambda side: row.of("cpu_us_per_step", side), 1),
            ",".join(named) or "-",
        )

    for row in rows:
        made.add_row(*cells(row))
    return made


def _requests(row):
    return row.of("summary.attempts_per_step")


def _over_no_score(row, rows):
    [none] = [r for r in rows if (r.world, r.case) == (row.world, "scores-none")] or [None]
    if none and none is not row:
        return 100 * (row.of("summary.miss") - none.of("summary.miss"))
    return None


def _wrong_over_alone(row):
    return (1 - row.of("summary.right")) / (1 - row.of("summary.right", "alone"))


def _targets(rows):
    """The group, what is measured, how rows are combined, a row's figure, and the limit."""

    def steady(figure):
        return lambda row: None if row.case == "worse" else figure(row)

    def worse(row):
        return row.named_after_s if row.case == "worse" else None

    return (
        (
            None,
            "misses / the best rival's",
            max,
            lambda r: r.rival and r.of("summary.miss") / r.rival[1],
            1,
        ),
        ("text", "misses", median, steady(Row.ratio), 0.75),
        ("text", "mean", median, steady(Row.time_ratio), 1.15),
        ("text", "seconds to name a worse model", max, worse, 120),
        ("scores", "points over no score", max, lambda row: _over_no_score(row, rows), 0.5),
        ("caches", "share not cached", median, lambda r: 1 - r.of("summary.cached_share"), 0.4),
        ("caches", "misses", median, Row.ratio, 0.7),
        ("caches", "mean", median, Row.time_ratio, 0.75),
        ("lasting", "misses", median, Row.ratio, 0.85),
        ("lasting", "mean", median, Row.time_ratio, 0.45),
        ("lasting", "share of admitted not on time", max, lambda row: 1 - row.on_time(), 0.04),
        (
            "lasting",
            "longest tenth's misses",
            max,
            lambda r: r.longest_miss() / r.longest_miss("old"),
            1,
        ),
        ("surge", "points added", max, attrgetter("points"), 1.5),
        ("usual", "misses", median, Row.ratio, 0.95),
        ("usual", "points added", max, attrgetter("points"), 1),
        ("usual", "mean", median, Row.time_ratio, 0.92),
        ("usual", "p99", median, lambda row: row.time_ratio(p99), 0.85),
        ("usual", "requests a step", median, _requests, 1.25),
        ("labels", "misses", median, Row.ratio, 0.88),
        ("speed", "mean / the first model's", median, lambda r: r.time_ratio(side="alone"), 1.3),
        ("speed", "wrong jobs / the first model's", median, _wrong_over_alone, 2 / 3),
        ("server", "its traffic / a peer's", median, lambda r: r.of("first_server_share"), 0.25),
        ("server", "seconds to name it", max, attrgetter("named_after_s"), 220),
        (None, "CPU for a step", median, lambda row: row.ratio("cpu_us_per_step"), 1),
    )


def targets(rows):
    made = table(
        "Targets; a bare figure is a ratio to the release",
        *("case", "measure", "at most", "found", "of", "range", "rows within", "met"),
    )
    for group, measure, combine, figure, limit in _targets(rows):
        found = [figure(row) for row in rows if group in (None, row.group)]
        if found := [value for value in found if value is not None]:
            made.add_row(
                *(group or "all", measure, f"{limit:.3g}", f"{combine(found):.3f}"),
                *(combine.__name__, f"{min(found):.2f} to {max(found):.2f}"),
                f"{sum(value <= limit for value in found)} of {len(found)}",
                "yes" if combine(found) <= limit else "NO",
            )
    return made
