import random
from collections import Counter

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Failure, Fault
from keelhaul.routing.pool.tenants import Tenants

LOOSE = {"deadline_s": 3600, "timeout_s": 7200}


def warm_pool(**weights):
    """Its 32 slots finish about 27 steps a second."""
    pool = ScriptedPool(models(2, 8))
    pool.router.weigh(weights)
    pool.length = lambda attempt: 400 if "essay" in attempt.task.request.input else 100
    for text in "An essay.", "A sum.":
        pool.run(30, 3, steps=2, text=text, workflow=text)
    pool.run(15)
    return pool


def shares(pool, seconds, **offers):
    """Each tenant's part of the slots in use, while it offers so many such jobs a second."""
    used = Counter()
    for tick in range(10 * seconds):
        for tenant, (rate, job) in offers.items():
            for _ in range(int((tick + 1) * rate / 10) - int(tick * rate / 10)):
                pool.submit(tenant=tenant, **job)
        pool.run(0.1)
        used.update(a.task.request.tenant for s in pool.servers.values() for a in s.streams)
    return {tenant: count / used.total() for tenant, count in used.items()}


@pytest.mark.parametrize("deadline_s", [None, 20])
@pytest.mark.parametrize(("weights", "share"), [({}, 0.5), ({"a": 3}, 0.75), ({"b": 4}, 0.2)])
def test_floods_share_the_slots_by_weight_whatever_they_offer(weights, share, deadline_s):
    pool, job = warm_pool(**weights), {"steps": 3, "deadline_s": deadline_s}
    shares(pool, 5, a=(12, job), b=(40, job))
    for seconds in 20, 80, 60:
        assert shares(pool, seconds, a=(12, job), b=(40, job))["a"] == pytest.approx(
            share, abs=0.06
        )


def test_a_share_is_of_slot_time_and_not_of_jobs_or_steps():
    pool = warm_pool(long=2)
    long = {"steps": 6, "text": "An essay.", "workflow": "An essay.", "deadline_s": 120}
    offers = {"long": (3, long), "short": (60, {"text": "A sum.", "deadline_s": 120})}
    shares(pool, 15, **offers)
    for seconds in 45, 120, 60:
        assert shares(pool, seconds, **offers)["long"] == pytest.approx(2 / 3, abs=0.08)


@pytest.mark.parametrize("min_model", [None, "large"])
def test_batches_share_by_weight_whichever_came_first_and_a_reload_applies_to_them(min_model):
    pool, step = warm_pool(a=3), StepRequest("Do it.", min_model=min_model)
    for tenant in "b", "a":
        for _ in range(1500):
            pool.submit(steps=2, step=step, tenant=tenant, **LOOSE)
        pool.run(8)
    assert shares(pool, 20)["a"] == pytest.approx(0.75, abs=0.06)
    pool.router.weigh({"a": 1, "b": 3})
    pool.run(4)
    assert shares(pool, 20)["a"] == pytest.approx(0.25, abs=0.06)


def test_what_one_tenant_leaves_unused_goes_to_the_others():
    pool = warm_pool(a=10, b=2)
    offers = {"a": (2, {"steps": 2}), "b": (30, {"steps": 2}), "c": (30, {"steps": 2})}
    shares(pool, 10, **offers)
    found = shares(pool, 120, **offers)
    assert found["b"] / found["c"] == pytest.approx(2, rel=0.15)
    assert {task.request.tenant for task, _ in pool.refusals} == {"b", "c"}


def test_a_flood_is_seen_after_thousands_of_tenants_have_come_and_gone():
    pool = warm_pool()
    for second in range(150):
        for number in range(14):
            pool.submit(tenant=f"{second} {number}")
        pool.run(1)
    shares(pool, 90, hog=(60, {"steps": 2}), light=(2, {"steps": 2}))
    assert {task.request.tenant for task, _ in pool.refusals} == {"hog"}


def test_a_tenant_that_bursts_alone_counts_for_less_until_it_stops():
    pool, calm = warm_pool(), (4, {"steps": 2})
    tenants = pool.router.state.backlog.tenants
    shares(pool, 30, a=calm, b=calm)
    shares(pool, 15, a=(60, {"steps": 2}), b=calm)
    assert tenants.worth("a") < 0.5 and tenants.worth("b") == 1
    shares(pool, 120, a=calm, b=calm)
    assert tenants.least_worth == 1


