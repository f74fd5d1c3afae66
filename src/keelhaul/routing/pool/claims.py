"""Follows conversations from turn to turn, and keeps their claims on servers' memory.

A conversation is any run of prompts of which each extends the last: an agent's calls, a chat's
turns, or a job's steps. It is known by its text alone, so it needs no header. Nothing says which
turn is its last, so the chance of another is learned for each tenant's workflow.
"""

from __future__ import annotations

import heapq
import itertools
from collections import OrderedDict
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from keelhaul.jobs.request import JobRequest
from keelhaul.routing.pool.memory import CERTAIN
from keelhaul.routing.pool.prefixes import Segment
from keelhaul.routing.pool.prompts import Prefix

if TYPE_CHECKING:
    from keelhaul.routing.pool.server import Server

# Until they have been seen: the chances of a second turn for a plain prompt and for an agent's, and
# of a further turn after that. Each guess weighs as much as this many turns.
PLAIN_CHANCE, AGENT_CHANCE, LATER_CHANCE, GUESS_TURNS = 0.1, 0.9, 0.9, 3
MEMORY = 200
MOST_TURNS_LEFT = 20.0
# A claim lasts for this many of the usual pauses, within these bounds. A conversation that pauses
# for longer costs less to read again than to keep.
PAUSES_CLAIMED, LEAST_CLAIM_S, MOST_CLAIM_S = 4.0, 10.0, 60.0
# Room is kept for a conversation to grow for up to this many turns.
GROWTH_TURNS = 4.0
# Clients choose their own labels and prompts, so their numbers need bounds.
MOST_HABITS, MOST_ENDS = 4096, 40_000

# A tenant, its workflow, and whether the call offers tools. The last tells a tenant's agents from
# its chats, where neither names a workflow.
Source = tuple[str | None, str | None, bool]


@dataclass(slots=True)
class Habit:
    """What usually follows a first turn, or a later turn, of one tenant's workflow."""

    chance: float
    pause_s: float = MOST_CLAIM_S / PAUSES_CLAIMED
    growth_chars: float = 0.0
    turns: int = GUESS_TURNS
    returns: int = 1

    @property
    def claim_s(self) -> float:
        return min(max(PAUSES_CLAIMED * self.pause_s, LEAST_CLAIM_S), MOST_CLAIM_S)

    @property
    def has_been_seen(self) -> bool:
        """Whether any such turn has really been followed by another."""
        return self.returns > 1

    def note_turn(self, *, has_returned: bool) -> None:
        self.turns += self.turns < MEMORY
        self.chance += (has_returned - self.chance) / self.turns

    def note_return(self, pause_s: float, growth_chars: int) -> None:
        self.returns += self.returns < MEMORY
        self.pause_s += (min(pause_s, MOST_CLAIM_S) - self.pause_s) / self.returns
        self.growth_chars += (growth_chars - self.growth_chars) / self.returns


@dataclass(slots=True, eq=False)
class Conversation:
    habit: Habit
    # The jobs that it has had before the one at hand.
    turns: int = 0
    # Where its last prompt went, and that prompt's size.
    server: Server | None = None
    chars: int = 0
    blocks: int = 0
    # The blocks that it shared with others when it began, and so cannot be known by.
    shared_blocks: int = 0
    # The keys by which its next turn will be recognised.
    ends: tuple[int, ...] = ()
    # As of the step at hand: the prompts expected after this one, and the text that they will add.
    turns_left: float = 0.0
    growth_chars: int = 0
    # Whether one of its jobs is in flight. If not, when the last one ended.
    is_active: bool = True
    ended_at: float = 0.0
    # Whether its habit has yet to learn if that job was followed by another.
    is_awaited: bool = False
    # The segment in which its claim ends, the claim's chance, and the growth that it counts.
    claim: tuple[Segment, int, int] | None = field(default=None, repr=False)


