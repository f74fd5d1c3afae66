"""Whose fault a failure is: the server's, the tenant's or the job's."""

from collections import Counter

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Failure, Fault

REQUEST_FAULTS = [Fault.REJECTED, Fault.BROKEN, Fault.DISCONNECTED, Fault.DENIED, Fault.UNUSABLE]


def one_model(servers=3, slots=8, seed=1):
    return ScriptedPool(models(servers, slots, names=("only",)), seed)


def fail_bad_jobs(pool, fault):
    pool.fault = lambda attempt: fault if attempt.task.request.input == "bad" else None


def states(pool):
    return Counter(load.state for load in pool.router.server_loads(pool.now))


def took_s(pool, task):
    return pool.ended_at[task] - task.accepted_at


@pytest.mark.parametrize("fault", [*REQUEST_FAULTS, Fault.OVERLOADED])
@pytest.mark.parametrize("servers", [1, 3])
def test_one_tenants_failures_never_remove_a_server_that_serves_others(fault, servers):
    pool = one_model(servers)
    fail_bad_jobs(pool, fault)
    pool.run(15, 2, tenant="good")
    for _ in range(200):
        pool.submit(text="bad", tenant="bad")
    good = []
    for _ in range(40):
        good.append(pool.submit(tenant="good"))
        pool.run(0.5, 4, text="bad", tenant="bad")
        assert states(pool) == {"up": servers}
    pool.run(2)
    assert max(took_s(pool, task) for task in good) < 1.5


@pytest.mark.parametrize("fault", [*REQUEST_FAULTS, Fault.OVERLOADED])
@pytest.mark.parametrize("servers", [1, 3])
def test_a_tenant_that_arrives_after_anothers_flood_of_failures_does_not_wait(fault, servers):
    pool = one_model(servers)
    fail_bad_jobs(pool, fault)
    pool.run(5, 40, text="bad", tenant="bad")
    good = pool.submit(tenant="good")
    pool.run(1.3)
    assert good in pool.completed


@pytest.mark.parametrize("fault", REQUEST_FAULTS)
def test_a_flood_of_bad_jobs_ends_and_leaves_the_servers_up_for_the_same_tenant(fault):
    pool = one_model()
    fail_bad_jobs(pool, fault)
    bad = [task for _ in range(200) if (task := pool.submit(text="bad"))]
    pool.run(3)
    good = pool.submit()
    pool.run(1.3)
    assert good in pool.completed
    pool.run(60, 2)
    assert set(pool.failures) == set(bad)
    assert states(pool) == {"up": 3}


@pytest.mark.parametrize("fault", [*REQUEST_FAULTS, Fault.LOOPING, Fault.WRONG_MODEL])
@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(("servers", "broken"), [(3, 2), (4, 1), (8, 6)])
def test_servers_that_fail_everyone_fail_no_job_and_are_named(fault, is_warm, servers, broken):
    pool = one_model(servers)
    pool.run(10 * is_warm, 4)
    urls = list(pool.servers)[:broken]
    for url in urls:
        pool.servers[url].fault = Failure(fault, "HTTP 402: pay up")
    pool.run(20, 4)
    pool.sent.clear()
    pool.run(30, 4)
    assert sum(attempt.server in urls for attempt in pool.sent) <= 15 * broken
    assert {(pool.load(url).state, pool.load(url).cause) for url in urls} == {
        ("failing", "HTTP 402: pay up")
    }
    pool.run(8)
    assert (pool.failures, pool.refusals) == ({}, [])
    assert pool.is_idle()


def test_a_broken_server_loses_its_traffic_though_an_absent_tenant_speaks_for_it():
    pool = one_model()
    pool.run(5, 5, tenant="gone")
    pool.run(2)
    pool.servers["only-0"].fault = Fault.BROKEN
    pool.sent.clear()
    pool.run(35, 5, tenant="busy")
    assert sum(attempt.server == "only-0" for attempt in pool.sent) < 20
    assert pool.load("only-0").state == "failing"


def test_jobs_end_promptly_with_the_cause_when_no_server_gives_an_answer():
    pool = ScriptedPool()
    pool.fault = lambda attempt: Failure(Fault.UNUSABLE, "the output is blank")
    pool.run(10, 5)
    assert states(pool) == {"failing": 4}
    pool.run(3)
    assert Counter(pool.failures.values()) == {"unusable_output": 50}
    assert all(message.endswith("the output is blank") for message in pool.messages.values())


def test_a_step_that_one_model_fails_reaches_another_however_many_servers_the_first_has():
    pool = ScriptedPool(models(12))
    pool.fault = lambda attempt: Fault.BROKEN if attempt.model == "large" else None
    tasks = [pool.submit() for _ in range(3)]
    pool.run(4)
    assert set(pool.completed) == set(tasks)


