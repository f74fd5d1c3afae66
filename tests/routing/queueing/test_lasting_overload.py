from random import Random
from statistics import mean

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest

# 32 slots finish about 27 steps a second, and this mix has 3.6 steps a job.
MIX = (1, 2, 8, 1, 2, 3, 1, 2, 8, 8)
CAPACITY = 7.5


def warm_pool():
    pool = ScriptedPool(models(2, 8))
    pool.run(30, 5, steps=3)
    pool.run(5)
    return pool


def offer(pool, seconds, load=3.0, each_second=lambda: None, **job):
    """The jobs that were offered, as their steps and their task, which is None if refused."""
    offered = []
    for _ in range(seconds):
        each_second()
        for _ in range(10):
            pool.owed = getattr(pool, "owed", 0.0) + load * CAPACITY / 10
            while pool.owed >= 1:
                pool.owed -= 1
                steps = MIX[len(offered) % len(MIX)]
                offered.append((steps, pool.submit(steps=steps, **job)))
            pool.run(0.1)
    return offered


def admitted_share(offered, *lengths):
    return mean(task is not None for steps, task in offered if steps in lengths)


def mean_s(pool, offered):
    return mean(pool.ended_at[task] - task.accepted_at for _, task in offered if task)


def was_shed(pool):
    return [task for task, refusal in pool.refusals if "shorter jobs first" in refusal.cause]


@pytest.mark.parametrize("deadline_s", [None, 60])
def test_an_overload_that_lasts_takes_short_jobs_first_with_a_short_queue(deadline_s):
    pool = warm_pool()
    started_at = pool.now
    offer(pool, 220, deadline_s=deadline_s)
    late = offer(pool, 90, deadline_s=deadline_s)
    pool.run(60)
    assert was_shed(pool)[0].accepted_at > started_at + (35 if deadline_s else 60)
    # They run for about 3 s, and a surge's jobs may queue for 30 s or more.
    assert mean_s(pool, late) < 7
    # Taking jobs of every length alike would admit a third.
    assert admitted_share(late, *MIX) > 0.5
    assert 0.01 < admitted_share(late, 8) < 0.15
    assert sum(steps for steps, task in late if task) > 0.9 * 90 * 27


def test_surges_of_under_a_minute_shed_no_job_that_has_no_deadline():
    pool = warm_pool()
    for _ in range(2):
        offer(pool, 55)
        offer(pool, 25, load=0.5)
    assert pool.refusals
    assert not was_shed(pool)


def test_refusals_end_with_the_overload():
    pool = warm_pool()
    offer(pool, 150)
    offer(pool, 10, load=0.8)
    assert was_shed(pool)
    pool.refusals.clear()
    offer(pool, 20, load=0.8)
    offer(pool, 8)
    assert not pool.refusals


def test_clients_that_wait_for_their_answers_are_never_shed():
    pool = warm_pool()
    running = []
    for _ in range(150):
        running = [task for task in running if task not in pool.ended_at]
        running += [pool.submit(steps=MIX[n % len(MIX)]) for n in range(120 - len(running))]
        pool.run(1)
    assert not pool.refusals


def test_a_tenant_within_its_part_keeps_even_its_long_jobs():
    pool, light = warm_pool(), []

    def submit_light():
        light.append(pool.submit(steps=8, tenant="light", deadline_s=60))

    offer(pool, 180, each_second=submit_light, tenant="hog", deadline_s=60)
    pool.run(60)
    assert was_shed(pool)
    assert all(task and pool.ended_at[task] - task.accepted_at < 60 for task in light[30:])


def test_many_light_tenants_keep_their_long_jobs_after_a_floods_queue_has_drained():
    pool, light, due = warm_pool(), [], []

    def submit_light():
        light.append(pool.submit(steps=12, tenant=f"light {len(light) % 12}", deadline_s=60))
        due.append(sum(job.due_at > pool.now for job in pool.router.state.backlog.jobs.values()))

    offer(pool, 240, each_second=submit_light, tenant="hog", deadline_s=60)
    # The queue swings over minutes, so it is not judged at one moment.
    assert min(due[60:200]) < 80
    pool.run(60)
    on_time = {task for task in pool.completed if pool.ended_at[task] - task.accepted_at < 60}
    assert on_time.issuperset(light)
    # A queue that is drained to under 80 jobs gets 2,224 of the flood's done in time.
    assert len(on_time) - len(light) > 2200


def test_a_floods_queue_drains_beside_many_light_tenants():
    pool, light = warm_pool(), []

    def submit_light():
        light.append(pool.submit(steps=12, tenant=f"light {len(light) % 12}", deadline_s=60))

    offer(pool, 240, each_second=submit_light, tenant="hog", deadline_s=60)
    assert all(light)
    assert len(pool.router.state.backlog.jobs) < 80, "the queue has not drained"


def test_a_router_that_joins_an_overload_takes_short_jobs_first_and_all_forget_it_together():
    first, second = warm_pool(), warm_pool()

    def exchange():
        for teller, hearer in (first, second), (second, first):
            if shared := teller.router.share(teller.now):
                hearer.router.absorb(hearer.now, shared)

    offer(first, 100, deadline_s=60)
    offered = []
    for load, seconds in (3.0, 20), (0.5, 60), (3.0, 8):
        for _ in range(seconds):
            exchange()
            offer(first, 1, load, deadline_s=60)
            offered.append(offer(second, 1, load, deadline_s=60))
    assert admitted_share([job for jobs in offered[10:20] for job in jobs], 8) < 0.15
    assert admitted_share([job for jobs in offered[-8:] for job in jobs], 8) == 1


