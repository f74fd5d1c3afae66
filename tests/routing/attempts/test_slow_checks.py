"""One tenant's slow schema costs the others neither slots nor servers."""

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Failure, Fault

FORMATTED = StepRequest("Do it.", response_format={"type": "json_schema"})


def pool_with_checks(jobs, **fields):
    pool = ScriptedPool(models(1, 4, ("only",)))
    pool.run(5, 2)
    pool.run(3)
    pool.checking = {}
    return pool, [pool.submit(step=FORMATTED, tenant="acme", **fields) for _ in range(jobs)]


def pass_checks(pool):
    for attempt in list(pool.checking):
        pool.router.finished(pool.now, attempt, pool.checking.pop(attempt))
        pool.perform()


@pytest.mark.parametrize("fields", [{"deadline_s": 3000}, {"priority": "background"}])
def test_slow_checks_give_up_their_slots_and_cannot_pile_up(fields):
    pool, slow = pool_with_checks(100, **fields)
    pool.run(2)
    other = pool.submit(tenant="birch")
    pool.run(6)
    assert other in pool.completed
    pool.run(100)
    assert 16 <= len(pool.checking) <= 20 and pool.is_idle()
    others = [pool.submit(tenant="acme"), pool.submit(step=FORMATTED, tenant="birch")]
    pool.run(3)
    assert others[0] in pool.completed and pool.sent[-1].task is others[1]
    for _ in range(10):
        pass_checks(pool)
        pool.run(20)
    assert [task.results[0].attempts for task in slow] == [1] * 100


def test_a_tenant_whose_checks_are_far_behind_is_refused():
    pool, _ = pool_with_checks(100, deadline_s=3000)
    pool.run(100)
    assert pool.submit(step=FORMATTED, tenant="acme", deadline_s=3000) is None


def test_a_slow_check_does_not_make_the_model_seem_slow():
    pool, _ = pool_with_checks(16, deadline_s=3000)
    before = pool.router.model_loads(pool.now)[0].tokens_per_s
    pool.run(60)
    pass_checks(pool)
    assert pool.router.model_loads(pool.now)[0].tokens_per_s == pytest.approx(before, rel=0.2)


def test_a_check_that_runs_out_of_time_is_no_strike_against_the_server():
    pool, slow = pool_with_checks(4)
    for _ in range(10):
        pool.run(2)
        for attempt in list(pool.checking):
            del pool.checking[attempt]
            pool.router.failed(pool.now, attempt, Failure(Fault.UNUSABLE, "no", is_blameless=True))
            pool.perform()
            assert (pool.load("only-0").state, pool.load("only-0").cause) == ("up", "")
    assert [pool.failures[task] for task in slow] == ["unusable_output"] * 4


def test_an_output_that_is_only_being_scored_keeps_its_slot():
    pool, _ = pool_with_checks(100, deadline_s=3000)
    for _ in range(300):
        pool.run(0.1)
        for attempt in pool.checking:
            attempt.is_being_checked = False
    assert len(pool.checking) == pool.load("only-0").running == 4
