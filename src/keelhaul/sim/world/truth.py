"""What really happens when a model attempts a step. No router sees any of this."""

import math
from dataclasses import dataclass
from functools import cache
from zlib import crc32

from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.spec import DEFAULT_MAX_TOKENS, Kind, World

MIN_TOKENS = 12
_MODEL_SIZE_SPREAD = 0.15
_RETRY_SIZE_SPREAD = 0.1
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
class Prospect:
    """A step on one model before luck has its say."""

    margin: float
    tokens: float

    @property
    def chance(self) -> float:
        return normal_cdf(self.margin)


@dataclass(slots=True)
class Outcome:
    tokens: int
    finish_reason: str
    right: bool
    # Whether the job would be right if it ended with this output.
    sound: bool
    score: float | None


@cache
def topic_traits(world_name: str, topic: int, tier: int | None = None) -> float:
    """A standard normal fixed for a topic, or for one model on that topic."""
    return normals(crc32(world_name.encode()), topic, 0 if tier is None else 1 + tier)[0]


def prospect(
    world: World, job: JobTruth, step: int, kind: Kind, tier: int, skill_drop: float = 0.0
) -> Prospect:
    model = world.tiers[tier]
    hardness, size, *_ = normals(job.seed, 1 + step)
    skill = model.skill + world.affinity_spread * topic_traits(world.name, job.topic, tier)
    difficulty = job.difficulty + kind.difficulty + world.step_spread * hardness
    log_size = job.log_size + world.step_size_spread * size
    log_size += _MODEL_SIZE_SPREAD * normals(job.seed, 1 + step, 1 + tier)[0]
    tokens = kind.median_tokens * model.verbosity * math.exp(log_size)
    return Prospect(skill - skill_drop - difficulty, tokens)


def attempt(
    world: World,
    job: JobTruth,
    step: int,
    kind: Kind,
    tier: int,
    *,
    sound: bool,
    nonce: int,
    max_tokens: int = DEFAULT_MAX_TOKENS,
    skill_drop: float = 0.0,
) -> Outcome:
    """`sound` is the job's state before this step. Only a small part of luck follows `nonce`."""
    expected = prospect(world, job, step, kind, tier, skill_drop)
    _, _, shared_luck, *_ = normals(job.seed, 1 + step)
    _, model_luck, *_ = normals(job.seed, 1 + step, 1 + tier)
    fresh_luck, size, *_ = normals(job.seed, 1 + step, 1 + tier, 1 + nonce)
    luck = (
        math.sqrt(world.shared_luck) * shared_luck
        + math.sqrt(1 - world.shared_luck - world.fresh_luck) * model_luck
        + math.sqrt(world.fresh_luck) * fresh_luck
    )
    right = luck < expected.margin
    length = expected.tokens * math.exp(_RETRY_SIZE_SPREAD * size)
    wanted = max(MIN_TOKENS, round(length if right else length * world.wrong_stretch))
    # A model wraps up within the default limit; only a lower one cuts its answer short.
    cut = max_tokens < min(wanted, DEFAULT_MAX_TOKENS)
    right = right and not cut
    sound = carry(job, step, kind, sound=sound, right=right)
    return Outcome(
        tokens=min(wanted, max_tokens, DEFAULT_MAX_TOKENS),
        finish_reason="length" if cut else "stop",
        right=right,
        sound=sound,
        score=score(world, job, step, tier, nonce, right=right, sound=sound),
    )


def carry(job: JobTruth, step: int, kind: Kind, *, sound: bool, right: bool) -> bool:
    """Whether the job is sound after this step."""
    if sound == right:
        return sound
    draw = normal_cdf(normals(job.seed, 1 + step)[3])
    return draw < kind.repair if right else draw >= kind.harm


def score(
    world: World, job: JobTruth, step: int, tier: int, nonce: int, *, right: bool, sound: bool
) -> float | None:
    if world.score_separation is None:
        return None
    job_noise, sees_chain, *_ = normals(job.seed)
    looks_right = right and (sound or normal_cdf(sees_chain) >= world.score_sees_chain)
    evidence = (
        world.score_separation * (0.5 if looks_right else -0.5)
        + math.sqrt(_JOB_NOISE) * job_noise
        + math.sqrt(_STEP_NOISE) * normals(job.seed, 1 + step, 1 + tier)[2]
        + math.sqrt(_RETRY_NOISE) * normals(job.seed, 1 + step, 1 + tier, 1 + nonce)[2]
    )
    model = world.tiers[tier]
    return round(1 / (1 + math.exp(-model.score_bias - model.score_scale * evidence)), 4)


def read_score(world: World, job: JobTruth, tier: int, value: float) -> tuple[float, bool]:
    """Undo `score`, for an oracle: its likelihood ratio, and whether it judges the whole chain."""
    job_noise, sees_chain, *_ = normals(job.seed)
    model, value = world.tiers[tier], min(0.9999, max(0.0001, value))
    evidence = (math.log(value / (1 - value)) - model.score_bias) / model.score_scale
    evidence -= math.sqrt(_JOB_NOISE) * job_noise
    odds = math.exp((world.score_separation or 0) * evidence / (1 - _JOB_NOISE))
    return odds, normal_cdf(sees_chain) < world.score_sees_chain
