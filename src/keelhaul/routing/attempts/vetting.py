"""The parts of the output check that need more than one reply. The rest is in the backends."""

from keelhaul.routing.interface import Completion, Failure, Fault
from keelhaul.routing.pool.work import Draft, Run, Step
from keelhaul.routing.server_choice import fitting
from keelhaul.routing.state import RouterState
from keelhaul.routing.statistics.score_scale import SCALE_TOLERANCE

# An output has reached a limit if it has this part of the tokens, by the server's count.
COUNTED_SHARE = 0.98
# Without a count there is only the text, in which a token may be as short as one character.
ESTIMATED_SHARE = 0.2
_OTHER_MODEL = (
    "the reply is from another model, going by its id. `keelhaul apply` accepts a new id. "
    "If its ids vary, put changing_ids in the model's `vouched_for`"
)


def check(run: Run, completion: Completion, state: RouterState) -> Failure | None:
    """Why the output is no answer, or None. Also records what it shows of its server."""
    if not _accepts_ids(run, completion, state):
        return Failure(Fault.WRONG_MODEL, _OTHER_MODEL)
    if run.graded is not None:
        return None
    fitting.note_accepted(run, completion)
    return _check_cut(run, completion) if completion.finish_reason == "length" else None


def draft_to_commit(step: Step, best: Draft) -> Draft:
    """`best` is the policy's choice, which stands unless another output is plainly better."""
    return _whole_first(step, _by_plain_score(step, best))


def _by_plain_score(step: Step, best: Draft) -> Draft:
    """Confidence goes by a score's rank among its model's, which can hide how poor it is.

    A model's first scores have no rank, and the lowest of one that is never wrong pass for
    mistakes. Scales differ, so an output yields only to a far higher score from a model no weaker.
    One with a rank must also be thought wrong, and lie as far below its own model's good scores.
    """
    model, score = best.run.choice.model, best.completion.quality_score
    if score is None or len(step.drafts) == 1:
        return best
    scale = model.scale_of(step.job.forecast.tenant)
    if scale.rank(score) is not None and (best.confidence >= 0.5 or not scale.is_far_down(score)):
        return best
    better = [
        draft
        for draft in step.drafts
        if draft.run.choice.model.rank >= model.rank
        and (draft.completion.quality_score or 0.0) > score + SCALE_TOLERANCE
        and draft.completion.finish_reason != "length"
    ]
    return max(better, key=lambda draft: draft.confidence, default=best)


def _whole_first(step: Step, best: Draft) -> Draft:
    """An output that was cut never beats a whole one, whatever their scores."""
    if best.completion.finish_reason != "length":
        return best
    whole = [draft for draft in step.drafts if draft.completion.finish_reason != "length"]
    return max(whole, key=lambda draft: draft.confidence, default=best)


def _check_cut(run: Run, completion: Completion) -> Failure | None:
    """Only the step's own `max_tokens` may cut an answer, or a paid model's cut a plain stream."""
    tokens, prompt_tokens = completion.output_tokens, completion.prompt_tokens
    share = ESTIMATED_SHARE if prompt_tokens is None else COUNTED_SHARE
    has_reached_limit = tokens + 1 >= share * run.max_tokens
    is_own = run.max_tokens == run.step.request.max_tokens
    if has_reached_limit and (is_own or _is_paid_stream(run, completion)):
        return _check_uncounted_cut(run, completion)
    # Some servers stop where their context ends, and do not refuse a request that asks for more.
    model = run.choice.model
    shown = fitting.profile_for(run.step, model, run.server)
    context = min(model.config.context_tokens, shown.context_tokens)
    has_filled_context = (prompt_tokens or 0) + tokens >= COUNTED_SHARE * context
    if not has_reached_limit and not has_filled_context:
        message = f"the server cut the output short at {tokens} of {run.max_tokens} tokens"
        return Failure(Fault.UNUSABLE, message)
    cut_tokens = run.max_tokens if has_reached_limit else tokens
    message = f"the output was cut at {cut_tokens} tokens, which was all the room that it had"
    return Failure(Fault.CONTEXT, message, prompt_tokens=prompt_tokens, cut_tokens=cut_tokens)


def _is_paid_stream(run: Run, completion: Completion) -> bool:
    """Its client has the text, which cannot be made again with more money."""
    step = run.step.request
    is_plain = completion.tool_calls is None and step.response_format is None
    is_shown = run is run.task.streaming and step.max_tokens is None
    return run.choice.model.is_paid and is_shown and is_plain


def _check_uncounted_cut(run: Run, completion: Completion) -> Failure | None:
    """An estimate cannot tell the step's limit from a server's own, lower one."""
    shown, config = completion.least_tokens, run.config or run.choice.model.config
    if shown is None or "uncounted_cuts" in config.vouched_for:
        return None
    if shown + 1 >= COUNTED_SHARE * run.max_tokens:
        return None
    message = f"the server cut the output short of {run.max_tokens} chunks, and sent no usage"
    return Failure(Fault.UNUSABLE, message, is_blameless=True)


def _accepts_ids(run: Run, completion: Completion, state: RouterState) -> bool:
    """A server's first id is its name for the model. Another means that the model has changed."""
    config = run.config or run.choice.model.config
    ids, model_id, models = state.model_ids, completion.model_id, state.permits.models
    if completion.other_ids and ids.names_another(config, completion.other_ids, models):
        return False
    return model_id is None or ids.accepts(config, run.server, model_id, models, run.base_id)
