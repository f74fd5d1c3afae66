"""How long a step would wait for a server's KV memory, and how much it would crowd others there."""

import math

from keelhaul.routing.pool.prompts import Match
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import Choice, Step

# Requests seldom reach their ends together, so each counts for only this part of what it has yet to
# write.
UNWRITTEN = 0.7
# Running requests may fill this much of a server. A long one also leaves room for short ones: as
# much as it needs itself, up to this part.
FULL, SHORT_STEPS_ROOM = 0.98, 0.05
# A step passes one that waits if it needs at most this part as much. All that have done so may hold
# at most this part of the server.
PASSING_SIZE, MOST_PASSING = 0.5, 0.3
# A newcomer crowds others in full from this fill on. Each width below that, it does so less by a
# factor of e. A conversation that is already there does so only from a higher fill, so that it
# leaves a server only when that really has no room for it.
CROWDED, WIDTH, CROWDED_AT_HOME = 0.97, 0.05, 1.0
AT_HOME = 0.4
LEAST_TURNOVER_S = 0.1


def need_tokens(step: Step, choice: Choice, held_chars: float) -> float:
    """What the step adds to a server that already holds that much of its prompt for others."""
    chars = max(step.prompt_chars - held_chars, 0.0)
    return chars / choice.model.speed.prompt_chars_per_token + UNWRITTEN * choice.tokens


def is_heavy(step: Step, choice: Choice) -> bool:
    """Whether steps like it would fill a server's memory about as soon as its slots, or sooner."""
    return 2 * need_tokens(step, choice, 0.0) > choice.model.slot_tokens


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
    # Before any request has ended, each is taken to be half done.
    turnover_s = max(server.model.turnover_s, 2 * memory.age_s, LEAST_TURNOVER_S)
    # Memory comes free in pieces of about the step's own size.
    return turnover_s * (lacking + need / 2) / max(used, need, memory.tokens / 2)


def needs_ahead(step: Step, server: Server) -> list[float]:
    """Those of the steps that wait for the server's memory and come before this one, in order."""
    if not (line := server.memory.line):
        return []
    priority = math.inf if step.priority is None else step.priority
    own = priority, line[step][1] if step in line else math.inf
    return [need for _, _, need in sorted([each for each in line.values() if each[:2] < own])]


def crowding_tokens(step: Step, choice: Choice, server: Server, match: Match) -> float:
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
    return size * (_crowding(before + added / size) - _crowding(before))


def _crowding(fill: float) -> float:
    """The integral of a curve that rises exponentially to 1, and from there on slowly."""
    excess = fill - CROWDED
    return WIDTH * math.exp(excess / WIDTH) if excess < 0 else WIDTH + excess + excess * excess


def _limit(server: Server, need: float) -> float:
    size = server.memory.tokens
    return FULL * size - min(need, SHORT_STEPS_ROOM * size)


def _may_pass(server: Server, need: float, first: float) -> bool:
    """Those that pass leave room for the first in line, which so waits only for older requests."""
    memory = server.memory
    room = min(_limit(server, first) - first, MOST_PASSING * memory.tokens)
    return need <= PASSING_SIZE * first and memory.passing_tokens + need <= room
