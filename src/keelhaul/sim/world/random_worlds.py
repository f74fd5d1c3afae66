"""Any number of worlds of about 600 servers, each drawn from its number.

The ranges are wide enough that each of the router's priors is too high in some and too low in
others: how good the models are, how far apart, how much a score or a text tells, which steps
matter, and whether long outputs are worse.
"""

import math
from dataclasses import replace
from random import Random
from typing import Any

from keelhaul.sim.world.irregular import ATRIUM, BAZAAR, CELLAR
from keelhaul.sim.world.spec import Context, Kind, ModelSpec, Tenant, Workflow, World
from keelhaul.sim.world.text import TOPIC_NAMES

_SHAPES = (
    "plan solve check",
    "plan solve check revise",
    "plan solve solve check revise",
    "plan solve check revise check revise",
    "plan solve solve check revise check revise",
    "plan solve check revise solve check revise check",
)


def random_world(number: int) -> World:
    rng = Random(f"world {number}")
    models, kinds = _models(rng), _kinds(rng)
    lengths = _lengths(rng)
    workflows = _workflows(rng, models, kinds, is_sized=lengths["deadlines_by"] == "size")
    tenants = _tenants(rng, len(workflows))
    world = World(f"random-{number}", "Drawn from its number", models, kinds, workflows, tenants)
    return replace(world, **_difficulty(rng), **lengths, **_scores(rng))


def with_caches(world: World, rng: Random) -> World:
    """The same world with long prompts, on servers that cache prefixes."""
    memory, stall = rng.choice((100_000, 200_000, 400_000)), rng.uniform(0.4, 0.85)
    models = tuple(
        replace(
            model,
            prefill_tokens_per_s=0.6 * model.prefill_tokens_per_s,
            cache_tokens=memory,
            prefill_stall=stall,
        )
        for model in world.models
    )
    context = rng.choice(
        (
            Context(document_tokens=rng.randint(1500, 4000)),
            Context(rng.randint(1500, 4000), rng.randint(2, 16), follow_ups=rng.uniform(0, 0.6)),
        )
    )
    workflows = tuple(replace(w, deadline_s=1.4 * w.deadline_s) for w in world.workflows)
    return replace(world, models=models, workflows=workflows, context=context)


def _models(rng: Random) -> tuple[ModelSpec, ...]:
    """Half of the pools are Quillmark's, and the others have two to five models."""
    count, fewer = rng.choice((2, 3, 4, 5)), rng.uniform(1.5, 6)
    shares = [fewer ** (-n / (count - 1)) for n in range(count)]
    shares = rng.choice(([6.0, 3.0, 1.0], shares))
    weakest, gap = rng.uniform(0.5, 1.8), rng.uniform(0.7, 1.9)
    fastest_ms, slower = rng.uniform(5, 10), rng.uniform(2, 5)
    batching, slots = rng.choice((0, 0, 0.25, 0.5, 0.9)), rng.choice((8, 8, 12, 16, 16, 24))
    taper, lean = rng.choice((0.5, 1, 1, 2)), rng.uniform(-1.2, 0.8)
    models = []
    for n, share in enumerate(shares):
        place = n / (len(shares) - 1)
        token_ms, own_slots = fastest_ms * slower**place, round(slots * taper ** (place - 0.5))
        models.append(
            ModelSpec(
                f"model-{n}",
                12 * max(1, round(50 * share / sum(shares))),
                own_slots,
                token_ms=token_ms,
                token_ms_per_request=token_ms * batching / own_slots,
                prefill_tokens_per_s=rng.uniform(15_000, 40_000) / slower**place,
                skill=weakest + gap * place + rng.gauss(0, 0.1),
                verbosity=math.exp(rng.gauss(0, 0.1)),
                score_bias=rng.gauss(0.4 + lean * (place - 0.5), 0.3),
                score_scale=rng.uniform(0.4, 1.2),
                score_sharpness=rng.uniform(0.9, 1.1),
            )
        )
    return tuple(models)


def _kinds(rng: Random) -> tuple[Kind, ...]:
    """Every mistake is fatal, or some steps matter less, or later steps also mend earlier ones."""
    least_harm, most_repair = rng.choice(((1, 0), (0.5, 0.15), (0.1, 0.35), (0.1, 0.7)))
    usual = {"solve": (220, 0.3), "plan": (90, -0.1), "check": (65, -0.1), "revise": (170, 0.1)}
    return tuple(
        Kind(
            name,
            tokens * math.exp(rng.gauss(0, 0.3)),
            difficulty=rng.gauss(difficulty, 0.25),
            harm=1.0 if name == "solve" else rng.uniform(least_harm, 1),
            repair=rng.uniform(0, most_repair) * (1 if name in ("check", "revise") else 0.3),
        )
        for name, (tokens, difficulty) in usual.items()
    )


