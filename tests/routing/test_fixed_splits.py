from collections import Counter
from random import Random

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.trials import Trial, draw_trial

NAMES = ("small", "medium", "large")
TRIAL = Trial("old", 1.0, {"small": 60, "medium": 30, "large": 10})


def shares(pool):
    used = Counter(result.model for task in pool.completed for result in task.results)
    return {name: count / used.total() for name, count in used.items()}


@pytest.mark.parametrize("jobs_per_s", [2, 7])
def test_steps_follow_the_split_even_when_its_busiest_model_has_a_queue(jobs_per_s):
    pool = ScriptedPool(models(names=NAMES))
    random = Random(0)
    pool.score = lambda attempt: random.random()
    pool.run(1000 / jobs_per_s, jobs_per_s, steps=2, trial=TRIAL)
    pool.run(60)
    assert shares(pool) == pytest.approx({"small": 0.6, "medium": 0.3, "large": 0.1}, abs=0.04)
    assert len(pool.sent) == 2 * len(pool.completed)
    assert any(task.results[0].model != task.results[1].model for task in pool.completed)


def test_a_step_draws_among_the_models_that_it_allows():
    pool = ScriptedPool(models(names=NAMES))
    pool.run(300, 3, step=StepRequest(min_model="medium"), trial=TRIAL)
    assert shares(pool) == pytest.approx({"medium": 0.75, "large": 0.25}, abs=0.05)


def test_a_step_that_allows_none_of_the_split_is_routed_as_usual():
    pool = ScriptedPool(models(names=NAMES))
    trial = Trial("old", 1.0, {"small": 1, "medium": 0})
    pool.run(10, 1, step=StepRequest(min_model="large"), trial=trial)
    assert shares(pool) == {"large": 1.0}


def test_a_dead_model_of_the_split_is_passed_over():
    pool = ScriptedPool(models(names=NAMES))
    for url, server in pool.servers.items():
        server.dead = url.startswith("small")
    pool.run(20, 2, trial=Trial("old", 1.0, {"small": 9, "medium": 1}))
    pool.run(10)
    assert len(pool.completed) >= 39
    assert shares(pool) == {"medium": 1.0}


def test_each_trial_gets_its_share_of_the_jobs():
    trials = [Trial("a", 0.05, {}), Trial("off", 0.0, {}), Trial("b", 0.25, {})]
    drawn = Counter(getattr(draw_trial(trials), "name", None) for _ in range(40_000))
    assert drawn == pytest.approx({"a": 2000, "b": 10_000, None: 28_000}, rel=0.15)