def test_no_tenant_counts_for_less_while_only_a_few_steps_wait():
    tenants = Tenants()
    for tenant in "a" * 24 + "b" * 12:
        tenants.add(tenant)
    tenants.update(0.5, slots=32)
    assert tenants.least_worth == 1


def test_a_batch_that_is_due_much_later_takes_no_share_from_urgent_jobs():
    pool = warm_pool(batch=5)
    for _ in range(2000):
        pool.submit(steps=2, tenant="batch", **LOOSE)
    found = shares(pool, 60, urgent=(10, {"steps": 2, "deadline_s": 20}))
    assert not pool.refusals
    assert 0.6 < found["urgent"] < 0.85


def test_being_one_of_many_small_tenants_does_not_exempt_a_long_job_from_shedding():
    pool, long = warm_pool(), []
    for second in range(150):
        for number in range(40):
            pool.submit(steps=1 + number % 2, tenant=f"{second} {number}", deadline_s=30)
        long.append(pool.submit(steps=12, tenant=f"long {second}", deadline_s=30))
        pool.run(1)
    assert sum(task is not None for task in long[-60:]) < 6
    queue = pool.router.state.shared_queue
    assert len(queue._by_tenant) < 1000, "of the 6,150 tenants, those that left are forgotten"


@pytest.mark.parametrize(
    ("repeated", "names"),
    [("failed", ["large"]), ("failed", ["idle", "large"]), ("doubted", ["large"])],
)
def test_a_tenant_whose_steps_are_made_again_gets_no_more_slot_time(repeated, names):
    pool, rng = ScriptedPool(models(8, 2, names)), random.Random(1)
    pool.router.weigh({"acme": 1.0, "birch": 1.0})
    pool.length = lambda attempt: rng.randint(80, 110)
    pool.checking, open_tasks = {}, {"acme": [], "birch": []}
    form = {"type": "json_object"} if repeated == "failed" else None
    step = StepRequest(min_model="large", response_format=form)
    if repeated == "doubted":
        pool.score = lambda attempt: rng.gauss(
            0.2 if attempt.task.request.tenant == "acme" and rng.random() < 0.5 else 0.8, 0.05
        )
    for _ in range(1500):
        for tenant, tasks in open_tasks.items():
            tasks[:] = [task for task in tasks if task and task not in pool.ended_at]
            if len(tasks) < 40:
                tasks.append(pool.submit(step=step, tenant=tenant, deadline_s=600))
        pool.run(0.1)
        for attempt in list(pool.checking):
            completion = pool.checking.pop(attempt)
            if attempt.task.request.tenant == "acme":
                pool.router.failed(pool.now, attempt, Failure(Fault.UNUSABLE, "not JSON"))
            else:
                pool.router.finished(pool.now, attempt, completion)
            pool.perform()
    late = pool.sent[len(pool.sent) // 2 :]
    assert len({each.task for each in late}) < 0.9 * len(late)
    share = sum(each.task.request.tenant == "birch" for each in late) / len(late)
    assert share == pytest.approx(0.5, abs=0.05)


def test_a_small_tenants_own_queued_job_does_not_multiply_its_predicted_wait():
    pool = warm_pool(a=2, b=1, small=1)
    essay = {"steps": 3, "text": "An essay.", "workflow": "An essay.", "deadline_s": 100}
    for tenant in "ab" * 40:
        pool.submit(tenant=tenant, **essay)
    pool.run(3)
    short = {"text": "A sum.", "workflow": "A sum.", "deadline_s": 4}
    jobs = [pool.submit(tenant="small", **short) for _ in range(4)]
    assert all(jobs)
    pool.run(4)
    assert set(jobs) <= set(pool.completed)


def test_weights_hold_from_a_cold_start():
    pool = ScriptedPool(models(1, 2, ("only",)))
    pool.length = lambda attempt: 10
    pool.router.weigh({"a": 3})
    for tenant in "ab" * 100:
        pool.submit(tenant=tenant, deadline_s=600)
    pool.run(60)
    assert 57 <= sum(task.request.tenant == "a" for task in pool.completed[20:100]) <= 63
