"""The load at which a model's price comes to rest."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.queueing.prices import Prices


def price_creeps_up(*, waiting, taken, haste, others_taken):
    other, model = ScriptedPool(models(10, 10)).router.state.models
    other.taken, model.taken, model.waiting = others_taken, taken, dict.fromkeys(range(waiting))
    model.waiting_tokens, prices = 100.0 * waiting, Prices()
    for _ in range(300):
        prices.note_haste(model, haste, 1.0)
    quotes = []
    for _ in range(2):
        prices.update(0.1, {other: 1.0, model: 1.0}, 0.0)
        quotes.append(prices.quote(model))
    return quotes[1] > quotes[0]


@pytest.mark.parametrize(("taken", "waiting"), [(98, 0), (100, 3)])
def test_a_model_is_kept_emptier_for_steps_that_cannot_wait(taken, waiting):
    assert price_creeps_up(taken=taken, waiting=waiting, haste=0.05, others_taken=20)
    assert not price_creeps_up(taken=taken, waiting=waiting, haste=0.0001, others_taken=20)


def test_no_room_is_kept_on_one_model_when_the_whole_pool_is_full():
    assert not price_creeps_up(taken=100, waiting=3, haste=0.05, others_taken=100)
    assert price_creeps_up(taken=100, waiting=30, haste=0.05, others_taken=100)
