import math
from random import Random

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.background.quota import USUAL_SLOPE, Batching, spare_slots
from keelhaul.routing.interface import Failure, Fault

ONE = ("only",)


def fill(pool, jobs, **fields):
    return [pool.submit(priority="background", **fields) for _ in range(jobs)]


def background_streams(pool):
    servers = pool.servers.values()
    return [sum(attempt.task.is_background for attempt in s.streams) for s in servers]


def test_an_idle_pool_is_filled_and_no_background_job_is_refused():
    pool = ScriptedPool()
    jobs = fill(pool, 400, steps=2)
    pool.run(0.5)
    assert background_streams(pool) == [4] * 4
    assert [pool.load(url).running for url in pool.servers] == [4] * 4
    assert pool.load("small-0").reserved_tokens > 0
    pool.run(70)
    assert set(pool.completed) == set(jobs) and pool.is_idle()


@pytest.mark.parametrize("slots", [1, 4])
def test_a_normal_step_takes_a_background_slot_and_that_attempt_is_not_counted(slots):
    pool = ScriptedPool(models(1, slots, ONE))
    pool.length = lambda attempt: 1000 if attempt.task.is_background else 20
    jobs = fill(pool, slots)
    for _ in range(12):
        pool.run(1.5)
        normal = pool.submit()
        pool.run(0.6)
        assert normal in pool.completed
    pool.run(60)
    assert pool.closed and not pool.spent
    assert {(job.results[0].attempts, len(job.results[0].routing)) for job in jobs} == {(1, 1)}


def test_background_jobs_go_on_beside_normal_ones_that_never_let_up():
    pool = ScriptedPool(models(1, 4, ONE))
    jobs = fill(pool, 10)
    pool.run(40, jobs_per_s=2)
    assert set(jobs) <= set(pool.completed)


def test_they_leave_scarce_cpu_to_normal_jobs_and_use_it_when_there_are_none():
    pool = ScriptedPool(models(10, 8, ONE))
    fill(pool, 2000)
    pool.router.note_spare_cpu(False)
    pool.run(20, jobs_per_s=5)
    assert sum(background_streams(pool)) <= 1
    pool.run(8)
    assert sum(background_streams(pool)) > 70


def test_under_overload_no_background_request_runs():
    pool = ScriptedPool()
    fill(pool, 300)
    pool.run(5, jobs_per_s=40)
    sent = len(pool.sent)
    pool.run(10, jobs_per_s=40)
    assert not any(attempt.task.is_background for attempt in pool.sent[sent:])


def test_background_requests_gather_on_servers_of_their_own():
    pool, random = ScriptedPool(models(10, 8, ONE)), Random(0)
    pool.length = lambda attempt: random.randrange(50, 150)
    fill(pool, 3000)
    pool.run(30, jobs_per_s=12)
    kinds = [{attempt.task.is_background for attempt in s.streams} for s in pool.servers.values()]
    assert kinds.count({True}) >= 6 and kinds.count({True, False}) <= 2


def test_background_jobs_change_no_price_wait_or_speed_of_normal_jobs():
    def seen(background_jobs):
        pool = ScriptedPool(models(4, 8, ONE))
        pool.length = lambda attempt: 100
        pool.run(10, jobs_per_s=5)
        fill(pool, background_jobs, tenant="batch")
        pool.run(20, jobs_per_s=5)
        state, (load,) = pool.router.state, pool.router.model_loads(pool.now)
        assert bool(background_jobs) == any(background_streams(pool))
        return load.price, load.waiting, load.tokens_per_s, state.backlog.wait_s(), pool.refusals

    beside, alone = seen(3000), seen(0)
    assert beside[:4] == pytest.approx(alone[:4], rel=0.05) and not beside[4]


def test_their_slack_lengthens_no_queue_of_normal_jobs():
    pool = ScriptedPool()
    for _ in range(20):
        fill(pool, 5)
        pool.run(1)
    assert pool.completed and pool.router.policy.prices._markets["large"].patience <= 0


