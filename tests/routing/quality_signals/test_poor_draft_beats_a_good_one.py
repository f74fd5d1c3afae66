"""Of a step's outputs, the one most likely to be right is committed (docs/routing.md)."""

import random

import pytest
from support.open_bugs import open_bug
from support.scripted_pool import ScriptedPool, models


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
        pytest.param(12, id="both have many", marks=open_bug("W226", "a right one")),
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
