"""What really happens when a model attempts a step. No router sees any of this."""

import math
from dataclasses import dataclass
from functools import cache
from zlib import crc32

from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.spec import (
    DEFAULT_MAX_TOKENS,
    LONGEST_ANSWER_TOKENS,
    LOOP_STRETCH,
    Kind,
    World,
)

_MODEL_SIZE_SPREAD = 0.15
# Shares of a score's noise that stay with the job, and with this model's take on this step.
_JOB_NOISE, _STEP_NOISE = 0.15, 0.35
_RETRY_NOISE = 1 - _JOB_NOISE - _STEP_NOISE


@dataclass(slots=True)
class JobTruth:
    seed: int
    difficulty: float
    log_size: float
    topic: int


@dataclass(slots=True)
class Outcome:
    tokens: int
    finish_reason: str
    right: bool
    # If the job ended with this output, it would be right with 1 or more.
    lives: int
    score: float | None
    # Only a replay of recorded outputs has this.
    text: str | None = None
    # The part of `tokens` that comes before the text.
    reasoning_tokens: int = 0


@cache
def topic_traits(world_name: str, topic: int, model: int | None = None) -> float:
    """A standard normal fixed for a topic, or for one model on that topic."""
    return normals(crc32(world_name.encode()), topic, 0 if model is None else 1 + model)[0]


class Pairing:
    """One step of a job on one model. `margin` and `tokens` hold before noise has its say."""

    def __init__(
        self,
        world: World,
        job: JobTruth,
        step: int,
        kind: Kind,
        model: int,
        skill_drop: float = 0.0,
    ) -> None:
        self._world, self._kind, self._model = world, kind, world.models[model]
        self._key = job.seed, 1 + step, 1 + model
        self.separation = world.separation(kind, model)
        hardness, size, self._shared_noise, self._consequence, self._blindness, _ = normals(
            job.seed, 1 + step
        )
        own_size, self._own_outcome_noise, self._own_noise, *_ = normals(*self._key)
        self._job_noise, sees_chain, *_ = normals(job.seed)
        self.score_sees_chain = normal_cdf(sees_chain) < world.score_sees_chain

        skill = self._model.skill + dict(self._model.skill_by_kind).get(kind.name, 0.0)
        skill += world.affinity_spread * topic_traits(world.name, job.topic, model)
        if world.job_affinity_spread:
            skill += world.job_affinity_spread * normals(job.seed, 0, 1 + model)[0]
        difficulty = job.difficulty + kind.difficulty + world.step_spread * hardness
        self.margin = min(world.margins[1], max(world.margins[0], skill - skill_drop - difficulty))
        log_size = job.log_size + world.step_size_spread * size + _MODEL_SIZE_SPREAD * own_size
        self.tokens = kind.median_tokens * self._model.verbosity * math.exp(log_size)

    @property
    def chance(self) -> float:
        return normal_cdf(self.margin)

    def attempt(self, lives: int, nonce: int, max_tokens: int = DEFAULT_MAX_TOKENS) -> Outcome:
        """`lives` are the job's before this step. Only a part of noise follows `nonce`."""
        world = self._world
        fresh_noise, size, noise, looping, *_ = normals(*self._key, 1 + nonce)
        right = self.margin > (
            math.sqrt(world.shared_noise) * self._shared_noise
            + math.sqrt(1 - world.shared_noise - world.fresh_noise) * self._own_outcome_noise
            + math.sqrt(world.fresh_noise) * fresh_noise
        )
        wanted = self._length(right=right, size=size, looping=looping)
        cut = max_tokens <= wanted
        right = right and not cut
        if right and lives < world.lives:
            lives += normal_cdf(self._consequence) < self._kind.repair
        elif not right and lives:
            lives -= normal_cdf(self._consequence) < self._kind.harm
        tokens = min(wanted, max_tokens)
        looks_right = right and (lives > 0 or not self.score_sees_chain)
        score = self._score(tokens, noise, looks_right=looks_right) if self.separation else None
        return Outcome(tokens, "length" if cut else "stop", right, lives, score)

    def _length(self, *, right: bool, size: float, looping: float) -> int:
        length = self.tokens * math.exp(self._world.retry_size_spread * size)
        if not right:
            length *= self._world.wrong_stretch
            length *= LOOP_STRETCH if normal_cdf(looping) < self._model.loops else 1
        return min(LONGEST_ANSWER_TOKENS, max(self._world.min_tokens, round(length)))

    def _score(self, tokens: int, noise: float, *, looks_right: bool) -> float:
        world, model = self._world, self._model
        fooled = normal_cdf(self._blindness) < world.score_blind_spots
        evidence = (
            self.separation * (0.5 if looks_right or fooled else -0.5)
            + self._lean(tokens)
            + math.sqrt(_STEP_NOISE) * self._own_noise
            + math.sqrt(_RETRY_NOISE) * noise
        )
        value = 1 / (1 + math.exp(-model.score_bias - model.score_scale * evidence))
        return round(value * world.score_parts) / world.score_parts

    def _lean(self, tokens: int) -> float:
        """The part of a score that does not depend on the work being right."""
        return (
            math.sqrt(_JOB_NOISE) * self._job_noise
            + self._world.score_follows_margin * self.margin
            + self._world.score_follows_length * math.log(tokens / self._kind.median_tokens)
        )
