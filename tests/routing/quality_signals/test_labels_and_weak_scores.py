"""What labels teach, and how a score's worth is found with them and without."""

import random

import pytest
from support.quiz_pool import QuizPool
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, StepResult
from keelhaul.routing.interface import Task
from keelhaul.routing.statistics.probability import chance

KINDS = ("draft", "polish", "review")


def recorded(model, score=None):
    decision = Decision(model, "server", "first", "committed", 0.0, 1.0, quality_score=score)
    return StepResult("text", model, score, 100, "stop", 1, (decision,))


def job(text="A question.", kinds=KINDS, results=()):
    steps = tuple(StepRequest("Do it.", kind) for kind in kinds)
    request = JobRequest(text, steps)
    return Task("job", request, 0.0, JobProgress(request, results))


def scored_pool(separation, seed=1):
    """Jobs vary in difficulty, and their text shows it."""
    pool, rng = ScriptedPool(models(4, 16), seed), random.Random(seed)
    pool.right, pool.length = {}, lambda attempt: 20

    def score(attempt):
        margin = {"easy": 1.6, "hard": 0.0}[attempt.task.request.input]
        is_right = rng.random() < chance(margin + 0.6 * (attempt.model == "large"))
        value = chance((separation * (is_right - 0.5) + rng.gauss(0, 1)) / 2)
        pool.right[attempt.task, value] = is_right
        return value

    def work(seconds):
        pool.completed.clear()
        for _ in range(10 * seconds):
            for text in ("easy", "hard") * 3:
                pool.submit(text=text)
            pool.run(0.1)
        return pool.completed[:]

    pool.score, pool.work = score, work
    return pool


def separations(pool):
    forecast = pool.router.state.predictor.forecast(job())
    return [model.reading(forecast).separation for model in pool.router.state.models]


def test_a_weak_score_is_used_though_all_jobs_are_alike():
    pool, rng, is_right = ScriptedPool(models(4, 16)), random.Random(1), {}

    def score(attempt):
        right = rng.random() < 0.7
        is_right[value := 0.5 + 0.1 * (0.9 * right + rng.gauss(0, 1))] = right
        return value

    pool.score, pool.length = score, lambda attempt: 20
    pool.run(60, 60)
    scores = [task.results[0].quality_score for task in pool.completed[-1000:]]
    assert sum(is_right[score] for score in scores) > 750


@pytest.mark.parametrize("seed", range(3))
def test_a_model_is_not_marked_down_for_scores_that_are_clipped_at_1(seed):
    pool, rng = ScriptedPool(models(4, 16), seed), random.Random(seed)

    def score(attempt):
        is_large = attempt.model == "large"
        shape = (7, 2) if rng.random() < (0.92 if is_large else 0.75) else (4, 3)
        return min(rng.betavariate(*shape) + 0.07 * is_large, 1.0)

    pool.score, pool.length = score, lambda attempt: 20
    pool.run(15, 200)
    small, large = pool.router.state.models
    assert large.scale.margin > small.scale.margin + 0.5


def shifts_by_a_scale(skew, seed):
    pool, rng = ScriptedPool(models(4, 16)), random.Random(seed)
    state = pool.router.state
    margins = {model.name: model.ordered_margin for model in state.models}

    def score(attempt):
        is_right = rng.random() < chance(margins[attempt.model])
        return skew(min(max(0.4 + 0.12 * (1.2 * is_right + rng.gauss(0, 1)), 0.0), 1.0))

    pool.score, pool.length = score, lambda attempt: 20
    pool.run(10, 250)
    forecast = state.predictor.forecast(pool.completed[-1])
    prospects = state.predictor.quality.prospects(forecast, 0, state.models)
    return [prospect.margin - margins[model.name] for model, prospect in prospects.items()]


