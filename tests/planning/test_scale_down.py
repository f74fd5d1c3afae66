"""A fault never asks for fewer servers, and a fall in the traffic still does."""

import pytest

from keelhaul.config.schema import Model
from keelhaul.planning.scale_down import ScaleDownGuard
from keelhaul.routing.interface import ModelLoad


def ask(guard, now, servers, need, *, minutes=(5, 5), waiting_for_other=0):
    """The first process has counted demand for `need` servers. `minutes` has each one's age."""
    demands = {
        ("node", n): [{} if n else {"only\0only": 5.49 * need}] * age
        for n, age in enumerate(minutes)
    }
    models = [Model("only", tuple(map(str, range(servers))), slots=10), Model("other", ("x",))]
    loads = [
        ModelLoad("only", 10 * servers, 0, 0, 0, 0, 0, False),
        ModelLoad("other", 0, 0, waiting_for_other, 0, 0, 0, False),
    ]
    return guard.servers_wanted(now, models, demands, loads).get("only")


@pytest.mark.parametrize(
    "fault", [{"minutes": (5, 0)}, {"minutes": (5, 4)}, {"minutes": (5,)}, {"waiting_for_other": 9}]
)
def test_a_pool_is_kept_until_its_demand_is_whole_again(fault):
    guard = ScaleDownGuard()
    assert ask(guard, 0, 20, 20) == 20
    assert ask(guard, 10, 20, 3, **fault) == 20
    assert ask(guard, 310, 20, 3) == 3


@pytest.mark.parametrize(("left", "seen"), [(0, 0), (1, 3)])
def test_servers_that_crash_out_of_a_list_are_wanted_until_they_return(left, seen):
    guard = ScaleDownGuard()
    assert ask(guard, 0, 10, 10) == 10
    assert {ask(guard, now, left, seen) for now in range(15, 1000, 15)} == {10}
    assert ask(guard, 1000, 10, 4) == 4


def test_a_model_with_no_servers_and_no_past_is_left_out():
    assert ask(ScaleDownGuard(), 0, 0, 0) is None


def test_a_pool_that_has_shrunk_grows_from_its_new_size():
    guard = ScaleDownGuard()
    asked = enumerate([(20, 20), (20, 4), (4, 4), (4, 6)])
    assert [ask(guard, now, *each) for now, each in asked] == [20, 4, 4, 6]


def test_a_burst_is_forgotten_though_the_pool_could_not_grow():
    """B159."""
    guard = ScaleDownGuard()
    assert [ask(guard, now, 10, need) for now, need in enumerate([10, 24, 14])] == [10, 24, 14]
