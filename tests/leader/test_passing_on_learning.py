"""Routers learn from each other through their leader, at a cost that is bounded for each."""

from collections import Counter

import pytest

from keelhaul.config.schema import Model
from keelhaul.leader.executors import Executors
from keelhaul.leader.protocol import Attach, Learned, Profile, Status


def status(learned=None):
    return Status(0, [], {}, True, False, False, 0.0, True, learned)


@pytest.mark.parametrize(("runners", "least", "most"), [(12, 11, 11), (120, 9, 15)])
def test_each_router_hears_about_a_dozen_others(runners, least, most):
    executors = Executors(0, 1, lambda executor: None)
    executors.configure([Model("only", tuple(f"http://s{n}" for n in range(600)))])
    executors.lead(0.0, 1)
    for connection in range(-runners, 0):
        executors.connected(connection)
        profile = Profile(f"r{connection}", 0, is_runner=True)
        executors.attach(0.0, connection, Attach(1, profile, status(), {}, [], False))
    executors.review(0.0)
    for _ in range(rounds := 20):
        for executor in executors.placer.holders:
            executors.hear(executor, status(b"news"))
    heard = Counter(
        to for to, orders in executors.outbox.items() for each in orders if type(each) is Learned
    )
    assert len(heard) == runners
    assert least * rounds <= min(heard.values()) <= max(heard.values()) <= most * rounds
