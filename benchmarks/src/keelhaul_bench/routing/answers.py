"""A world whose servers send recorded text and no scores."""

import math
import random
from dataclasses import replace
from pathlib import Path
from zlib import crc32

from keelhaul.jobs.request import JobRequest, StepRequest
from keelhaul.sim.world import CHARS_PER_TOKEN, Job, Tenant, count_tokens
from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.truth import JobTruth, Outcome, Pairing
from keelhaul_bench.routing.ground import Ground, JobSource
from keelhaul_bench.routing.recordings import Answered, Output, read_answers
from keelhaul_bench.routing.replay import BASE, CERTAIN

_DEADLINE_S, _DEADLINE_PER_STEP_S = 10, 10
# These jobs are so short that a pool of the usual size would take too many of them to simulate.
_MODELS = tuple(
    replace(model, servers=servers, slots=8)
    for model, servers in zip(BASE.models, (168, 84, 36), strict=True)
)


class AnswerReplay(Ground):
    """A job's input lists a few questions. Each step answers one, and all must be right.

    A recording has one output for each model and question. So each simulated model stands for
    several recorded ones of like skill, and its attempts at a step take their outputs in turn.
    """

    def __init__(
        self,
        path: Path,
        models: tuple[tuple[str, ...], ...],
        worse: tuple[str, ...],
        lengths: tuple[int, ...],
        held_out: bool,
    ) -> None:
        """`models` has three groups, weakest first. A model that gets worse replays `worse`."""
        name = f"answers-{path.name.split('.')[0]}{'-held-out' * held_out}"
        kinds = (replace(BASE.kinds[0], harm=1.0),)
        super().__init__(
            replace(BASE, name=name, models=_MODELS, kinds=kinds, score_separation=None)
        )
        self._models, self._worse, self._lengths = models, worse, lengths
        # Tuning and held-out worlds get half the prompts each, and warm up on half of theirs.
        quarters: list[list[Answered]] = [[], [], [], []]
        for question in read_answers(path, {*worse, *(name for group in models for name in group)}):
            quarters[crc32(question.prompt.encode()) % 4].append(question)
        if not all(quarters):
            raise ValueError(f"{path}: too few prompts to split four ways")
        self._halves = quarters[2:] if held_out else quarters[:2]

    def jobs(self, seed: int, *, training: bool) -> JobSource:
        return _Asker(self, seed, training)

    def questions(self, truth: JobTruth) -> list[Answered]:
        # In place of a topic, the truth holds the half that the questions come from.
        half, count = self._halves[truth.topic], self._lengths[truth.seed % len(self._lengths)]
        return [half[hash((truth.seed, step)) % len(half)] for step in range(count)]

    def pairing(self, job: Job, step: int, model: int, skill_drop: float = 0.0) -> Pairing:
        pairing, output = super().pairing(job, step, model), self._output(job, step, model, 0, 0)
        pairing.margin = CERTAIN if output.right else -CERTAIN
        pairing.tokens = max(1, count_tokens(output.text))
        return pairing

    def attempt(
        self, job: Job, step: int, model: int, skill_drop: float, lives: int, nth: int, limit: int
    ) -> Outcome:
        output = self._output(job, step, model, skill_drop, nth)
        cut = count_tokens(output.text) >= limit
        text, right = output.text[: limit * CHARS_PER_TOKEN], bool(output.right) and not cut
        reason = "length" if cut else "stop"
        return Outcome(max(1, count_tokens(text)), reason, right, lives * right, None, text)

    def _output(self, job: Job, step: int, model: int, skill_drop: float, nth: int) -> Output:
        names = self._worse if skill_drop else self._models[model]
        first = math.floor(normal_cdf(normals(job.truth.seed, step, model)[0]) * len(names))
        return self.questions(job.truth)[step].outputs[names[(first + nth) % len(names)]]


class _Asker:
    def __init__(self, replay: AnswerReplay, seed: int, training: bool) -> None:
        self._replay, self._training = replay, training
        self._rng = random.Random(f"{seed} {training}")

    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job:
        """Recorded text cannot be stretched."""
        tenants, rng = self._replay.world.tenants, self._rng
        tenant = tenant or rng.choices(tenants, [each.share for each in tenants])[0]
        truth = JobTruth(rng.getrandbits(64), 0.0, 0.0, topic=self._training)
        numbered = list(enumerate(self._replay.questions(truth), 1))
        request = JobRequest(
            input="\n\n".join(f"Question {n}: {question.prompt}" for n, question in numbered),
            steps=tuple(StepRequest(f"Answer question {n}.", "solve") for n, _ in numbered),
            workflow=f"quiz-{len(numbered)}",
            tenant=tenant.name,
            deadline_s=(_DEADLINE_S + _DEADLINE_PER_STEP_S * len(numbered)) * tenant.patience,
        )
        return Job(request, truth)
