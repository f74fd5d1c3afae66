"""The work that clients bring: agents' sessions, long reasoning, and short jobs and chats.

A session's sizes and pauses follow distributions that were fitted to 710 recorded sessions of a
coding agent (Callan Fox's kv-cache-tester traces). Sessions here have under half as many turns,
which each add twice as much text, and shorter pauses, so that a run stays short.
"""

import math
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace

from keelhaul.jobs.request import DEFAULT_TIMEOUT_S, JobRequest
from keelhaul.sim.world import Kind, Traffic, steps_of
from keelhaul.sim.world.asks import LONGEST_OUTPUT_TOKENS, Ask
from keelhaul.sim.world.truth import JobTruth, Pairing
from keelhaul_bench.agents.worlds import AgentWorld, Fleet

SESSIONS, REASONING, SHORT = KINDS = "sessions", "reasoning", "short"
# About 1 MB. An agent that would pass it cuts its history short.
LONGEST_PROMPT_TOKENS = 250_000
# A client hangs up once its work has taken this many times its deadline.
PATIENCE = 1.5
# What all of a tenant's sessions begin with: the tools, and then the system prompt.
TOOLS_TOKENS, SYSTEM_TOKENS = 6000, 4000
_MOST_TURNS = 60
# Mistakes matter so much less in a short chat than in a job's decisive step.
_CHAT_HARM = 0.5
# Of short chats, in a world with adapters.
_ADAPTED_SHARE = 0.3


@dataclass(frozen=True, slots=True)
class Step:
    """A step of a job, or a turn of a conversation. Lengths are in tokens."""

    kind: Kind
    output_tokens: float
    reasoning_share: float = 0.0
    # What the client adds to the prompt, after waiting this long.
    added_tokens: int = 0
    pause_s: float = 0.0
    # Whether the added text is a summary, which takes the place of the history.
    restarts: bool = False


@dataclass(slots=True)
class Work:
    """What counts as one job: it must come back both right and on time."""

    kind: str
    truth: JobTruth
    steps: list[Step]
    # Its tenant and its first question. Unless it is a conversation, it is sent as it is.
    request: JobRequest
    is_conversation: bool
    # An adapter of the weakest model, if it must run on one.
    adapter: str | None = None
    deadline_s: float = field(init=False)
    states_deadline: bool = field(init=False)
    has_session_id: bool = field(init=False)

    @property
    def shared_tokens(self) -> int:
        return TOOLS_TOKENS + SYSTEM_TOKENS if self.kind == SESSIONS else 0

    def ask(self, index: int) -> Ask:
        step, is_last = self.steps[index], index + 1 == len(self.steps)
        calls_tool = self.kind == SESSIONS and not is_last
        return Ask(index, step.kind, step.output_tokens, step.reasoning_share, calls_tool)


