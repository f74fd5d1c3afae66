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


def batch_on_a_pool_with_no_scores(**job):
    """It comes at twice what the large model can do, and at half of what both can."""
    pool = ScriptedPool(models(3, 4, ("small",)) + models(1, 4, ("large",)))
    pool.run(60, 2, **job)
    pool.completed.clear()
    pool.run(10, 8, **job)
    pool.run(30)
    assert pool.is_idle() and not pool.refusals
    on_large = sum(task.results[0].model == "large" for task in pool.completed)
    longest_s = max(pool.ended_at[task] - task.accepted_at for task in pool.completed)
    return on_large / len(pool.completed), longest_s


def test_a_burst_with_a_loose_deadline_waits_for_the_strong_model():
    share, longest_s = batch_on_a_pool_with_no_scores(deadline_s=60)
    assert share > 0.95 and longest_s < 30


def test_a_burst_with_no_deadline_waits_only_a_few_steps_time():
    share, longest_s = batch_on_a_pool_with_no_scores()
    assert share < 0.8 and longest_s < 8


def test_without_scores_the_strong_model_does_whole_jobs_and_the_short_ones():
    pool = ScriptedPool(models(12, 4, ("small",)) + models(2, 4, ("large",)))
    for _ in range(300):
        pool.submit(steps=2, deadline_s=12)
        pool.submit(steps=4, deadline_s=24)
        pool.run(0.4)
    for steps, least, most in (2, 0.9, 1.0), (4, 0.0, 0.3):
        results = [r for t in pool.completed[200:] if len(t.results) == steps for r in t.results]
        assert least <= sum(r.model == "large" for r in results) / len(results) <= most
