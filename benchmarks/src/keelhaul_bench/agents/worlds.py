"""The family of worlds: each number gives a pool, its users' habits and a load.

The held-out worlds come from other seeds and from wider ranges, so some of them lie outside
everything that a router was tuned on.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from random import Random

from keelhaul.config.schema import Model
from keelhaul.sim.kv import Hardware, Serving
from keelhaul.sim.world import Kind, ModelSpec, World
from keelhaul.sim.world.random_worlds import random_world

CONTEXT_TOKENS = 320_000
# The held-out worlds' ranges reach this factor further at both ends.
_HELD_OUT_REACH = 1.25
_FIRST_HELD_OUT_WORLD = 7000
_ADAPTERS = 20


@dataclass(frozen=True, kw_only=True)
class Fleet(Serving):
    """One model's servers. Its most popular adapter is first."""

    name: str
    servers: int

    @property
    def urls(self) -> list[str]:
        """On the virtual clock."""
        return [f"http://{self.name}-{n}.invalid/v1" for n in range(self.servers)]


@dataclass(frozen=True)
class Habits:
    """What the clients are like. Lengths and times are medians."""

    turns: float
    # Multiplies the pauses between an agent's calls.
    pause_scale: float
    # The part of an agent's output that is reasoning.
    turn_reasoning: float
    reasoning_tokens: float
    # The shares of conversations that send a session's id, and of all work that states a deadline.
    session_ids: float
    stated_deadlines: float
    # A deadline allows this many times the work's time on an idle server of the strongest model.
    slack: float
    chars_per_token: float


@dataclass(frozen=True)
class AgentWorld:
    # The models' skills, the scores, the tenants and the ordinary jobs.
    base: World
    # In the order of `base.models`, weakest first.
    fleets: tuple[Fleet, ...]
    habits: Habits
    # What a mistake does to an agent's session.
    turn: Kind
    # As a share of what the pool could carry if every conversation kept its cache.
    load: float

    def models(self, urls: Mapping[str, Sequence[str]]) -> list[Model]:
        """As an operator would list them, given each model's servers."""
        models = [
            Model(
                name=fleet.name,
                servers=tuple(urls[fleet.name]),
                slots=fleet.hardware.slots,
                context_tokens=CONTEXT_TOKENS,
            )
            for fleet in self.fleets
        ]
        return models + [
            Model(name=adapter, base=fleet.name)
            for fleet in self.fleets
            for adapter in fleet.adapters
        ]


class _Ranges(Random):
    reach = 1.0

    def between(self, low: float, high: float) -> float:
        """Even on a logarithmic scale."""
        return math.exp(self.uniform(math.log(low / self.reach), math.log(high * self.reach)))


def agent_world(number: int, servers: int, *, is_held_out: bool = False) -> AgentWorld:
    """Even numbers have scores. A sixth have a single model, and a third have adapters."""
    rng = _Ranges(f"agents {is_held_out} {number}")
    rng.reach = _HELD_OUT_REACH if is_held_out else 1.0
    base = random_world(number + _FIRST_HELD_OUT_WORLD * is_held_out)
    count = (3, 3, 2, 2, 3, 1)[(number + number // 6) % 6]
    models = _models(base, count)
    base = replace(
        base, models=models, score_separation=None if number % 2 else base.score_separation
    )
    habits = Habits(
        turns=rng.between(12, 24),
        pause_scale=rng.between(0.2, 0.8),
        turn_reasoning=rng.choice((0, 0, 0.5)),
        reasoning_tokens=rng.between(3000, 9000),
        session_ids=rng.choice((0, 0, 0.5, 1, 1)),
        stated_deadlines=rng.choice((0.3, 0.7, 1, 1)),
        slack=rng.between(2, 4),
        chars_per_token=rng.uniform(3.3, 4.3),
    )
    turn = Kind("turn", 260, rng.gauss(0, 0.2), harm=rng.between(0.03, 0.12))
    fleets = _fleets(rng, [model.name for model in models], servers, _ADAPTERS * (number % 3 == 1))
    return AgentWorld(base, fleets, habits, turn, load=rng.between(0.45, 0.95))


def _models(base: World, count: int) -> tuple[ModelSpec, ...]:
    weakest, strongest = base.models[0], base.models[-1]
    middle = replace(weakest, name="medium", skill=(weakest.skill + strongest.skill) / 2)
    others = [replace(weakest, name="small"), middle][: count - 1]
    models = *others, replace(strongest, name="large")
    return tuple(replace(model, context_tokens=CONTEXT_TOKENS) for model in models)


def _fleets(rng: _Ranges, names: list[str], servers: int, adapter_count: int) -> tuple[Fleet, ...]:
    token_ms, slower = rng.between(10, 20), rng.between(1.2, 2.5)
    prefill, memory = rng.between(8000, 25_000), rng.between(450_000, 1_000_000)
    slots, roomier = rng.choice((32, 64, 64, 128)), rng.between(1, 1.5)
    # vLLM reads a prompt in chunks between tokens. SGLang reads it first.
    stall = rng.choice((0.5, 0.8, 0.9, 1.0))
    more_servers, hidden = rng.choice((0.7, 1, 1, 1.5)), rng.choice((0, 0.5, 1))
    keeps_alive, publishes = rng.random() < 0.4, rng.random() < 0.8
    adapter_load_s = rng.between(0.2, 1)
    weakness = [(len(names) - 1 - n) / max(len(names) - 1, 1) for n in range(len(names))]
    shares = [more_servers**each for each in weakness]
    fleets: list[Fleet] = []
    for name, weak, share in zip(names, weakness, shares, strict=True):
        own_ms = token_ms / slower**weak
        hardware = Hardware(
            slots=slots,
            kv_tokens=round(memory * roomier**weak),
            prefill_tokens_per_s=prefill * slower**weak,
            token_ms=own_ms,
            token_ms_per_request=own_ms / 100,
            token_ms_per_million_held=0.6 * own_ms,
            prefill_stall=stall,
            adapter_load_s=adapter_load_s,
        )
        count = max(2, round(servers * share / sum(shares)))
        adapters = tuple(f"adapter-{n}" for n in range(0 if fleets else adapter_count))
        fleets.append(
            Fleet(
                name=name,
                servers=count,
                hardware=hardware,
                hides_reasoning=rng.random() < hidden,
                sends_keep_alives=keeps_alive,
                publishes=publishes,
                adapters=adapters,
            )
        )
    return tuple(fleets)
