"""Simulated worlds: the one source of truth for the virtual clock and for simulated servers."""

import re
from dataclasses import replace

from keelhaul.sim.world.assorted import ASSORTED
from keelhaul.sim.world.exchange import Answer, Grade, answer, count_tokens, grade
from keelhaul.sim.world.irregular import IRREGULAR
from keelhaul.sim.world.long_prompts import LONG_PROMPTS
from keelhaul.sim.world.quillmark import QUILLMARK
from keelhaul.sim.world.random_worlds import random_world
from keelhaul.sim.world.spec import CHARS_PER_TOKEN, Kind, ModelSpec, Tenant, Workflow, World
from keelhaul.sim.world.traffic import Job, Traffic, steps_of
from keelhaul.sim.world.tuning import REGULAR


class _Worlds(dict[str, World]):
    def __missing__(self, name: str) -> World:
        """`random-7` is drawn when it is asked for, and `random-7-unscored` has no scores."""
        if not (parts := re.fullmatch(r"random-(\d+)(-unscored)?", name)):
            raise KeyError(name)
        world = random_world(int(parts[1]))
        return replace(world, score_separation=None) if parts[2] else world


WORLDS = _Worlds({world.name: world for world in (*REGULAR, *IRREGULAR, *LONG_PROMPTS, *ASSORTED)})

__all__ = [
    "CHARS_PER_TOKEN",
    "QUILLMARK",
    "WORLDS",
    "Answer",
    "Grade",
    "Job",
    "Kind",
    "ModelSpec",
    "Tenant",
    "Traffic",
    "Workflow",
    "World",
    "answer",
    "count_tokens",
    "grade",
    "steps_of",
]
