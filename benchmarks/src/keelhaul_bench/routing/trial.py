"""One run: a router, in a world, through a case."""

import gc
import pkgutil
import sys
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache, partial
from typing import Any, Self

from keelhaul.routing import create_router
from keelhaul.routing.interface import Router
from keelhaul.routing.router import PolicyRouter
from keelhaul.sim.world import CHARS_PER_TOKEN, WORLDS
from keelhaul.sim.world.prefill import PrefixCache, block_keys
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.bound import Bound, BoundRouter
from keelhaul_bench.routing.cases import CASES, Case
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import Ground
from keelhaul_bench.routing.rivals import RIVALS
from keelhaul_bench.routing.rivals.base import Brief, Rival
from keelhaul_bench.routing.stored import Stored
from keelhaul_bench.routing.summary import Summary, run_and_summarise

OURS, BOUND = "ours", "bound"
TUNABLE: dict[str, type[Rival]] = {**RIVALS, BOUND: Bound}
CELLS_AT_FULL_SCALE = 12

# A world's name, or a kind of replay followed by its arguments.
Place = str | tuple[Callable[..., Ground], *tuple[Any, ...]]


@dataclass(frozen=True)
class Trial:
    place: Place
    case: Case
    # Ours, the bound, a rival, or "module:function" that makes a router from a seed.
    router: str
    seed: int
    # Of the whole pool, in jobs a minute.
    capacity: float
    cells: int = 1
    scale: float = 1 / CELLS_AT_FULL_SCALE
    settings: Mapping[str, float] = field(default_factory=dict, hash=False)

    @classmethod
    def tuned(
        cls,
        stored: Stored,
        place: Place,
        case: str,
        router: str,
        seed: int,
        *,
        cells: int = 1,
        scale: float | None = None,
    ) -> Self:
        settings, scale = stored.settings_for(case, router), scale or cells / CELLS_AT_FULL_SCALE
        return cls(place, CASES[case], router, seed, stored.capacity, cells, scale, settings)

    def warm_up(self) -> "Trial | None":
        """Rivals share one warm-up, in which every model sees every sort of step."""
        if self.case.cold or self.router == BOUND:
            return None
        router = "shortest-queue" if self.router in TUNABLE else self.router
        case = self.case.warm_up(self.capacity / CELLS_AT_FULL_SCALE / 60)
        return Trial(self.place, case, router, self.seed, self.capacity)


@cache
def ground_of(place: Place) -> Ground:
    return Ground(WORLDS[place]) if isinstance(place, str) else place[0](*place[1:])


@cache
def throughputs(place: Place) -> list[float]:
    """The jobs a minute that each model of the whole pool could run alone, with no slot idle.

    A model that has a prefix cache is taken never to read the same text twice.
    """
    ground, sample = ground_of(place), 3000
    source, models = ground.jobs(0, training=True), ground.world.models
    slot_s, seen = [0.0] * len(models), PrefixCache(sys.maxsize)
    for job in (source.next_job() for _ in range(sample)):
        keys = block_keys(job.request.input)
        repeated = seen.cached_tokens(keys)
        seen.store(keys)
        for index, model in enumerate(models):
            unread = len(job.request.input) // CHARS_PER_TOKEN - repeated * bool(model.cache_tokens)
            for step in range(len(job.request.steps)):
                tokens = ground.pairing(job, step, index).attempt(lives=1, nonce=0).tokens
                stalled_s = model.prefill_stall * unread / model.prefill_tokens_per_s
                slot_s[index] += model.prefill_s(unread) + stalled_s * (model.slots - 1)
                slot_s[index] += tokens * model.token_s(model.slots)
                unread = tokens if model.cache_tokens else unread + tokens
    return [60 * sample * t.servers * t.slots / s for t, s in zip(models, slot_s, strict=True)]


def set_up(trial: Trial, learned: bytes | None) -> Engine:
    ground, scale = ground_of(trial.place), trial.scale * trial.case.pool_share
    if trial.case.score_auc != "own":
        ground = ground.scored_at(trial.case.score_auc)
    arrivals = schedule(ground, trial.case, trial.capacity * scale / 60, trial.seed)
    counts = [model.servers_at(scale) for model in ground.world.models]
    engine = Engine(ground, trial.case, arrivals, counts)
    engine.assign([_router(trial, engine, 1000 * trial.seed + cell) for cell in range(trial.cells)])
    if learned is not None:
        for router in engine.routers:
            router.restore(learned)
    return engine


@contextmanager
def collector_paused() -> Iterator[None]:
    """Nearly everything lives until a run ends, so collecting sooner only costs time."""
    gc.collect()
    gc.disable()
    try:
        yield
    finally:
        gc.enable()


@collector_paused()
def run(trial: Trial, learned: bytes | None) -> Summary:
    return run_and_summarise(set_up(trial, learned))


@collector_paused()
def learn(warm_up: Trial) -> bytes:
    engine = set_up(warm_up, None)
    # Saved while the pool is still busy, as a node would be at a restart.
    engine.run(until=warm_up.case.measured_s)
    return engine.routers[0].save()


def _router(trial: Trial, engine: Engine, seed: int) -> Router:
    if trial.router == OURS:
        return create_router(seed)
    if trial.router not in TUNABLE:
        router: Router = pkgutil.resolve_name(trial.router)(seed)
        return router
    offered = trial.case.load * trial.case.stretch * trial.capacity * trial.scale
    offered *= trial.case.pool_share
    could_carry = [
        rate * len(servers) / servers[0].model.servers / offered
        for rate, servers in zip(throughputs(trial.place), engine.models, strict=True)
    ]
    brief = Brief(trial.settings, could_carry, engine)
    make = BoundRouter if trial.router == BOUND else PolicyRouter
    return make(seed, partial(TUNABLE[trial.router], brief=brief))
