"""T21: the request that an executor sends as it wakes is no moved step, and all others are."""

import pytest

from keelhaul_chaos.stories import checks
from keelhaul_chaos.stories.record import Call, Fault, Record, Request, Submission

FIRST, STALE = ("n1", 3, "whole"), ("r1", 15.2, "whole")


def is_reported(runs=(FIRST, STALE), committed=0, kind="pause", target="r1", since=1, born=0):
    """The fault lasts until 15 s. A run is a sender, a start and an outcome, and takes 0.1 s."""
    view = {"id": "job_1", "version": 1, "status": "completed", "metadata": {"mark": "J1"}}
    view["steps"] = [{"output": None if committed is None else f"<R{committed}>"}]
    submit = Call(0, "submit", "n2", "a", born, 30, "answered", 202, job="job_1")
    submit.sent, submit.views = {"mark": "J1"}, [(30, 0)]
    record = Record("sleepers", 1, calls=[submit], views=[view])
    record.submissions["J1"] = Submission("J1", "a", None, {"steps": [{}]})
    record.faults.append(Fault(kind, [target], [], since, 15, 20))
    record.requests += [
        Request(n, "s", "m", "J1", 0, [], at, at + 0.1, at + 0.1, outcome=outcome, sender=sender)
        for n, (sender, at, outcome) in enumerate(runs)
    ]
    return bool(checks.violations(record, only="steps_survive_leaders"))


def test_a_woken_executors_discarded_request_is_no_move():
    assert not is_reported()


@pytest.mark.parametrize(
    "case",
    [
        pytest.param({"committed": 1}, id="its output is committed"),
        pytest.param({"committed": None}, id="no output is known"),
        pytest.param({"target": "r2"}, id="another slept"),
        pytest.param({"kind": "reload"}, id="no pause"),
        pytest.param({"since": 4}, id="it was awake for the first run"),
        pytest.param({"born": 2}, id="it never had the job"),
        pytest.param({"runs": [FIRST, ("r1", 16.1, "whole")]}, id="long after it woke"),
        pytest.param({"runs": [FIRST, STALE, ("n3", 18, "whole")]}, id="a move follows"),
        pytest.param(
            {"runs": [("n1", 3, "closed"), ("n3", 5, "whole"), STALE], "committed": 1},
            id="a move came first",
        ),
    ],
)
def test_any_other_second_run_is_one(case):
    assert is_reported(**case)