@pytest.mark.parametrize("seed", range(4))
def test_nothing_is_reserved_on_a_server_that_hung_5_s_ago(seed):
    pool = ScriptedPool(models(12, 16, ONE), seed)
    fill(pool, 1)
    pool.run(6)
    for server in pool.servers.values():
        server.hung = True
    pool.run(2.5)
    pool.run(2.5, jobs_per_s=20, priority="background")
    for _ in range(60):
        pool.run(0.1)
        assert not pool.router.model_loads(pool.now)[0].reserved_tokens
        assert not any(load.reserved_tokens for load in pool.router.server_loads(pool.now))


def test_steps_that_wait_for_a_busy_model_hold_up_no_others():
    pool = ScriptedPool(models(1, 2))
    pool.length = lambda attempt: 5000 if attempt.model == "large" else 20
    fill(pool, 100, step=StepRequest(min_model="large"))
    pool.run(1)
    free = fill(pool, 20)
    pool.run(6)
    assert set(free) <= set(pool.completed)


def test_a_cache_that_background_requests_have_filled_is_emptied_for_a_normal_step():
    pool = ScriptedPool(models(1, 4, ONE))
    pool.length = lambda attempt: 10_000 if attempt.task.is_background else 20
    full = Failure(Fault.CONTEXT, "no room", cache_was_full=True)
    pool.fault = lambda a: full if not a.task.is_background and any(background_streams(pool)) else 0
    fill(pool, 3)
    pool.run(1)
    normal = pool.submit()
    pool.run(3)
    assert normal in pool.completed


def test_a_normal_step_that_the_only_free_server_has_failed_gets_a_background_slot():
    pool = ScriptedPool(models(2, 1, ONE))
    pool.length = lambda attempt: 10_000 if attempt.task.is_background else 20
    fill(pool, 1)
    pool.run(1)
    next(s for s in pool.servers.values() if not s.streams).fault = Fault.UNUSABLE
    normal = pool.submit()
    pool.run(1)
    assert normal in pool.completed


def test_a_slot_that_moves_to_another_executor_is_freed_once_it_is_wanted():
    pool = ScriptedPool(models(3, 4, ONE))
    jobs = fill(pool, 12)
    pool.run(0.5)
    draining = [replace(pool.models[0], draining=("only-2",))]
    pool.router.hold(pool.now, draining, {"only-0": 1})
    pool.perform()
    assert background_streams(pool) == [4, 4, 4]
    pool.router.vacate(pool.now)
    pool.perform()
    assert background_streams(pool) == [1, 0, 4]
    pool.run(15)
    assert [job.results[0].attempts for job in jobs] == [1] * 12


def test_a_background_step_goes_round_a_server_that_gives_no_answers():
    pool = ScriptedPool(models(3, 4, ONE))
    pool.fault = lambda attempt: Fault.UNUSABLE if attempt.server == "only-0" else None
    jobs = fill(pool, 30, step=StepRequest(max_tokens=50))
    pool.run(30)
    assert set(pool.completed) == set(jobs)


@pytest.mark.parametrize("slope", [0.0, 0.5, 2.0])
def test_the_cost_of_a_full_batch_is_measured(slope):
    batching, random = Batching(), Random(0)
    assert batching.slope == USUAL_SLOPE
    for _ in range(4000):
        fill = random.choice([0.5, 0.5, 0.9])
        token_s = 0.02 * math.exp(slope * fill) * random.uniform(0.9, 1.1)
        # Background outputs are shorter here, and the first 16 tokens come in one chunk.
        tokens, seen = random.randrange(32, 200 if fill > 0.5 else 600), random.gauss(fill, 0.15)
        batching.observe(seen, tokens, (tokens - 16) * token_s, is_background=fill > 0.5)
    assert batching.slope == pytest.approx(slope, rel=0.1, abs=0.03)


def test_the_quota_falls_as_normal_load_and_the_cost_of_batching_rise():
    quotas = [
        [spare_slots(n, 320, 20, 0.04 / slope) for n in (10, 100, 310)] for slope in (0.01, 0.5, 2)
    ]
    for series in *quotas, *zip(*quotas, strict=True):
        assert list(series) == sorted(series, reverse=True)
    assert quotas[0][1] > 180 > 70 > quotas[1][1] > quotas[2][1] > quotas[2][2] == 1
