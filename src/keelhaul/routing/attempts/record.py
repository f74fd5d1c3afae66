"""The account of a step that is kept with its output. It is replicated, so it is kept short."""

from msgspec.structs import replace

from keelhaul.config.addresses import without_queries
from keelhaul.jobs.result import Decision, Option, StepResult
from keelhaul.routing.pool.work import Choice, Draft, Run, Step
from keelhaul.routing.server_choice import fitting, memory_fit

RECORDED_SETBACKS = 8


def option(step: Step, choice: Choice) -> Option:
    return Option(
        fitting.asked_of(step, choice.model).name,
        round(choice.prospect.chance * 1000) / 1000,
        int(choice.tokens),
        round(choice.seconds * 100) / 100,
        round(choice.price * 100_000) / 100_000,
    )


def widths(step: Step) -> tuple[float, ...]:
    """See `Commit.widths`."""
    if not any(model.has_known_memory for model in step.prospects):
        return ()
    models = {fitting.asked_of(step, model).name: model for model in step.prospects}
    return tuple(
        memory_fit.slots_worth(step, models[each.model], each.predicted_s)
        if each.model in models
        else 1.0
        for each in step.options
    )


def note_setback(now: float, run: Run, outcome: str) -> None:
    """Record an attempt that gave no usable output."""
    ended = run.step.history.ended
    ended.append(decision(run, now, outcome, None))
    # The first attempt and the latest few are kept, since they say where the step began and how it
    # ended.
    del ended[1 : 1 - RECORDED_SETBACKS]


def result(now: float, step: Step, best: Draft) -> StepResult:
    drafts, routing = step.drafts or [best], step.history.ended[:]
    for draft in drafts:
        outcome = "committed" if draft is best else "outscored"
        score = draft.completion.quality_score
        routing.append(decision(draft.run, draft.ended_at, outcome, score, draft.group))
    if step.history.ended:
        routing.sort(key=lambda decision: decision.started_s)
    queued_s = _round(routing[0].started_s - _round(step.ready_at - step.job.task.accepted_at))
    routing[0] = replace(routing[0], options=step.options, queued_s=queued_s)
    if now > (ended_at := max([draft.ended_at + draft.run.judged_s for draft in drafts])):
        routing[-1] = replace(routing[-1], held_s=_round(now - ended_at))
    completion = best.completion
    counts = completion.prompt_tokens, completion.output_tokens
    prompt_tokens, output_tokens = completion.whole_counts or counts
    return StepResult(
        completion.text,
        best.run.model,
        completion.quality_score,
        output_tokens,
        completion.finish_reason,
        step.attempts,
        tuple(routing),
        completion.tool_calls,
        prompt_tokens,
        completion.cached_tokens or 0,
        completion.reasoning_tokens,
        completion.reasoning,
        completion.stop_sequence,
        completion.cut_after_calls,
        completion.hidden_counts,
    )


def decision(
    run: Run, ended_at: float, outcome: str, score: float | None, answer: int = 0
) -> Decision:
    accepted_at = run.task.accepted_at
    return Decision(
        run.model,
        without_queries(run.server),
        run.reason,
        outcome,
        _round(run.started_at - accepted_at),
        _round(ended_at - accepted_at),
        run.job_remaining_tokens,
        score,
        answer=answer,
        judge=run.judge,
        judged_s=_round(run.judged_s),
        batch_size=round(run.batch_size * 10) / 10,
        stem_chars=len(run.stem.text) if run.stem else 0,
    )


def _round(value: float) -> float:
    # This is several times faster than `round(value, 3)`, which goes by way of text.
    return round(value * 1000) / 1000
