"""What a world is made of: models, kinds of step, workflows, tenants and how much shows."""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

from keelhaul.sim.kv import Hardware, Serving
from keelhaul.sim.world.phrases import INSTRUCTIONS
from keelhaul.sim.world.skipping import ASKS_FOR_VERDICT

CHARS_PER_TOKEN = 4
DEFAULT_MAX_TOKENS = 8192
# A model wraps up before the default limit, so only a lower limit cuts its answer short.
LONGEST_ANSWER_TOKENS = 8000
FIRST_TOKEN_S = 0.02
LOOP_STRETCH = 10


@dataclass(frozen=True)
class ModelSpec:
    """One model and its servers. Skill and difficulty are in standard deviations of noise."""

    name: str
    servers: int
    slots: int
    token_ms: float
    token_ms_per_request: float
    prefill_tokens_per_s: float
    skill: float
    context_tokens: int = 65_536
    verbosity: float = 1.0
    # The model's own scale: score = logistic(score_bias + score_scale * evidence).
    score_bias: float = 0.0
    score_scale: float = 1.0
    # Multiplies the world's `score_separation`.
    score_sharpness: float = 1.0
    # Requests up to this many slow nobody down.
    free_batch: int = 0
    # Skill added on kinds of step that the model was trained for.
    skill_by_kind: tuple[tuple[str, float], ...] = ()
    # The share of its wrong answers that go round in circles, for `LOOP_STRETCH` times as long.
    loops: float = 0.0
    # The memory of each server's prefix cache.
    cache_tokens: int = 0
    # The share of its speed, under 1, that decoding loses while the server reads a prompt.
    prefill_stall: float = 0.0
    # With this, its servers are limited by KV memory, and take their speeds from here alone.
    serving: Serving | None = None

    def prefill_s(self, prompt_tokens: int) -> float:
        """The wait for the first token on an idle server that has nothing cached."""
        return FIRST_TOKEN_S + prompt_tokens / self.prefill_tokens_per_s

    def token_s(self, running: int) -> float:
        """Seconds for each token of each request, while `running` requests share the server."""
        return (
            self.token_ms + self.token_ms_per_request * max(0, running - self.free_batch)
        ) / 1000

    def with_kv_memory(self, tokens: int) -> "ModelSpec":
        """On servers of the same speeds, whose prompts, outputs and cache share this much."""
        hardware = Hardware(
            self.slots,
            tokens,
            self.prefill_tokens_per_s,
            self.token_ms,
            self.token_ms_per_request,
            prefill_stall=self.prefill_stall,
        )
        context_tokens = min(self.context_tokens, tokens)
        return replace(self, serving=Serving(hardware=hardware), context_tokens=context_tokens)

    def servers_at(self, scale: float) -> int:
        return max(1, round(self.servers * scale))


@dataclass(frozen=True)
class Kind:
    """A kind of step. A job is right if it has a life left after its last step."""

    name: str
    median_tokens: float
    difficulty: float
    # The chances that doing it wrong costs the job a life, and that doing it right gives one back.
    harm: float
    repair: float = 0.0
    scored: bool = True


@dataclass(frozen=True)
class Workflow:
    name: str
    kinds: tuple[str, ...]
    deadline_s: float
    topics: tuple[str, ...]


@dataclass(frozen=True)
class Tenant:
    name: str
    share: float
    # One weight for each of the world's workflows.
    mix: tuple[float, ...]
    difficulty: float = 0.0
    patience: float = 1.0


@dataclass(frozen=True)
class Context:
    """What precedes the question in each input. Lengths are medians."""

    # Each tenant has `prefixes` of them, and the nth is 1/n as popular as the first.
    prefix_tokens: int = 0
    prefixes: int = 1
    # Text that only one conversation has.
    document_tokens: int = 0
    # The chance that a later job continues this one's conversation.
    follow_ups: float = 0.0


