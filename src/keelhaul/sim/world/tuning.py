"""The worlds that a router may be tuned on. Frozen: add a new world rather than change one."""

from dataclasses import replace

from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.spec import Kind, Tier

PAIR = replace(
    QUILLMARK,
    name="pair",
    about="Two models far apart; the weak one flatters itself; every step must be right",
    tiers=(
        Tier("fast", 360, 16, 6, 0.2, 30_000, skill=1.5, score_bias=1.8, score_scale=0.5),
        Tier("strong", 240, 16, 14, 0.35, 10_000, skill=3.0, score_bias=-0.2, score_scale=1.2),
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
    tiers=(
        Tier("tiny", 144, 16, 4, 0.15, 50_000, skill=0.9, verbosity=1.3, score_bias=1.0),
        Tier("small", 144, 16, 6, 0.2, 30_000, skill=1.4, score_bias=-0.5, score_scale=0.6),
        Tier("medium", 144, 16, 9, 0.25, 20_000, skill=1.8, score_bias=0.8, score_scale=1.4),
        Tier("large", 108, 24, 12, 0.25, 12_000, skill=2.15, score_scale=0.7),
        Tier("huge", 60, 24, 20, 0.4, 8_000, skill=2.5, verbosity=0.7, score_bias=0.3),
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
    shared_luck=0.5,
    fresh_luck=0.1,
    wrong_stretch=1.6,
    text_reveals_difficulty=0.8,
    score_separation=1.0,
    score_sees_chain=0.7,
)

MUTE = replace(
    QUILLMARK,
    name="mute",
    about="Three models that send no scores; loose deadlines",
    tiers=(
        Tier("small", 300, 16, 7, 0.2, 25_000, skill=1.2),
        Tier("medium", 204, 24, 11, 0.3, 15_000, skill=2.0),
        Tier("large", 96, 24, 20, 0.3, 9_000, skill=2.6, verbosity=0.8),
    ),
    workflows=tuple(replace(w, deadline_s=1.6 * w.deadline_s) for w in QUILLMARK.workflows),
    jobs_per_minute=21_000,
    size_follows_difficulty=0.5,
    wrong_stretch=1.4,
    score_separation=None,
)

TUNING = (QUILLMARK, PAIR, LADDER, MUTE)
