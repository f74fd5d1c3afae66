"""A step whose prompt was cut waits a while for a server that is down, and repeats nothing."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import Failure, Fault
from keelhaul.routing.pool.work import OUTAGE_GRACE_S


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_cut_prompt_waits_for_the_other_server(comes_back):
    pool = ScriptedPool(models(names=("m",)))
    pool.servers["m-0"].fault = Failure(Fault.CONTEXT, "cut", cut_prompt=True)
    pool.servers["m-1"].dead = True
    task = pool.submit()
    pool.run(10)
    assert task not in pool.ended_at
    pool.servers["m-1"].dead = not comes_back
    pool.run(OUTAGE_GRACE_S)
    assert task in (pool.completed if comes_back else pool.failures)
    assert [attempt.server for attempt in pool.sent].count("m-0") == 1
