"""A job's steps, items and rounds, as a client reads them."""

import msgspec

from keelhaul.jobs.progress import JobProgress
from keelhaul.jobs.request import StepRequest
from keelhaul.jobs.result import SKIPPED, Hidden, StepResult
from keelhaul.jobs.step_ids import StepId, index_of, item_id, item_of, round_id, round_of
from keelhaul.jobs.view import (
    AwaitedCall,
    CompletedStep,
    PendingStep,
    SkippedStep,
    Step,
    StepWithHiddenCache,
    StepWithHiddenCounts,
)

# Many steps may run for the items of one output, so whole items could make a view of gigabytes.
_ITEM_CHARS = 200
_HIDDEN_COUNTS = StepResult.__struct_fields__.index("hidden_counts")
_SHAPES: dict[int, type[CompletedStep]] = {
    Hidden.NOTHING: CompletedStep,
    Hidden.CACHED_TOKENS: StepWithHiddenCache,
    Hidden.BOTH_COUNTS: StepWithHiddenCounts,
}


def shown_steps(progress: JobProgress, first: int = 0) -> list[Step]:
    return [shown_step(progress, index) for index in range(first, len(progress.request.steps))]


def shown_step(progress: JobProgress, index: int) -> Step:
    asked = progress.request.steps[index]
    step = _shown(asked, progress.finished.get(index), progress.turn_of.get(index, 0))

    def part(each: StepId) -> Step:
        return _shown(asked, progress.outputs.get(each), progress.turn_of.get(each, 0))

    if progress.is_chain:
        return step
    if index in progress.graph.loops:
        step.rounds = [part(round_id(index, n)) for n in range(len(progress.rounds(index)))]
        step.exhausted = progress.is_exhausted(index)
    elif step.status != "skipped" and (items := progress.items(index)) is not None:
        step.items = [part(item_id(index, item)) for item in range(len(items))]
    return step


def awaited_calls(progress: JobProgress) -> list[AwaitedCall]:
    shown = []
    for maker, call in progress.awaited_calls():
        result = progress.outputs[maker]
        is_last = call is (result.tool_calls or ())[-1]
        shown.append(
            AwaitedCall(
                *msgspec.structs.astuple(call),
                step=index_of(maker),
                item=item_of(maker),
                round=round_of(maker),
                cut=is_last and result.finish_reason == "length" and not result.cut_after_calls,
            )
        )
    return shown


def add_item_texts(progress: JobProgress, steps: list[Step], first: int) -> None:
    for index, step in enumerate(steps, first):
        if step.items:
            for shown, text in zip(step.items, progress.items(index) or (), strict=True):
                shown.item = text if len(text) <= _ITEM_CHARS else f"{text[:_ITEM_CHARS]}..."


def _shown(step: StepRequest, result: StepResult | None, turn: int) -> Step:
    if result is None:
        return PendingStep(step.kind, step.name)
    if result.finish_reason == SKIPPED:
        return SkippedStep(step.kind, result.output, step.name)
    fields = list(msgspec.structs.astuple(result))
    shown = _SHAPES[fields.pop(_HIDDEN_COUNTS)](step.kind, *fields)
    shown.model, shown.name, shown.turn = result.model or None, step.name, turn
    return shown
