"""A job's steps, items and rounds, as a client reads them."""

import msgspec

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import item_id
from keelhaul.jobs.view import CompletedStep, PendingStep, SkippedStep, Step


def shown_steps(progress: JobProgress) -> list[Step]:
    asked, finished = progress.request.steps, progress.finished
    steps = [_shown(step, finished.get(index)) for index, step in enumerate(asked)]
    for index, step in enumerate(() if progress.is_chain else steps):
        if index in progress.graph.loops:
            step.rounds = [_shown(asked[index], result) for result in progress.rounds(index)]
            step.exhausted = progress.is_exhausted(index)
        elif step.status != "skipped" and (items := progress.items(index)) is not None:
            results = (progress.outputs.get(item_id(index, item)) for item in range(len(items)))
            step.items = [_shown(asked[index], result) for result in results]
    return steps


def _shown(step: StepRequest, result: StepResult | None) -> Step:
    if result is None:
        return PendingStep(step.kind, step.name)
    if result.finish_reason == SKIPPED:
        return SkippedStep(step.kind, result.output, step.name)
    shown = CompletedStep(step.kind, *msgspec.structs.astuple(result))
    shown.model, shown.name = result.model or None, step.name
    return shown
