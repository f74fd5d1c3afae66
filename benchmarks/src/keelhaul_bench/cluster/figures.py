"""A measurement's result: named numbers, with None for one that the run could not show."""

from keelhaul.sim.load.report import Spread

Figures = dict[str, float | None]


class WrongResult(Exception):
    """The system lost or spoiled a job, so its speed is of no interest."""


def milliseconds(name: str, times: Spread | None) -> Figures:
    if times is None:
        return {}
    return {f"{name}_p50_ms": 1000 * times.p50, f"{name}_p99_ms": 1000 * times.p99}


def prefixed(prefix: str, figures: Figures) -> Figures:
    return {f"{prefix}_{name}": value for name, value in figures.items()}
