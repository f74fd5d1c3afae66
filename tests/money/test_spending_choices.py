"""What a router sends to a paid model, on a virtual clock."""

from collections import Counter

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.backends.billing import most_prompt_tokens
from keelhaul.config.schema import Cost
from keelhaul.jobs.request import StepRequest
from keelhaul.money.amounts import UNITS, Balance
from keelhaul.money.funds import Funds
from keelhaul.routing.interface import Fault

ONLY_PAID = StepRequest("Do it.", models=("paid",))


def pool_with(pressure=0.0, unspent=1000.0, contexts=None, **fields):
    """The free model can run about 3.6 steps a second."""
    free, paid = models(servers=1, names=("free", "paid"), contexts=contexts)
    paid = replace(paid, slots=32, cost=Cost(3.0, 15.0), budget_per_day=1000.0, **fields)
    pool = ScriptedPool([replace(free, **fields), paid])
    pool.funds = Funds(most_prompt_tokens)
    pool.funds.is_in_reach = True
    pool.funds.balances["paid"] = Balance(1000 * UNITS, int((1000 - unspent) * UNITS), 0, pressure)
    pool.router.use_funds(pool.funds)
    return pool


def sent(pool):
    return Counter(attempt.model for attempt in pool.sent)


def test_a_light_load_costs_nothing_and_no_side_request_or_grade_is_paid_for():
    pool = pool_with(quality="judge")
    pool.text = lambda attempt: f"The answer is {len(pool.sent) % 2}."
    pool.run(200, 0.5)
    assert sent(pool)["paid"] <= 0.05 * len(pool.completed)
    pool.run(30, 8, deadline_s=4)
    assert sent(pool)["paid"] > 50
    assert {attempt.model for attempt in pool.sent if attempt.is_side} == {"free"}


def test_an_overload_overflows_until_spending_reaches_its_pace():
    paid, on_time = [], []
    for pressure in 0.0, 1.0:
        pool = pool_with(pressure)
        pool.run(40, 10, deadline_s=4)
        paid.append(sent(pool)["paid"])
        on_time.append(sum(pool.ended_at[t] - t.accepted_at <= 4 for t in pool.completed))
    assert paid[0] < 300 and paid[1] == 0
    assert on_time[0] > 360 and 100 < on_time[1] < 160


def test_a_step_must_gain_more_as_spending_nears_its_pace():
    rich, poor = pool_with(0.0), pool_with(0.95)
    for pool in rich, poor:
        pool.run(60, 3.5, deadline_s=30)
    assert sent(rich)["paid"] > 4 * sent(poor)["paid"]


@pytest.mark.parametrize("weakest", [None, "large"])
def test_an_idle_paid_model_with_no_money_admits_no_more_jobs(weakest):
    small, large, paid = models(servers=1, names=("small", "large", "paid"))
    paid = replace(paid, slots=32, cost=Cost(3.0, 15.0), budget_per_day=0.0)
    pool, alone = ScriptedPool([small, large, paid]), ScriptedPool([small, large])
    for each in pool, alone:
        each.run(40, 12, deadline_s=4, step=StepRequest("Do it.", min_model=weakest))
    assert len(pool.refusals) == pytest.approx(len(alone.refusals), rel=0.05)
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed) < 8


def test_a_step_with_nowhere_else_to_go_passes_the_pace_and_then_waits_for_money():
    pool = pool_with(1.1, unspent=0.01)
    first = pool.submit(step=ONLY_PAID)
    pool.run(3)
    assert pool.completed == [first] and 256 <= pool.sent[0].max_tokens < 0.01 / 15e-6
    rich = pool.funds.balances["paid"]
    pool.funds.balances["paid"] = replace(rich, spent=rich.budget)
    second = pool.submit(step=ONLY_PAID)
    pool.run(10)
    assert len(pool.sent) == 1 and "budget_per_day" in second.obstacle
    pool.funds.balances["paid"] = rich
    pool.run(3)
    assert pool.completed == [first, second]


def test_an_outage_passes_the_pace_but_not_for_background_jobs():
    pool = pool_with(1.1)
    pool.servers["free-0"].dead = True
    normal, _ = pool.submit(), pool.submit(priority="background")
    pool.run(20)
    assert pool.completed == [normal] and sent(pool)["paid"] == 1


