"""Fails on a clear rise in misses, in a few small worlds of the routing benchmark.

Any change to the router moves each figure by chance, by about a third of the rise that is allowed.
After a real gain, lower the figures to those that a failure of this test would print.
"""

from statistics import geometric_mean

import pytest

from keelhaul_bench.routing.rows import ROWS, SIZES, Source


@pytest.mark.parametrize(
    ("row", "worlds", "usual", "allowed"),
    [
        ("scored", (0, 1, 2, 3, 4, 6), 0.182, 1.07),
        ("overload", (0, 1), 0.395, 1.07),
        ("no-scores", (0, 1, 2, 3), 0.175, 1.07),
    ],
)
def test_misses_have_not_risen(row, worlds, usual, allowed):
    trials = (ROWS[row].trial(Source(), number, SIZES["tiny"]) for number in worlds)
    found = geometric_mean(trial.run("ours").miss for trial in trials)
    assert found < allowed * usual, f"{found:.4f} of jobs were missed"