@pytest.mark.parametrize(
    "skew", [lambda s: s**2, lambda s: 1 - (1 - s) ** 2], ids=["to the right", "to the left"]
)
def test_a_skewed_scale_leaves_the_models_in_their_places(skew):
    """Chance alone moves a run's margins by about 0.1, so the shift is a mean over seeds."""
    shifts = zip(*[shifts_by_a_scale(skew, seed) for seed in (1, 2, 3)], strict=True)
    assert [sum(each) / 3 for each in shifts] == pytest.approx([0, 0], abs=0.25)


@pytest.mark.parametrize("separation", [0.5, 1.5, 2.8])
def test_labels_measure_a_scores_worth(separation):
    pool = scored_pool(separation)
    # Second attempts would leave so few low scores to be labelled that the estimate would be loose.
    pool.router.economize(True)
    for _ in range(60):
        for task in pool.work(1):
            pool.router.feedback(pool.now, task, pool.right[task, task.results[0].quality_score])
    assert separations(pool)[-1] == pytest.approx(separation, abs=0.6)


@pytest.mark.parametrize("separation", [0.0, 2.0])
def test_agreement_measures_a_scores_worth(separation):
    pool, scores = QuizPool(), {}

    def text(attempt, write=pool.text):
        is_right = pool.is_right(attempt.task, output := write(attempt))
        scores[attempt] = chance((separation * (is_right - 0.5) + pool.rng.gauss(0, 1)) / 2)
        return output

    pool.text, pool.score = text, scores.pop
    pool.work(300)
    assert separations(pool)[0] == pytest.approx(separation, abs=0.7)


def test_labels_teach_which_steps_matter():
    pool, rng = ScriptedPool(), random.Random(1)
    for _ in range(2500):
        used = [rng.choice(("small", "large")) for _ in KINDS]
        is_right = rng.random() < {"small": 0.6, "large": 0.95}[used[1]]
        pool.router.feedback(pool.now, job(results=map(recorded, used)), is_right)
    forecast = pool.router.state.predictor.forecast(job())
    prospects = [
        pool.router.state.predictor.quality.prospects(forecast, index, pool.router.state.models)
        for index in range(len(KINDS))
    ]
    gains = [
        harm * (large.chance - small.chance)
        for (harm, _), (small, large) in zip(
            forecast.consequences, map(dict.values, prospects), strict=True
        )
    ]
    assert gains[1] > 3 * max(gains[0], gains[2])


def test_a_score_that_shows_earlier_mistakes_does_not_pass_for_mending_them():
    pool, rng = scored_pool(2.8), random.Random(1)
    pool.work(10)
    for _ in range(2500):
        is_sound, results = True, []
        for _ in KINDS:
            is_sound &= rng.random() < 0.85
            results.append(recorded("small", chance(1.4 * (is_sound - 0.5) + rng.gauss(0, 0.5))))
        pool.router.feedback(pool.now, job(results=results), is_sound)
    forecast = pool.router.state.predictor.forecast(job())
    for index, confidence in enumerate((1, 0, 1)):
        forecast.advance(index, confidence, confidence)
    assert forecast.sound < 0.35


def test_labels_teach_each_models_good_topics():
    pool, rng = ScriptedPool(), random.Random(1)
    texts = {"small": "select join index query table", "large": "sonnet rhyme metre stanza verse"}
    for _ in range(3000):
        model, expert = rng.choice(list(texts)), rng.choice(list(texts))
        task = job(texts[expert], ["solve"], [recorded(model)])
        pool.router.feedback(pool.now, task, rng.random() < (0.95 if model == expert else 0.5))
    for expert, text in texts.items():
        task = pool.submit(text=text, step=StepRequest("Do it.", "solve"))
        pool.run(5)
        assert task.results[0].model == expert


def test_a_tenant_that_reports_only_failures_does_not_condemn_the_models():
    pool = ScriptedPool()
    for _ in range(2000):
        pool.router.feedback(pool.now, job(results=[recorded("large")] * 3), False)
    task = pool.submit(step=StepRequest("Do it.", "draft"), tenant="other")
    pool.run(5)
    assert task.results[0].model == "large"
    assert task.results[0].routing[0].options[-1].confidence > 0.8
