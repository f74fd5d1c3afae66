"""A world made from recorded prompts, outcomes and arrivals.

The recordings hold single questions, so a job asks one question through a chain of steps. Each step
replays that model's recorded outcome and length, and the job is right if all its steps are. Scores,
speeds and deadlines are simulated.
"""

import math
import random
from collections.abc import Iterator
from dataclasses import replace
from itertools import cycle, islice
from pathlib import Path
from zlib import crc32

from keelhaul.bench.routing.ground import Ground, JobSource
from keelhaul.bench.routing.recordings import Question, Recorded, read_gaps, read_questions
from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import QUILLMARK, Job, Tenant, World, steps_of, truth
from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.truth import JobTruth, Outcome, Prospect

_CERTAIN = 6.0
# A model that gets worse by this much loses every answer that it had right.
_TOTAL_SKILL_DROP = 3.0


class Replay(Ground):
    def __init__(self, outcomes: Path, arrivals: Path | None) -> None:
        super().__init__(
            replace(
                QUILLMARK,
                name=f"replay-{outcomes.name.split('.')[0]}",
                about=f"Prompts and outcomes from {outcomes.name}",
                tiers=tuple(replace(tier, slots=tier.slots // 2) for tier in QUILLMARK.tiers),
                kinds=tuple(replace(kind, harm=1.0, repair=0.0) for kind in QUILLMARK.kinds),
                score_sees_chain=0.0,
            )
        )
        self._questions = read_questions(outcomes)
        self._gaps = read_gaps(arrivals) if arrivals else None
        # Routers warm up on one half of the prompts and are measured on the other.
        self._halves: tuple[list[int], list[int]] = [], []
        for row, question in enumerate(self._questions):
            self._halves[crc32(question.prompt.encode()) % 2].append(row)
        if not all(self._halves):
            raise ValueError(f"{outcomes}: too few prompts to warm up on half and test on the rest")

    def jobs(self, seed: int, *, training: bool) -> JobSource:
        return _Asker(self.world, self._questions, self._halves[training], seed)

    def gaps(self, seed: int) -> Iterator[float]:
        if self._gaps is None:
            return super().gaps(seed)
        return islice(cycle(self._gaps), random.Random(seed).randrange(len(self._gaps)), None)

    def prospect(self, job: Job, step: int, tier: int, skill_drop: float = 0.0) -> Prospect:
        question = self._questions[job.truth.topic]
        recorded: Recorded = getattr(question, self.world.tiers[tier].name)
        spared = normal_cdf(normals(job.truth.seed)[2]) >= skill_drop / _TOTAL_SKILL_DROP
        margin = _CERTAIN if recorded.score and spared else -_CERTAIN
        return Prospect(margin, max(1, recorded.tokens) * math.exp(job.truth.log_size))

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
        recorded = self.prospect(job, step, tier, skill_drop)
        tokens = round(recorded.tokens)
        right = recorded.margin > 0 and tokens <= max_tokens
        sound = sound and right
        score = truth.score(self.world, job.truth, step, tier, nonce, right=right, sound=sound)
        reason = "stop" if tokens <= max_tokens else "length"
        return Outcome(min(tokens, max_tokens), reason, right, sound, score)


class _Asker:
    def __init__(self, world: World, questions: list[Question], rows: list[int], seed: int) -> None:
        self._world, self._questions = world, questions
        self._rng = random.Random(seed)
        self._rows = cycle(self._rng.sample(rows, len(rows)))

    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job:
        world, rng, row = self._world, self._rng, next(self._rows)
        tenant = tenant or rng.choices(world.tenants, [t.share for t in world.tenants])[0]
        workflow = rng.choices(world.workflows, tenant.mix)[0]
        request = JobRequest(
            input=self._questions[row].prompt,
            steps=steps_of(workflow.kinds),
            workflow=workflow.name,
            tenant=tenant.name,
            deadline_s=2 * workflow.deadline_s * tenant.patience,
        )
        # Each question is its own topic.
        return Job(request, JobTruth(rng.getrandbits(64), 0.0, math.log(stretch), topic=row))
