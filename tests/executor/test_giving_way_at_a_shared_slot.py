"""A normal request preempts as many background ones as it needs for a shared slot, and no more."""

from types import SimpleNamespace

import pytest

from keelhaul.config.schema import Model
from keelhaul.executor.shared_slots import SharedSlots

URL = "http://server/v1"


class Request:
    server = URL

    def __init__(self, is_background):
        self.task = SimpleNamespace(is_background=is_background)


@pytest.mark.parametrize(
    ("slots", "elsewhere", "normal", "needed"),
    [(3, 0, 1, 1), (3, 0, 2, 2), (2, 0, 1, 2), (2, 0, 2, 3), (1, 0, 1, 3), (3, 1, 1, 2)],
)
def test_enough_of_three_background_requests_give_way(slots, elsewhere, normal, needed):
    """J182."""
    shared, started, preempted = SharedSlots(partitions=4), [], []

    def enter(request, slots):
        calls = lambda: started.append(request), lambda: preempted.append(request)
        return shared.enter(request, Model("only", (URL,), slots=slots), *calls)

    assert all(enter(Request(is_background=True), 3) for _ in range(3))
    shared.note_elsewhere("executor", {URL: elsewhere})
    waiting = [Request(is_background=False) for _ in range(normal)]
    assert not any(enter(request, slots) for request in waiting)
    assert len(preempted) == needed
    for request in preempted:
        shared.leave(request)
    assert started == waiting
