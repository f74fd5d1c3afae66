"""Tuning worlds whose scores, lengths and mistakes take other forms than the usual ones."""

import math

from keelhaul.sim.world.draws import normal_cdf
from keelhaul.sim.world.spec import Kind, ModelSpec, Tenant, Workflow, World

_STUDY = ("algebra", "calculus", "physics", "chemistry", "essay")
_CODE = ("python", "sql", "systems")


def _workflows(base_s: float, step_s: float) -> tuple[Workflow, ...]:
    shapes = (
        ("hint", "plan solve check", _STUDY),
        ("homework", "plan solve check revise", _STUDY),
        ("bugfix", "solve test revise test explain", _CODE),
        ("marking", "plan solve check revise check explain", (*_STUDY, "python")),
        ("refactor", "plan solve test revise check test revise explain", _CODE),
    )
    return tuple(
        Workflow(name, tuple(kinds.split()), base_s + step_s * len(kinds.split()), topics)
        for name, kinds, topics in shapes
    )


_TENANTS = (
    Tenant("university", 0.34, (2, 4, 1, 3, 0)),
    Tenant("software-house", 0.24, (0, 0, 5, 1, 4), difficulty=0.2),
    Tenant("revision-app", 0.17, (6, 3, 0, 1, 0), difficulty=-0.3),
    Tenant("exam-board", 0.11, (0, 2, 0, 8, 0), difficulty=0.1, patience=2),
    Tenant("code-club", 0.08, (1, 1, 6, 1, 1), difficulty=-0.2),
    Tenant("research-lab", 0.06, (1, 2, 1, 2, 4), difficulty=0.5, patience=1.5),
)


def _one_in_twenty_is_tenfold(size: float) -> float:
    return 0.4 * size if normal_cdf(size) < 0.95 else math.log(10) + 0.4 * (size - 2)


def _pareto(size: float) -> float:
    return -math.log(2 * normal_cdf(-size))


def _routine_or_hard(hardness: float) -> float:
    return 0.3 * hardness + (1.2 if normal_cdf(hardness) > 0.7 else -0.5)


ATRIUM = World(
    name="atrium",
    about="Set token rates; one job in 20 is tenfold; scores are mostly the model's confidence",
    models=(
        ModelSpec("small", 360, 12, 8, 0, 30_000, skill=1.6, score_bias=0.1, score_scale=0.55),
        ModelSpec("medium", 180, 16, 16, 0, 15_000, skill=2.3, score_bias=-0.2, score_scale=0.6),
        ModelSpec("large", 60, 24, 28, 0, 8_000, skill=2.9, score_bias=-0.6, score_scale=0.6),
    ),
    kinds=(
        Kind("solve", 260, difficulty=0.4, harm=1.0),
        Kind("plan", 110, difficulty=-0.2, harm=1.0),
        Kind("check", 80, difficulty=-0.2, harm=1.0),
        Kind("revise", 200, difficulty=0.1, harm=1.0),
        Kind("test", 130, difficulty=-0.2, harm=1.0),
        Kind("explain", 110, difficulty=-0.6, harm=1.0),
    ),
    workflows=_workflows(5, 6),
    tenants=_TENANTS,
    jobs_per_minute=24_000,
    job_spread=0.7,
    margins=(-0.8, 2.7),
    shared_noise=0.1,
    fresh_noise=0.6,
    job_size_spread=1.0,
    size_shape=_one_in_twenty_is_tenfold,
    step_size_spread=0.55,
    wrong_stretch=1.0,
    deadlines_by="size",
    deadline_follows_size=0.85,
    text_reveals_difficulty=0.7,
    text_reveals_size=0.6,
    score_separation=1.4,
    score_sees_chain=0.0,
    score_follows_margin=0.7,
    score_parts=100,
)

_WRITES = (("plan", 0.4), ("explain", 0.6), ("test", -0.4))
_CODES = (("test", 0.8), ("solve", 0.4), ("revise", 0.3), ("plan", -0.4), ("explain", -0.5))

