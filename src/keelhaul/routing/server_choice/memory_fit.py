"""How long a step would wait for a server's KV memory, and how much it would crowd others there."""

import math

from keelhaul.routing.pool.claims import has_begun
from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.prompts import Match
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Run, Step

# Requests end while others grow. So a new one counts for only this part of its predicted output,
# until it has written more. It then counts for that, and for this part of what is still to come.
NEW_OUTPUT, OUTPUT_TO_COME = 0.4, 0.08
# Running requests may fill this much of a server. A long one also leaves room for short ones: as
# much as it needs itself, up to this part.
FULL, SHORT_STEPS_ROOM = 0.98, 0.05
# A step passes one that waits if it needs at most this part as much. All that have done so may hold
# at most this part of the server.
PASSING_SIZE, MOST_PASSING = 0.5, 0.3
# A newcomer crowds others in full from this fill on, and less by a factor of e for each width below
# it. The wider curve spreads conversations over a model's servers. The narrower one lets the model
# fill up before they go to another.
CROWDED, SERVER_WIDTH, MODEL_WIDTH = 0.97, 0.07, 0.02
# A conversation that is already there crowds others only from this fill on.
CROWDED_AT_HOME = 0.98
# It pays only this part for that, so that it does not move from one overfull server to another.
AT_HOME = 0.15
# Below this fill, a light step is sure to fit.
TIGHT = 0.45
LEAST_TURNOVER_S = 0.1
# A turn waits rather than evict other conversations if it brings at least this part of a server's
# memory. It waits at most this many times as long as its prompt takes to read, or these seconds.
LEAST_DISPLACING, READINGS_WAITED, LONGEST_WAIT_S = 0.02, 12.0, 60.0
# A first turn may fill only this much of a server, so that begun conversations get room first.
FIRST_TURN_FILL = 0.96


def need_tokens(step: Step, choice: Choice, held_chars: float) -> float:
    """What the step adds to a server that already holds that much of its prompt for others."""
    chars = max(step.prompt_chars - held_chars, 0.0)
    return chars / choice.model.speed.prompt_chars_per_token + NEW_OUTPUT * choice.tokens


def output_tokens(run: Run, written: float) -> float:
    return max(NEW_OUTPUT * run.choice.tokens, written + OUTPUT_TO_COME * run.tokens_after(written))


def slots_worth(step: Step, model: ModelState, seconds: float) -> float:
    """How many slots the step stands for, by its memory, during a request of that many seconds.

    Its conversation keeps that memory through the pause that follows.
    """
    tokens = step.prompt_chars / model.speed.prompt_chars_per_token + step.tokens / 2
    if (prefix := step.job.prefix) is not None:
        habit = prefix.conversation.habit
        tokens *= 1 + habit.chance * habit.pause_s / max(seconds, LEAST_TURNOVER_S)
    return max(tokens / model.slot_tokens, 1.0)


def is_heavy(step: Step, choice: Choice) -> bool:
    """Whether steps like it would fill a server's memory about as soon as its slots, or sooner."""
    tokens = step.prompt_chars / choice.model.speed.prompt_chars_per_token + choice.tokens
    return 2 * tokens > choice.model.slot_tokens


def matters(step: Step, choice: Choice) -> bool:
    """Whether memory may decide where the step goes."""
    return bool(choice.model.roomiest and (choice.model.held_back or is_heavy(step, choice)))


def is_tight(server: Server) -> bool:
    return bool(server.memory.line) or server.memory.used_tokens > TIGHT * server.memory.tokens


