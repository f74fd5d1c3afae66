"""Corrects each model's forecast for the cache and the memory of the step's likeliest server."""

from collections.abc import Sequence

from keelhaul.routing.pool import prompts
from keelhaul.routing.pool.prefixes import Path
from keelhaul.routing.pool.work import Choice, Step
from keelhaul.routing.server_choice import fitting, memory_fit, offers

# Every job's prompt must be read once. Reading it again only takes capacity, and counts for more.
REREADING_FACTOR = 4.0
ROOMIEST_COMPARED = 4


def correct(now: float, step: Step, choices: Sequence[Choice]) -> None:
    if (prefix := step.job.prefix) is None:
        for choice in choices:
            if memory_fit.matters(step, choice):
                _count_memory(now, step, choice, [])
        return
    size, conversation = step.prompt_chars, prefix.conversation
    rereading = REREADING_FACTOR if step.index or step.attempts or conversation.turns else 1.0
    for choice in choices:
        model, chars = choice.model, 0.0
        if step.job.permits.has_adapters:
            prefix.aim(model, fitting.asked_of(step, model))
        path, prefill = prefix.path(model), model.speed.prefill
        if model.roomiest and memory_fit.matters(step, choice):
            chars = _count_memory(now, step, choice, path)
        elif servers := path and prompts.holders(path, model):
            chars = prefix.match(path, servers[0]).cached
        if chars:
            choice.seconds -= prefill.seconds(size, 0.0) - prefill.seconds(size, chars)
        reading_s = prefill.char_s * size - prefill.saved_s * chars
        choice.stall_s = rereading * reading_s * offers.neighbours(model)


def _count_memory(now: float, step: Step, choice: Choice, path: Path) -> float:
    """Returns the characters that the likeliest server has cached."""
    servers = prompts.holders(path, choice.model) + choice.model.roomiest[:ROOMIEST_COMPARED]
    found = offers.compare(now, step, choice, path, servers)
    server = min(found, key=lambda each: found[each].cost_s)
    offer = found[server]
    # The usual wait behind other prompts is in the forecast already, but a burst's is not.
    behind_s = server.reading_until - now - choice.model.speed.prefill.delay_s
    choice.memory_wait_s = max(offer.wait_s, behind_s)
    choice.patience_s = memory_fit.patience_s(step, server, offer.match)
    if offer.crowding_tokens:
        width = memory_fit.MODEL_WIDTH
        tokens = memory_fit.crowding_tokens(step, choice, server, offer.match, width)
        choice.crowding = tokens / server.memory.tokens
    return offer.match.cached
