"""With `quality = "judge"`, a model of the pool grades outputs where that is worth its slots."""

import random

import pytest
from msgspec.structs import replace
from support.scripted_pool import ScriptedPool, models

from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion, Fault
from keelhaul.routing.pool.grades import decoy_for, grade_in

CHANCES = {"small": 0.6, "large": 0.9}


def judged_pool(approves, quality="judge"):
    """The large model is slow, so it can do only a few of the steps itself."""
    pool, rng = ScriptedPool([replace(m, quality=quality) for m in models(3)]), random.Random(1)
    for server in pool.servers.values():
        server.tokens_per_s = 20 if server.model.name == "large" else 200

    def text(attempt):
        if attempt.graded is not None:
            return "Yes" if approves(attempt) else "No"
        word = "sound" if rng.random() < CHANCES[attempt.model] else "flawed"
        return " ".join([word, *rng.choices(["ab", "cd", "ef"], k=130)])

    pool.text = text
    pool.score = lambda attempt: attempt.graded and rng.uniform(0.5, 1)
    return pool


def is_sound(attempt):
    return attempt.graded.text.startswith("sound")


def flawed_share(pool):
    return sum(t.results[0].output.startswith("flawed") for t in pool.completed) / len(
        pool.completed
    )


def asked_of_late(pool, tenant=None):
    sent = [each for each in pool.sent[-400:] if each.task.request.tenant == tenant]
    return sum(attempt.graded is not None for attempt in sent) / len(sent)


def test_a_good_judge_catches_most_flawed_outputs():
    judged, blind = judged_pool(is_sound), judged_pool(is_sound, "none")
    for pool in judged, blind:
        pool.run(80, jobs_per_s=6)
    assert flawed_share(judged) < 0.5 * flawed_share(blind)
    decisions = [each for task in judged.completed for each in task.results[0].routing]
    assert {each.judge for each in decisions if each.quality_score is not None} == {"large"}
    judged.run(40)
    assert judged.is_idle()


def test_a_poor_grade_from_a_kept_slot_is_weighed_against_models_that_have_moved():
    pool = judged_pool(is_sound)
    pool.run(80, jobs_per_s=6)
    pool.run(40)
    pool.text = lambda attempt: "No" if attempt.graded else "flawed"
    tasks = [pool.submit() for _ in range(8)]
    pool.run(0.05)
    pool.router.keep_for_grades(dict.fromkeys(pool.servers, 4))
    pool.router.hold(pool.now, pool.models, {})
    pool.sent.clear()
    pool.run(10)
    assert any(attempt.graded and attempt.task in tasks for attempt in pool.sent)
    pool.router.hold(pool.now, pool.models, dict.fromkeys(pool.servers, 4))
    pool.run(60)
    assert all(task in pool.completed for task in tasks)


@pytest.mark.parametrize("yes_share", [0.5, 1.0])
def test_a_judge_that_likes_decoys_as_well_is_soon_left_alone(yes_share):
    rng = random.Random(2)
    pool = judged_pool(lambda attempt: rng.random() < yes_share)
    pool.run(200, jobs_per_s=6)
    assert asked_of_late(pool) < 0.05


@pytest.mark.parametrize("yes_share", [0.5, 1.0])
def test_a_useless_judge_costs_little_and_changes_no_belief(yes_share):
    rng = random.Random(2)
    pool = judged_pool(lambda attempt: rng.random() < yes_share)
    pool.run(80, jobs_per_s=6)
    pool.sent.clear()
    pool.run(200, jobs_per_s=6)
    assert sum(attempt.graded is not None for attempt in pool.sent) < 0.1 * len(pool.sent)
    blind = judged_pool(is_sound, "none")
    blind.run(80, jobs_per_s=6)
    beliefs = [each.completed[-1].results[0].routing[0].options for each in (pool, blind)]
    for option, usual in zip(*beliefs, strict=True):
        assert option.confidence == pytest.approx(usual.confidence, abs=0.01)


def test_a_tenant_whose_text_fools_the_judge_does_not_take_it_from_others():
    pool = judged_pool(lambda each: is_sound(each) == (each.task.request.tenant == "honest"))
    for _ in range(150):
        pool.run(0.5, jobs_per_s=8, tenant="sly")
        pool.run(0.5, jobs_per_s=4, tenant="honest")
    assert asked_of_late(pool, "sly") < 0.05 < 0.3 < asked_of_late(pool, "honest")


@pytest.mark.parametrize("by", ["models", "max_model", "tenant"])
def test_the_judge_sees_no_step_that_may_not_use_it(by):
    pool = judged_pool(is_sound)
    pool.router.confine(pool.now, {"tenant": ("small",)})
    limits = {"models": {"models": ("small",)}, "max_model": {"max_model": "small"}}
    pool.run(20, jobs_per_s=6, tenant=by, step=StepRequest("Do it.", **limits.get(by, {})))
    assert pool.completed and {attempt.model for attempt in pool.sent} == {"small"}


@pytest.mark.parametrize("fault", [Fault.REJECTED, Fault.CONTEXT, Fault.BROKEN, None])
def test_a_judge_that_fails_or_hangs_costs_only_the_grade(fault):
    pool = judged_pool(is_sound)
    pool.fault = lambda attempt: attempt.graded and fault
    stream = pool._stream
    pool._stream = lambda server, attempt, *rest: attempt.graded or stream(server, attempt, *rest)
    pool.run(100, jobs_per_s=5)
    pool.run(30)
    assert len(pool.completed) == 500 and pool.is_idle() and not any(pool.spent.values())
    assert any(attempt.graded for attempt in pool.sent) and asked_of_late(pool) < 0.05


def test_a_grade_follows_the_verdict_and_then_its_probability():
    replies = [("No", None), (" no", 0.6), ("**Yes", 0.3), ("YES.", None), ("Not", 0.9), ("", None)]
    grades = [grade_in(Completion(text, "length", 1, None, chance)) for text, chance in replies]
    assert grades == [0, 0.2, 0.65, 1, None, None]


def test_a_decoy_holds_only_the_jobs_own_text():
    texts = ['{"answer": 48}', "It is blue."]
    decoys = [decoy_for(Completion(text, "stop", 5), "What is it?").text for text in texts]
    assert decoys == ['{"answer": 41}', "What is it?"]