class Clients:
    """Endless, seeded work of one kind. When it arrives is up to the caller."""

    def __init__(self, world: AgentWorld, kind: str, seed: int) -> None:
        self._world, self._kind = world, kind
        self._rng = Random(f"{world.base.name} {kind} {seed}")
        self._jobs = Traffic(world.base, len(KINDS) * seed + KINDS.index(kind))

    def next_work(self) -> Work:
        rng, habits, job = self._rng, self._world.habits, self._jobs.next_job()
        request, is_conversation = job.request, self._kind == SESSIONS or rng.random() < 0.5
        if self._kind == SESSIONS:
            steps = self._turns()
        elif self._kind == REASONING:
            kinds = ("solve",) if is_conversation or rng.random() < 0.5 else ("solve", "check")
            request, steps = (
                replace(request, steps=steps_of(kinds)),
                self._reasoning(kinds, job.truth),
            )
        else:
            steps = self._chat() if is_conversation else self._ordinary(request, job.truth)
        work = Work(self._kind, job.truth, steps, request, is_conversation)
        adapters = self._world.fleets[0].adapters
        if adapters and self._kind == SHORT and is_conversation and rng.random() < _ADAPTED_SHARE:
            work.adapter = rng.choices(adapters, [1 / (1 + n) for n in range(len(adapters))])[0]
        work.deadline_s = self._deadline_s(work)
        work.has_session_id = (
            is_conversation and len(steps) > 1 and rng.random() < habits.session_ids
        )
        can_state = len(steps) == 1 or work.has_session_id or not is_conversation
        work.states_deadline = can_state and rng.random() < habits.stated_deadlines
        stated_s = work.deadline_s if work.states_deadline else None
        # A client that states a long deadline also states a time-out that allows for it.
        needs_longer = stated_s is not None and PATIENCE * stated_s > DEFAULT_TIMEOUT_S
        timeout_s = PATIENCE * work.deadline_s if needs_longer else None
        work.request = replace(request, deadline_s=stated_s, timeout_s=timeout_s)
        return work

    def _lognormal(self, median: float, spread: float, low: float, high: float) -> float:
        return min(max(median * math.exp(spread * self._rng.gauss()), low), high)

    def _turns(self) -> list[Step]:
        world, habits = self._world, self._world.habits
        shared, steps = TOOLS_TOKENS + SYSTEM_TOKENS, list[Step]()
        # Most sessions start nearly empty. The others resume an earlier one.
        is_resumed = self._rng.random() < 0.4
        added = self._lognormal(100_000 if is_resumed else 9000, 0.6, 500, 220_000)
        limit = self._rng.choice((160_000, LONGEST_PROMPT_TOKENS, LONGEST_PROMPT_TOKENS))
        limit = max(limit, min(round(added) + 50_000, LONGEST_PROMPT_TOKENS))
        prompt, pause_s = shared, 0.0
        for _ in range(round(self._lognormal(habits.turns, 0.8, 3, _MOST_TURNS))):
            if restarts := prompt + added > limit:
                prompt, added = shared, self._lognormal(35_000, 0.7, 3000, 100_000)
            output = self._lognormal(260, 0.9, 30, 6000)
            steps.append(
                Step(world.turn, output, habits.turn_reasoning, round(added), pause_s, restarts)
            )
            prompt += round(added + output)
            added = self._lognormal(660, 1.6, 10, 40_000)
            pause_s = habits.pause_scale * self._lognormal(10, 1.2, 1, 120)
        return steps

    def _reasoning(self, kinds: tuple[str, ...], truth: JobTruth) -> list[Step]:
        """The job's size, at which its text hints, sets how long the model thinks."""
        by_name = {kind.name: kind for kind in self._world.base.kinds}
        usual = self._world.habits.reasoning_tokens * math.exp(truth.log_size)
        added = round(self._lognormal(1500, 1.2, 100, 40_000))
        steps: list[Step] = []
        for name in kinds:
            tokens = self._lognormal(usual / (1 + 3 * len(steps)), 0.4, 300, LONGEST_OUTPUT_TOKENS)
            answer = self._lognormal(500, 0.6, 50, tokens / 2)
            steps.append(Step(by_name[name], tokens, 1 - answer / tokens, 0 if steps else added))
        return steps

    def _chat(self) -> list[Step]:
        kind = Kind("chat", 150, self._world.turn.difficulty, harm=_CHAT_HARM)
        return [
            Step(
                kind,
                self._lognormal(150, 0.8, 10, 2000),
                added_tokens=round(self._lognormal(60 if turn else 500, 1, 5, 4000)),
                pause_s=self._lognormal(3, 0.5, 1, 10) if turn else 0.0,
            )
            for turn in range(self._rng.choice((1, 1, 2, 3)))
        ]

    def _ordinary(self, request: JobRequest, truth: JobTruth) -> list[Step]:
        base = self._world.base
        kinds = [base.kind_of(step.instruction) for step in request.steps]
        return [
            Step(kind, min(Pairing(base, truth, index, kind, 0).tokens, 4000))
            for index, kind in enumerate(kinds)
        ]

    def _deadline_s(self, work: Work) -> float:
        busy_s = sum(_idle_server_s(work, self._world.fleets[-1]))
        slack = self._world.habits.slack * math.exp(0.2 * self._rng.gauss())
        return 2.0 + slack * busy_s + sum(step.pause_s for step in work.steps)


def prompt_tokens(work: Work) -> list[float]:
    """Each step's, if every output has its usual length."""
    sizes, prompt = [], float(work.shared_tokens)
    for step in work.steps:
        prompt = (work.shared_tokens if step.restarts else prompt) + step.added_tokens
        sizes.append(prompt)
        prompt += step.output_tokens * (1 - step.reasoning_share)
    return sizes


def _idle_server_s(work: Work, fleet: Fleet) -> list[float]:
    """Each step's time on a server that runs nothing else."""
    hardware = fleet.hardware
    return [
        step.added_tokens / hardware.prefill_tokens_per_s
        + step.output_tokens * hardware.token_s(1, prompt + step.output_tokens / 2)
        for step, prompt in zip(work.steps, prompt_tokens(work), strict=True)
    ]


def server_seconds(work: Work, fleet: Fleet) -> float:
    """How much of a full server the work takes, if it keeps its cache through its pauses."""
    hardware, total_s = fleet.hardware, 0.0
    for step, prompt in zip(work.steps, prompt_tokens(work), strict=True):
        held = prompt - work.shared_tokens + step.output_tokens / 2 + 1
        batch = min(hardware.slots, hardware.kv_tokens / held)
        decoding_s = step.output_tokens * hardware.token_s(batch, batch * held)
        total_s += hardware.prefill_stall * step.added_tokens / hardware.prefill_tokens_per_s
        total_s += decoding_s / batch + step.pause_s * held / hardware.kv_tokens
    return total_s
