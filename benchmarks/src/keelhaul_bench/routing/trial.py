"""One run: a router, in a pool, through a case."""

import gc
import pkgutil
from dataclasses import dataclass, replace
from functools import partial
from typing import cast

from keelhaul.routing import create_router
from keelhaul.routing.interface import Router
from keelhaul.routing.router import PolicyRouter
from keelhaul_bench.routing import releases
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.cases import Case
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import USABLE, Ground
from keelhaul_bench.routing.rivals import RULES
from keelhaul_bench.routing.rivals.base import Brief
from keelhaul_bench.routing.summary import Summary, run_and_summarise

OURS = "ours"
# After a router's name, this withholds the case's labels and its judge from it.
UNLABELLED = "/unlabelled"


class Pool:
    """A part of a world's servers, whose slots are divided among `cells` routers."""

    def __init__(self, ground: Ground, scale: float = 1.0, cells: int = 1) -> None:
        self.ground, self.cells = ground, cells
        self.counts = [model.servers_at(scale) for model in ground.world.models]
        # In jobs a second: what each model could run alone, and what counts as full load.
        self.rates = [n * rate for n, rate in zip(self.counts, ground.server_rates(), strict=True)]
        self.capacity = USABLE * sum(self.rates)


@dataclass(frozen=True)
class Trial:
    pool: Pool
    case: Case
    seed: int = 1

    def set_up(self, router: str) -> Engine:
        """`router` is ours, a rule, a release, @commit, or module:function of a seed."""
        pool, case = self.pool, self.case
        if router.endswith(UNLABELLED):
            router, case = (
                router.removesuffix(UNLABELLED),
                replace(case, labelled_share=0.0, judge=None),
            )
        arrivals = schedule(pool.ground, case, pool.capacity, self.seed)
        engine = Engine(pool.ground, case, arrivals, pool.counts)
        if is_from_git(router):
            engine.has_fixed_time_outs = releases.has_fixed_time_outs(releases.commit_of(router))
        seeds = [1000 * self.seed + cell for cell in range(pool.cells)]
        engine.assign([self._router(router, engine, seed) for seed in seeds])
        return engine

    def run(self, router: str) -> Summary:
        # Nearly everything lives until a run ends, so collecting sooner only costs time.
        gc.disable()
        try:
            return run_and_summarise(self.set_up(router))
        finally:
            gc.enable()

    def _router(self, name: str, engine: Engine, seed: int) -> Router:
        if name == OURS:
            return create_router(seed)
        if is_from_git(name):
            return cast(Router, releases.released(releases.commit_of(name), seed))
        if name not in RULES:
            return cast(Router, pkgutil.resolve_name(name)(seed))
        offered = self.case.load * self.case.stretch * self.pool.capacity
        brief = Brief([rate / offered for rate in self.pool.rates], engine)
        return PolicyRouter(seed, partial(RULES[name], brief=brief))


def is_from_git(router: str) -> bool:
    return router in releases.RELEASES or router.startswith("@")
