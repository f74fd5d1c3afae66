"""A simulated pool that is resized to `keelhaul_model_servers_wanted`, on the virtual clock."""

from collections.abc import Sequence
from typing import NamedTuple

from keelhaul.config.schema import Model
from keelhaul.planning.demand import Demand, servers_wanted
from keelhaul.routing import create_router
from keelhaul.routing.interface import Commit
from keelhaul_bench.routing.arrivals import schedule
from keelhaul_bench.routing.cases import Case, Surge
from keelhaul_bench.routing.engine import Engine
from keelhaul_bench.routing.ground import Ground

_MOST_SERVERS = 200
_EVERY_S = 15.0


class Reading(NamedTuple):
    at_s: float
    wanted: tuple[int, ...]
    # The share of the strongest model's slots.
    busy: float


class Autoscaled(Engine):
    """It obeys each reading at once, so all the steadiness is the metric's own."""

    def __init__(
        self,
        ground: Ground,
        servers: Sequence[int],
        jobs_per_s: Sequence[float],
        phase_s: float,
        *,
        weights: Sequence[float | None] = (),
        start_s: Sequence[float] = (),
        seed: int = 1,
    ) -> None:
        """`start_s` is how long each model's new servers take. At infinity, its number is fixed."""
        phases = [Surge(n * phase_s, (n + 1) * phase_s, r) for n, r in enumerate(jobs_per_s)]
        case = Case(measured_s=phase_s * len(phases), load=0.0, surges=tuple(phases))
        super().__init__(
            ground, case, schedule(ground, case, 1.0, seed), [_MOST_SERVERS] * len(servers)
        )
        self.readings: list[Reading] = []
        self.routers, self._demand = [create_router(0)], Demand()
        self._weights = weights or [None] * len(servers)
        self._start_s = start_s or [0.0] * len(servers)
        # For each model: when each of its servers is ready.
        self._ready_at = [[0.0] * count for count in servers]
        self.at(0.0, self._scale)

    def _commit(self, commit: Commit) -> None:
        self._demand.count(commit.result.routing[0].options)
        super()._commit(commit)

    def _scale(self) -> None:
        self._demand.tick(now := self.now, self.routers[0].steps_left())
        models = self._hold()
        wanted = servers_wanted(
            models, [self._demand.slots(now)], loads := self.routers[0].model_loads(now)
        )
        self.readings.append(Reading(now, (*wanted.values(),), loads[-1].running / loads[-1].slots))
        for times, start_s, count in zip(
            self._ready_at, self._start_s, wanted.values(), strict=True
        ):
            if start_s < float("inf"):
                times[:] = (times + [now + start_s] * count)[:count]
        self._hold()
        self.at(now + _EVERY_S, self._scale)

    def _hold(self) -> list[Model]:
        models = [
            Model(
                name=servers[0].model.name,
                servers=tuple(
                    s.url for s, at in zip(servers, times, strict=False) if at <= self.now
                ),
                slots=servers[0].model.slots,
                context_tokens=servers[0].model.context_tokens,
                scale_weight=weight,
            )
            for servers, times, weight in zip(
                self.models, self._ready_at, self._weights, strict=True
            )
        ]
        self.routers[0].hold(self.now, models, {url: m.slots for m in models for url in m.servers})
        return models
