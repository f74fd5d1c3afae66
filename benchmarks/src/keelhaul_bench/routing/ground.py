"""Where a run's jobs, arrivals and outcomes come from."""

import random
import sys
from collections.abc import Iterator
from itertools import cycle, islice, repeat
from typing import Protocol

from keelhaul.sim.world import Job, Tenant, Traffic, World, count_tokens
from keelhaul.sim.world.prefill import PrefixCache, block_keys
from keelhaul.sim.world.spec import DEFAULT_MAX_TOKENS
from keelhaul.sim.world.truth import Outcome, Pairing

# A pool's capacity is this share of what it could do with no slot ever idle.
USABLE = 0.85
_SAMPLED_JOBS = 1000


class JobSource(Protocol):
    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job: ...


class Ground:
    """A simulated world. A subclass swaps in other mechanics, or recorded data."""

    def __init__(self, world: World, recorded_gaps: list[float] | None = None) -> None:
        self.world, self._recorded_gaps = world, recorded_gaps

    def jobs(self, seed: int) -> JobSource:
        return Traffic(self.world, seed)

    def gaps(self, seed: int, burstiness: float = 1.0) -> Iterator[float]:
        """Times between arrivals, with a mean of 1."""
        rng = random.Random(seed)
        if gaps := self._recorded_gaps:
            return islice(cycle(gaps), rng.randrange(len(gaps)), None)
        return map(rng.gammavariate, repeat(1 / burstiness), repeat(burstiness))

    def pairing(self, job: Job, step: int, model: int, skill_drop: float = 0.0) -> Pairing:
        kind = self.world.kind_of(job.request.steps[step].instruction)
        return Pairing(self.world, job.truth, step, kind, model, skill_drop)

    def attempt(
        self, job: Job, step: int, model: int, skill_drop: float, lives: int, nth: int, limit: int
    ) -> Outcome:
        """The nth try at a step on a model, which turns out the same under every router."""
        return self.pairing(job, step, model, skill_drop).attempt(lives, nth, limit)

    def lengths(self, job: Job, model: int) -> list[int]:
        """The tokens of the model's first try at each step."""
        return [
            self.attempt(job, step, model, 0.0, self.world.lives, 0, DEFAULT_MAX_TOKENS).tokens
            for step in range(len(job.request.steps))
        ]

    def server_rates(self) -> list[float]:
        """The jobs a second that one server of each model could run, with no slot idle.

        A model that has a prefix cache is taken never to read the same text twice.
        """
        source, models = self.jobs(-1), self.world.models
        slot_s, seen = [0.0] * len(models), PrefixCache(sys.maxsize)
        for job in (source.next_job() for _ in range(_SAMPLED_JOBS)):
            keys = block_keys(job.request.input)
            repeated = seen.cached_tokens(keys)
            seen.store(keys)
            for index, model in enumerate(models):
                unread = count_tokens(job.request.input) - repeated * bool(model.cache_tokens)
                for tokens in self.lengths(job, index):
                    stalled_s = model.prefill_stall * unread / model.prefill_tokens_per_s
                    slot_s[index] += model.prefill_s(unread) + stalled_s * (model.slots - 1)
                    slot_s[index] += tokens * model.token_s(model.slots)
                    unread = tokens if model.cache_tokens else unread + tokens
        return [_SAMPLED_JOBS * m.slots / s for m, s in zip(models, slot_s, strict=True)]
