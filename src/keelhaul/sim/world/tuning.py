"""The worlds that a router may be tuned on. Frozen: add a new world rather than change one."""

from dataclasses import replace

from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.spec import Kind, ModelSpec, Tenant, Workflow, World

PAIR = replace(
    QUILLMARK,
    name="pair",
    about="Two models far apart; the weak one flatters itself; every step must be right",
    models=(
        ModelSpec("fast", 360, 16, 6, 0.2, 30_000, skill=1.5, score_bias=1.8, score_scale=0.5),
        ModelSpec("strong", 240, 16, 14, 0.35, 10_000, skill=3.0, score_bias=-0.2, score_scale=1.2),
    ),
    kinds=tuple(replace(kind, harm=1.0, repair=0.0) for kind in QUILLMARK.kinds),
    workflows=tuple(replace(workflow, deadline_s=75) for workflow in QUILLMARK.workflows),
    jobs_per_minute=20_000,
    job_spread=0.6,
    step_spread=0.7,
    job_size_spread=0.8,
    deadline_follows_size=0.0,
    text_reveals_difficulty=0.3,
    text_reveals_size=0.4,
    score_separation=2.5,
    score_sees_chain=0.0,
)

LADDER = replace(
    QUILLMARK,
    name="ladder",
    about="Five models close together, each with its own good topics; vague scores",
    models=(
        ModelSpec("tiny", 144, 16, 4, 0.15, 50_000, skill=0.9, verbosity=1.3, score_bias=1.0),
        ModelSpec("small", 144, 16, 6, 0.2, 30_000, skill=1.4, score_bias=-0.5, score_scale=0.6),
        ModelSpec("medium", 144, 16, 9, 0.25, 20_000, skill=1.8, score_bias=0.8, score_scale=1.4),
        ModelSpec("large", 108, 24, 12, 0.25, 12_000, skill=2.15, score_scale=0.7),
        ModelSpec("huge", 60, 24, 20, 0.4, 8_000, skill=2.5, verbosity=0.7, score_bias=0.3),
    ),
    kinds=(
        Kind("solve", 260, difficulty=0.3, harm=0.9),
        Kind("plan", 70, difficulty=0.2, harm=0.7),
        Kind("check", 60, difficulty=0.3, harm=0.1, repair=0.3),
        Kind("revise", 230, difficulty=-0.2, harm=0.5, repair=0.2),
        Kind("test", 180, difficulty=-0.3, harm=0.2, repair=0.2),
        Kind("explain", 110, difficulty=-0.2, harm=0.8),
    ),
    jobs_per_minute=21_000,
    affinity_spread=0.35,
    job_spread=0.9,
    step_spread=0.3,
    shared_noise=0.5,
    fresh_noise=0.1,
    wrong_stretch=1.6,
    text_reveals_difficulty=0.8,
    score_separation=1.0,
    score_sees_chain=0.7,
)

MUTE = replace(
    QUILLMARK,
    name="mute",
    about="Three models that send no scores; loose deadlines",
    models=(
        ModelSpec("small", 300, 16, 7, 0.2, 25_000, skill=1.2),
        ModelSpec("medium", 204, 24, 11, 0.3, 15_000, skill=2.0),
        ModelSpec("large", 96, 24, 20, 0.3, 9_000, skill=2.6, verbosity=0.8),
    ),
    workflows=tuple(replace(w, deadline_s=1.6 * w.deadline_s) for w in QUILLMARK.workflows),
    jobs_per_minute=21_000,
    size_follows_difficulty=0.5,
    wrong_stretch=1.4,
    score_separation=None,
)

_SCIENCE = ("algebra", "calculus", "physics", "chemistry")
_CODE = ("python", "sql", "systems")
_ALL = (*_SCIENCE, *_CODE, "essay")


def _workflows(*deadlines_s: float) -> tuple[Workflow, ...]:
    shapes = (
        ("draft", "solve check revise", _ALL),
        ("lesson", "plan solve check explain", (*_SCIENCE, "essay")),
        ("patch", "plan solve test revise test revise", _CODE),
        ("proof", "plan solve check solve check revise explain", _SCIENCE),
        ("audit", "plan test solve check revise test check revise", _CODE),
    )
    return tuple(
        Workflow(name, tuple(kinds.split()), deadline_s, topics)
        for (name, kinds, topics), deadline_s in zip(shapes, deadlines_s, strict=True)
    )


_ONE_GIANT = (
    Tenant("atlas", 0.55, (3, 3, 2, 1, 1)),
    Tenant("birch", 0.2, (1, 0, 5, 0, 4), difficulty=0.3),
    Tenant("cedar", 0.12, (2, 6, 0, 2, 0), difficulty=-0.4),
    Tenant("delta", 0.08, (0, 1, 0, 9, 0), difficulty=0.4, patience=2),
    Tenant("ember", 0.05, (8, 1, 1, 0, 0), patience=0.8),
)
_LONG_TAIL = tuple(
    Tenant(
        f"school-{rank}",
        1 / rank,
        tuple(1 + 4 * ((rank + workflow) % 3 == 0) for workflow in range(5)),
        difficulty=0.15 * (rank * 3 % 5 - 2),
        patience=(1, 1, 1.5)[rank % 3],
    )
    for rank in range(1, 25)
)

