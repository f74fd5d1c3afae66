"""A router that is handed a busy pool must not take it for an empty one."""

from support.scripted_pool import ScriptedPool, models


def prices(pool):
    return [load.price for load in pool.router.model_loads(pool.now)]


def test_slots_that_still_run_their_last_holders_requests_are_not_cheap():
    pool = ScriptedPool(models(slots=64))
    empty = prices(pool)
    pool.router.occupy(dict.fromkeys(pool.servers, 64))
    assert all(full > 10 * cheap for full, cheap in zip(prices(pool), empty, strict=True))
    pool.router.occupy({})
    assert prices(pool) == empty
