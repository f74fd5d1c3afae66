"""Worlds that were written without reading the router."""

import math

from keelhaul.sim.world.draws import normal_cdf
from keelhaul.sim.world.spec import Context, Kind, ModelSpec, Tenant, Workflow, World

_MATHS = ("algebra", "calculus", "physics")
_CODE = ("python", "sql", "systems")
_ANY = (*_MATHS, *_CODE, "chemistry", "essay")

_SHORT = ("solve", "solve explain", "plan solve explain", "solve check revise")
_MIXED = (
    "solve explain",
    "plan solve test revise",
    "plan solve check revise explain",
    "plan solve test solve test check revise explain",
)
_LONG = (
    "plan solve check explain",
    "plan solve test revise test revise",
    "plan solve check plan solve check revise explain",
    "plan test solve test revise test revise check revise explain",
)


def _workflows(shapes: tuple[str, ...], base_s: float, step_s: float) -> tuple[Workflow, ...]:
    names, topics = ("ask", "build", "study", "ship"), (_ANY, _CODE, (*_MATHS, "essay"), _ANY)
    return tuple(
        Workflow(name, tuple(kinds.split()), base_s + step_s * len(kinds.split()), about)
        for name, kinds, about in zip(names, shapes, topics, strict=True)
    )


def _kinds(tokens: float, harm: float, repair: float) -> tuple[Kind, ...]:
    """`harm` is that of the steps that matter least."""
    return (
        Kind("solve", tokens, difficulty=0.35, harm=1.0, repair=repair / 3),
        Kind("plan", 0.5 * tokens, difficulty=0.15, harm=(1 + harm) / 2),
        Kind("check", 0.25 * tokens, difficulty=-0.1, harm=harm, repair=repair / 2),
        Kind("revise", 0.9 * tokens, difficulty=0.0, harm=0.85, repair=repair),
        Kind("test", 0.6 * tokens, difficulty=-0.25, harm=harm),
        Kind("explain", 0.45 * tokens, difficulty=-0.45, harm=(1 + harm) / 2),
    )


_FEW = (
    Tenant("insurer", 0.45, (4, 1, 3, 1), difficulty=-0.15),
    Tenant("studio", 0.3, (1, 6, 0, 3), difficulty=0.25),
    Tenant("academy", 0.2, (2, 0, 7, 1)),
    Tenant("archive", 0.05, (0, 1, 1, 6), difficulty=0.4, patience=2.5),
)
_MANY = tuple(
    Tenant(
        f"customer-{rank}",
        rank**-1.2,
        tuple(1 + 5 * (rank % 4 == workflow) for workflow in range(4)),
        difficulty=0.12 * (rank * 5 % 7 - 3),
        patience=(1.3, 1, 0.85, 1)[rank % 4],
    )
    for rank in range(1, 41)
)


def _mostly_easy(hardness: float) -> float:
    return math.exp(0.6 * hardness) / 0.6 - 2


def _brief_or_lengthy(size: float) -> float:
    return 0.45 * size + (0.9 if normal_cdf(size) > 0.75 else -0.3)


ESTUARY = World(
    name="estuary",
    about="Four models; short jobs, most of them easy; fair scores that favour brevity",
    jobs_per_minute=17_200,
    models=(
        ModelSpec("edge", 216, 8, 5, 0.35, 30_000, skill=0.7, score_bias=1.2, score_scale=0.7),
        ModelSpec("base", 180, 12, 9, 0.3, 18_000, skill=1.25, verbosity=1.2, score_bias=0.2),
        ModelSpec(
            "plus", 132, 12, 14, 0.45, 10_000, skill=1.8, score_bias=0.6, score_sharpness=1.2
        ),
        ModelSpec("apex", 72, 16, 26, 0.3, 6_000, skill=2.45, score_bias=0.9, score_scale=0.6),
    ),
    kinds=_kinds(420, harm=0.6, repair=0.3),
    workflows=_workflows(_SHORT, 15, 17),
    tenants=_MANY,
    difficulty_shape=_mostly_easy,
    job_spread=0.65,
    affinity_spread=0.22,
    shared_noise=0.3,
    fresh_noise=0.4,
    job_size_spread=0.8,
    wrong_stretch=1.2,
    text_reveals_difficulty=0.55,
    score_separation=1.6,
    score_sees_chain=0.1,
    score_follows_length=-0.25,
    score_parts=20,
)

QUARRY = World(
    name="quarry",
    about="Three models; long jobs, brief or lengthy; a sharp judge with blind spots",
    jobs_per_minute=22_300,
    models=(
        ModelSpec("light", 288, 24, 6, 0.25, 28_000, skill=1.35, free_batch=6, score_bias=0.5),
        ModelSpec("middle", 228, 20, 10, 0.45, 14_000, skill=1.85, free_batch=6, score_scale=1.3),
        ModelSpec("heavy", 84, 24, 16, 0.5, 9_000, skill=2.9, free_batch=6, verbosity=1.25),
    ),
    kinds=_kinds(230, harm=0.15, repair=0.45),
    workflows=_workflows(_LONG, 10, 9),
    tenants=_FEW,
    job_spread=0.65,
    step_spread=0.65,
    job_affinity_spread=0.3,
    shared_noise=0.45,
    fresh_noise=0.25,
    job_size_spread=1.0,
    size_shape=_brief_or_lengthy,
    wrong_stretch=1.0,
    deadlines_by="size",
    deadline_follows_size=0.6,
    text_reveals_difficulty=0.4,
    text_reveals_size=0.45,
    score_separation=2.6,
    score_sees_chain=0.4,
    score_blind_spots=0.12,
    score_parts=10,
)