def test_more_room_than_a_step_is_likely_to_need_is_not_paid_for():
    pool = pool_with(contexts=(4096, 128_000))
    pool.submit(live=True)
    pool.submit(text="Some more words. " * 3000)
    pool.run(3)
    assert [attempt.model for attempt in pool.sent] == ["free", "paid"]


def test_a_paid_server_that_has_failed_returns_to_service_without_costing_a_light_load_anything():
    pool = pool_with()
    pool.servers["paid-0"].fault = Fault.BROKEN
    pool.run(10, 10, deadline_s=4)
    pool.run(20)
    assert pool.load("paid-0").state == "failing"
    pool.servers["paid-0"].fault, before = None, sent(pool)["paid"]
    pool.run(60, 0.5)
    assert sent(pool)["paid"] == before
    pool.run(20, 10, deadline_s=4)
    assert pool.load("paid-0").state == "up" and not pool.failures


def test_a_request_that_gets_no_money_costs_its_step_nothing():
    pool = pool_with()
    task = pool.submit(step=ONLY_PAID)
    for _ in range(20):
        pool.router.preempt(pool.now, pool.sent[-1])
        pool.perform()
        pool.run(0.2)
    pool.run(3)
    assert pool.completed == [task] and task.results[0].attempts == 1


def test_an_outage_whose_failures_count_in_full_gets_few_trials():
    pool = pool_with()
    pool.servers["paid-0"].fault = Fault.BROKEN
    pool.run(180, 1, step=ONLY_PAID, timeout_s=3600)
    assert sum(attempt.started_at > pool.now - 170 for attempt in pool.sent) <= 5
    pool.servers["paid-0"].fault = None
    pool.run(180)
    assert len(pool.completed) > 170


@pytest.mark.parametrize("budget", [5, 50])
def test_background_steps_that_give_way_again_and_again_cost_a_small_part_of_the_budget(budget):
    pool = pool_with()
    pool.funds.balances["paid"] = Balance(budget * UNITS, 0, 0, 0.0)
    pool.length = lambda attempt: 800 if attempt.task.is_background else 20
    batch = [pool.submit(step=ONLY_PAID, priority="background") for _ in range(40)]
    for _ in range(20):
        pool.run(7)
        burst = [pool.submit(step=ONLY_PAID) for _ in range(32)]
        pool.run(1)
        assert set(burst) <= set(pool.completed)
    lost = sum(15e-6 * attempt.max_tokens for attempt in pool.closed)
    assert 0 < lost < budget / 5
    pool.now += 6 * 3600
    pool.run(400)
    assert set(batch) <= set(pool.completed)


@pytest.mark.parametrize("refuses_probes", [False, True])
@pytest.mark.parametrize("thinking_s", [30, 330, 700])
def test_a_paid_model_that_thinks_unseen_is_paid_once(thinking_s, refuses_probes):
    pool = pool_with()
    pool.run(20, 1, step=ONLY_PAID)
    pool.servers["paid-0"].prefill_s = thinking_s
    tasks = [pool.submit(step=ONLY_PAID, deadline_s=60) for _ in range(5)]
    pool.servers["paid-0"].closing = refuses_probes
    pool.run(thinking_s + 2)
    assert [task.results[0].attempts for task in tasks] == [1] * 5
    assert not any(attempt.is_side for attempt in pool.sent)


def test_a_free_models_silence_sends_no_copy_to_a_paid_one():
    pool = pool_with()
    pool.run(20, 1)
    pool.servers["free-0"].prefill_s = 15
    task = pool.submit(deadline_s=12)
    pool.run(17)
    assert {attempt.model for attempt in pool.sent if attempt.task is task} == {"free"}


def test_a_paid_stream_keeps_the_default_limit_and_ends_with_length_there():
    pool = pool_with(contexts=(131_072, 131_072))
    pool.servers["paid-0"].tokens_per_s, pool.length = 5000, lambda attempt: 9000
    live, plain = pool.submit(step=ONLY_PAID, live=True), pool.submit(step=ONLY_PAID)
    pool.run(6)
    assert (live.results[0].finish_reason, live.results[0].output_tokens) == ("length", 8192)
    assert (plain.results[0].finish_reason, plain.results[0].output_tokens) == ("stop", 9000)
