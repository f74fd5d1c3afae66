"""Which models can run a step, and with what `max_tokens`.

The router sees characters, not tokens. So the room in a context is an estimate, which a server's
refusal or its count of the prompt corrects.
"""

from collections.abc import Sequence

from keelhaul.config.permitted import permitted_ranks
from keelhaul.jobs.request import StepRequest
from keelhaul.routing.interface import Completion
from keelhaul.routing.pool.tier import Tier
from keelhaul.routing.pool.work import Run, Step

TEMPLATE_TOKENS = 32
FIRST_CORRECTION = 0.1
# No tokenizer packs ordinary text tighter, so a prompt this long is not even tried.
MOST_CHARS_PER_TOKEN = 12
# An output is unlikely to pass this many times its predicted length.
ROOM_MARGIN = 4
# An output that is cut before this part of its `max_tokens` was cut by something else.
EARLY = 0.9

# Models, weakest first, each with the `max_tokens` to ask of it.
MaxTokens = dict[Tier, int]


def room(step: Step, tier: Tier) -> int:
    """The output tokens that should fit after the prompt. It is negative if the prompt does not."""
    if tier in step.room:
        return step.room[tier]
    prompt_tokens = step.prompt_chars / tier.speed.prompt_chars_per_token
    return tier.model.context_tokens - int(prompt_tokens) - TEMPLATE_TOKENS


def permitted_tiers(request: StepRequest, tiers: Sequence[Tier]) -> Sequence[Tier]:
    """The models that the step's own fields leave it."""
    if not request.is_restricted:
        return tiers
    return [tiers[rank] for rank in permitted_ranks(request, [tier.model for tier in tiers])]


def allowed_tiers(step: Step, tiers: Sequence[Tier]) -> list[Tier]:
    """The models that might run the step, whatever the state of their servers."""
    least_context = step.prompt_chars / MOST_CHARS_PER_TOKEN
    return [
        tier
        for tier in permitted_tiers(step.request, tiers)
        if tier.model.context_tokens > least_context and tier not in step.barred
    ]


def suitable(step: Step, tiers: Sequence[Tier]) -> MaxTokens:
    """The allowed models that are unlikely to cut the output short, or else the roomiest."""
    allowed, wanted, limits = allowed_tiers(step, tiers), step.wanted_tokens, {}
    for tier in allowed:
        tokens = room(step, tier)
        if tokens >= wanted:
            limits[tier] = wanted
        elif tokens >= ROOM_MARGIN * step.tokens:
            limits[tier] = tokens
    if limits or not allowed:
        return limits
    largest = max(tier.model.context_tokens for tier in allowed)
    # An estimate of no room at all may be wrong, so the server gets the last word.
    last_resort = min(max(largest // 16, 1), wanted)
    return {
        tier: tokens if (tokens := room(step, tier)) >= 1 else last_resort
        for tier in allowed
        if tier.model.context_tokens == largest
    }


def note_overflow(run: Run, tiers: Sequence[Tier]) -> None:
    """A server found that the request does not fit. Ask for less, faster each time."""
    step, refused = run.step, run.choice.tier
    step.overflows += 1
    smaller = run.max_tokens // 2 ** min(step.overflows - 1, 3)
    if step.overflows == 1:
        # Most often the estimate was only a little low.
        prompt_tokens = step.prompt_chars / refused.speed.prompt_chars_per_token
        smaller = max(
            smaller - int(FIRST_CORRECTION * prompt_tokens) - TEMPLATE_TOKENS, smaller // 2
        )
    for tier in tiers:
        if tier.model.context_tokens <= refused.model.context_tokens:
            step.room[tier] = min(smaller, room(step, tier)) if tier is not refused else smaller
            if smaller < 1:
                step.barred.add(tier)


def find_more_room(run: Run, completion: Completion, tiers: Sequence[Tier]) -> bool:
    """If a context cut this output short, steer the step to more room."""
    if completion.finish_reason != "length":
        return False
    step, tier, prompt_tokens = run.step, run.choice.tier, completion.prompt_tokens
    # Some servers stop where their context ends, and do not refuse a request that asks for more.
    # Only one that reports its usage has counted the output.
    is_early = prompt_tokens is not None and completion.output_tokens < EARLY * run.max_tokens
    if run.max_tokens >= step.wanted_tokens and not is_early:
        return False
    context = tier.model.context_tokens
    allowed = allowed_tiers(step, tiers)
    if any(other.model.context_tokens > context for other in allowed):
        step.barred.update(other for other in allowed if other.model.context_tokens <= context)
        return True
    if prompt_tokens is not None and step.cut_draft is None and not is_early:
        true_room = context - prompt_tokens
        if true_room > 1.1 * run.max_tokens + 2 * TEMPLATE_TOKENS:
            step.room[tier] = true_room
            step.barred.update(other for other in allowed if other is not tier)
            return True
    return False
