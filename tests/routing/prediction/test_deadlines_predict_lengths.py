import random

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest


@pytest.mark.parametrize("tenant,ratio", [("sized", 4.0), ("whim", 1.0)])
def test_each_tenants_deadlines_count_for_what_they_have_shown(tenant, ratio):
    pool, rng, lengths = ScriptedPool(models(4, 32, ("only",))), random.Random(1), {}
    pool.length = lambda attempt: lengths[attempt.task.request.deadline_s]
    for _ in range(600):
        for name in "sized", "whim":
            deadline_s = 100 * rng.lognormvariate(0, 0.7)
            size = deadline_s / 100 if name == "sized" else rng.lognormvariate(0, 0.7)
            lengths[deadline_s] = round(30 * size) + 1
            pool.submit(steps=2, tenant=name, deadline_s=deadline_s)
        pool.run(0.2)
    lengths.update({50: 1, 200: 1})
    short, long = (pool.submit(steps=2, tenant=tenant, deadline_s=s) for s in (50, 200))
    pool.run(2)
    short, long = (task.results[0].routing[0].options[0].predicted_tokens for task in (short, long))
    assert long / short == pytest.approx(ratio, rel=0.35)


def test_a_model_that_gets_the_long_jobs_is_not_taken_for_a_wordy_one():
    """From a cold start, in which the short jobs end first."""
    pool, rng = ScriptedPool(models(4, 64)), random.Random(1)
    pool.length = lambda attempt: round(10 * attempt.task.request.deadline_s)
    for _ in range(300):
        deadline_s = 200 * rng.lognormvariate(0, 0.7)
        model = "large" if deadline_s * rng.lognormvariate(0, 0.3) > 200 else "small"
        pool.submit(step=StepRequest("Think.", models=(model,)), deadline_s=deadline_s)
        pool.run(0.5)
    task = pool.submit(step=StepRequest("Think."), deadline_s=200)
    pool.run(40)
    predicted = [option.predicted_tokens for option in task.results[0].routing[0].options]
    assert predicted == pytest.approx([2000, 2000], rel=0.15)
