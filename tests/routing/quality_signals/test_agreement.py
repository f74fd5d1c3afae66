"""Quality without scores: final answers, their agreement, and the side requests that get them."""

import itertools
import random

import pytest
from support.quiz_pool import QuizPool, quiz_models, reasons
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.quality_signals.final_answer import final_answer
from keelhaul.routing.quality_signals.vote_posterior import posterior
from keelhaul.sim.world.text import write_filler

WORKING = "There is a fair amount of working to show before we reach the end of this. " * 8
SIDE = ("agreement", "audit", "explore")


@pytest.mark.parametrize(
    "alike",
    [
        ["1200", "The answer is $1,200.00.", r"So \boxed{1200}", "#### 1200", '{"answer": 1200}'],
        [f"{WORKING}She has 3 * 400 = 1,200 eggs.", "**Final answer:** 1200 eggs"],
        ["B", "(b)", f"{WORKING}The answer is (B).", f"Answer: B\n{WORKING}", "B) Paris"],
        ["The answer is (B). The answer is rounded to 7.", "<answer>b</answer>"],
        ["The Nile.", "nile", f'```json\n{{"why": "{WORKING}", "answer": "Nile"}}\n```'],
        [f"Yes. {WORKING}", "YES", f"{WORKING}\nVerdict: yes"],
        [f'{{"city": "Paris", "n": 2, "why": "{WORKING}"}}', '{"n": 2.0, "city": "paris"}'],
    ],
)
def test_one_answer_is_known_in_any_wording(alike):
    assert len({final_answer(text) for text in alike} - {None}) == 1
    assert all(map(final_answer, alike))


def test_different_answers_are_told_apart():
    texts = ["12", "-12", "1.2", "120", "1/2", "A", "B", "yes", "no", "[1, 2]", "[2, 1]", "x + 1"]
    assert len(set(map(final_answer, texts))) == len(texts)


@pytest.mark.parametrize(
    "text",
    ["", WORKING, f"```python\n{'x = f(x)  # step 1' * 9}\nreturn 3\n```", "[" * 9000, "{" * 10**6],
    ids=["blank", "prose", "code", "deep", "huge"],
)
def test_text_with_no_final_answer(text):
    assert final_answer(text) is None


@pytest.mark.parametrize("repeat", [0.0, 0.6])
def test_the_patterns_of_three_answers_add_up_to_certainty(repeat):
    voters = (2, 0, 0.0), (5, 0, 0.0), (7, 0, repeat)
    patterns = [(0, 0, 0), (0, 0, 1), (0, 1, 0), (0, 1, 1), (0, 1, 2)]
    three = [posterior(0.3, tuple(zip(voters, groups, strict=True))) for groups in patterns]
    assert sum(each.likelihood for each in three) == pytest.approx(1, abs=1e-5)
    agreed, split = (posterior(0.3, ((voters[0], 0), (voters[1], g))).chances for g in (0, 1))
    assert agreed[0] > 0.9 > 0.7 > split[1] > split[0]


@pytest.mark.parametrize("repeats_itself", [False, True])
def test_agreement_sends_the_doubtful_steps_to_the_strongest_model(repeats_itself):
    # One seed's ratio varies by about 0.08.
    wrong = {False: 0.0, True: 0.0}
    for seed, side_requests in itertools.product((1, 2, 3), (False, True)):
        pool = QuizPool(quiz_models(side_requests=side_requests), seed)
        pool.repeats_itself = repeats_itself
        pool.work(60)
        tasks, requests = pool.work(200)
        wrong[side_requests] += pool.share_wrong(tasks)
        assert any(reasons(requests)[reason] for reason in SIDE) == side_requests
    assert wrong[True] < 0.8 * wrong[False]
    steps = [task.results[0] for task in tasks]
    twins = [s for s in steps if s.attempts > 1 and s.routing[0].model == s.routing[1].model]
    assert not repeats_itself or len(twins) < 0.02 * len(steps)
    thrice = [step.routing for step in steps if step.attempts == 3]
    split = [routing for routing in thrice if routing[0].answer != routing[1].answer]
    assert len(split) > 0.7 * len(thrice)
    assert (split[0][1].reason, split[0][2].reason) == ("agreement", "disagreement")


@pytest.mark.parametrize(
    "text",
    [
        lambda rng: write_filler(0, 400, rng.getrandbits(30)),
        lambda rng: f"{WORKING}That leaves {rng.randrange(1000)} cases.",
        lambda rng: "OK",
    ],
    ids=["filler", "numbers that mean nothing", "always the same"],
)
def test_text_that_cannot_be_compared_gets_no_second_drafts(text):
    pool, rng = QuizPool(), random.Random(1)
    pool.text = lambda attempt: text(rng)
    tasks, requests = pool.work(100)
    assert {task.results[0].attempts for task in tasks} == {1}
    assert not reasons(requests)["agreement"]


