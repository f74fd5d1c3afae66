"""What a session's stored jobs say of its deadline."""

from types import SimpleNamespace

import pytest

from keelhaul.gateway.session_recall import resumed
from keelhaul.gateway.traffic import Traced
from keelhaul.leader.sessions import Standing

NOW = 10_000


def call(ago_s, deadline_s, elapsed_s=0, outcome="on_time"):
    job = SimpleNamespace(created_at=NOW - ago_s, duration_s=1, outcome=outcome)
    return Traced(job, ("s", deadline_s), elapsed_s > 0, elapsed_s)


@pytest.mark.parametrize(
    ("calls", "expected"),
    [
        pytest.param([call(10, 60, 5)], (60, 15), id="goes on"),
        pytest.param([call(5, 60), call(20, 60)], (60, 20), id="a call missed its session"),
        pytest.param([call(5, 60), call(90, 10)], (60, 5), id="its id was used before"),
        pytest.param([call(10, 60, 115)], (30, 0), id="overdue"),
        pytest.param([call(400, 900)], (30, 0), id="idle"),
        pytest.param([call(400, 900, outcome="running")], (900, 400), id="a long call"),
    ],
)
def test_a_session_is_resumed_unless_it_is_over(calls, expected):
    standing = resumed(Standing(1, (), deadline_s=30), calls, NOW)
    assert (standing.deadline_s, standing.elapsed_s) == expected
