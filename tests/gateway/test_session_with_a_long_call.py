"""A session is not idle while one of its calls runs (docs/sessions.md). Takes over 5 minutes."""

import pytest
from support.job_calls import accept, ended
from support.machines import machines_in

pytestmark = [pytest.mark.heavy, pytest.mark.idle, pytest.mark.timeout(500)]
STEPS = [{"instruction": "Answer."}]
MOVED, REPEATED = ([f"{kind}-{n}" for n in range(10)] for kind in ("moved", "repeated"))


def call(m, session, takes_s=0, deadline=None, key=None):
    headers = {"Keelhaul-Session": session} | ({"Keelhaul-Deadline": deadline} if deadline else {})
    return accept(m, STEPS, f"Take {takes_s} s.", headers=headers, key=key)


@pytest.fixture(scope="module")
def left_s(tmp_path_factory):
    """By session: the deadline of a call that comes as soon as the long one has ended."""
    with (
        machines_in(tmp_path_factory.mktemp("plain"), 1) as plain,
        machines_in(tmp_path_factory.mktemp("grown"), 1) as grown,
    ):
        homes = dict.fromkeys(["three", "four"], plain) | dict.fromkeys(MOVED + REPEATED, grown)
        long = {name: call(m, name, 325, "1000", name)["id"] for name, m in homes.items()}
        for name in ["three"] * 2 + ["four"] * 3:
            call(plain, name, 3)
        grown.repartition(2, "n1")
        for name in REPEATED:
            assert call(grown, name, 325, "1000", name)["id"] == long[name]
        for name, m in homes.items():
            assert ended(m, long[name], wait_s=360)["status"] == "completed"
        return {name: call(m, name)["deadline_s"] for name, m in homes.items()}


def check(left_s, names):
    assert [left_s[name] for name in names] == [pytest.approx(660, abs=20)] * len(names)


def test_it_is_the_first_of_four_at_once(left_s):
    check(left_s, ["four"])


def test_control_it_is_the_first_of_three(left_s):
    check(left_s, ["three"])


def test_it_is_repeated_after_a_repartition(left_s):
    check(left_s, REPEATED)


def test_control_it_is_not_repeated(left_s):
    check(left_s, MOVED)
