"""Tuning worlds with long prompts, on servers that cache prefixes."""

from dataclasses import replace

from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.spec import Context, ModelSpec
from keelhaul.sim.world.tuning import MUTE

LIBRARY = replace(
    QUILLMARK,
    name="library",
    about="Each job brings a document of its own; prefill is slow and nearly stops the batch",
    jobs_per_minute=19_900,
    models=tuple(
        replace(model, prefill_tokens_per_s=rate, cache_tokens=memory, prefill_stall=0.8)
        for model, rate, memory in zip(
            QUILLMARK.models, (16_000, 8_000, 5_000), (200_000, 160_000, 120_000), strict=True
        )
    ),
    workflows=tuple(replace(w, deadline_s=1.4 * w.deadline_s) for w in QUILLMARK.workflows),
    context=Context(document_tokens=2500),
)

HELPDESK = replace(
    MUTE,
    name="helpdesk",
    about="No scores; long shared prefixes and conversations, which no one server can all hold",
    jobs_per_minute=16_800,
    models=(
        ModelSpec("small", 300, 16, 7, 0.2, 20_000, 1.2, cache_tokens=150_000, prefill_stall=0.6),
        ModelSpec("medium", 204, 16, 11, 0.3, 9_000, 2.0, cache_tokens=120_000, prefill_stall=0.6),
        ModelSpec("large", 96, 16, 20, 0.3, 5_000, 2.6, cache_tokens=100_000, prefill_stall=0.6),
    ),
    context=Context(prefix_tokens=3000, prefixes=12, follow_ups=0.6),
)

LONG_PROMPTS = (LIBRARY, HELPDESK)
