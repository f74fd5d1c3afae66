"""A job's steps, items and rounds, as a client reads them."""

import msgspec

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.result import SKIPPED, StepResult
from keelhaul.jobs.step_ids import item_id
from keelhaul.jobs.view import CompletedStep, PendingStep, SkippedStep, Step

# Many steps may run for the items of one output, so whole items could make a view of gigabytes.
_ITEM_CHARS = 200


def shown_steps(progress: JobProgress, first: int = 0) -> list[Step]:
    return [shown_step(progress, index) for index in range(first, len(progress.request.steps))]


def shown_step(progress: JobProgress, index: int) -> Step:
    asked = progress.request.steps[index]
    step = _shown(asked, progress.finished.get(index))
    if progress.is_chain:
        return step
    if index in progress.graph.loops:
        step.rounds = [_shown(asked, result) for result in progress.rounds(index)]
        step.exhausted = progress.is_exhausted(index)
    elif step.status != "skipped" and (items := progress.items(index)) is not None:
        results = (progress.outputs.get(item_id(index, item)) for item in range(len(items)))
        step.items = [_shown(asked, result) for result in results]
    return step


def add_item_texts(progress: JobProgress, steps: list[Step], first: int) -> None:
    for index, step in enumerate(steps, first):
        if step.items:
            for shown, text in zip(step.items, progress.items(index) or (), strict=True):
                shown.item = text if len(text) <= _ITEM_CHARS else f"{text[:_ITEM_CHARS]}..."


def _shown(step: StepRequest, result: StepResult | None) -> Step:
    if result is None:
        return PendingStep(step.kind, step.name)
    if result.finish_reason == SKIPPED:
        return SkippedStep(step.kind, result.output, step.name)
    shown = CompletedStep(step.kind, *msgspec.structs.astuple(result))
    shown.model, shown.name = result.model or None, step.name
    return shown
