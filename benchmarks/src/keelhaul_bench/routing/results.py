"""One row's figures, for each router in the same worlds, and what they come to."""

import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from keelhaul_bench.routing.summary import Summary

Values = NDArray[np.float64]
# Keeps a ratio finite in a world where a router misses nothing.
_LEAST = 1e-4


class Estimate(NamedTuple):
    """A mean over worlds, and its standard error."""

    value: float
    error: float

    def __format__(self, spec: str) -> str:
        return f"{self.value:{spec}} ± {self.error:{spec.lstrip('+')}}"


def mean(values: Values) -> Estimate:
    spread = float(values.std(ddof=1)) if len(values) > 1 else math.nan
    return Estimate(float(values.mean()), spread / math.sqrt(len(values)))


def geometric_mean(ratios: Values) -> Estimate:
    logs = mean(np.log(ratios))
    return Estimate(math.exp(logs.value), math.exp(logs.value) * logs.error)


@dataclass(frozen=True)
class Results:
    row: str
    worlds: list[int]
    # By router, in the order of `worlds`.
    runs: dict[str, list[Summary]]

    def of(self, router: str, figure: str = "miss") -> Values:
        return np.array([getattr(run, figure) for run in self.runs[router]])

    def ratios(self, router: str, rival: str, figure: str = "miss") -> Values:
        own, other = (self.of(name, figure).clip(_LEAST) for name in (router, rival))
        return np.asarray(own / other)
