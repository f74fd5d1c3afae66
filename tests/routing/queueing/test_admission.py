import random
from collections import Counter

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import JobRequest, SkipIf, StepRequest
from keelhaul.jobs.trials import Trial
from keelhaul.routing.interface import Task


def took_s(pool, task):
    return pool.ended_at[task] - task.accepted_at


def test_a_burst_on_a_cold_pool_is_taken_if_it_will_drain_soon():
    pool = ScriptedPool(models(2, 10))
    pool.length = lambda attempt: 5
    for _ in range(10):
        for _ in range(50):
            pool.submit(steps=4)
        pool.run(0.1)
    pool.run(15)
    assert len(pool.completed) == 500


def test_a_flood_is_refused_before_a_cold_model_has_shown_anything():
    pool = ScriptedPool(models(1, 2, ("only",)))
    accepted = [task for _ in range(1000) if (task := pool.submit(deadline_s=10))]
    # At a tenth of a second each, two slots could run 200.
    assert 20 < len(accepted) < 200


def test_slow_servers_cause_refusals_before_any_step_has_finished():
    pool = ScriptedPool()
    pool.length = lambda attempt: 6000
    pool.run(10, 20, steps=3)
    assert len(pool.refusals) > 100


def test_without_a_deadline_a_job_is_refused_only_past_thirty_seconds():
    pool = ScriptedPool()
    pool.run(30, 5)
    pool.run(3)
    # 16 slots finish about 14 of these a second.
    admitted = [task for _ in range(1000) if (task := pool.submit())]
    pool.run(60)
    assert 29 < max(took_s(pool, task) for task in admitted) < 40


@pytest.mark.parametrize("deadline_s", [None, 20])
def test_a_flood_is_its_own_tenants_problem(deadline_s):
    pool = ScriptedPool()
    light = []
    for _ in range(60):
        light.append(pool.submit(steps=3, tenant="light", deadline_s=deadline_s))
        pool.run(1, 25, steps=3, tenant="hog", deadline_s=deadline_s)
    pool.run(60)
    assert Counter((t.request.tenant, r.over_share) for t, r in pool.refusals).keys() == {
        ("hog", True)
    }
    assert max(took_s(pool, task) for task in light) < 10


def test_a_flood_of_long_steps_is_over_its_share_beside_one_that_holds_more_jobs():
    pool = ScriptedPool()
    pool.length = lambda attempt: 500 if attempt.task.request.tenant == "long" else 100
    for second in range(90):
        if second == 30:
            pool.refusals.clear()
        for tenant in ("long", "short"):
            pool.run(0.5, 100, tenant=tenant, step=StepRequest(kind=tenant), deadline_s=30)
    told = Counter((task.request.tenant, refusal.over_share) for task, refusal in pool.refusals)
    assert told.keys() == {("long", True), ("short", True)}


def test_under_overload_the_admitted_jobs_are_on_time_and_the_pool_is_full():
    pool = ScriptedPool()
    pool.run(60, 15, steps=3, deadline_s=20)
    pool.run(20)
    assert len(pool.completed) > 0.95 * 60 * 16 / 3.6
    assert sum(took_s(pool, task) <= 20 for task in pool.completed) > 0.95 * len(pool.completed)
    pool.refusals.clear()
    pool.run(10, 2, steps=3, deadline_s=20)
    assert not pool.refusals


def test_a_jam_on_one_model_refuses_only_the_jobs_that_need_it():
    pool = ScriptedPool(models(1, 8, names=("small",)) + models(1, 2, names=("large",)))
    for _ in range(30):
        pool.run(1, 20, step=StepRequest(min_model="large"))
        assert pool.submit(steps=2, deadline_s=5) is not None
    assert len(pool.refusals) > 300


def test_a_burst_with_a_deadline_is_cut_to_what_can_be_on_time():
    pool = ScriptedPool(models(1, 2, names=("only",)))
    pool.run(600, 1)
    pool.run(3)
    admitted = [task for _ in range(100) if (task := pool.submit(deadline_s=8))]
    pool.run(20)
    assert 11 <= sum(took_s(pool, task) <= 8 for task in admitted) >= len(admitted) - 3


def test_jobs_wait_for_servers_that_have_not_started_yet():
    pool = ScriptedPool()
    for server in pool.servers.values():
        server.dead = True
    pool.run(40, 10)
    assert len(pool.refusals) == 400 - 256
    for server in pool.servers.values():
        server.dead = False
    pool.run(30)
    assert len(pool.completed) == 256


def test_a_job_that_can_wait_is_taken_while_hurried_ones_are_refused():
    pool = ScriptedPool()
    for _ in range(60):
        pool.run(1, 30, deadline_s=3)
        assert pool.submit(steps=3, deadline_s=3600) is not None
    assert len(pool.refusals) > 500


