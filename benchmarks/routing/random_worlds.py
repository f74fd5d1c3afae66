"""Any number of worlds, each drawn from its number, so that a router is not tuned to a few."""

import math
from dataclasses import replace
from random import Random

from extra_worlds import SHAPES, Rescored

from keelhaul.sim.world import QUILLMARK
from keelhaul.sim.world.irregular import ATRIUM, BAZAAR, CELLAR
from keelhaul.sim.world.spec import Kind, ModelSpec, Tenant, Workflow, World
from keelhaul.sim.world.text import TOPIC_NAMES
from keelhaul_bench.routing.ground import Ground


def random_ground(number):
    """One world in six has no scores, and two have scores of a shape from `extra_worlds`."""
    rng = Random(f"world {number}")
    models, kinds = _models(rng), _kinds(rng)
    workflows = _workflows(rng, models, kinds)
    world = World(f"random-{number}", "", models, kinds, workflows, _tenants(rng, len(workflows)))
    world = replace(world, **_difficulty(rng), **_lengths(rng), **_scores(rng))
    if number % 6 == 5:
        return Ground(replace(world, score_separation=None))
    if number % 3 == 1:
        return Rescored(world, SHAPES[number // 3 % len(SHAPES)])
    return Ground(world)


def _models(rng):
    count, slots = rng.choice((2, 3, 3, 3, 3, 4, 5)), rng.choice((8, 16, 16, 24, 32))
    weakest, gap = rng.uniform(0.9, 1.7), rng.uniform(0.9, 1.7)
    fastest_ms, slowdown, batching = rng.uniform(5, 9), rng.uniform(2, 4), rng.uniform(0, 0.9)
    places = [n / (count - 1) for n in range(count)]
    fewer = rng.uniform(1.5, 6)
    shares = [fewer**-place for place in places]
    return tuple(
        ModelSpec(
            f"model-{n}",
            12 * max(1, round(share / sum(shares) * 800 / slots)),
            slots,
            token_ms=(token_ms := fastest_ms * slowdown**place * rng.uniform(0.9, 1.1)),
            token_ms_per_request=token_ms * batching / slots,
            prefill_tokens_per_s=rng.uniform(12_000, 40_000) / slowdown**place,
            skill=weakest + gap * place + rng.gauss(0, 0.12),
            verbosity=math.exp(rng.gauss(0, 0.12)),
            score_bias=rng.gauss(0.4, 0.6),
            score_scale=rng.uniform(0.5, 1.3),
            score_sharpness=rng.uniform(0.85, 1.15),
            skill_by_kind=tuple(
                (kind.name, rng.gauss(0, 0.35)) for kind in QUILLMARK.kinds if rng.random() < 0.2
            ),
        )
        for n, (place, share) in enumerate(zip(places, shares, strict=True))
    )


def _kinds(rng):
    """Every mistake is fatal, or some steps matter less, or later steps also mend earlier ones."""
    least_harm, most_repair = rng.choice(((1, 0), (1, 0), (0.5, 0.15), (0.1, 0.35), (0.1, 0.7)))
    return tuple(
        Kind(
            kind.name,
            kind.median_tokens * math.exp(rng.gauss(0, 0.25)),
            difficulty=0.5 * kind.difficulty + rng.gauss(0, 0.25),
            harm=1.0 if kind.name == "solve" else rng.uniform(least_harm, 1),
            repair=rng.uniform(0, most_repair) * (1 if kind.name in ("check", "revise") else 0.3),
        )
        for kind in QUILLMARK.kinds
    )


def _workflows(rng, models, kinds):
    token_s = math.sqrt(math.prod(t.token_s(t.slots) for t in (models[0], models[-1])))
    tokens, slack = {kind.name: kind.median_tokens for kind in kinds}, rng.uniform(2.8, 6)
    workflows = []
    for n in range(rng.randint(3, 6)):
        later = rng.choices(("check", "revise", "test", "explain"), k=rng.randint(1, 6))
        steps = ("plan", "solve", *later)
        deadline_s = slack * token_s * sum(tokens[step] for step in steps)
        topics = tuple(rng.sample(TOPIC_NAMES, rng.randint(2, 6)))
        workflows.append(Workflow(f"workflow-{n}", steps, deadline_s, topics))
    return tuple(workflows)


def _tenants(rng, workflows):
    return tuple(
        Tenant(
            f"tenant-{rank}",
            1 / rank,
            tuple(rng.expovariate(1) for _ in range(workflows)),
            difficulty=rng.gauss(0, 0.2),
            patience=rng.choice((1, 1, 1, 0.8, 1.5)),
        )
        for rank in range(1, rng.randint(4, 16))
    )


def _difficulty(rng):
    fresh = rng.choice((0, 0.15, 0.3, 0.5, 0.7, 1))
    return {
        "topic_spread": rng.uniform(0.1, 0.45),
        "job_spread": rng.uniform(0.45, 1),
        "step_spread": rng.uniform(0.2, 0.7),
        "affinity_spread": rng.uniform(0, 0.35),
        "job_affinity_spread": rng.choice((0, 0, 0.2, 0.5)),
        "fresh_noise": fresh,
        "shared_noise": (1 - fresh) * rng.uniform(0.1, 0.7),
        "difficulty_shape": rng.choice((float, float, float, CELLAR.difficulty_shape)),
        "text_reveals_difficulty": rng.uniform(0.1, 0.85),
    }


def _lengths(rng):
    return {
        "job_size_spread": rng.uniform(0.6, 1),
        "size_shape": rng.choice((float, float, ATRIUM.size_shape, BAZAAR.size_shape)),
        "step_size_spread": rng.uniform(0.35, 0.65),
        "size_follows_difficulty": rng.uniform(0, 0.5),
        "wrong_stretch": rng.choice((0.9, 1, 1, 1.15, 1.3, 1.5)),
        "deadlines_by": rng.choice(("looks", "looks", "size", "size", "whim")),
        "deadline_follows_size": rng.uniform(0.5, 0.9),
        "text_reveals_size": rng.uniform(0.4, 0.8),
    }


def _scores(rng):
    return {
        "score_separation": rng.uniform(0.9, 2.8),
        "score_sees_chain": rng.choice((0, 0, 0.3, 0.7)),
        "score_blind_spots": rng.choice((0, 0, 0, 0.2)),
        "score_follows_margin": rng.choice((0, 0, 0.3, 0.7)),
        "score_follows_length": rng.choice((0, 0, 0, 0.35, -0.2)),
        "score_parts": rng.choice((10_000, 10_000, 10_000, 100, 9, 4)),
    }
