"""What a router believes one server's KV memory to hold.

Running requests hold their prompts and their outputs, and a prefix that they share counts once.
The rest of the memory keeps earlier prompts, until it is needed for newer ones. A conversation that
is between two turns has a *claim* on its prompt. The server knows nothing of claims, but the router
avoids giving it more than would fit beside them.
"""

from __future__ import annotations

import math
from collections import OrderedDict
from dataclasses import dataclass
from typing import TYPE_CHECKING

from keelhaul.routing.pool.prefixes import EDGES, Path, PrefixTree, Segment

if TYPE_CHECKING:
    from keelhaul.routing.pool.server import Server
    from keelhaul.routing.pool.work import Step

# A claim is the chance that its conversation returns, in whole parts of this, so sums are exact.
CERTAIN = 100
# How many idle segments are remembered: for all of a model's servers, and at least for each.
# A server whose size is only guessed is taken to keep this much more, so the guess can still rise.
GUESS_MARGIN = 1.02
MOST_IDLE, LEAST_IDLE = 10_000, 32


@dataclass(slots=True, eq=False)
class Holding:
    """One server's copy of the start of a segment."""

    segment: Segment
    tree: PrefixTree
    # How much of the segment the server has read, and how much of that it still has.
    chars: int = 0
    kept_chars: int = 0
    running: int = 0
    claims: int = 0
    # The server's `chars_read` when it was last used.
    used_at_chars: float = 0.0


