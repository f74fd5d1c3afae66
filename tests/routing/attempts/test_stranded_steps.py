"""No step waits beside a server that could run it, or on a request that will never end."""

from itertools import pairwise

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.routing.interface import Failure, Fault


def one_model(servers, slots=4):
    return ScriptedPool(models(servers, slots, ("only",)))


def states(pool):
    return [pool.load(url).state for url in pool.servers]


def fail_bad_jobs(pool, fault):
    pool.fault = lambda attempt: fault if attempt.task.request.input == "bad" else None


@pytest.mark.parametrize(("ailment", "within_s"), [("stuck", 130), ("hung", 12)])
def test_a_live_step_that_falls_silent_is_ended(ailment, within_s):
    pool = ScriptedPool()
    pool.run(10, 2)
    pool.run(10)
    pool.length = lambda attempt: 1000
    task = pool.submit(live=True)
    pool.run(1)
    setattr(pool.servers[task.streaming.server], ailment, True)
    pool.run(within_s)
    assert pool.failures == {task: "attempts_exhausted"}
    assert pool.is_idle()


def test_a_silent_request_is_closed_when_no_other_may_start():
    pool = one_model(1)
    pool.run(10, 1)
    pool.run(5)
    task = pool.submit(timeout_s=86_400)
    del pool.servers["only-0"].streams[pool.sent[-1]]
    pool.fault = lambda attempt: Fault.REJECTED
    pool.run(320)
    assert pool.failures == {task: "rejected"} and pool.is_idle()


def test_short_prompts_do_not_make_a_long_ones_silence_seem_usual():
    pool = one_model(2)
    pool.run(10, 1, text="Hi", step=StepRequest())
    pool.run(5)
    task = pool.submit(text="word " * 15_000)
    del pool.servers[pool.sent[-1].server].streams[pool.sent[-1]]
    pool.run(130)
    assert task in pool.completed


def test_a_background_step_starts_again_beside_its_silent_request():
    pool = one_model(2, 1)
    pool.length = lambda attempt: 400
    task = pool.submit(priority="background")
    pool.run(1)
    del pool.servers[pool.sent[0].server].streams[pool.sent[0]]
    while len(pool.sent) < 2:
        pool.run(0.1)
    pool.submit()
    pool.run(30)
    assert task in pool.completed


def test_a_recovered_server_is_tested_while_a_job_waits_for_another_model():
    pool = ScriptedPool(models(1))
    pool.servers["large-0"].dead = True
    pool.run(3)
    pool.submit(step=StepRequest(min_model="large"))
    fail_bad_jobs(pool, Fault.BROKEN)
    bad = [pool.submit(text="bad") for _ in range(3)]
    pool.run(3)
    assert states(pool) == ["failing", "down"]
    for task in bad:
        pool.router.drop(pool.now, task)
    good = pool.submit()
    pool.run(5)
    assert good in pool.completed


def test_background_jobs_test_a_server_that_normal_jobs_have_failed_on():
    pool = one_model(1)
    fail_bad_jobs(pool, Fault.BROKEN)
    bad = [pool.submit(text="bad", tenant="zenith") for _ in range(3)]
    pool.run(3)
    for task in bad:
        pool.router.drop(pool.now, task)
    assert states(pool) == ["failing"]
    batch = [pool.submit(priority="background", tenant="acme") for _ in range(20)]
    pool.run(15)
    assert set(pool.completed) == set(batch) and states(pool) == ["up"]


def test_background_jobs_obey_a_retry_after_that_normal_jobs_got():
    pool = one_model(1)
    fail_bad_jobs(pool, Failure(Fault.OVERLOADED, "HTTP 429", retry_after_s=20))
    pool.router.drop(pool.now, pool.submit(text="bad"))
    task = pool.submit(priority="background")
    pool.run(19)
    assert len(pool.sent) == 1
    pool.run(5)
    assert task in pool.completed


def test_sound_jobs_are_served_beside_jobs_that_always_get_429():
    pool = one_model(2)
    fail_bad_jobs(pool, Failure(Fault.OVERLOADED, "HTTP 429: Request too large", 429))
    for _ in range(10):
        pool.submit(text="bad")
    pool.run(300, 0.2)
    assert not pool.refusals
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed) < 2


@pytest.mark.parametrize("rejected", [8, 100])
def test_steps_that_a_server_has_rejected_do_not_hide_it_from_others(rejected):
    pool = one_model(2, 1)
    pool.run(10, 0.5)
    pool.run(3)
    pool.length = lambda attempt: 8000 if attempt.task.request.input == "long" else 10
    pool.submit(text="long")
    fail_bad_jobs(pool, Fault.REJECTED)
    for _ in range(rejected):
        pool.submit(text="bad", tenant="zenith", deadline_s=600)
    pool.run(2)
    task = pool.submit(deadline_s=900)
    pool.run(2)
    assert task in pool.completed


@pytest.mark.parametrize("trial", [None, Trial("old-split", 1.0, {"large": 1})])
def test_a_step_takes_a_model_that_works_when_the_one_that_suits_it_is_down(trial):
    pool = ScriptedPool(models(1, contexts=(4096, 32_768)))
    pool.length = lambda attempt: 1200
    pool.run(100, 0.1, step=StepRequest(max_model="small"))
    pool.servers["large-0"].dead = True
    pool.run(20)
    task = pool.submit(step=StepRequest(), trial=trial)
    pool.run(15)
    assert task.results[0].model == "small"


