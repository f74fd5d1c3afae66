"""The account of a step that is kept with its output. It is replicated, so it is kept short."""

from msgspec.structs import replace

from keelhaul.jobs.result import Decision, Option, StepResult
from keelhaul.routing.pool.work import Choice, Draft, Run, Step

RECORDED_SETBACKS = 8


def option(choice: Choice) -> Option:
    confidence, seconds = round(choice.confidence, 3), round(choice.seconds, 2)
    return Option(choice.tier.name, confidence, int(choice.tokens), seconds, round(choice.price, 5))


def note_setback(now: float, run: Run, outcome: str) -> None:
    """Record an attempt that gave no usable output."""
    ended = run.step.ended
    ended.append(_decision(run, now, outcome, None))
    # The first says where the step began; the latest say how it ended.
    del ended[1 : 1 - RECORDED_SETBACKS]


def result(now: float, step: Step, best: Draft) -> StepResult:
    routing = step.ended + [
        _decision(
            draft.run,
            draft.ended_at,
            "committed" if draft is best else "outscored",
            draft.completion.quality_score,
        )
        for draft in step.drafts or [best]
    ]
    if len(routing) > 1:
        routing.sort(key=lambda decision: decision.started_s)
    accepted_at = step.job.task.accepted_at
    queued_s = round(routing[0].started_s - round(step.ready_at - accepted_at, 3), 3)
    routing[0] = replace(routing[0], options=step.options, queued_s=queued_s)
    if held_s := round(now - max(draft.ended_at for draft in step.drafts or [best]), 3):
        routing[-1] = replace(routing[-1], held_s=held_s)
    completion = best.completion
    return StepResult(
        completion.text,
        best.run.model,
        completion.quality_score,
        completion.output_tokens,
        completion.finish_reason,
        step.attempts,
        tuple(routing),
    )


def _decision(run: Run, ended_at: float, outcome: str, score: float | None) -> Decision:
    accepted_at = run.task.accepted_at
    return Decision(
        run.model,
        run.server,
        run.reason,
        outcome,
        round(run.started_at - accepted_at, 3),
        round(ended_at - accepted_at, 3),
        run.job_remaining_tokens,
        score,
    )
