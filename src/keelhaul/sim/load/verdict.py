"""Grading a job as the API returned it. The grade reads only fields that the API promises."""

import itertools

import msgspec

from keelhaul.jobs.request import JobRequest
from keelhaul.sim.world import Grade, World, grade, markers
from keelhaul.sim.world.graphs import Run, grade_graph


class SeenAttempt(msgspec.Struct, gc=False):
    queued_s: float = 0.0
    held_s: float = 0.0


class SeenStep(msgspec.Struct, gc=False):
    status: str
    output: str = ""
    model: str | None = None
    routing: list[SeenAttempt] = []
    items: "list[SeenStep] | None" = None
    rounds: "list[SeenStep] | None" = None

    @property
    def parts(self) -> "list[SeenStep]":
        """Its items, its rounds, or else the step."""
        return next((parts for parts in (self.items, self.rounds) if parts is not None), [self])


class SeenError(msgspec.Struct, gc=False):
    code: str


class SeenJob(msgspec.Struct, gc=False):
    id: str
    status: str
    steps: list[SeenStep]
    output: str | None = None
    error: SeenError | None = None
    created_at: float = 0.0
    duration_s: float | None = None
    tags: tuple[str, ...] = ()
    trial: str | None = None

    @property
    def ended(self) -> bool:
        return self.status in ("completed", "failed")

    @property
    def committed(self) -> list[SeenStep]:
        parts = [part for step in self.steps for part in step.parts]
        return [part for part in parts if part.status in ("completed", "skipped")]

    @property
    def slot_waits(self) -> int:
        """Bit `i` is set if the job waited for a slot between step `i`'s output and the next."""
        return sum(
            1 << index
            for index, (step, following) in enumerate(itertools.pairwise(self.steps))
            if any(attempt.held_s for attempt in step.routing)
            or any(attempt.queued_s for attempt in following.routing)
        )


decode_job = msgspec.json.Decoder(SeenJob).decode


def grade_job(
    world: World, request: JobRequest, job: SeenJob, model_ids: dict[str, str] | None = None
) -> Grade:
    """A job may be right or wrong by the models' noise. A `violation` is the scheduler's fault.

    `model_ids` says which simulated model each of the cluster's names stands for. A name that is
    neither in it nor a simulated model's own is added, and from then on held to that one model.
    """
    ids = {} if model_ids is None else model_ids
    if job.status == "failed" and job.error is None:
        return Grade(False, "it failed without a reason")
    if job.status == "completed" and job.output is None:
        return Grade(False, "it completed without its last step's output")
    if request.output_from is not None and len(job.steps) == len(request.steps):
        runs = [[_run(world, part, ids) for part in step.parts] for step in job.steps]
        return grade_graph(world, request, runs, job.output)
    done = job.committed
    if len(job.steps) != len(request.steps) or done != job.steps[: len(done)]:
        return Grade(False, "its steps are not the submitted ones, committed in order")
    if job.status == "completed" and (len(done) < len(job.steps) or job.output != done[-1].output):
        return Grade(False, "it completed without its last step's output")
    models = [_model_of(world, step, ids) for step in done]
    result = grade(world, request, [step.output for step in done], models)
    return Grade(result.right and job.status == "completed", result.violation)


def _run(world: World, step: SeenStep, ids: dict[str, str]) -> Run:
    return None if step.status == "pending" else (step.output, _model_of(world, step, ids))


def _model_of(world: World, step: SeenStep, ids: dict[str, str]) -> str | None:
    is_known = step.model in ids or step.model in world.model_index
    if step.model and not is_known and (fields := markers.OUTPUT.last_in(step.output)):
        ids[step.model] = world.models[fields[1]].name
    return step.model and ids.get(step.model, step.model)
