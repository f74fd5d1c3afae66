from statistics import fmean

import pytest
from support.scripted_pool import ScriptedPool, models


def large_share(large_tokens_per_s, tokens, seed=1, **job):
    """On an idle pool whose small model writes 100 tokens a second."""
    pool = ScriptedPool(models(2, 32), seed)
    pool.length = lambda attempt: tokens
    for url in ("large-0", "large-1"):
        pool.servers[url].tokens_per_s = large_tokens_per_s
    pool.run(200, 0.5, steps=2, deadline_s=600)
    tasks = []
    for _ in range(10):
        tasks.append(pool.submit(steps=2, **job))
        pool.run(10)
    pool.run(400)
    return sum(result.model == "large" for task in tasks for result in task.results) / 20


@pytest.mark.parametrize("tokens", [20, 400])
def test_speed_leaves_a_slow_model_however_quick_the_jobs_are(tokens):
    assert large_share(25, tokens, prefer="speed") < 0.1
    assert large_share(25, tokens, deadline_s=120) > 0.9


def test_speed_keeps_a_stronger_model_that_is_hardly_slower():
    assert large_share(95, 100, prefer="speed") > 0.9


def test_by_default_a_slow_strong_model_is_used_if_the_deadline_allows():
    assert large_share(10, 400, deadline_s=300) > 0.9


def test_quality_risks_lateness_for_a_model_that_is_too_slow_for_the_default():
    """The job's two steps take 267 s there."""
    balanced, quality = (
        fmean(large_share(3, 400, seed, deadline_s=290, prefer=prefer) for seed in (1, 2))
        for prefer in ("balanced", "quality")
    )
    assert balanced < 0.4 and quality > 0.7


@pytest.mark.parametrize("tokens", [400, 8000])
def test_a_job_with_no_deadline_gets_a_slower_strong_model_however_long_it_is(tokens):
    """The longer job takes over five minutes there, and under three on the small model."""
    assert large_share(50, tokens) > 0.8
