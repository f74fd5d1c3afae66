"""What tells the jobs that a tag's cancel or erase is meant for from those that came later.

Times of creation do that while the leaders' wall clocks are about right, and lists can search by
them. But they go back once a clock that was days wrong is corrected. A log's own clock never does,
so each job is also checked against that.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

_TIME = r"[0-9]{1,12}\.[0-9]{1,20}"
_BOUND = f"{_TIME}(-{_TIME})*"
BOUNDS_PATTERN = f"^{_BOUND}(_{_BOUND}){{0,63}}$"


class TagBound(NamedTuple):
    """One partition's."""

    created_at: float
    # By shard: the time of its last committed entry. Bounds that 0.6.0 gave have none.
    logged_s: tuple[float, ...] = ()


def write_bounds(bounds: Iterable[TagBound]) -> str:
    return "_".join(
        "-".join([repr(bound.created_at), *map(_rounded_up, bound.logged_s)]) for bound in bounds
    )


def read_bounds(text: str) -> list[TagBound]:
    """The text must match `BOUNDS_PATTERN`."""
    times = [[float(time) for time in bound.split("-")] for bound in text.split("_")]
    return [TagBound(created_at, tuple(logged_s)) for created_at, *logged_s in times]


def _rounded_up(time_s: float) -> str:
    return f"{(math.floor(time_s * 1e6) + 1) / 1e6:.6f}"
