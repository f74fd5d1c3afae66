"""Where a run's jobs, arrivals and outcomes come from."""

import copy
import random
from collections.abc import Iterator
from itertools import cycle, islice
from typing import Protocol, Self

from keelhaul.sim.world import Job, Tenant, Traffic, World
from keelhaul.sim.world.truth import Outcome, Pairing


class JobSource(Protocol):
    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job: ...


class Ground:
    """A simulated world. A replay swaps in recorded data."""

    def __init__(self, world: World, recorded_gaps: list[float] | None = None) -> None:
        self.world, self._recorded_gaps = world, recorded_gaps

    def scored_at(self, auc: float | None) -> Self:
        ground = copy.copy(self)
        ground.world = self.world.scored_at(auc)
        return ground

    def jobs(self, seed: int, *, training: bool) -> JobSource:
        return Traffic(self.world, -1 - seed if training else seed)

    def gaps(self, seed: int) -> Iterator[float]:
        """Times between arrivals, with a mean of 1."""
        rng = random.Random(seed)
        if gaps := self._recorded_gaps:
            return islice(cycle(gaps), rng.randrange(len(gaps)), None)
        return map(rng.expovariate, cycle([1.0]))

    def pairing(self, job: Job, step: int, model: int, skill_drop: float = 0.0) -> Pairing:
        kind = self.world.kind_of(job.request.steps[step].instruction)
        return Pairing(self.world, job.truth, step, kind, model, skill_drop)

    def attempt(
        self, job: Job, step: int, model: int, skill_drop: float, lives: int, nth: int, limit: int
    ) -> Outcome:
        """The nth try at a step on a model, which turns out the same under every router."""
        return self.pairing(job, step, model, skill_drop).attempt(lives, nth, limit)
