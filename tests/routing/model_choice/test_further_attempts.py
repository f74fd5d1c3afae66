"""Further attempts never make a job late, and pay for themselves even without scores."""

import math
from random import Random
from statistics import median

import msgspec
import pytest
from support.scripted_pool import ScriptedPool, models


def test_a_second_attempt_that_runs_long_is_given_up_in_time_for_the_deadline():
    pool, rng = ScriptedPool(), Random(0)
    pool.score = lambda attempt: rng.gauss(0.8 if rng.random() < 0.8 else 0.3, 0.05)
    pool.run(60, jobs_per_s=4)
    pool.run(10)
    lengths = iter([100])
    pool.length, pool.score = lambda attempt: next(lengths, 3000), lambda attempt: 0.2
    task = pool.submit(deadline_s=10)
    pool.run(40)
    assert [each.outcome for each in task.results[0].routing] == ["committed", "closed"]
    assert 9 < pool.ended_at[task] - task.accepted_at < 10 and pool.is_idle()


def redone_and_kept(own_spread, *, side_requests=True, **job):
    """The first outputs' lengths, late in a run in which the large model has too few slots."""
    small, large = models(servers=1, slots=40)
    small = msgspec.structs.replace(small, side_requests=side_requests)
    pool = ScriptedPool([small, msgspec.structs.replace(large, slots=2)])
    shared_spread = math.sqrt(1 - own_spread**2)

    def length(task, model):
        shared, own = Random(task.id).gauss(), Random(task.id + model).gauss()
        return round(80 * math.exp(shared_spread * shared + own_spread * own)) + 1

    pool.length = lambda attempt: length(attempt.task, attempt.model)
    pool.text = lambda attempt: "```python\npass\n```"
    pool.run(100, jobs_per_s=8, **job)
    firsts = [task for task in pool.completed[400:] if task.results[0].routing[0].model == "small"]
    return [
        [length(task, "small") for task in firsts if task.results[0].model == model]
        for model in ("large", "small")
    ]


def test_without_scores_a_step_that_proves_short_is_redone_by_the_strong_model():
    redone, kept = redone_and_kept(own_spread=0.1)
    assert len(redone) > 50 and median(redone) < median(kept) / 2


@pytest.mark.parametrize(
    "case", [{"own_spread": 1.0}, {"side_requests": False}, {"prefer": "speed"}], ids=str
)
def test_steps_are_not_redone_where_that_cannot_pay_or_is_not_wanted(case):
    redone, kept = redone_and_kept(**{"own_spread": 0.1} | case)
    assert len(redone) < 0.1 * len(kept)