@pytest.mark.parametrize(("tokens", "crash_at_s", "within_s"), [(600, 1, 36), (6000, 5, 95)])
def test_steps_share_a_server_again_after_two_restarts(tokens, crash_at_s, within_s):
    pool = one_model(1, 16)
    pool.length = lambda attempt: tokens
    tasks, server = [pool.submit(deadline_s=600) for _ in range(16)], pool.servers["only-0"]
    for _ in range(2):
        while len(server.streams) < 16:
            pool.run(0.1)
        pool.run(crash_at_s)
        server.dead = True
        pool.run(1)
        server.dead = False
    pool.run(within_s)
    assert set(pool.completed) == set(tasks)


def test_a_full_models_wait_follows_the_requests_that_fill_it():
    pool = ScriptedPool(models(1, 32))
    pool.servers["small-0"].tokens_per_s = 30
    pool.length = lambda attempt: 2000 if attempt.task.request.steps[0].kind == "report" else 60
    report = StepRequest("Write the report.", "report", min_model="large")
    hint = StepRequest("Give a hint.", "hint")
    for _ in range(28):
        pool.submit(step=report, deadline_s=600)
    for bound in {"max_model": "small"}, {"min_model": "large"}:
        pool.run(12, 1, step=replace(hint, **bound), deadline_s=8)
    pool.run(5)
    for _ in range(32):
        pool.submit(step=report, deadline_s=600)
    pool.run(0.5)
    hints = [pool.submit(step=hint, deadline_s=8) for _ in range(3)]
    pool.run(8)
    assert set(hints) <= set(pool.completed)


@pytest.mark.parametrize("bad_jobs", [4, 30])
def test_one_tenants_slow_failures_do_not_keep_a_failing_server_from_another(bad_jobs):
    def run(seconds):
        for _ in range(seconds // 2):
            pool.run(2)
            if slow := [each for each in server.streams if each.task.request.input == "bad"]:
                del server.streams[slow[0]]
                pool.router.failed(pool.now, slow[0], Failure(Fault.UNUSABLE, "took too long"))
                pool.perform()

    pool = one_model(1)
    server = pool.servers["only-0"]
    pool.length = lambda attempt: 8000 if attempt.task.request.input == "bad" else 5
    for _ in range(bad_jobs):
        pool.submit(text="bad", tenant="acme")
    run(6)
    assert states(pool) == ["failing"] and len(server.streams) == 4
    task = pool.submit(tenant="birch")
    run(4)
    assert task in pool.completed


def refuse_bad_jobs_for_20_s(pool):
    fail_bad_jobs(pool, Failure(Fault.OVERLOADED, "too large for a minute", retry_after_s=20))


@pytest.mark.parametrize("servers", [1, 3])
def test_a_retry_after_that_only_one_tenant_gets_does_not_hold_up_another(servers):
    pool, others = one_model(servers), []
    refuse_bad_jobs_for_20_s(pool)
    for _ in range(40):
        pool.submit(text="bad", tenant="acme")
        others.append(pool.submit(tenant="birch"))
        pool.run(2)
    assert max(pool.ended_at.get(task, pool.now + 9) - task.accepted_at for task in others) < 3


def test_a_job_that_always_gets_a_retry_after_obeys_it_and_soon_waits_alone():
    pool = one_model(3)
    refuse_bad_jobs_for_20_s(pool)
    bad = pool.submit(text="bad")
    pool.run(70, 1)
    pool.run(2)
    assert len(pool.completed) == len({each.task for each in pool.sent}) - 1 > 60
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed) < 3
    for url in pool.servers:
        times = [each.started_at for each in pool.sent if each.task is bad and each.server == url]
        assert len(times) > 1 and min(later - at for at, later in pairwise(times)) >= 20


def test_a_retry_after_that_two_tenants_get_holds_for_all():
    pool = one_model(1)
    refuse_bad_jobs_for_20_s(pool)
    for tenant in ("acme", "birch", "cedar") * 3:
        pool.submit(text="bad", tenant=tenant)
    pool.run(19)
    assert len(pool.sent) == 2


def test_a_lasting_limit_is_not_tried_by_every_step_that_it_has_refused():
    pool = one_model(1)
    refuse_bad_jobs_for_20_s(pool)
    for _ in range(30):
        pool.submit(text="bad")
    pool.run(400)
    assert len(pool.sent) <= 4 * 21


def test_hurried_steps_do_not_wait_for_a_faster_server_when_all_are_slow():
    pool = one_model(4, 16)
    pool.run(60, 30, deadline_s=10)
    for server in pool.servers.values():
        server.tokens_per_s /= 8
    for _ in range(400):
        pool.run(0.1, 10, deadline_s=10)
        (load,) = pool.router.model_loads(pool.now)
        assert not load.waiting or load.running > load.slots - 4


@pytest.mark.parametrize("owners", [["birch"] * 3, ["acme", "cedar"] * 3])
def test_oversized_jobs_do_not_keep_servers_throttled_for_small_ones(owners):
    pool, small = one_model(3), []
    refuse_bad_jobs_for_20_s(pool)
    for tenant in owners:
        pool.submit(text="bad", step=StepRequest(max_tokens=30_000), tenant=tenant)
    for _ in range(70):
        small.append(pool.submit(tenant="birch"))
        pool.run(1)
    pool.run(3)
    assert max(pool.ended_at.get(task, pool.now + 9) - task.accepted_at for task in small) < 3