def test_a_surge_that_fits_its_deadlines_is_absorbed_and_delays_no_hurried_job():
    pool = ScriptedPool()
    pool.run(30, 5)
    # Three times what the pool can do.
    pool.run(20, 40, deadline_s=120)
    hurried = []
    for _ in range(20):
        hurried.append(pool.submit(steps=2, deadline_s=6))
        pool.run(1)
    assert sum(load.waiting for load in pool.router.model_loads(pool.now)) > 100
    pool.run(60)
    assert not pool.refusals
    assert pool.is_idle()
    assert max(took_s(pool, task) for task in hurried) < 4


def test_as_the_queue_grows_long_jobs_are_refused_before_short_ones():
    pool = ScriptedPool()
    pool.run(30, 5)
    pool.run(40, 10, steps=3, deadline_s=30)
    pool.run(1)
    assert pool.submit(steps=8, deadline_s=30) is None
    assert pool.submit(steps=1, deadline_s=30) is not None


@pytest.mark.parametrize("seconds", [40, 80])
def test_jobs_of_one_size_are_refused_only_if_they_would_be_late(seconds):
    pool = ScriptedPool()
    pool.run(30, 5)
    pool.run(seconds, 30, deadline_s=30)
    pool.run(40)
    assert all("would queue" in refusal.cause for _, refusal in pool.refusals)
    on_time = sum(took_s(pool, task) <= 30 for task in pool.completed if task.request.deadline_s)
    # Each of the 16 slots takes 1.2 s for a job, and the last jobs have 30 s more.
    assert on_time > 0.9 * 16 * (seconds + 30) / 1.2


@pytest.mark.parametrize("timeout_s", [60, 900])
def test_a_job_that_is_already_late_yields_but_ends_before_its_timeout(timeout_s):
    pool = ScriptedPool()
    pool.run(30, 40, deadline_s=10)
    request = JobRequest("Late.", (StepRequest("Do it."),) * 8, deadline_s=20, timeout_s=timeout_s)
    late = Task("job_late", request, pool.now - 25)
    pool.router.advance(pool.now, late)
    pool.run(5, 40, deadline_s=10)
    assert not late.results
    pool.run(60, 40, deadline_s=10)
    assert took_s(pool, late) < min(timeout_s, 70)


def test_a_cell_that_inherits_more_jobs_than_slots_refuses_no_new_one():
    pool = ScriptedPool(models(5, 10))
    pool.run(30, 5, steps=4)
    pool.run(10)
    request = JobRequest("Inherited.", (StepRequest("Do it."),) * 4, deadline_s=9)
    for number in range(105):
        pool.router.advance(pool.now, Task(f"job_old_{number}", request, pool.now - 4.5))
    pool.perform()
    # Their run time alone fills the deadline, so they can bear no queue.
    for _ in range(15):
        pool.submit(steps=4, deadline_s=5)
    assert not pool.refusals


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_flood_two_seconds_after_a_start_is_cut_to_what_can_be_on_time(is_restored):
    pool = ScriptedPool()
    if is_restored:
        earlier = ScriptedPool()
        earlier.run(60, 5)
        pool.router.restore(earlier.router.save())
    pool.run(2, 10)
    admitted = [task for _ in range(3000) if (task := pool.submit(deadline_s=60))]
    pool.run(300)
    assert sum(took_s(pool, task) <= 60 for task in admitted) > max(0.95 * len(admitted), 600)


@pytest.mark.parametrize("patient_model", [None, "large"])
@pytest.mark.parametrize("urgent_model", [None, "large"])
@pytest.mark.parametrize("has_slots", [False, True])
def test_patient_jobs_that_a_cell_takes_over_get_no_urgent_one_refused(
    has_slots, urgent_model, patient_model
):
    pool = ScriptedPool(models(2, 8))
    pool.run(20, 5, steps=2)
    pool.run(3)
    pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers if has_slots else (), 8))
    steps = (StepRequest("Do it.", min_model=patient_model),) * 2
    request = JobRequest("Patient.", steps, deadline_s=28_800, timeout_s=86_400, tenant="batch")
    for number in range(3000):
        pool.router.advance(pool.now, Task(f"job_old_{number}", request, pool.now - 60))
    pool.run(0.5)
    pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers, 8))
    urgent = []
    for _ in range(40):
        step = StepRequest("Do it.", min_model=urgent_model)
        urgent.append(pool.submit(steps=2, step=step, deadline_s=10))
        pool.run(0.3)
    pool.run(5)
    assert not pool.refusals
    assert max(took_s(pool, task) for task in urgent) < 6


