"""The default world: a tutoring and code-review service on 600 servers."""

from keelhaul.sim.world.spec import Kind, ModelSpec, Tenant, Workflow, World

_STUDY = ("algebra", "calculus", "physics", "chemistry")
_CODE = ("python", "sql", "systems")

QUILLMARK = World(
    name="quillmark",
    about="Three models; text and scores both tell something; checks mend some mistakes",
    models=(
        ModelSpec("small", 360, 24, 6.5, 0.15, 35_000, skill=1.45, score_bias=0.7, score_scale=0.8),
        ModelSpec("medium", 180, 32, 12, 0.25, 16_000, skill=2.2, score_bias=0.4, score_scale=1.0),
        ModelSpec("large", 60, 32, 18, 0.4, 12_000, skill=2.8, score_bias=0.2, score_scale=1.1),
    ),
    kinds=(
        Kind("solve", 245, difficulty=0.35, harm=1.0),
        Kind("plan", 90, difficulty=-0.1, harm=0.5),
        Kind("check", 85, difficulty=0.0, harm=0.2, repair=0.15),
        Kind("revise", 205, difficulty=0.1, harm=0.7, repair=0.3),
        Kind("test", 140, difficulty=0.0, harm=0.3, repair=0.1),
        Kind("explain", 130, difficulty=-0.5, harm=0.5),
    ),
    workflows=(
        Workflow("quick-answer", ("plan", "solve", "explain"), 25, (*_STUDY, "python")),
        Workflow("essay-feedback", ("plan", "solve", "check", "revise"), 35, ("essay",)),
        Workflow("tutoring", ("plan", "solve", "check", "revise", "explain"), 40, _STUDY),
        Workflow("code-review", ("plan", "solve", "test", "check", "revise", "explain"), 45, _CODE),
        Workflow(
            "deep-review",
            ("plan", "solve", "test", "check", "revise", "check", "revise", "explain"),
            60,
            (*_CODE, "calculus"),
        ),
    ),
    tenants=(
        Tenant("campus", 0.38, (2, 1, 6, 1, 1), difficulty=-0.1),
        Tenant("forge", 0.22, (0, 0, 0, 6, 4), difficulty=0.15),
        Tenant("homework-app", 0.14, (5, 1, 4, 0, 0), difficulty=-0.3, patience=0.8),
        Tenant("bootcamp", 0.10, (1, 0, 1, 6, 2)),
        Tenant("olympiad", 0.07, (0, 0, 5, 0, 5), difficulty=0.5, patience=1.5),
        Tenant("writers", 0.05, (1, 8, 1, 0, 0)),
        Tenant("night-batch", 0.03, (0, 0, 0, 2, 8), difficulty=0.1, patience=3),
        Tenant("trial", 0.01, (1, 1, 1, 1, 1)),
    ),
)