def test_a_steep_flood_is_limited_to_short_jobs_sooner():
    pool = warm_pool()
    offer(pool, 15, load=10, deadline_s=60)
    offered = offer(pool, 15, load=10, deadline_s=60)
    assert admitted_share(offered, 1) > 0.5 > 0.1 > admitted_share(offered, 3, 8)


def test_a_flood_of_short_jobs_does_not_shut_out_a_tenant_that_floods_with_long_ones():
    pool, long = warm_pool(), []
    for _ in range(200):
        long += [pool.submit(steps=8, tenant="long", deadline_s=60) for _ in range(4)]
        pool.run(1, 60, tenant="short", deadline_s=60)
    steps_per_s = 8 * sum(task is not None for task in long[-240:]) / 60
    assert 0.12 * 27 < steps_per_s < 0.6 * 27


def test_jobs_that_can_outwait_an_overload_are_admitted_and_get_no_urgent_one_refused():
    pool, urgent = warm_pool(), []

    def submit_urgent():
        urgent.append(pool.submit(steps=8, deadline_s=30))

    offer(pool, 150, load=27, each_second=submit_urgent, deadline_s=28_800, timeout_s=86_400)
    assert not pool.refusals
    assert len(pool.router.state.backlog.jobs) > 29_000
    assert max(pool.ended_at[task] - task.accepted_at for task in urgent[:-30]) < 20


def test_a_loose_deadline_is_admitted_while_others_are_shed():
    pool, loose = warm_pool(), []
    offer(
        pool,
        150,
        each_second=lambda: loose.append(pool.submit(steps=8, deadline_s=28_800, timeout_s=86_400)),
    )
    assert was_shed(pool)
    assert all(loose)


def test_a_job_with_no_deadline_gets_in_at_last_however_long_it_is():
    pool, admitted = warm_pool(), []
    offer(pool, 120)
    while not any(admitted) and len(admitted) < 1000:
        admitted.append(pool.submit(steps=64))
        pool.run(0.1, 30, steps=3)
    assert any(admitted)
    assert was_shed(pool)[-1].accepted_at > pool.now - 1


def hide_lengths(pool):
    """Nothing in a job shows that one in five is ten times as long as the rest."""

    def is_long(task):
        return int(task.id.removeprefix("job_")) % 5 == 0

    pool.length = lambda attempt: 400 if is_long(attempt.task) else 40
    pool.run(60, 3, steps=4)
    return is_long


def flood(pool, seconds, **job):
    """Twice what the pool can do."""
    offered = []
    for _ in range(seconds):
        offered += [pool.submit(steps=4, **job) for _ in range(13)]
        pool.run(1)
    return offered


def is_on_time(pool, task):
    return task in pool.ended_at and pool.ended_at[task] - task.accepted_at < 30


def test_jobs_that_prove_long_fall_behind_and_run_once_the_overload_ends():
    pool = ScriptedPool(models(2, 8))
    is_long = hide_lengths(pool)
    offered = flood(pool, 120, deadline_s=30)
    # Choosing at admission could serve only half of the jobs.
    assert mean(is_on_time(pool, task) for task in offered[-780:-260]) > 0.7
    fresh = []
    for _ in range(150):
        fresh += [pool.submit(steps=4, deadline_s=30) for _ in range(2)]
        pool.run(1)
    assert all(fresh) and all(is_on_time(pool, task) for task in fresh[:-60] if not is_long(task))
    pool.run(150)
    assert {task for task in offered if task} <= set(pool.completed)


def test_jobs_with_no_deadline_are_not_left_behind_however_long_they_prove():
    pool = ScriptedPool(models(2, 8))
    hide_lengths(pool)
    early = [task for task in flood(pool, 100) if task]
    flood(pool, 200)
    assert set(early) <= set(pool.completed)


def test_some_jobs_that_prove_long_are_finished_while_the_overload_goes_on():
    pool = ScriptedPool(models(2, 8))
    is_long = hide_lengths(pool)
    pool.run(90, 20, steps=4, deadline_s=30)
    pool.completed.clear()
    pool.run(100, 60, steps=4, deadline_s=30)
    assert any(is_long(task) and pool.ended_at[task] > pool.now - 60 for task in pool.completed)


def test_long_jobs_of_clients_that_wait_for_their_answers_stay_on_time():
    pool, running, tasks = warm_pool(), [], []
    for _ in range(1200):
        running = [task for task in running if task not in pool.ended_at]
        for _ in range(100 - len(running)):
            if task := pool.submit(steps=MIX[len(tasks) % len(MIX)], deadline_s=30):
                running.append(task)
                tasks.append(task)
        pool.run(0.1)
    assert not pool.refusals
    assert mean(is_on_time(pool, task) for task in tasks[:-300]) > 0.99


@pytest.mark.parametrize("has_scores", [False, True])
@pytest.mark.parametrize("bound", [None, "small"])
def test_new_jobs_do_not_displace_like_ones_that_have_begun_on_a_weak_model(bound, has_scores):
    small, large = models(1, 32)[0], models(1, 4)[1]
    pool, rng = ScriptedPool([small, large]), Random(1)
    pool.length = lambda attempt: rng.randint(45, 50)
    pool.score = lambda attempt: rng.random() if has_scores else None
    job, offered = {"step": StepRequest("Do it.", max_model=bound), "deadline_s": 10}, []
    for _ in range(400):
        offered += [pool.submit(steps=8, **job) for _ in range(2)]
        pool.run(0.1)
    pool.run(10, 20, steps=8, **job)
    admitted = [task for task in offered[400:] if task]
    on_time = [t for t in admitted if t in pool.completed and pool.ended_at[t] - t.accepted_at < 10]
    # The small model has room for 133.
    assert len(on_time) > max(110, len(admitted) / 2), (len(on_time), len(admitted))