def test_one_model_that_has_yet_to_be_measured_does_not_let_a_whole_flood_in():
    pool = ScriptedPool()
    pool.run(10, 5, step=StepRequest("Do it.", min_model="large"))
    pool.run(2)
    assert [model.speed.samples > 0 for model in pool.router.state.models] == [False, True]
    admitted = [task for _ in range(3000) if (task := pool.submit(deadline_s=60))]
    pool.run(300)
    assert sum(took_s(pool, task) <= 60 for task in admitted) > max(0.9 * len(admitted), 400)


@pytest.mark.parametrize("seed", range(8))
def test_a_model_whose_requests_are_all_silent_reserves_nothing(seed):
    pool = ScriptedPool(seed=seed)
    pool.length = lambda attempt: 150 + 37 * (len(pool.sent) % 7)
    pool.run(20, 4)
    for server in pool.servers.values():
        server.stuck = True
    pool.run(4)
    pool.now += 5
    pool.router.server_loads(pool.now)
    loads = pool.router.model_loads(pool.now)
    assert any(load.running for load in loads)
    assert [load.reserved_tokens for load in loads] == [0, 0]


@pytest.mark.parametrize("bound_by", ["min_model", "context", "trial", "prompt", "instruction"])
def test_an_overload_that_is_confined_to_one_model_is_refused(bound_by):
    pool = ScriptedPool(models(1, 4, contexts=(4096, 32_768)))
    job = {
        "step": StepRequest(min_model="large" if bound_by == "min_model" else None),
        "text": "line of code; " * (4000 if bound_by == "context" else 1),
        "trial": Trial("all-large", 1.0, {"large": 1}) if bound_by == "trial" else None,
    }
    if bound_by == "prompt":
        job |= {"text": "line of code; " * 4000, "step": StepRequest(prompt="Review: {{input}}")}
    if bound_by == "instruction":
        job["step"] = StepRequest("line of code; " * 4000)
    pool.run(8, 2, **job)
    pool.completed.clear()
    pool.run(8, 30, deadline_s=5, timeout_s=15, **job)
    pool.run(60)
    assert max(pool.ended_at[task] - task.accepted_at for task in pool.completed) < 15


@pytest.mark.parametrize("timeout_s", [10, 20])
def test_jobs_that_would_time_out_in_the_queue_are_refused(timeout_s):
    pool = ScriptedPool(models(2, 16, ("only",)))
    pool.run(10, 5, steps=3)
    pool.run(50, 20, steps=3, timeout_s=timeout_s)
    pool.run(60)
    late = [task for task in pool.completed if pool.ended_at[task] - task.accepted_at > timeout_s]
    assert len(late) < 0.1 * len(pool.refusals)


@pytest.mark.parametrize(
    "steps",
    [
        lambda text: (StepRequest(output=text), StepRequest()),
        lambda text: (StepRequest(name="doc", output=text), StepRequest(prompt="Review: {{doc}}")),
        lambda text: (StepRequest(tools=[{"function": {"name": "f", "description": text}}]),),
        lambda text: (
            StepRequest(name="doc", output=text),
            StepRequest(name="copy", prompt="Go.", skip_if=SkipIf("doc", "doc", contains="")),
            StepRequest(prompt="Review: {{copy}}"),
        ),
    ],
    ids=["an output", "an output in a template", "tools", "a skipped step in a template"],
)
def test_long_text_confines_a_step_wherever_it_comes_from(steps):
    pool = ScriptedPool(models(1, 4, contexts=(4096, 32_768)))
    large = StepRequest(min_model="large")
    pool.run(8, 2, step=large)
    for number in range(100):
        queued = Task(f"queued_{number}", JobRequest("Go.", (large,), deadline_s=3), pool.now)
        pool.router.advance(pool.now, queued)

    def refusal(text):
        request = JobRequest("Go.", steps(text), deadline_s=4)
        return pool.router.admit(pool.now, Task("job", request, pool.now))

    assert refusal("short") is None and refusal("line of code; " * 4000) is not None


def test_a_quick_idle_model_gets_no_job_admitted_that_is_confined_to_a_slow_one():
    pool = ScriptedPool(models(4, 8, ("small",)) + models(1, 3, ("large",)))
    pool.servers["large-0"].tokens_per_s, pool.length = 26, lambda attempt: 50
    rng = random.Random(1)
    for _ in range(2000):
        if rng.random() < 0.3:
            pool.submit(step=StepRequest("Do it.", models=("large",)), deadline_s=10)
        pool.run(0.1)
    pool.run(20)
    assert len(pool.completed) > 270
    assert max(took_s(pool, task) for task in pool.completed) <= 10