class Memory:
    def __init__(self, server: Server) -> None:
        self._server = server
        # Its size, and the part of that which goes with this router's slots.
        self.whole_tokens = self.tokens = math.inf
        # The same as the first, but infinite if that is only a guess. Only this gives it a `line`.
        self.stated_tokens = math.inf
        # Those of the running requests that are in no segment: outputs, and the ends of prompts.
        self.own_tokens = 0.0
        # The part of the running requests' memory that went to steps which passed the line.
        self.passing_tokens = 0.0
        # The part that background requests hold, which give way to any other.
        self.background_tokens = 0.0
        # The mean age of the running requests, each weighted by its memory.
        self.age_s = 0.0
        # The time to read all their prompts, one at a time.
        self.reading_s = 0.0
        # When to count their outputs again.
        self.revise_at = 0.0
        # What its conversations are expected to add to their prompts soon.
        self.growth_chars = 0
        # The steps that wait for room here, each with its priority, a number that breaks ties,
        # and the tokens that it needs.
        self.line: dict[Step, tuple[float, float, float]] = {}
        # The uncached text that the server has been sent, which pushes older text out.
        self.chars_read = 0.0
        self.running_chars = self._idle_chars = self._claimed = self._claimed_kept = 0
        # Those that no request is using, in the order in which the server would evict them.
        self._idle: OrderedDict[Holding, None] = OrderedDict()

    @property
    def used_tokens(self) -> float:
        """What the running requests hold, and are about to."""
        return self.own_tokens + self.running_chars / self._chars_per_token

    @property
    def wanted_tokens(self) -> float:
        """With the claims and the steps that wait, and without background requests."""
        chars = self.running_chars + self._claimed / CERTAIN
        tokens = self.own_tokens + chars / self._chars_per_token - self.background_tokens
        return tokens + sum([need for _, _, need in self.line.values()]) if self.line else tokens

    @property
    def resident_tokens(self) -> float:
        """What the running requests hold, and what is left of the prompts that are claimed."""
        chars = self.running_chars + self._claimed_kept / CERTAIN
        return self.own_tokens + chars / self._chars_per_token - self.background_tokens

    @property
    def growth_tokens(self) -> float:
        return self.growth_chars / self._chars_per_token

    @property
    def _chars_per_token(self) -> float:
        return self._server.model.speed.prompt_chars_per_token

    def tokens_since(self, path: Path) -> float:
        """What the server has used since this prompt's end, apart from the prompt itself."""
        own = [each for segment, _ in path if (each := segment.holders.get(self._server))]
        chars = self.running_chars - sum([each.chars for each in own if each.running])
        for holding in reversed(self._idle) if own and not own[-1].running else ():
            if holding is own[-1]:
                break
            if holding not in own:
                chars += holding.kept_chars
        return self.own_tokens + chars / self._chars_per_token

    def pin(self, tree: PrefixTree, keys: list[int]) -> Segment:
        """A request has been sent with these blocks. Returns what to pass to `unpin`."""
        server, end = self._server, EDGES[len(keys)]
        segment: Segment | None
        segment = leaf = tree.add(keys)
        while segment is not None:
            if (holding := segment.holders.pop(server, None)) is None:
                holding = Holding(segment, tree)
            elif not holding.running:
                del self._idle[holding]
            self._count(holding, -1)
            start = EDGES[segment.first_block]
            holding.chars = holding.kept_chars = end - start
            holding.running += 1
            holding.used_at_chars = self.chars_read
            self._count(holding, 1)
            segment.holders[server] = holding
            segment.running += 1
            segment, end = segment.parent, start
        return leaf

    def unpin(self, leaf: Segment) -> None:
        # A prompt's end is evicted before its start, so what remains of it is always a prefix.
        segment: Segment | None = leaf
        while segment is not None:
            holding = segment.holders[self._server]
            self._count(holding, -1)
            holding.running -= 1
            holding.used_at_chars = self.chars_read
            self._count(holding, 1)
            if not holding.running:
                self._idle[holding] = None
            segment.running -= 1
            segment = segment.parent

    def claim(self, leaf: Segment, chance: int) -> None:
        """Adds a claim on a prompt that is pinned or claimed. A negative `chance` withdraws one."""
        segment: Segment | None = leaf
        while segment is not None:
            holding = segment.holders[self._server]
            self._count(holding, -1)
            holding.claims += chance
            self._count(holding, 1)
            if not (holding.claims or holding.running or holding.kept_chars):
                self._drop([holding])
            segment = segment.parent

    def split(self, holding: Holding, head: Segment, chars: int) -> None:
        """The first `chars` of the holding's segment have become `head`."""
        self._count(holding, -1)
        head.holders[self._server] = first = Holding(
            head,
            holding.tree,
            min(holding.chars, chars),
            min(holding.kept_chars, chars),
            holding.running,
            holding.claims,
            holding.used_at_chars,
        )
        holding.chars -= first.chars
        holding.kept_chars -= first.kept_chars
        self._count(holding, 1)
        self._count(first, 1)
        if not first.running:
            self._idle[first] = None

    def evict(self) -> None:
        """Does as the server must have done, to make room for the running requests."""
        idle, model = self._idle, self._server.model
        size = min(self.stated_tokens, GUESS_MARGIN * self.whole_tokens)
        room = (size - self.own_tokens) * self._chars_per_token - self.running_chars
        most = max(MOST_IDLE // (len(model.servers) or 1), LEAST_IDLE)
        if self._idle_chars <= room and len(idle) <= most:
            return
        gone: list[Holding] = []
        for holding in idle:
            is_one_too_many = len(idle) - len(gone) > most
            if self._idle_chars <= room and not is_one_too_many:
                break
            chars = holding.kept_chars
            if not is_one_too_many:
                chars = min(chars, math.ceil(self._idle_chars - room))
            self._count(holding, -1)
            holding.kept_chars -= chars
            self._count(holding, 1)
            # A claim stands even so, since its conversation will have the prompt read again.
            if not (holding.kept_chars or holding.claims):
                gone.append(holding)
        self._drop(gone)

    def clear(self) -> None:
        """Forgets all but what the server is running."""
        for holding in self._idle:
            holding.kept_chars = 0
        self._idle_chars = self._claimed_kept = 0
        self._drop([holding for holding in self._idle if not holding.claims])

    def _drop(self, holdings: list[Holding]) -> None:
        for holding in holdings:
            del self._idle[holding], holding.segment.holders[self._server]
            holding.tree.prune(holding.segment)

    def _count(self, holding: Holding, sign: int) -> None:
        if holding.running:
            self.running_chars += sign * holding.chars
            return
        self._idle_chars += sign * holding.kept_chars
        if claims := holding.claims:
            chance = sign * (claims if claims < CERTAIN else CERTAIN)
            self._claimed += chance * holding.chars
            self._claimed_kept += chance * holding.kept_chars