BAZAAR = World(
    name="bazaar",
    about="Five models, two of them specialists; a judge's stars; one mistake is forgiven",
    models=(
        ModelSpec("nano", 156, 16, 5, 0.4, 45_000, skill=0.2, free_batch=8, score_bias=0.3),
        ModelSpec(
            "writer",
            132,
            16,
            8,
            0.6,
            25_000,
            0.7,
            free_batch=8,
            skill_by_kind=_WRITES,
            score_bias=0.7,
        ),
        ModelSpec(
            "coder",
            132,
            16,
            9,
            0.6,
            25_000,
            0.8,
            free_batch=8,
            skill_by_kind=_CODES,
            score_bias=0.2,
        ),
        ModelSpec("general", 120, 24, 14, 0.6, 12_000, skill=1.4, free_batch=12, score_bias=0.4),
        ModelSpec(
            "flagship", 60, 24, 21, 0.8, 8_000, 2.0, free_batch=12, verbosity=0.8, score_bias=0.4
        ),
    ),
    kinds=(
        Kind("solve", 250, difficulty=0.4, harm=1.0),
        Kind("plan", 100, difficulty=0.0, harm=0.8),
        Kind("check", 90, difficulty=0.1, harm=0.6),
        Kind("revise", 210, difficulty=0.1, harm=1.0, repair=0.2),
        Kind("test", 150, difficulty=0.1, harm=0.7),
        Kind("explain", 140, difficulty=-0.3, harm=0.9),
    ),
    workflows=_workflows(20, 13),
    tenants=_TENANTS,
    jobs_per_minute=19_500,
    lives=2,
    job_spread=0.6,
    affinity_spread=0.15,
    shared_noise=0.3,
    fresh_noise=0.3,
    job_size_spread=0.75,
    size_shape=_pareto,
    size_follows_difficulty=0.15,
    wrong_stretch=1.1,
    deadlines_by="whim",
    text_reveals_difficulty=0.35,
    text_reveals_size=0.7,
    score_separation=2.4,
    score_sees_chain=0.0,
    score_blind_spots=0.2,
    score_follows_length=0.35,
    score_parts=4,
)

CELLAR = World(
    name="cellar",
    about="No scores; jobs are routine or hard; wrong answers may loop; one deadline for all",
    models=(
        ModelSpec("small", 324, 16, 4, 0.35, 25_000, skill=1.45, loops=0.15),
        ModelSpec("medium", 180, 16, 7, 0.6, 14_000, skill=2.1, loops=0.06),
        ModelSpec("large", 96, 16, 11, 0.9, 8_000, skill=2.7, verbosity=0.8),
    ),
    kinds=(
        Kind("solve", 240, difficulty=0.4, harm=1.0),
        Kind("plan", 90, difficulty=0.1, harm=0.7),
        Kind("check", 70, difficulty=0.0, harm=0.2, repair=0.2),
        Kind("revise", 190, difficulty=0.0, harm=0.8, repair=0.25),
        Kind("test", 140, difficulty=-0.1, harm=0.3, repair=0.15),
        Kind("explain", 120, difficulty=-0.5, harm=0.4),
    ),
    workflows=_workflows(75, 0),
    tenants=_TENANTS,
    jobs_per_minute=22_000,
    job_spread=1.0,
    difficulty_shape=_routine_or_hard,
    topic_spread=0.25,
    step_spread=0.4,
    job_size_spread=0.75,
    size_follows_difficulty=0.4,
    wrong_stretch=1.1,
    deadline_follows_size=0.0,
    text_reveals_difficulty=0.75,
    text_reveals_size=0.5,
    score_separation=None,
)

DOCKYARD = World(
    name="dockyard",
    about="Two models that misread whole jobs; tests pass or fail, on some steps only",
    models=(
        ModelSpec("open", 420, 16, 7, 0.25, 6_000, skill=1.35, score_bias=0.7),
        ModelSpec("frontier", 180, 16, 17, 0.15, 4_000, 2.35, score_bias=0.7, score_sharpness=1.2),
    ),
    kinds=(
        Kind("solve", 270, difficulty=0.5, harm=1.0),
        Kind("plan", 100, difficulty=0.0, harm=0.5, scored=False),
        Kind("check", 80, difficulty=0.0, harm=0.1, repair=0.1, scored=False),
        Kind("revise", 220, difficulty=0.3, harm=0.9, repair=0.55),
        Kind("test", 140, difficulty=0.0, harm=0.2, repair=0.1),
        Kind("explain", 100, difficulty=-0.7, harm=0.3, scored=False),
    ),
    workflows=_workflows(5, 10),
    tenants=_TENANTS,
    jobs_per_minute=20_500,
    job_spread=0.55,
    job_affinity_spread=0.6,
    step_spread=0.3,
    shared_noise=0.2,
    fresh_noise=0.35,
    job_size_spread=0.9,
    step_size_spread=0.7,
    wrong_stretch=0.85,
    deadline_follows_size=0.8,
    text_reveals_difficulty=0.2,
    text_reveals_size=0.8,
    score_separation=2.2,
    score_sees_chain=0.6,
    score_parts=1,
)

IRREGULAR = (ATRIUM, BAZAAR, CELLAR, DOCKYARD)
