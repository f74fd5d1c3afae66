"""The targets that the router is held to."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from keelhaul_bench.routing.results import Results, geometric_mean, mean
from keelhaul_bench.routing.rows import AGENT_ROWS, ALL_ROWS, BLIND_RULES


class Verdict(NamedTuple):
    target: str
    measured: str
    is_met: bool


def verdicts(results: Results, router: str) -> Iterator[Verdict]:
    """`results` must hold the row's rivals."""

    def at_most(most: float, rival: str, figure: str = "miss") -> Verdict:
        ratio = geometric_mean(results.ratios(router, rival, figure))
        name = "misses" if figure == "miss" else "mean time"
        return Verdict(f"{name} at most {most} of {rival}'s", f"{ratio:.3f}", ratio.value <= most)

    rivals = ALL_ROWS[results.row].rivals
    match results.row:
        case "scored":
            yield at_most(0.95, "0.3.0")
            yield at_most(1, "0.3.0", "mean_s")
            ratios = results.ratios(router, "0.3.0")
            found = f"{(ratios > 1.03).sum()} of {len(ratios)}, up to {ratios.max():.2f}"
            yield Verdict("no world above 1.03 of 0.3.0's", found, ratios.max() <= 1.03)
        case "surge":
            yield from (at_most(1, rival) for rival in rivals)
        case "overload":
            yield at_most(0.85, "0.5.0")
            yield at_most(1, "shortest-first")
        case "no-scores" | "text":
            points = 100 * results.of(router)
            behind = points - 100 * np.min([results.of(rule) for rule in BLIND_RULES], axis=0)
            found = f"{(behind > 1).sum()} of {len(behind)}, up to {behind.max():+.1f}"
            yield Verdict("never over a point behind the best rule", found, behind.max() <= 1)
            ahead = mean(100 * results.of("0.5.0") - points)
            yield Verdict("3 points ahead of 0.5.0", f"{ahead:.1f}", ahead.value >= 3)
        case "labels":
            yield at_most(0.85, rivals[0])
        case "judge":
            yield at_most(1, rivals[0])
        case "useless-judge":
            yield at_most(1.02, rivals[0])
        case "caches":
            yield at_most(1, "0.5.0")
        case row if row in AGENT_ROWS:
            if row == "agents-sessions":
                yield at_most(0.25, "0.7.0")
            best = min(
                rivals, key=lambda rival: geometric_mean(results.ratios(rival, router)).value
            )
            yield at_most(0.8 if row == "agents-mixed" else 1, best)
            yield at_most(0.5, "cache-aware")
