"""Worlds made from recordings. Whatever a recording lacks is the default world's."""

import math
import random
from dataclasses import replace
from itertools import cycle
from pathlib import Path

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import QUILLMARK, Job, Tenant, World, steps_of
from keelhaul.sim.world.draws import normal_cdf, normals
from keelhaul.sim.world.truth import JobTruth, Pairing
from keelhaul_bench.routing.ground import Ground, JobSource
from keelhaul_bench.routing.recordings import Recorded, read_gaps, read_lengths, read_questions

CERTAIN = 7.0
# A model that gets worse by this much loses every answer that it had right.
_TOTAL_SKILL_DROP = 3.0
BASE = replace(
    QUILLMARK,
    models=tuple(replace(model, slots=model.slots // 2) for model in QUILLMARK.models),
    workflows=tuple(replace(w, deadline_s=2 * w.deadline_s) for w in QUILLMARK.workflows),
    job_size_spread=0.0,
    wrong_stretch=1.0,
    retry_size_spread=0.0,
    min_tokens=1,
)


class OutcomeReplay(Ground):
    """A job asks one recorded question through a chain of steps, all of which must be right."""

    def __init__(self, path: Path, arrivals: Path | None) -> None:
        kinds = tuple(replace(kind, harm=1.0, repair=0.0) for kind in BASE.kinds)
        world = replace(BASE, name=_name(path), kinds=kinds, score_sees_chain=0.0)
        super().__init__(world, read_gaps(arrivals) if arrivals else None)
        self._questions = read_questions(path)
        if not self._questions:
            raise ValueError(f"{path}: has no prompts")

    def jobs(self, seed: int) -> JobSource:
        return _Asker(self.world, [*enumerate(each.prompt for each in self._questions)], seed)

    def pairing(self, job: Job, step: int, model: int, skill_drop: float = 0.0) -> Pairing:
        pairing = super().pairing(job, step, model)
        recorded: Recorded = getattr(
            self._questions[job.truth.topic], self.world.models[model].name
        )
        spared = normal_cdf(normals(job.truth.seed)[2]) >= skill_drop / _TOTAL_SKILL_DROP
        pairing.margin = CERTAIN if recorded.score and spared else -CERTAIN
        pairing.tokens = max(1, recorded.tokens) * math.exp(job.truth.log_size)
        return pairing


class LengthReplay(Ground):
    """A job's steps are as long as a run of steps in one recorded conversation."""

    def __init__(self, path: Path, arrivals: Path | None) -> None:
        super().__init__(replace(BASE, name=_name(path)), read_gaps(arrivals) if arrivals else None)
        self._conversations = read_lengths(path)

    def pairing(self, job: Job, step: int, model: int, skill_drop: float = 0.0) -> Pairing:
        pairing = super().pairing(job, step, model, skill_drop)
        start, pick = divmod(job.truth.seed, len(self._conversations))
        lengths = self._conversations[pick]
        pairing.tokens = lengths[(start + step) % len(lengths)] * math.exp(job.truth.log_size)
        return pairing


def _name(path: Path) -> str:
    return f"replay-{path.name.split('.')[0]}"


class _Asker:
    def __init__(self, world: World, prompts: list[tuple[int, str]], seed: int) -> None:
        self._world, self._rng = world, random.Random(seed)
        self._prompts = cycle(self._rng.sample(prompts, len(prompts)))

    def next_job(self, *, tenant: Tenant | None = None, stretch: float = 1.0) -> Job:
        world, rng, (row, prompt) = self._world, self._rng, next(self._prompts)
        tenant = tenant or rng.choices(world.tenants, [t.share for t in world.tenants])[0]
        workflow = rng.choices(world.workflows, tenant.mix)[0]
        request = JobRequest(
            input=prompt,
            steps=steps_of(workflow.kinds),
            workflow=workflow.name,
            tenant=tenant.name,
            deadline_s=workflow.deadline_s * tenant.patience,
        )
        # Each question is its own topic.
        return Job(request, JobTruth(rng.getrandbits(64), 0.0, math.log(stretch), topic=row))