def _workflows(
    rng: Random, models: tuple[ModelSpec, ...], kinds: tuple[Kind, ...], *, is_sized: bool
) -> tuple[Workflow, ...]:
    token_s = math.sqrt(math.prod(m.token_s(m.slots) for m in (models[0], models[-1])))
    tokens = {kind.name: kind.median_tokens for kind in kinds}
    # A deadline that does not follow a job's true size needs more room.
    slack = 2 * 3 ** rng.random() * (1 if is_sized else 1.8)
    return tuple(
        Workflow(
            f"workflow-{n}",
            tuple(shape.split()),
            slack * token_s * sum(tokens[kind] for kind in shape.split()),
            tuple(rng.sample(TOPIC_NAMES, rng.randint(2, 6))),
        )
        for n, shape in enumerate(rng.sample(_SHAPES, rng.randint(3, 6)))
    )


def _tenants(rng: Random, workflows: int) -> tuple[Tenant, ...]:
    unlike = rng.choice((0, 1))
    return tuple(
        Tenant(
            f"tenant-{rank}",
            1 / rank,
            tuple(rng.expovariate(1) ** unlike for _ in range(workflows)),
            difficulty=rng.gauss(0, 0.2) * unlike,
            patience=rng.choice((1, 1, 1, 0.8, 1.5)) ** unlike,
        )
        for rank in range(1, 1 + rng.choice((2, 5, 9, 15)))
    )


def _difficulty(rng: Random) -> dict[str, Any]:
    fresh = rng.choice((0, 0.2, 0.35, 0.5, 0.8, 1))
    return {
        "topic_spread": rng.uniform(0, 0.4),
        "job_spread": rng.uniform(0.35, 1),
        "step_spread": rng.uniform(0.2, 0.7),
        "affinity_spread": rng.choice((0, 0, 0.15, 0.35)),
        "job_affinity_spread": rng.choice((0, 0, 0.2, 0.5)),
        "fresh_noise": fresh,
        "shared_noise": (1 - fresh) * rng.uniform(0, 0.7),
        "difficulty_shape": rng.choice((float, float, float, CELLAR.difficulty_shape)),
        "text_reveals_difficulty": rng.choice((0, 0.15, 0.3, 0.6, 0.85)),
    }


def _one_in_twenty(normal: float) -> float:
    """One job in twenty is ten times the median, and the rest are much alike."""
    return 0.45 * normal if normal < 1.645 else math.log(10) + 0.5 * (normal - 2.06)


def _lengths(rng: Random) -> dict[str, Any]:
    shapes = float, float, _one_in_twenty, _one_in_twenty, ATRIUM.size_shape, BAZAAR.size_shape
    deadlines_by, power = rng.choice(
        (("size", 1.0), ("size", 0.7), ("looks", 0.7), ("looks", 0.0), ("whim", 0.0))
    )
    return {
        "job_size_spread": rng.uniform(0.75, 1.1),
        "size_shape": rng.choice(shapes),
        "step_size_spread": rng.uniform(0.2, 0.65),
        "size_follows_difficulty": rng.uniform(-0.2, 0.5),
        "wrong_stretch": rng.choice((0.8, 1, 1, 1, 1.2, 1.5)),
        "deadlines_by": deadlines_by,
        "deadline_follows_size": power,
        "text_reveals_size": rng.uniform(0.1, 0.8),
    }


def _scores(rng: Random) -> dict[str, Any]:
    return {
        # An AUC of 0.64 to 0.97, with a median of 0.8.
        "score_separation": 0.5 * 5.4 ** rng.random(),
        "score_sees_chain": rng.choice((0, 0, 0.3, 0.7)),
        "score_blind_spots": rng.choice((0, 0, 0, 0.2)),
        "score_follows_margin": rng.choice((0, 0, 0.3, 0.7)),
        "score_follows_length": rng.choice((0, 0, 0, 0.35, -0.2)),
        "score_parts": rng.choice((10_000, 10_000, 10_000, 100, 9)),
    }
