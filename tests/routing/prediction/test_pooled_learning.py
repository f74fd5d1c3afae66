import random
from itertools import permutations

import numpy as np
import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.statistics.effects import Effect
from keelhaul.routing.statistics.regression import Regression
from keelhaul.routing.statistics.weight_table import (
    LENGTH_PRIOR,
    MARGIN_PRIOR,
    OVERALL,
    WORDS,
    Table,
)


def test_twelve_cells_that_pool_their_evidence_settle_on_the_truth():
    """Jobs of two topics differ little, so each says much about all its words at once."""
    rng, routers = np.random.default_rng(1), [Regression(LENGTH_PRIOR, Table()) for _ in range(12)]
    topics = [(WORDS.start + np.arange(40), 0.5), (WORDS.start + np.arange(40, 80), -0.5)]
    for _second in range(30):
        for router in routers:
            for words, truth in topics * 20:
                effect, spread = Effect(router.job_mean(words), 0.04, 0.01), 0.1
                residual = truth + rng.normal(0, spread**0.5) - effect.mean
                router.observe([OVERALL.start], 0.0, spread)
                effect.observe(0, residual / spread, 1 / spread)
                router.conclude(words, effect)
        news = [router.share() for router in routers]
        for teller, listener in permutations(range(12), 2):
            routers[listener].absorb(news[teller])
    for router in routers:
        assert abs(router.job_mean(topics[0][0]) - router.job_mean(topics[1][0]) - 1) < 0.5


@pytest.mark.parametrize("common_error", [-0.3, 0.3])
def test_jobs_that_show_nothing_do_not_move_their_words(common_error):
    """So easy a job is right whatever its score, while the others share an error."""
    regression = Regression(MARGIN_PRIOR, Table())
    telling, easy = WORDS.start + np.arange(40), WORDS.start + np.arange(40, 80)
    for _ in range(2000):
        for words, lesson in (telling, (common_error, 1.0)), (easy, (0.0, 0.0)):
            effect = Effect(regression.job_mean(words), 0.3, 0.05)
            effect.learn(0, lesson)
            regression.conclude(words, effect)
    assert abs(regression.job_mean(easy)) < 0.01


def teach_two_topics(regression, lesson, jobs):
    """Returns the first topic's margin. The other errs the other way, so there is no mean error."""
    first, second = WORDS.start + np.arange(40), WORDS.start + np.arange(40, 80)
    for _ in range(jobs):
        for words, sign in (first, 1), (second, -1):
            effect = Effect(regression.job_mean(words), 0.3, 0.05)
            effect.learn(0, (sign * lesson[0], lesson[1]))
            regression.conclude(words, effect)
    return regression.job_mean(first)


def test_scores_that_always_beat_the_forecast_do_not_raise_it_without_end():
    regression = ScriptedPool(models(4, 16)).router.state.predictor.quality.regression
    assert 0.5 < teach_two_topics(regression, (0.2, 0.5), 2000) < 1.5


@pytest.mark.parametrize("count", [1, 3, 12])
def test_routers_that_share_a_false_lesson_keep_to_the_limit_of_one_router(count):
    routers = [Regression(MARGIN_PRIOR, Table(), is_anchored=True) for _ in range(count)]
    for _second in range(100):
        margins = [teach_two_topics(router, (0.2, 0.5), 20) for router in routers]
        for router in routers:
            # A router shares only once it has seen a step.
            router.observe([OVERALL.start], 0.0, 0.1)
        news = [router.share() for router in routers]
        for teller, listener in permutations(range(count), 2):
            routers[listener].absorb(news[teller])
    assert max(margins) < 1.5, f"after 2,000 jobs at each router, the margin is {max(margins):.1f}"


def test_a_belief_about_words_fades_once_their_jobs_show_nothing():
    regression = ScriptedPool(models(4, 16)).router.state.predictor.quality.regression
    learned = teach_two_topics(regression, (0.2, 0.5), 500)
    assert 0 < teach_two_topics(regression, (0.0, 0.0), 4000) < learned / 2


def test_a_router_with_no_jobs_of_its_own_learns_how_much_lengths_vary():
    busy, idle = ScriptedPool(models(4, 16)), ScriptedPool(models(4, 16))
    busy.length = lambda attempt: random.Random(attempt.task.id).choice((5, 100))
    for _ in range(60):
        busy.run(1, 10, steps=3)
        idle.router.absorb(idle.now, busy.router.share(busy.now) or b"")
    measured, adopted = (pool.router.state.predictor.lengths.variances for pool in (busy, idle))
    assert adopted.job == pytest.approx(measured.job, rel=0.1) and adopted.job > 1
