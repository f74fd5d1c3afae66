import random
from collections import Counter
from zlib import crc32

import pytest
from support.scripted_pool import ScriptedPool, models

from keelhaul.routing.interface import Task
from keelhaul.routing.statistics import score_scale


class GradedPool(ScriptedPool):
    """Each output is right by chance, and its score hints at that on the model's own scale."""

    def __init__(self, chances, biases=None, pool=None, seed=1):
        super().__init__(pool or models(2, 16), seed)
        self.chances, self.biases = chances, biases or {}
        self.rng, self.right = random.Random(seed), {}
        self.score = self._score

    def _score(self, attempt):
        chance = self.chances[attempt.model]
        right = self.rng.random() < (chance(attempt.task) if callable(chance) else chance)
        score = 0.3 + self.biases.get(attempt.model, 0) + 0.35 * right + self.rng.gauss(0, 0.1)
        score = min(max(score, 0.0), 1.0)
        self.right[attempt.task, score] = right
        return score

    def share_right(self, tasks):
        return sum(self.right[task, task.results[0].quality_score] for task in tasks) / len(tasks)


def share_on(model, tasks):
    return Counter(task.results[0].model for task in tasks)[model] / len(tasks)


def first_option(pool, model, **job):
    task = pool.submit(**job)
    pool.run(30)
    return next(o for o in task.results[0].routing[0].options if o.model == model)


def test_an_idle_pool_uses_its_strongest_model_and_a_busy_one_keeps_it_full():
    pool = ScriptedPool()
    pool.run(60, 1)
    assert share_on("large", pool.completed) > 0.85
    pool.completed.clear()
    pool.run(60, 12)
    assert len(pool.completed) * share_on("large", pool.completed) > 0.9 * 60 * 8 / 1.2
    assert not pool.refusals


def test_a_job_in_a_hurry_gets_the_fast_model():
    pool = ScriptedPool(models(2, 16))
    for url in ("large-0", "large-1"):
        pool.servers[url].tokens_per_s = 10
    pool.run(100, 3)
    pool.run(30)
    hurried, patient = pool.submit(deadline_s=5), pool.submit(deadline_s=60)
    pool.run(20)
    assert (hurried.results[0].model, patient.results[0].model) == ("small", "large")


def test_low_scores_are_tried_again_and_the_record_says_so():
    pool = GradedPool({"small": 0.6, "large": 0.8})
    pool.run(90, 8)
    assert pool.share_right(pool.completed[-400:]) > 0.93
    retried = next(task.results[0] for task in pool.completed if task.results[0].attempts == 2)
    assert retried.routing[1].reason == "low_score"
    assert {decision.outcome for decision in retried.routing} == {"committed", "outscored"}


def test_a_router_that_economizes_makes_no_second_drafts():
    pool = GradedPool({"small": 0.6, "large": 0.8})
    pool.router.economize(True)
    pool.run(60, 8)
    assert {task.results[0].attempts for task in pool.completed} == {1}


@pytest.mark.parametrize("score", [None, 0.2, 0.9])
def test_scores_that_say_nothing_cause_no_second_attempts(score):
    pool = ScriptedPool()
    pool.score = lambda attempt: score
    pool.run(60, 8)
    assert {task.results[0].attempts for task in pool.completed} == {1}


def test_a_model_that_flatters_itself_is_not_preferred():
    pool = GradedPool({"small": 0.6, "large": 0.9}, {"small": 0.25})
    pool.run(90, 8)
    assert share_on("large", pool.completed[-300:]) > 0.7


@pytest.mark.parametrize("seed", [1, 27, 36, 38, 39])
def test_the_configured_order_gives_way_to_evidence(seed):
    """On the later seeds, the first scores happen to bear the wrong order out."""
    pool = GradedPool({"small": 0.9, "large": 0.4}, seed=seed)
    pool.run(160, 8)
    assert share_on("small", pool.completed[-300:]) > 0.8


def test_a_model_that_gets_worse_is_left():
    pool = GradedPool({"small": 0.8, "large": 0.95})
    pool.run(150, 30)
    pool.chances["large"] = 0.3
    pool.run(40, 15)
    assert share_on("small", pool.completed[-150:]) > 0.8


