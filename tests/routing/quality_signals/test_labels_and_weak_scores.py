"""What labels teach, and how a score's worth is found with them and without."""

import random

import pytest
from support.quiz_pool import QuizPool
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.jobs.result import Decision, StepResult
from keelhaul.routing.interface import Task
from keelhaul.routing.quality_signals import validity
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


@pytest.mark.parametrize("separation,is_read", [(0.0, False), (1.5, True)])
def test_a_useless_score_is_found_out_with_no_labels(separation, is_read, monkeypatch):
    monkeypatch.setattr(validity, "LEARNING", 1000)
    pool = scored_pool(separation)
    pool.work(150)
    assert any(task.results[0].attempts > 1 for task in pool.work(10)) == is_read
    restarted = scored_pool(separation)
    restarted.router.restore(pool.router.save())
    assert any(task.results[0].attempts > 1 for task in restarted.work(10)) == is_read


@pytest.mark.parametrize(("servers", "is_lost"), [(10, True), (300, False)])
def test_scores_are_not_judged_while_a_large_pool_fills(servers, is_lost):
    found = validity.Validity(ScriptedPool(models(servers, 32)).router.state.models)
    for _ in range(50):
        found.absorb(validity.Traces(count=1000, in_mean=-30))
        found.review()
    assert (found.trace < 0.02) == is_lost


@pytest.mark.parametrize("separation", [0.5, 1.5, 2.8])
def test_labels_measure_a_scores_worth(separation):
    pool = scored_pool(separation)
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


def test_a_weak_score_is_read_as_weak_and_a_strong_one_as_strong(monkeypatch):
    monkeypatch.setattr(validity, "LEARNING", 1000)
    weak, strong = scored_pool(0.7), scored_pool(2.5)
    for pool in weak, strong:
        pool.work(120)
    assert 0.45 < separations(weak)[-1] < 1.8 < separations(strong)[-1]


@pytest.mark.parametrize("seed", [4, 5])
def test_a_weak_score_is_kept_and_is_trusted_less_than_a_strong_one(seed, monkeypatch):
    """With as little learning as in the test above, these seeds lose the weak score."""
    monkeypatch.setattr(validity, "LEARNING", 3000)
    weak, strong = scored_pool(0.7, seed), scored_pool(2.5, seed)
    for pool in weak, strong:
        pool.work(120)
    assert 0.45 < separations(weak)[-1] <= 2.0 < separations(strong)[-1]


def test_a_score_that_starts_to_mean_something_is_found_out(monkeypatch):
    monkeypatch.setattr(validity, "LEARNING", 1000)
    useless, useful = scored_pool(0.0), scored_pool(1.5)
    useless.work(100)
    assert separations(useless)[-1] < 0.3
    useful.router.restore(useless.router.save())
    useful.work(80)
    assert useful.router.state.models[-1].scale.is_telling


def short_to_long_retries(liking):
    pool, rng = ScriptedPool(models(4, 16)), random.Random(1)

    def tokens(attempt):
        return random.Random(attempt.task.id).choice((10, 60))

    def score(attempt):
        evidence = 2.5 * (rng.random() < 0.85) + liking * (tokens(attempt) > 10) + rng.gauss(0, 1)
        return 0.3 + 0.1 * evidence

    pool.length, pool.score = tokens, score
    pool.run(100, 40)
    repeated = {10: [], 60: []}
    for task in pool.completed[-2000:]:
        repeated[task.results[0].output_tokens].append(task.results[0].attempts > 1)
    short, long = (sum(each) / len(each) for each in repeated.values())
    return short / long


def test_a_graders_liking_for_long_outputs_does_not_condemn_the_short_ones(monkeypatch):
    fair, allowed_for = short_to_long_retries(0.0), short_to_long_retries(1.0)
    monkeypatch.setattr(validity.Validity, "bias", lambda *_: 0.0)
    assert allowed_for - fair < 0.5 * (short_to_long_retries(1.0) - fair)


def test_time_is_worth_less_where_few_jobs_end_wrong():
    costs = []
    for sound in 0.95, 0.8:
        router = ScriptedPool().router
        forecast = router.state.predictor.forecast(job())
        forecast.sound = sound
        for _ in range(1000):
            router.state.predictor.note_end(forecast)
        task = job()
        router.admit(0.0, task)
        costs.append(router.policy.time_cost(router.state.backlog.jobs[task]))
    assert costs[0] < 0.5 * costs[1]


def test_what_a_useless_score_taught_is_forgotten(monkeypatch):
    monkeypatch.setattr(validity, "LEARNING", 1000)
    pool, gaps = scored_pool(0.0), []
    for seconds in 15, 100:
        pool.work(seconds)
        easy, hard = (pool.router.state.predictor.forecast(job(text)) for text in ("easy", "hard"))
        gaps.append(abs(easy.ease.mean - hard.ease.mean))
    assert gaps[1] < 0.3 * gaps[0]