@dataclass(frozen=True)
class World:
    name: str
    about: str
    models: tuple[ModelSpec, ...]  # weakest first, as an operator would list them
    kinds: tuple[Kind, ...]
    workflows: tuple[Workflow, ...]
    tenants: tuple[Tenant, ...]
    jobs_per_minute: float = 30_000
    context: Context | None = None

    # Standard deviations of difficulty between topics, jobs and the steps of a job.
    topic_spread: float = 0.35
    job_spread: float = 0.75
    step_spread: float = 0.5
    # How much each model's skill varies by topic, and from one job to the next.
    affinity_spread: float = 0.1
    job_affinity_spread: float = 0.0
    # No step is surer, or more hopeless, than these margins of skill over difficulty.
    margins: tuple[float, float] = (-math.inf, math.inf)
    # The harmful mistakes, less repairs, that it takes to spoil a job.
    lives: int = 1
    # Shares of an attempt's noise that all models have in common, and that a retry draws afresh.
    shared_noise: float = 0.35
    fresh_noise: float = 0.2

    # Standard deviations of log length between jobs, the steps of a job, and tries at a step.
    job_size_spread: float = 1.05
    step_size_spread: float = 0.45
    retry_size_spread: float = 0.1
    min_tokens: int = 12
    size_follows_difficulty: float = 0.3
    wrong_stretch: float = 1.25
    # These bend the standard normals that a job's difficulty and log size are drawn from.
    difficulty_shape: Callable[[float], float] = float
    size_shape: Callable[[float], float] = float

    # What stretches a workflow's deadline: the size that the text suggests, the true size, or
    # the client's whim. Sizes count to the power of `deadline_follows_size`.
    deadlines_by: Literal["looks", "size", "whim"] = "looks"
    deadline_follows_size: float = 0.7

    # Correlations between the truth and the hints in the input.
    text_reveals_difficulty: float = 0.6
    text_reveals_size: float = 0.65
    # The gap between right and wrong outputs' scores, in deviations of noise. None: no scores.
    score_separation: float | None = 1.7
    # The share of jobs in which the score also marks down good work built on a spoiled step.
    score_sees_chain: float = 0.3
    # The share of steps in which a mistake looks just like good work.
    score_blind_spots: float = 0.0
    # What a score gains, right or wrong, for each unit of margin and of log length.
    score_follows_margin: float = 0.0
    score_follows_length: float = 0.0
    # Scores are rounded to this many equal parts: 4 gives one to five stars, 1 pass or fail.
    score_parts: int = 10_000

    @cached_property
    def model_index(self) -> dict[str, int]:
        return {model.name: index for index, model in enumerate(self.models)}

    @cached_property
    def _kind_by_instruction(self) -> dict[str, Kind]:
        return {text: kind for kind in self.kinds for text in INSTRUCTIONS[kind.name]}

    def kind_of(self, instruction: str) -> Kind:
        """A server never sees a step's label. Unknown instructions count as the first kind."""
        return self._kind_by_instruction.get(
            instruction.removesuffix(ASKS_FOR_VERDICT), self.kinds[0]
        )

    def separation(self, kind: Kind, model: int) -> float:
        """How well this model's score tells right from wrong on this step. At 0 it sends none."""
        return (self.score_separation or 0) * self.models[model].score_sharpness * kind.scored

    def faster(self, times: float) -> "World":
        """The same world with servers and deadlines sped up, for short tests."""
        models = tuple(
            replace(
                model,
                token_ms=model.token_ms / times,
                token_ms_per_request=model.token_ms_per_request / times,
                prefill_tokens_per_s=model.prefill_tokens_per_s * times,
                serving=model.serving
                and replace(model.serving, hardware=model.serving.hardware.faster(times)),
            )
            for model in self.models
        )
        workflows = tuple(replace(w, deadline_s=w.deadline_s / times) for w in self.workflows)
        return replace(self, models=models, workflows=workflows)
