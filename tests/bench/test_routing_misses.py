"""Fails on a clear rise in misses, in a few small worlds of the routing benchmark.

Any change to the router moves each figure by chance, by about a third of the rise that is allowed.
After a real gain, lower the figures to those that a failure of this test would print.
"""

import subprocess
import sys
from pathlib import Path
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


@pytest.mark.simulation
def test_agents_that_send_bare_chats_are_not_served_in_turn_by_a_full_pool():
    """Their calls have no deadline. Served in the order of arrival, 63% of them miss their own."""
    script = Path(__file__).parents[2] / "benchmarks" / "routing" / "sessions.py"
    words = "--worlds 1 --partitions 3 --scale 0.0125 --seconds 120 --styles bare --loads 0.95"
    said = subprocess.check_output([sys.executable, script, *words.split()], text=True)
    assert float(said.split()[3]) < 30, said
