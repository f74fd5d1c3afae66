"""Simulated worlds: the one source of truth for the virtual clock and for simulated servers."""

from keelhaul.sim.world.exchange import Answer, Grade, answer, count_tokens, grade
from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.spec import CHARS_PER_TOKEN, Kind, Tenant, Tier, Workflow, World
from keelhaul.sim.world.traffic import Job, Traffic, steps_of

WORLDS = {world.name: world for world in (QUILLMARK,)}

__all__ = [
    "CHARS_PER_TOKEN",
    "QUILLMARK",
    "WORLDS",
    "Answer",
    "Grade",
    "Job",
    "Kind",
    "Tenant",
    "Tier",
    "Traffic",
    "Workflow",
    "World",
    "answer",
    "count_tokens",
    "grade",
    "steps_of",
]
