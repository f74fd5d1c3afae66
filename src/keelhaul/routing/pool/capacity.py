"""The size of a model's KV memory, as its servers' behaviour shows it, where they do not say.

A server keeps a prompt for as long as that fits beside all that it has used since. So each long
prompt that returns shows the memory to be larger or smaller than that sum. So does a
server that pauses some streams for want of memory.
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
DRIFT = 1.001
# The same for each look at a server whose streams all flow. Below this size, pauses show nothing.
RUNNING_DRIFT, LEAST_TOKENS = 1.0001, 32_000


class Capacity(msgspec.Struct):
    # Infinite until something has been evicted.
    tokens: float = math.inf
    # The most that has lately been seen to fit.
    proved_tokens: float = 0.0

    def observe(self, others: float, own: float, share: float) -> None:
        """A prompt of `own` tokens returned after `others`, and found this share of itself."""
        self.proved_tokens /= DRIFT
        if share >= WHOLE:
            self._fit(others + own, DRIFT)
        elif others + own > DOUBT * self.proved_tokens > 0:
            # Any other miss had another cause, such as a restart or a history that was rewritten.
            self._overflow(others + share * own)

    def observe_running(self, tokens: float, *, is_full: bool) -> None:
        """A server's flowing streams hold this much, and if `is_full` it has paused others."""
        if not is_full:
            self._fit(tokens, RUNNING_DRIFT)
        elif tokens > max(DOUBT * self.proved_tokens, LEAST_TOKENS):
            self._overflow(tokens)

    def _fit(self, tokens: float, drift: float) -> None:
        self.proved_tokens = max(self.proved_tokens, tokens)
        self.tokens = max(self.tokens * drift, self.proved_tokens)

    def _overflow(self, tokens: float) -> None:
        self.proved_tokens *= ERODED
        if (most := max(tokens, self.proved_tokens)) < self.tokens:
            self.tokens = most + (1 - MISS_RATE) * (min(self.tokens, 1.5 * most) - most)