MEADOW = World(
    name="meadow",
    about="Two models with good topics of their own; no scores; arbitrary deadlines",
    jobs_per_minute=14_500,
    models=(
        ModelSpec("compact", 384, 12, 7, 0.3, 22_000, skill=1.5, loops=0.05),
        ModelSpec("grand", 216, 16, 15, 0.45, 9_000, skill=2.4, verbosity=1.1),
    ),
    kinds=_kinds(280, harm=0.35, repair=0.2),
    workflows=_workflows(_MIXED, 25, 12),
    tenants=_MANY,
    topic_spread=0.45,
    affinity_spread=0.3,
    shared_noise=0.4,
    fresh_noise=0.3,
    job_size_spread=0.85,
    wrong_stretch=1.3,
    deadlines_by="whim",
    text_reveals_difficulty=0.65,
    score_separation=None,
)

_REASONS = (("solve", 0.45), ("check", 0.5), ("explain", -0.4))

SUMMIT = World(
    name="summit",
    about="Six models, one a reasoner; tight deadlines; vague scores that are partly confidence",
    jobs_per_minute=26_800,
    models=(
        ModelSpec("m1", 120, 12, 4, 0.2, 50_000, skill=1.1, score_bias=0.9, score_sharpness=0.7),
        ModelSpec("m2", 132, 16, 6, 0.2, 35_000, skill=1.55, score_bias=0.3, score_scale=0.5),
        ModelSpec("m3", 120, 16, 8, 0.3, 24_000, skill=1.7, score_bias=-0.3),
        ModelSpec("m4", 96, 24, 8, 0.2, 20_000, skill=2.0, verbosity=1.6, skill_by_kind=_REASONS),
        ModelSpec("m5", 84, 16, 13, 0.4, 12_000, skill=2.45, score_bias=0.5, score_scale=0.8),
        ModelSpec("m6", 48, 24, 19, 0.35, 8_000, skill=2.85, verbosity=0.85, score_sharpness=1.3),
    ),
    kinds=_kinds(250, harm=0.8, repair=0.1),
    workflows=_workflows(_MIXED, 6, 6),
    tenants=_FEW,
    job_spread=0.85,
    step_spread=0.4,
    margins=(-1.2, 3.0),
    shared_noise=0.15,
    fresh_noise=0.5,
    job_size_spread=0.9,
    step_size_spread=0.35,
    size_follows_difficulty=0.5,
    wrong_stretch=1.15,
    text_reveals_difficulty=0.45,
    text_reveals_size=0.8,
    score_separation=1.15,
    score_sees_chain=0.0,
    score_follows_margin=0.4,
)

TRIBUNAL = World(
    name="tribunal",
    about="Caches; long documents behind a few shared prefixes; three scored models",
    jobs_per_minute=12_900,
    models=(
        ModelSpec("clerk", 300, 16, 6, 0.3, 18_000, 1.3, cache_tokens=180_000, prefill_stall=0.7),
        ModelSpec(
            "counsel", 204, 16, 11, 0.4, 9_000, 2.05, cache_tokens=160_000, prefill_stall=0.7
        ),
        ModelSpec("judge", 96, 16, 19, 0.5, 4_500, 2.7, cache_tokens=130_000, prefill_stall=0.7),
    ),
    kinds=_kinds(240, harm=0.4, repair=0.3),
    workflows=_workflows(_LONG, 15, 9),
    tenants=_FEW,
    context=Context(prefix_tokens=1200, prefixes=3, document_tokens=3200, follow_ups=0.2),
    shared_noise=0.3,
    fresh_noise=0.3,
    job_size_spread=0.8,
    score_separation=1.9,
    score_sees_chain=0.2,
)

PARLOUR = World(
    name="parlour",
    about="Caches; many tenants' prefixes and long conversations; two models and no scores",
    jobs_per_minute=31_600,
    models=(
        ModelSpec(
            "swift", 396, 16, 7, 0.25, 12_000, 1.25, cache_tokens=140_000, prefill_stall=0.85
        ),
        ModelSpec("sage", 204, 16, 15, 0.35, 5_000, 2.3, cache_tokens=170_000, prefill_stall=0.85),
    ),
    kinds=_kinds(300, harm=0.5, repair=0.25),
    workflows=_workflows(_SHORT, 14, 14),
    tenants=_MANY,
    context=Context(prefix_tokens=2400, prefixes=4, document_tokens=400, follow_ups=0.75),
    job_size_spread=0.7,
    wrong_stretch=1.1,
    text_reveals_difficulty=0.5,
    score_separation=None,
)

ASSORTED = (ESTUARY, QUARRY, MEADOW, SUMMIT, TRIBUNAL, PARLOUR)
