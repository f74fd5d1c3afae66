"""A waiting step is counted once, and only for models that it may use."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest

NAMES = ("small", "medium", "large")


def waiting(pool):
    return [load.waiting for load in pool.router.model_loads(pool.now)]


def pool_without(*dead, **fields):
    pool = ScriptedPool(models(1, 4, NAMES, **fields))
    for name in dead:
        pool.servers[f"{name}-0"].dead = True
    pool.length = lambda attempt: 4000
    pool.run(5)
    return pool


@pytest.mark.parametrize(
    ("least", "expected"), [("large", [0, 0, 7]), ("medium", [0, 4, 3])], ids=["one", "two"]
)
def test_steps_count_for_the_dead_models_that_they_need(least, expected):
    pool = pool_without("medium", "large")
    for _ in range(7):
        pool.submit(step=StepRequest("Do it.", min_model=least), deadline_s=600)
    pool.run(1)
    assert waiting(pool) == expected


def test_a_long_prompt_does_not_count_for_a_model_that_has_no_room_for_it():
    pool = pool_without("large", contexts=(2000, 2000, 100_000))
    pool.submit(text="Many plain words. " * 5000, deadline_s=600)
    assert waiting(pool) == [0, 0, 1]


def test_the_shared_queue_follows_a_tenants_limit_as_it_changes():
    pool = pool_without()
    while sum(load.running for load in pool.router.model_loads(pool.now)) < 12:
        assert pool.submit(deadline_s=3000)
    before = waiting(pool)
    for _ in range(9):
        pool.submit(tenant="t", deadline_s=3000)
    assert len(pool.router.state.shared_queue.places) >= 9
    assert sum(waiting(pool)) == sum(before) + 9
    pool.router.confine(pool.now, {"t": frozenset({"medium"})})
    assert waiting(pool) == [before[0], before[1] + 9, before[2]]
