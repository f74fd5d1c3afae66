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


def test_a_router_that_stood_by_starts_from_the_holders_prices_and_speeds():
    holder, told, untold = (ScriptedPool(models(slots=16)) for _ in range(3))
    for pool in told, untold:
        pool.router.hold(pool.now, pool.models, {})
    for _ in range(30):
        holder.run(1, jobs_per_s=70)
        if shared := holder.router.share(holder.now):
            told.router.absorb(told.now, shared)
    for pool in told, untold:
        pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers, 16))
        pool.router.occupy(dict.fromkeys(pool.servers, 16))
    assert max(prices(told)) > 3 * max(prices(untold))
    speeds = [[m.tokens_per_s for m in p.router.model_loads(p.now)] for p in (holder, told)]
    assert speeds[0] == speeds[1] != [0, 0]