def wait_s(server: Server, need: float, ahead: list[float]) -> float:
    """How long a step would wait there, behind `needs_ahead`. It is 0 only if the step fits now."""
    memory = server.memory
    if memory.stated_tokens == math.inf or need > memory.stated_tokens:
        # Waiting would not help. The size may be wrong, so the server has the last word.
        return 0.0
    used = memory.used_tokens
    lacking = used + need - _limit(server, need) if server.runs else -math.inf
    if ahead and not _may_pass(server, need, ahead[0]):
        lacking = max(used + sum(ahead) + need - _limit(server, need), 1.0)
    if lacking <= 0:
        return 0.0
    if lacking <= memory.background_tokens:
        return LEAST_TURNOVER_S
    # Before any request has ended, each is taken to be half done. Nor can the memory be filled
    # again faster than the server reads prompts.
    turnover_s = max(server.model.turnover_s, 2 * memory.age_s, memory.reading_s, LEAST_TURNOVER_S)
    # Memory comes free in pieces of about the step's own size.
    return turnover_s * (lacking + need / 2) / max(used, need, memory.tokens / 2)


def needs_ahead(step: Step, server: Server) -> list[float]:
    """Those of the steps that wait for the server's memory and come before this one, in order."""
    if not (line := server.memory.line):
        return []
    priority = math.inf if step.priority is None else step.priority
    own = priority, line[step][1] if step in line else math.inf
    return [need for _, _, need in sorted([each for each in line.values() if each[:2] < own])]


def crowding_tokens(
    step: Step, choice: Choice, server: Server, match: Match, width: float
) -> float:
    """About how many tokens of others' conversations would no longer fit there, at each turn."""
    memory, prefix = server.memory, step.job.prefix
    conversation = None if prefix is None else prefix.conversation
    size, added = memory.tokens, need_tokens(step, choice, match.wanted)
    wanted = memory.wanted_tokens - (memory.line[step][2] if step in memory.line else 0.0)
    if conversation is not None and conversation.server is server and conversation.claim:
        own = need_tokens(step, choice, 0.0)
        return AT_HOME * min(max(wanted + added - CROWDED_AT_HOME * size, 0.0), own)
    before = (wanted + memory.growth_tokens) / size
    if conversation is not None:
        added += conversation.growth_chars / choice.model.speed.prompt_chars_per_token
    crowded = size * (_crowding(before + added / size, width) - _crowding(before, width))
    # A guess may be far too small, and only a step that goes there can show that.
    return crowded if memory.stated_tokens < math.inf else min(crowded, max(wanted, 0.0))


def patience_s(step: Step, server: Server, match: Match) -> float:
    """How long a conversation's turn had better wait for room there. It is 0 if it may go now.

    A server evicts the prompt that it used longest ago, whose conversation returns and evicts the
    next. So one conversation too many has all the others read again, unless it stands aside.
    """
    memory, prefix, speed = server.memory, step.job.prefix, server.model.speed
    if prefix is None or not server.runs:
        return 0.0
    conversation, chars = prefix.conversation, step.prompt_chars - match.kept
    need = chars / speed.prompt_chars_per_token
    is_lasting = conversation.turns_left >= 1 and conversation.habit.has_been_seen
    if not is_lasting or need < LEAST_DISPLACING * memory.tokens:
        return 0.0
    if conversation.turns or has_begun(step.job.task.request):
        room = memory.tokens - memory.resident_tokens
    else:
        room = FIRST_TURN_FILL * memory.tokens - memory.wanted_tokens
    if need <= room:
        return 0.0
    return min(READINGS_WAITED * speed.prefill.reading_s(chars), LONGEST_WAIT_S)


def _crowding(fill: float, width: float) -> float:
    """The integral of a curve that rises exponentially to 1, and from there on slowly."""
    excess = fill - CROWDED
    return width * math.exp(excess / width) if excess < 0 else width + excess + excess * excess


def _limit(server: Server, need: float) -> float:
    size = server.memory.tokens
    return FULL * size - min(need, SHORT_STEPS_ROOM * size)


def _may_pass(server: Server, need: float, first: float) -> bool:
    """Those that pass leave room for the first in line, which so waits only for older requests."""
    memory = server.memory
    room = min(_limit(server, first) - first, MOST_PASSING * memory.tokens)
    return need <= PASSING_SIZE * first and memory.passing_tokens + need <= room
