"""Of a step's outputs, the one most likely to be right is committed (docs/routing.md)."""

import random

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.statistics.score_scale import Scale


def committed_steps(seed, jobs_per_s):
    """`large` is slow and never wrong. `small` often is, and its score then says so."""
    pool = ScriptedPool(models(1, 32, ("small",)) + models(1, 8, ("large",)), seed)
    pool.servers["small-0"].tokens_per_s, pool.servers["large-0"].tokens_per_s = 50, 11
    rng, texts = random.Random(seed), {}

    def text(attempt):
        texts[attempt] = "WRONG" if attempt.model == "small" and rng.random() < 0.25 else "RIGHT"
        return texts[attempt]

    def score(attempt):
        return rng.uniform(0.02, 0.1) if texts[attempt] == "WRONG" else rng.uniform(0.9, 0.99)

    pool.length, pool.text, pool.score = lambda attempt: 10, text, score
    pool.run(60, jobs_per_s)
    return [task.results[0] for task in pool.completed]


@pytest.mark.parametrize(
    "jobs_per_s",
    [
        pytest.param(6, id="small has few scores"),
        pytest.param(12, id="both have many"),
    ],
)
def test_a_plainly_wrong_output_does_not_beat_a_right_one(jobs_per_s):
    contests = [
        step
        for seed in range(10)
        for step in committed_steps(seed, jobs_per_s)
        if any((each.quality_score or 1) < 0.5 for each in step.routing)
        and any((each.quality_score or 0) > 0.5 for each in step.routing)
    ]
    assert contests
    wrong = [step for step in contests if step.output == "WRONG"]
    assert not wrong, f"{len(wrong)} of {len(contests)} wrong outputs beat a right one"


@pytest.mark.parametrize(("good", "is_far_down"), [(0.95, True), (0.45, False)])
def test_a_score_is_not_poor_only_because_its_models_scale_lies_low(good, is_far_down):
    scale = Scale()
    for score in [0.05, 0.05, good] * 10:
        scale.add(score, 0.5)
    assert scale.is_far_down(0.05) == is_far_down
    assert not scale.is_far_down(good)
