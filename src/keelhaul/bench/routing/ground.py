"""Where a run's jobs, arrivals and outcomes come from."""

import random
from collections.abc import Iterator
from typing import Protocol

from keelhaul.sim.world import Job, Tenant, Traffic, World, truth
from keelhaul.sim.world.truth import Outcome, Prospect


class JobSource(Protocol):
    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job: ...


class Ground:
    """A simulated world. `Replay` overrides each method with recorded data."""

    def __init__(self, world: World) -> None:
        self.world = world

    def jobs(self, seed: int, *, training: bool) -> JobSource:
        return Traffic(self.world, -1 - seed if training else seed)

    def gaps(self, seed: int) -> Iterator[float]:
        """Times between arrivals, with a mean of 1."""
        rng = random.Random(seed)
        while True:
            yield rng.expovariate(1.0)

    def prospect(self, job: Job, step: int, tier: int, skill_drop: float = 0.0) -> Prospect:
        kind = self.world.kind_of(job.request.steps[step].instruction)
        return truth.prospect(self.world, job.truth, step, kind, tier, skill_drop)

    def attempt(
        self,
        job: Job,
        step: int,
        tier: int,
        *,
        sound: bool,
        nonce: int,
        max_tokens: int,
        skill_drop: float,
    ) -> Outcome:
        return truth.attempt(
            self.world,
            job.truth,
            step,
            self.world.kind_of(job.request.steps[step].instruction),
            tier,
            sound=sound,
            nonce=nonce,
            max_tokens=max_tokens,
            skill_drop=skill_drop,
        )