def test_a_warm_pool_spends_at_most_2_percent_of_any_models_requests_on_audits():
    pool = QuizPool()
    pool.work(60)
    _, requests = pool.work(300)
    assert reasons(requests)["audit"] > 20
    for model in pool.models:
        counts = reasons(request for request in requests if request.model == model.name)
        assert counts["audit"] + counts["explore"] <= 0.02 * counts.total() + 1


def test_side_requests_obey_the_steps_limits_on_models():
    pool = QuizPool()
    _, requests = pool.work(60, step=StepRequest(min_model="medium", max_model="medium"))
    assert {request.model for request in requests} == {"medium"}
    _, requests = pool.work(60, step=StepRequest(max_model="medium"))
    assert reasons(requests)["agreement"] and "large" not in {r.model for r in requests}


def test_a_new_pool_explores_beside_the_real_attempt():
    pool = ScriptedPool(models(2, 16))
    pool.run(200, 1)
    assert reasons(pool.sent)["explore"] > 3
    assert {(t.results[0].model, t.results[0].attempts) for t in pool.completed} == {("large", 1)}


def job_with_a_side_request(pool):
    pool.work(60)
    for _ in range(100):
        task = pool.submit()
        sides = [run for run in pool.sent[-3:] if run.task is task and run.reason in SIDE]
        if sides and sides[0].model == "small":
            return task, sides[0]
    raise AssertionError("no side request was made")


def test_a_side_request_reserves_tokens_and_stops_on_a_cancel():
    pool = QuizPool()
    task, side = job_with_a_side_request(pool)
    before = pool.load(side.server).reserved_tokens
    pool.router.drop(pool.now, task)
    pool.perform()
    assert side in pool.closed
    assert pool.load(side.server).reserved_tokens < before - 50
    pool.run(20)
    assert pool.is_idle()


@pytest.mark.parametrize("is_open", [False, True])
def test_side_requests_outlast_a_job_only_if_it_has_ended(is_open):
    pool = ScriptedPool(models(2, 16))
    pool.length = lambda attempt: 3000 if attempt.reason in SIDE else 100
    pool.run(100, 1, open=is_open)
    pool.run(40)
    sides = [run for run in pool.sent if run.reason in SIDE]
    assert sides
    assert all(run in pool.closed for run in sides) == is_open


def test_side_requests_yield_to_real_steps():
    pool = QuizPool()
    job_with_a_side_request(pool)
    small = [server for server in pool.servers.values() if server.model.name == "small"]
    real = sum(run.reason not in SIDE for server in small for run in server.streams)
    for _ in range(64 - real):
        pool.submit(step=StepRequest(max_model="small"))
    pool.run(0.2)
    running = [run for server in small for run in server.streams]
    assert len(running) == 64 and not any(run.reason in SIDE for run in running)


@pytest.mark.parametrize("trouble", ["dead", "hung", "stuck"])
def test_trouble_with_a_side_request_costs_its_job_little(trouble):
    pool = QuizPool()
    task, side = job_with_a_side_request(pool)
    setattr(pool.servers[side.server], trouble, True)
    pool.run(30)
    assert pool.ended_at[task] - task.accepted_at < 6 and not pool.spent[task]


def test_every_pattern_of_five_answers_has_a_best_one():
    for answers in itertools.product(range(3), repeat=5):
        groups = {}
        pattern = tuple(((-24, 0, 0.0), groups.setdefault(a, len(groups))) for a in answers)
        assert 0 < sum(posterior(0.9, pattern).chances) <= 1 + 1e-9


def test_a_hopeless_model_does_not_hide_that_the_others_agree():
    pool = QuizPool([*quiz_models()[:1], *models(4, 16, ["medium"]), *quiz_models()[2:]])
    pool.chances = {"small": 0.0, "medium": 0.55, "large": 0.9}
    pool.work(100)
    _, requests = pool.work(60)
    assert reasons(run for run in requests if run.model == "medium")["agreement"] > 200


def test_models_that_share_their_mistakes_do_not_pass_for_the_strongest():
    pool = QuizPool(models(2, 16, ("small", "medium", "large")))

    def text(attempt):
        question = random.Random(attempt.task.id)
        truth, difficulty = question.randrange(1000), question.gauss(0, 1)
        rng = random.Random(f"{attempt.task.id} {attempt.model == 'large'}")
        margin = 1.28 if attempt.model == "large" else 0.6
        is_right = 0.7 * difficulty + 0.71 * rng.gauss(0, 1) < margin
        answer = truth if is_right else truth + rng.randint(1, 4)
        return f"{attempt.model}: {WORKING[:120]}. So the answer is {answer}."

    pool.text = text
    for url in ("large-0", "large-1"):
        pool.servers[url].tokens_per_s = 40
    pool.run(200, 14, deadline_s=30)
    pool.completed.clear()
    pool.run(100, 6, deadline_s=30)
    assert pool.share_wrong(pool.completed) < 0.18
