"""Worlds whose scores and noise work differently from the packaged ones, to test the router's
assumptions. They were written while tuning, so none of them is held out."""

import math
import random
from dataclasses import replace
from statistics import NormalDist

from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.spec import DEFAULT_MAX_TOKENS, ModelSpec
from keelhaul.sim.world.tuning import REGULAR
from keelhaul_bench.routing.ground import Ground

STRICT = tuple(replace(kind, harm=1.0, repair=0.0) for kind in QUILLMARK.kinds)


class Rescored(Ground):
    """`score` is written for three models, and is told which of those a model is most like."""

    def __init__(self, world, score):
        super().__init__(world)
        self._score = score

    def pairing(self, job, step, model, skill_drop=0.0):
        pairing = super().pairing(job, step, model, skill_drop)
        attempt, chance = pairing.attempt, pairing.chance

        def rescored(lives, nonce, max_tokens=DEFAULT_MAX_TOKENS):
            outcome = attempt(lives, nonce, max_tokens)
            key = job.truth.seed, step, model, nonce if self.world.fresh_noise else 0
            like = round(2 * model / (len(self.world.models) - 1))
            score = self._score(random.Random(hash(key)), like, outcome.right, chance)
            return replace(outcome, score=round(min(1, max(0, score)), 3))

        pairing.attempt = rescored
        return pairing


def clipped(rng, model, right, chance):
    return (0.5, 0.35, 0.25)[model] + 0.35 * right + rng.gauss(0, 0.15)


def only_the_chance(rng, model, right, chance):
    return (0.1, 0, -0.1)[model] + 0.8 * chance + rng.gauss(0, 0.12)


def beta(rng, model, right, chance):
    shapes = ((7, 2), (6, 2.5), (8, 2)) if right else ((4, 3), (3, 4), (3, 3))
    return rng.betavariate(*shapes[model])


def clear(rng, model, right, chance):
    return (0.35, 0.3, 0.35)[model] + 0.4 * right + rng.gauss(0, 0.13)


def graded(rng, model, right, chance):
    """How far the output is above or below the line between right and wrong."""
    probit, chance = NormalDist().inv_cdf, min(max(chance, 1e-6), 1 - 1e-6)
    draw = rng.random() * 0.9998 + 0.0001
    merit = probit(chance) - probit(chance * draw if right else chance + (1 - chance) * draw)
    return 1 / (1 + math.exp(-(0.8, 0, -0.6)[model] - 0.7 * (merit + rng.gauss(0, 0.8))))


def noisy(rng, model, right, chance):
    return (0.5, 0.38, 0.3)[model] + 0.3 * right + rng.gauss(0, 0.2)


def flip(rng, model, right, chance):
    """A grader that is sure of itself, and wrong 12% of the time."""
    return (0.85, 0.75, 0.7)[model] - 0.5 * (right == (rng.random() < 0.12)) + rng.gauss(0, 0.04)


def unif(rng, model, right, chance):
    return (rng.uniform(0.45, 1) if right else rng.uniform(0, 0.7)) * (1, 0.9, 0.8)[model]


def wide(rng, model, right, chance):
    return (0.1, 0, -0.08)[model] + (rng.gauss(0.85, 0.12) if right else rng.gauss(0.55, 0.22))


def rubric(rng, model, right, chance):
    return round(4 * ((0.6, 0.45, 0.4)[model] + 0.35 * right + rng.gauss(0, 0.18))) / 4


def warp(rng, model, right, chance):
    return min(1, max(0, 0.35 + 0.3 * right + rng.gauss(0, 0.16))) ** (0.4, 1, 2)[model]


def vague(rng, model, right, chance):
    return (0.55, 0.45, 0.4)[model] + 0.2 * right + rng.gauss(0, 0.17)


def blend(rng, model, right, chance):
    return (0.2, 0.1, 0.05)[model] + 0.35 * chance + 0.3 * right + rng.gauss(0, 0.14)


SHAPES = (clipped, beta, graded, noisy, flip, unif, wide, blend, rubric, warp, vague, clear)


def _like_quillmark(name, score, skills=None, **changes):
    if skills:
        pairs = zip(QUILLMARK.models, skills, strict=True)
        changes["models"] = tuple(replace(model, skill=skill) for model, skill in pairs)
    return Rescored(replace(QUILLMARK, name=name, **changes), score)


_SHAPES = tuple(
    _like_quillmark(
        score.__name__,
        score,
        ((1.4, 2.0, 2.6), (1.0, 1.8, 2.6))[index % 2],
        kinds=STRICT,
        shared_noise=0.3,
        fresh_noise=(0, 0.4, 0.7)[index % 3],
        wrong_stretch=1,
        size_follows_difficulty=0.1,
    )
    for index, score in enumerate((flip, unif, wide, rubric, warp, vague, blend))
)
_EXTRA = (
    # A model always gives the same output for a step.
    _like_quillmark(
        "fixed",
        noisy,
        (1.3, 2.0, 2.8),
        kinds=STRICT,
        shared_noise=0.5,
        fresh_noise=0,
        wrong_stretch=1,
        size_follows_difficulty=0.1,
    ),
    # A right step usually mends the job, so the last steps matter most.
    _like_quillmark(
        "last",
        clipped,
        (0.6, 1.3, 2.0),
        kinds=tuple(replace(kind, harm=1.0, repair=0.7) for kind in QUILLMARK.kinds),
        shared_noise=0.3,
        fresh_noise=0.3,
        wrong_stretch=1,
    ),
    _like_quillmark(
        "clip",
        clipped,
        (1.3, 2.0, 2.7),
        kinds=STRICT,
        shared_noise=0,
        fresh_noise=1.0,
        wrong_stretch=1,
        size_follows_difficulty=0,
    ),
    _like_quillmark(
        "chance",
        only_the_chance,
        (1.3, 2.1, 2.9),
        kinds=STRICT,
        shared_noise=0.5,
        fresh_noise=0.0,
        step_spread=0.7,
        wrong_stretch=1,
    ),
    _like_quillmark(
        "beta",
        beta,
        shared_noise=0.2,
        fresh_noise=0.8,
        workflows=tuple(replace(w, deadline_s=1.2 * w.deadline_s) for w in QUILLMARK.workflows),
        models=(
            ModelSpec("s", 96, 64, 3, 0.35, 30_000, skill=0.7),
            ModelSpec("m", 48, 64, 6, 0.7, 15_000, skill=1.6),
            ModelSpec("l", 24, 64, 10, 1.2, 8_000, skill=2.4),
        ),
    ),
    _like_quillmark(
        "swap", clear, (1.5, 2.7, 1.7), kinds=STRICT, shared_noise=0.3, fresh_noise=0.4
    ),
    _like_quillmark(
        "latent",
        graded,
        (1.0, 1.8, 2.5),
        kinds=STRICT,
        shared_noise=0.2,
        fresh_noise=0.8,
        wrong_stretch=1,
    ),
)
GROUNDS = {ground.world.name: ground for ground in (*map(Ground, REGULAR), *_EXTRA, *_SHAPES)}
