"""Routers learn from each other through their leader, at a cost that is bounded for each."""

from collections import Counter

import pytest
from support import lone_dealer

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Learned, Status


def status(learned=None):
    return Status(0, [], {}, True, False, False, 0.0, True, learned)


@pytest.mark.parametrize(("runners", "least", "most"), [(12, 11, 11), (120, 9, 15)])
def test_each_router_hears_about_a_dozen_others(runners, least, most):
    model = Model("only", tuple(f"http://s{n}" for n in range(600)))
    executors = lone_dealer.dealing([model], lone_dealer.runners(runners))
    for _ in range(rounds := 20):
        for executor in executors.dealer.holders:
            executors.hear(executor, status(b"news"))
    heard = Counter(
        to for to, orders in executors.outbox.items() for each in orders if type(each) is Learned
    )
    assert len(heard) == runners
    assert least * rounds <= min(heard.values()) <= max(heard.values()) <= most * rounds
