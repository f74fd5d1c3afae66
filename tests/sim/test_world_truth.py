import random
import statistics

import pytest

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.sim.world import QUILLMARK, WORLDS, Traffic, answer, grade
from keelhaul.sim.world.irregular import IRREGULAR
from keelhaul.sim.world.long_prompts import LONG_PROMPTS
from keelhaul.sim.world.truth import Pairing


def run(request, model="small", nonce=1, world=QUILLMARK):
    outputs = []
    for step in request.steps:
        prompt = "\n\n".join([request.input, *outputs, step.instruction])
        outputs.append(answer(world, model, prompt, nonce=nonce).text)
    return outputs


def outcomes(world, job, model, nonce=1):
    lives, found = world.lives, []
    for index, step in enumerate(job.request.steps):
        kind = world.kind_of(step.instruction)
        found.append(Pairing(world, job.truth, index, kind, model).attempt(lives, nonce))
        lives = found[-1].lives
    return found


def jobs(count, world=QUILLMARK):
    traffic = Traffic(world, 1)
    return [traffic.next_job() for _ in range(count)]


@pytest.mark.parametrize(
    "world", [QUILLMARK, *IRREGULAR, *LONG_PROMPTS], ids=lambda world: world.name
)
def test_text_alone_carries_the_same_truth_as_the_virtual_clock(world):
    grades, model = [], world.models[0].name
    for job in jobs(200, world):
        outputs, direct = run(job.request, model, world=world), outcomes(world, job, 0)
        found = grade(world, job.request, outputs, [model] * len(outputs))
        assert (found.right, found.violation) == (direct[-1].lives > 0, None)
        assert [len(text) for text in outputs] == [4 * outcome.tokens for outcome in direct]
        grades.append(found.right)
    assert 0.35 < statistics.mean(grades) < 0.9


@pytest.mark.parametrize(
    ("spoil", "complaint"),
    [
        (lambda good, other: [other[0], *good[1:]], "step 1 did not see"),
        (lambda good, other: [good[0][:-1], *good[1:]], "step 0 is not one request"),
        (lambda good, other: [good[0] + good[0], *good[1:]], "step 0 is not one request"),
        (lambda good, other: [good[1], good[0], *good[2:]], "step 0 did not see"),
        (lambda good, other: [*good, good[-1]], "outputs for"),
    ],
)
def test_a_broken_chain_is_named(spoil, complaint):
    request = jobs(1)[0].request
    outputs = spoil(run(request), run(request, nonce=2))
    assert complaint in grade(QUILLMARK, request, outputs, ["small"] * len(outputs)).violation


def test_the_wrong_model_is_named():
    request = jobs(1)[0].request
    outputs = run(request, "large")
    assert "came from large" in grade(QUILLMARK, request, outputs[:1], ["small"]).violation


def test_a_prompt_from_outside_the_world_is_answered_and_verified():
    request = JobRequest("Why?\n\nReally, why?", (StepRequest("Think."), StepRequest("Say.")))
    assert grade(QUILLMARK, request, run(request), ["small"] * 2).violation is None


def test_a_low_limit_cuts_the_answer_short():
    reply = answer(QUILLMARK, "small", "Why?", nonce=1, max_tokens=5)
    assert (reply.tokens, reply.finish_reason) == (5, "length")


def test_the_longest_twentieth_of_jobs_give_ten_times_the_median():
    lengths = [[o.tokens for o in outcomes(QUILLMARK, job, 0)] for job in jobs(6000)]
    totals = sorted(map(sum, lengths))
    assert 9 < statistics.mean(totals[-300:]) / statistics.median(totals) < 11.5
    assert 270 < sum(totals) / sum(map(len, lengths)) < 330


def test_chances_are_calibrated_and_a_retry_mostly_repeats_a_mistake():
    rng, kind = random.Random(1), QUILLMARK.kinds[0]
    chances, pairs = [], []
    for job in jobs(4000):
        pairing = Pairing(QUILLMARK, job.truth, 0, kind, 0)
        chances.append(pairing.chance)
        pairs.append([pairing.attempt(1, rng.getrandbits(32)).right for _ in range(2)])
    assert statistics.mean(a for a, _ in pairs) == pytest.approx(statistics.mean(chances), abs=0.02)
    assert 0.1 < statistics.mean(b for a, b in pairs if not a) < 0.4


def test_a_job_with_two_lives_survives_one_mistake_but_not_two():
    world = WORLDS["bazaar"]
    truth, solve = jobs(1, world)[0].truth, world.kinds[0]
    hopeless = Pairing(world, truth, 0, solve, 0, skill_drop=20)
    assert [hopeless.attempt(lives, 0).lives for lives in (2, 1, 0)] == [1, 0, 0]
