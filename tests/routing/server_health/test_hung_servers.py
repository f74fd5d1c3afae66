"""A server that answers probes and nothing else says so in its `cause`."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import HUNG


def causes(pool):
    return {load.cause for load in pool.router.server_loads(pool.now)}


def warm_pool():
    pool = ScriptedPool(models(2, 64, ("only",)))
    pool.run(20, 2)
    return pool


@pytest.mark.parametrize("patience_s", [10, 600], ids=["cancelled", "kept"])
def test_hung_servers_are_named_until_they_work_again(patience_s):
    pool, tasks = warm_pool(), []
    for server in pool.servers.values():
        server.stuck = True
    for _ in range(45):
        tasks.append(pool.submit(deadline_s=600))
        if len(tasks) > patience_s:
            pool.router.drop(pool.now, tasks.pop(0))
        pool.run(1)
    assert causes(pool) == {HUNG}
    for server in pool.servers.values():
        server.stuck = False
    pool.run(5, 4)
    assert causes(pool) == {""}


def test_one_silent_request_among_sound_ones_is_not_a_hung_server():
    pool = warm_pool()
    pool.submit(deadline_s=600)
    silent = pool.sent[-1]
    pool.servers[silent.server].streams[silent].worked_s = -1000.0
    for _ in range(60):
        pool.run(1, 4)
        assert HUNG not in causes(pool)


def test_a_long_thought_on_an_idle_pool_is_not_a_hung_server():
    """B158. Its second attempt is as silent as its first."""
    pool = warm_pool()
    pool.run(30)
    for server in pool.servers.values():
        server.stuck = True
    pool.submit(deadline_s=600)
    for _ in range(90):
        pool.run(1)
        assert HUNG not in causes(pool)