def test_words_that_mark_long_and_hard_jobs_are_learned_kept_and_shared():
    def teach(pool, listener=None):
        pool.length = lambda attempt: 200 if "prove" in attempt.task.request.input else 20
        for _ in range(150):
            for text in ("prove it", "greet me") * 4:
                pool.submit(text=text, steps=2)
            pool.run(1)
            if shared := pool.router.share(pool.now):
                listener.router.absorb(pool.now, shared)
        pool.run(20)

    def chance(task):
        return 0.5 if "prove" in task.request.input else 0.97

    teacher = GradedPool({"small": chance, "large": chance})
    listener, restarted = ScriptedPool(), ScriptedPool()
    teach(teacher, listener)
    listener.run(1)
    restarted.router.restore(teacher.router.save())
    for pool in (teacher, listener, restarted):
        hard, easy = (first_option(pool, "large", text=text) for text in ("prove it", "greet me"))
        assert hard.predicted_tokens > 4 * easy.predicted_tokens
        assert hard.confidence < easy.confidence - 0.15


def test_labels_teach_a_pool_without_scores():
    pool = ScriptedPool()
    pool.run(60, 12)
    before = first_option(pool, "large").confidence
    for task in pool.completed:
        stored = Task(task.id, task.request, 0.0, task.progress)
        pool.router.feedback(pool.now, stored, task.results[0].model == "small")
    assert first_option(pool, "large").confidence < first_option(pool, "small").confidence
    assert before > 0.9


@pytest.mark.parametrize("saved", [b"", b"junk", b"\x81\xa6format\x01"])
def test_unusable_saved_learning_is_passed_over(saved):
    pool = ScriptedPool()
    assert not pool.router.restore(saved)
    task = pool.submit()
    pool.run(5)
    assert pool.completed == [task]


@pytest.mark.parametrize("error_rate", [0.1, 0.3, 0.6])
def test_a_clear_scale_gives_away_its_error_rate(error_rate):
    rng, scale = random.Random(1), score_scale.Scale()
    for _ in range(2000):
        scale.add(0.3 + 0.4 * (rng.random() > error_rate) + rng.gauss(0, 0.1), 0.84)
    score_scale.calibrate([scale])
    scale.read_as(scale.estimate.margin, scale.estimate.separation)
    assert score_scale.chance(-scale.margin) == pytest.approx(error_rate, abs=0.05)
    assert scale.odds(0.3) < 0.05 < 20 < scale.odds(0.7)


@pytest.mark.parametrize(
    "right,wrong",
    [
        (lambda rng: rng.uniform(0.45, 1), lambda rng: rng.uniform(0, 0.7)),
        (lambda rng: rng.gauss(0.8, 0.12), lambda rng: rng.gauss(0.5, 0.22)),
        (lambda rng: rng.gauss(0.65, 0.16) ** 2, lambda rng: rng.gauss(0.35, 0.16) ** 2),
    ],
    ids=["flat", "wrong-ones-vary-more", "squared"],
)
def test_a_scale_of_another_shape_does_not_mislead(right, wrong):
    rng, scale = random.Random(1), score_scale.Scale()
    for _ in range(3000):
        scale.add((right if rng.random() > 0.15 else wrong)(rng), 0.85)
    score_scale.calibrate([scale])
    assert 0.1 < score_scale.chance(-scale.estimate.margin) < 0.25


def test_a_job_stays_with_the_model_that_suits_it():
    def suited(model):
        return lambda task: float(crc32(f"{task.id} {model}".encode()) % 10 < 7)

    pool = GradedPool({model: suited(model) for model in ("small", "large")})
    for _ in range(150):
        for _ in range(4):
            pool.submit(steps=4)
        pool.run(1)
    spurned = [t for t in pool.completed[-300:] if suited("small")(t) > suited("large")(t)]
    last_tries = [task.results[-1].routing[0].model for task in spurned]
    assert last_tries.count("small") > 0.8 * len(spurned) > 30