def test_a_loop_that_was_stopped_early_is_retried_to_its_end_even_on_the_only_server():
    pool = one_model(1)
    pool.fault = lambda attempt: Fault.LOOPING if attempt.stop_loops else None
    task = pool.submit()
    pool.run(2)
    assert task.results[0].attempts == 2


@pytest.mark.parametrize("servers", [1, 2])
def test_a_server_gets_no_request_until_its_retry_after_is_over(servers):
    pool = one_model(servers)
    pool.servers["only-0"].fault = Failure(Fault.OVERLOADED, "HTTP 429", retry_after_s=10)
    while not any(attempt.server == "only-0" for attempt in pool.sent):
        pool.submit()
    pool.servers["only-0"].fault = None
    pool.sent.clear()
    pool.run(9.9, 4)
    assert not any(attempt.server == "only-0" for attempt in pool.sent)
    assert (pool.load("only-0").state, pool.load("only-0").cause) == ("throttled", "HTTP 429")
    pool.run(10, 4)
    assert any(attempt.server == "only-0" for attempt in pool.sent)
    assert (pool.failures, pool.refusals, states(pool)) == ({}, [], {"up": servers})


@pytest.mark.parametrize("retry_after_s", [None, 20])
def test_a_permanent_429_is_named_to_the_operator_and_to_every_waiting_job(retry_after_s):
    pool, said = one_model(1), "HTTP 429: insufficient_quota"
    pool.servers["only-0"].fault = Failure(Fault.OVERLOADED, said, retry_after_s=retry_after_s)
    tasks = [pool.submit()]
    pool.run(5)
    tasks.append(pool.submit())
    assert pool.load("only-0").cause == said
    assert [task.obstacle for task in tasks] == [f"Model only said: {said}"] * 2


def test_a_waiting_job_is_not_told_what_a_server_said_about_anothers_request():
    pool = one_model(1, slots=1)
    pool.servers["only-0"].fault = Failure(Fault.BROKEN, "cannot parse 'a secret'")
    pool.run(2, 3, tenant="first")
    pool.servers["only-0"].fault = None
    pool.servers["only-0"].stuck = True
    pool.submit(tenant="second")
    assert pool.submit(tenant="second").obstacle == "No server of only was working."


@pytest.mark.parametrize("thinking_s", [150, 280])
@pytest.mark.parametrize(("servers", "slots"), [(1, 1), (1, 8), (3, 8)])
def test_a_step_that_thinks_unseen_after_quick_ones_is_not_killed(servers, slots, thinking_s):
    pool = one_model(servers, slots)
    pool.run(20, 0.5)
    pool.run(2)
    for server in pool.servers.values():
        server.prefill_s = thinking_s
    task = pool.submit()
    pool.run(thinking_s + 2)
    assert task in pool.completed


@pytest.mark.parametrize("pause_s", [40, 100])
@pytest.mark.parametrize("jobs", [1, 4])
def test_steps_that_a_neighbour_pauses_are_not_killed(pause_s, jobs):
    pool = one_model(1, 4)
    pool.run(20, 1)
    pool.run(2)
    tasks = [pool.submit() for _ in range(jobs)]
    firsts = pool.sent[-jobs:]
    pool.run(0.5)
    pool.servers["only-0"].stuck = True
    pool.run(pause_s)
    pool.servers["only-0"].stuck = False
    pool.run(1)
    assert all(task in pool.completed for task in tasks)
    assert not set(firsts) & set(pool.closed)


@pytest.mark.parametrize("ailment", [("dead", True), ("fault", Fault.BROKEN)])
@pytest.mark.parametrize("tenant", ["waiting", "other"])
def test_jobs_that_wait_for_an_absent_model_get_no_other_job_refused(ailment, tenant):
    pool = ScriptedPool(models(2, 16))
    pool.run(20, 5, steps=3)
    for url in ("large-0", "large-1"):
        setattr(pool.servers[url], *ailment)
    pool.run(6, 5)
    pool.run(10, 200, step=StepRequest(min_model="large"), steps=3, tenant="waiting")
    refused, pool.refusals = len(pool.refusals), []
    assert 900 <= refused <= 1000
    pool.run(10, 5, steps=3, tenant=tenant, deadline_s=6)
    assert not pool.refusals


def test_a_full_cell_keeps_room_for_a_tenant_with_few_jobs():
    pool = ScriptedPool()
    for server in pool.servers.values():
        server.dead = True
    pool.run(5)
    pool.run(3, 100, tenant="hog")
    assert pool.submit(tenant="hog") is None
    assert pool.submit(tenant="light") is not None