class Claims:
    def __init__(self) -> None:
        self._habits: OrderedDict[tuple[Source, bool], Habit] = OrderedDict()
        self._by_end: OrderedDict[int, Conversation] = OrderedDict()
        # When to stop waiting for each conversation, and the end of the job that it counts from.
        self._lapses: list[tuple[float, int, float, Conversation]] = []
        self._order = itertools.count()

    def habit(self, request: JobRequest, *, is_later: bool) -> Habit:
        key = source_of(request), is_later
        if (habit := self._habits.get(key)) is not None:
            self._habits.move_to_end(key)
            return habit
        is_agent = request.session is not None or request.open or request.steps[0].tools
        guess = LATER_CHANCE if is_later else AGENT_CHANCE if is_agent else PLAIN_CHANCE
        habit = self._habits[key] = Habit(guess)
        if len(self._habits) > MOST_HABITS:
            self._habits.popitem(last=False)
        return habit

    def continued_by(self, prefix: Prefix) -> Conversation | None:
        found = next(filter(None, map(self._by_end.get, reversed(prefix.keys))), None)
        return None if found is None or found.is_active else found

    def begin(self, now: float, request: JobRequest, prefix: Prefix) -> None:
        """Gives a new prompt its conversation: the one that it extends, or else a new one."""
        if (found := self.continued_by(prefix)) is None:
            prefix.conversation = Conversation(self.habit(request, is_later=has_begun(request)))
            return
        prefix.conversation, found.is_active = found, True
        if prefix.chars != found.chars:
            found.habit.note_return(now - found.ended_at, max(prefix.chars - found.chars, 0))
            if found.is_awaited:
                found.habit.note_turn(has_returned=True)
            found.turns += 1
            found.habit = self.habit(request, is_later=True)

    def foresee(self, request: JobRequest, prefix: Prefix, steps_left: int) -> None:
        """`steps_left` are those of the same job, after the one at hand."""
        conversation = prefix.conversation
        later, turns = self.habit(request, is_later=True), 0.0
        if (chance := conversation.habit.chance) > 0:
            turns = chance / max(1 - later.chance, 1 / MOST_TURNS_LEFT)
        conversation.turns_left = steps_left + turns
        conversation.growth_chars = round(min(turns, GROWTH_TURNS) * later.growth_chars)

    def settle(
        self, prefix: Prefix, server: Server, shared_blocks: int, leaf: Segment | None
    ) -> None:
        """Moves the conversation, and its claim, to the server that was just sent its prompt.

        `leaf` is where that prompt ends, or None if it is to have no claim.
        """
        conversation = prefix.conversation
        self._withdraw(conversation)
        if conversation.server is None:
            conversation.shared_blocks = shared_blocks
        conversation.server, conversation.chars = server, prefix.chars
        conversation.blocks = len(prefix.keys)
        if leaf is not None:
            # Its own job's next step is certain, and so for now is whatever follows.
            conversation.claim = leaf, CERTAIN, conversation.growth_chars
            server.memory.claim(leaf, CERTAIN)
            server.memory.growth_chars += conversation.growth_chars

    def pause(self, now: float, prefix: Prefix) -> None:
        """The job has ended, or its prompts no longer extend this one."""
        conversation = prefix.conversation
        conversation.is_active, conversation.ended_at = False, now
        if conversation.server is None:
            return
        for key in conversation.ends:
            if self._by_end.get(key) is conversation:
                del self._by_end[key]
        blocks = {min(prefix.settled_blocks, conversation.blocks), conversation.blocks}
        own = [n for n in blocks if conversation.shared_blocks < n <= len(prefix.keys)]
        conversation.ends = tuple([prefix.keys[n - 1] for n in own])
        for key in conversation.ends:
            self._by_end[key] = conversation
        while len(self._by_end) > MOST_ENDS:
            self._by_end.popitem(last=False)
        conversation.is_awaited = bool(own)
        if not (own and (chance := round(CERTAIN * conversation.habit.chance))):
            self._withdraw(conversation)
        elif conversation.claim is not None:
            leaf, before, growth = conversation.claim
            conversation.server.memory.claim(leaf, chance - before)
            conversation.claim = leaf, chance, growth
        if own:
            lapse = now + conversation.habit.claim_s, next(self._order), now, conversation
            heapq.heappush(self._lapses, lapse)

    def tick(self, now: float) -> None:
        while self._lapses and self._lapses[0][0] <= now:
            _, _, ended_at, conversation = heapq.heappop(self._lapses)
            if not conversation.is_active and conversation.ended_at == ended_at:
                conversation.is_awaited = False
                conversation.habit.note_turn(has_returned=False)
                self._withdraw(conversation)

    def _withdraw(self, conversation: Conversation) -> None:
        if conversation.claim is not None and conversation.server is not None:
            (leaf, chance, growth), conversation.claim = conversation.claim, None
            conversation.server.memory.claim(leaf, -chance)
            conversation.server.memory.growth_chars -= growth


def source_of(request: JobRequest) -> Source:
    return request.tenant, request.workflow, bool(request.steps[0].tools)


def has_begun(request: JobRequest) -> bool:
    """Whether the request shows itself to be a later turn."""
    if request.session is not None:
        return request.session.has_begun
    return any(message.role == "assistant" for message in request.messages or ())
