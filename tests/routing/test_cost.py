"""What keeps the router cheap and its calls short. Work is counted here, never timed."""

import random
import subprocess
import sys
from pathlib import Path
from unittest.mock import patch

from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.attempts.dispatch import REROUTED_PER_EVENT
from keelhaul.routing.statistics import sampler, score_scale


def test_a_quiet_model_learns_from_every_output():
    lessons = sampler.Sampler()
    for _ in range(3 * sampler.MOST_LESSONS):
        assert lessons.draw() == 1
        lessons.tick()


def test_a_busy_models_few_lessons_stand_for_all_its_outputs():
    lessons, weights = sampler.Sampler(), []
    for _ in range(2000):
        weights += [lessons.draw() for _ in range(30)]
        lessons.tick()
    assert 0 <= len(weights) - sum(weights) < sampler.STRIDE
    assert weights.count(0) > 0.75 * len(weights)


def test_scales_that_are_due_together_are_weighed_in_turn():
    rng, scales = random.Random(1), [score_scale.Scale() for _ in range(3)]
    for scale in scales * 100:
        scale.add(rng.random(), 0.8)
    for fitted in range(1, 4):
        score_scale.calibrate(scales)
        assert sum(scale.estimate is not None for scale in scales) == fitted


def test_one_event_routes_only_a_few_of_the_waiting_steps():
    pool = ScriptedPool(models(1, 100))
    for _ in range(500):
        pool.submit()
    pool.models = models(3, 100)
    pool.router.hold(pool.now, pool.models, {u: 100 for m in pool.models for u in m.servers})
    policy = pool.router.policy
    with (
        patch.object(policy, "choose", wraps=policy.choose) as choose,
        patch.object(pool, "perform"),
    ):
        pool.submit()
        assert choose.call_count == REROUTED_PER_EVENT
        pool.router.tick(pool.now)
        assert choose.call_count > 100


def test_a_working_router_stops_for_no_import():
    script = """
import random, sys
from support.scripted_pool import ScriptedPool
pool, rng = ScriptedPool(), random.Random(1)
pool.score = lambda attempt: rng.random()
before = set(sys.modules)
pool.run(20, 10)
pool.router.absorb(pool.now, pool.router.share(pool.now))
pool.router.restore(pool.router.save())
assert pool.router.state.models[-1].scale.separation
assert set(sys.modules) == before, set(sys.modules) - before
"""
    subprocess.run([sys.executable, "-c", script], cwd=Path(__file__).parents[1], check=True)
