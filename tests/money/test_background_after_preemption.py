"""Background steps on a paid model, once preemption has used up its allowance. Virtual clock."""

import pytest
from msgspec.structs import replace
from support.open_bugs import open_bug
from support.scripted_pool import ScriptedPool, models

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.config.schema import Cost
from keelhaul.jobs.request import StepRequest
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.money.funds import Funds

# Its worst case is a fifth of the budget, which is more than the allowance.
COSTLY = StepRequest("Do it.", max_tokens=64_000)


def batch_after_bursts(slots, bursts, gap_s):
    """Each burst needs every slot, and must be served in less time than a background step takes."""
    (paid,) = models(servers=1, slots=slots, names=("paid",))
    paid = replace(paid, cost=Cost(3.0, 15.0), budget_per_day=5.0, context_tokens=128_000)
    pool = ScriptedPool([paid])
    funds = Funds(most_prompt_tokens)
    funds.is_in_reach, funds.balances["paid"] = True, Balance(5 * UNITS, 0, 0, 0.0)
    pool.router.use_funds(funds)
    pool.length = lambda attempt: 3000 if attempt.task.is_background else 20
    batch = [pool.submit(step=COSTLY, priority="background") for _ in range(10)]
    for _ in range(bursts):
        pool.run(gap_s)
        burst = [pool.submit() for _ in range(slots)]
        pool.run(2)
        assert set(burst) <= set(pool.completed)
    return pool, batch


@pytest.mark.parametrize(
    ("slots", "bursts", "gap_s"),
    [
        (1, 1, 2),
        (1, 20, 7),
        (2, 1, 2),
        pytest.param(2, 20, 15, marks=open_bug("J157", "the batch waits")),
        pytest.param(32, 20, 15, marks=open_bug("J157", "the batch waits")),
    ],
)
def test_a_batch_goes_on_and_is_not_paid_for_again(slots, bursts, gap_s):
    pool, batch = batch_after_bursts(slots, bursts, gap_s)
    pool.run(500)
    assert set(batch) <= set(pool.completed), "the batch waits"
    assert len(pool.closed) == 1


@pytest.mark.parametrize(("slots", "gap_s"), [(1, 25), (2, 15), (32, 15)])
def test_the_losses_end_and_the_waiting_steps_say_why(slots, gap_s):
    pool, batch = batch_after_bursts(slots, bursts=20, gap_s=gap_s)
    assert len(pool.closed) == 2
    assert all("`budget_per_day`" in task.obstacle for task in batch)


def test_a_request_that_gives_way_before_it_is_sent_uses_no_allowance():
    pool, batch = batch_after_bursts(slots=1, bursts=0, gap_s=0)
    for _ in range(3):
        pool.run(25)
        pool.sent[-1].is_unsent = True
        pool.router.preempt(pool.now, pool.sent[-1])
        pool.perform()
    pool.run(500)
    assert len(pool.closed) == 3
    assert set(batch) <= set(pool.completed)


@open_bug("J157", "the batch waits")
def test_a_batch_goes_on_after_many_bursts_on_an_only_slot():
    pool, batch = batch_after_bursts(slots=1, bursts=20, gap_s=25)
    pool.run(600)
    assert set(batch) <= set(pool.completed), "the batch waits"