HARBOR = World(
    name="harbor",
    about="Big batches and slow prefill; blank text, sharp scores; revision mends most mistakes",
    models=(
        ModelSpec("small", 240, 40, 7, 0.3, 9_000, skill=0.9, score_bias=-0.4, score_scale=1.3),
        ModelSpec("medium", 240, 32, 11, 0.35, 5_000, skill=1.7, score_bias=0.9, score_scale=0.7),
        ModelSpec("large", 120, 24, 17, 0.45, 3_000, skill=2.3, score_bias=0.5, score_scale=0.9),
    ),
    kinds=(
        Kind("solve", 280, difficulty=0.4, harm=1.0, repair=0.4),
        Kind("plan", 110, difficulty=0.0, harm=0.3),
        Kind("check", 70, difficulty=0.2, harm=0.1, repair=0.1),
        Kind("revise", 240, difficulty=0.0, harm=0.9, repair=0.7),
        Kind("test", 120, difficulty=-0.2, harm=0.1, repair=0.1),
        Kind("explain", 150, difficulty=-0.3, harm=0.7),
    ),
    workflows=_workflows(45, 45, 75, 90, 100),
    tenants=_LONG_TAIL,
    jobs_per_minute=22_000,
    topic_spread=0.15,
    job_spread=0.7,
    step_spread=0.6,
    shared_noise=0.25,
    fresh_noise=0.25,
    wrong_stretch=1.1,
    text_reveals_difficulty=0.1,
    text_reveals_size=0.5,
    score_separation=2.4,
    score_sees_chain=0.5,
)

ORCHARD = World(
    name="orchard",
    about="Four models, two listed in the wrong order; the best is wordy; weak ones score highest",
    models=(
        ModelSpec("mini", 204, 16, 4.5, 0.15, 40_000, skill=1.2, score_bias=1.6, score_scale=0.6),
        ModelSpec("coder", 168, 16, 8, 0.2, 22_000, skill=2.1, score_bias=1.0, score_scale=0.9),
        ModelSpec("general", 132, 24, 10, 0.25, 15_000, skill=1.8, score_bias=0.6, score_scale=1.2),
        ModelSpec("thinker", 96, 32, 10, 0.2, 10_000, skill=3.0, verbosity=1.7, score_bias=-0.5),
    ),
    kinds=(
        Kind("solve", 230, difficulty=0.2, harm=0.9, repair=0.1),
        Kind("plan", 120, difficulty=0.4, harm=0.8),
        Kind("check", 100, difficulty=-0.2, harm=0.4, repair=0.25),
        Kind("revise", 170, difficulty=-0.1, harm=0.6, repair=0.15),
        Kind("test", 160, difficulty=0.1, harm=0.4, repair=0.1),
        Kind("explain", 90, difficulty=-0.7, harm=0.3),
    ),
    workflows=_workflows(25, 30, 45, 50, 60),
    tenants=_ONE_GIANT,
    jobs_per_minute=24_000,
    topic_spread=0.45,
    job_spread=0.8,
    step_spread=0.4,
    affinity_spread=0.25,
    shared_noise=0.4,
    fresh_noise=0.15,
    size_follows_difficulty=0.45,
    wrong_stretch=1.5,
    text_reveals_difficulty=0.5,
    text_reveals_size=0.75,
    deadline_follows_size=0.9,
    score_separation=1.5,
    score_sees_chain=0.2,
)

FOUNDRY = World(
    name="foundry",
    about="Few slots and tight deadlines; telling text, vague scores; no mistake is ever mended",
    models=(
        ModelSpec("small", 300, 8, 4, 0.3, 40_000, skill=1.7, verbosity=1.15, score_scale=0.5),
        ModelSpec("medium", 180, 8, 6.5, 0.4, 25_000, skill=2.6, score_bias=1.2, score_scale=0.5),
        ModelSpec("large", 120, 8, 11, 0.6, 15_000, skill=3.2, verbosity=0.85, score_bias=0.6),
    ),
    kinds=(
        Kind("solve", 240, difficulty=0.5, harm=1.0),
        Kind("plan", 100, difficulty=0.0, harm=0.9),
        Kind("check", 90, difficulty=-0.4, harm=0.8),
        Kind("revise", 190, difficulty=0.1, harm=1.0),
        Kind("test", 150, difficulty=-0.1, harm=0.8),
        Kind("explain", 120, difficulty=-0.6, harm=0.9),
    ),
    workflows=_workflows(15, 15, 25, 30, 30),
    tenants=_ONE_GIANT,
    jobs_per_minute=24_000,
    job_spread=1.0,
    step_spread=0.35,
    affinity_spread=0.05,
    job_size_spread=0.65,
    step_size_spread=0.6,
    size_follows_difficulty=0.0,
    wrong_stretch=1.0,
    text_reveals_difficulty=0.85,
    text_reveals_size=0.7,
    score_separation=1.1,
    score_sees_chain=0.0,
)

LANTERN = World(
    name="lantern",
    about="Two models that send no scores; one deadline for each workflow, whatever the size",
    models=(
        ModelSpec("local", 420, 12, 6, 0.3, 20_000, skill=1.3),
        ModelSpec("hosted", 180, 32, 13, 0.2, 12_000, skill=2.5, verbosity=0.9),
    ),
    kinds=(
        Kind("solve", 270, difficulty=0.3, harm=1.0, repair=0.2),
        Kind("plan", 80, difficulty=0.0, harm=0.6),
        Kind("check", 75, difficulty=0.1, harm=0.3, repair=0.2),
        Kind("revise", 200, difficulty=0.0, harm=0.8, repair=0.4),
        Kind("test", 130, difficulty=-0.2, harm=0.3, repair=0.1),
        Kind("explain", 140, difficulty=-0.4, harm=0.6),
    ),
    workflows=_workflows(60, 60, 90, 120, 120),
    tenants=_LONG_TAIL,
    jobs_per_minute=21_000,
    size_follows_difficulty=0.2,
    wrong_stretch=1.15,
    deadline_follows_size=0.0,
    text_reveals_size=0.55,
    score_separation=None,
)

REGULAR = (QUILLMARK, PAIR, LADDER, MUTE, HARBOR, ORCHARD, FOUNDRY, LANTERN)
