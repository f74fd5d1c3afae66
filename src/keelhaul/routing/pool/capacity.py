"""The size of a model's KV memory, as its servers' behaviour shows it, where they do not say.

A server keeps a prompt for as long as that fits beside all that it has used since. So each long
prompt that returns shows the memory to be larger or smaller than that sum. So does a
server that pauses some streams, or leaves requests unread, for want of memory.
"""

import math

import msgspec

# The hits of shorter prompts are too often due to something else.
TELLING_CHARS = 64_000
# A prompt counts as kept if this part of it was.
WHOLE = 0.9
# The part of the way that a miss moves the guess.
MISS_RATE = 0.25
# The sums are estimates. So a miss counts from this part of what has been seen to fit, and leaves
# this part of that standing.
DOUBT, ERODED = 0.75, 0.99
# Each hit raises the guess by this factor, since a router that trusts it never tries any more.
# It does so only up to this many times what has been seen to fit.
DRIFT, MOST_DRIFT = 1.001, 1.08
# The same for each look at a server whose streams all flow. Below this size, pauses show nothing.
RUNNING_DRIFT, LEAST_TOKENS = 1.0001, 32_000


class Capacity(msgspec.Struct):
    # Infinite until something has been evicted.
    tokens: float = math.inf
    # The most that has lately been seen to fit.
    proved_tokens: float = 0.0
    # The most that one server's flowing streams have held, and whether one has queued requests.
    flowing_tokens: float = 0.0
    has_queued: bool = False

    def observe(self, others: float, own: float, share: float) -> None:
        """A prompt of `own` tokens returned after `others`, and found this share of itself."""
        self.proved_tokens /= DRIFT
        if share >= WHOLE:
            # One hit may have been misjudged, so it raises the guess only a little.
            self._fit(min(others + own, MOST_DRIFT * self.tokens), DRIFT)
        elif others + own > DOUBT * self.proved_tokens > 0:
            # Any other miss had another cause, such as a restart or a history that was rewritten.
            self._overflow(others + share * own)

    def observe_running(self, tokens: float, *, is_full: bool) -> None:
        """A server's flowing streams hold this much, and if `is_full` it has paused others."""
        self.flowing_tokens = max(self.flowing_tokens, tokens)
        if not is_full:
            self._fit(tokens, RUNNING_DRIFT)
        elif tokens > max(DOUBT * self.proved_tokens, LEAST_TOKENS):
            self._overflow(tokens)

    def observe_queue(self) -> None:
        """A server leaves requests unread while its streams flow, so it has no room for them.

        This overrules the hits, which in a flood are often misjudged.
        """
        if self.flowing_tokens > LEAST_TOKENS:
            self.has_queued = True
            self.tokens = min(self.tokens, self.flowing_tokens)
            self.proved_tokens = min(self.proved_tokens, self.tokens)

    def _fit(self, tokens: float, drift: float) -> None:
        self.proved_tokens = max(self.proved_tokens, tokens)
        if self.tokens < MOST_DRIFT * self.proved_tokens:
            self.tokens = max(self.tokens * drift, self.proved_tokens)

    def _overflow(self, tokens: float) -> None:
        self.proved_tokens *= ERODED
        if (most := max(tokens, self.proved_tokens)) < self.tokens:
            self.tokens = most + (1 - MISS_RATE) * (min(self.tokens, 1.5 * most) - most)
