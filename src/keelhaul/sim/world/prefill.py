"""How one server reads prompts. The virtual clock and the server processes both use this."""

from bisect import bisect_left
from collections import OrderedDict
from collections.abc import Sequence
from zlib import crc32

from keelhaul.sim.world.spec import CHARS_PER_TOKEN, FIRST_TOKEN_S, ModelSpec

BLOCK_TOKENS = 128
_BLOCK_BYTES = BLOCK_TOKENS * CHARS_PER_TOKEN


def block_keys(prompt: str, scope: str = "") -> list[int]:
    """A key for each whole block of the prompt, from the scope and all the text up to its end."""
    text, keys, key = prompt.encode("ascii", "replace"), [], crc32(scope.encode())
    for end in range(_BLOCK_BYTES, len(text), _BLOCK_BYTES):
        key = crc32(text[end - _BLOCK_BYTES : end], key)
        keys.append(key)
    return keys


class PrefixCache:
    """Blocks of recent prompts. The least recently used are evicted first."""

    def __init__(self, tokens: int) -> None:
        self._capacity = tokens // BLOCK_TOKENS
        self._blocks: OrderedDict[int, None] = OrderedDict()

    def cached_tokens(self, keys: Sequence[int]) -> int:
        return BLOCK_TOKENS * bisect_left(keys, True, key=lambda key: key not in self._blocks)

    def store(self, keys: Sequence[int]) -> None:
        # A prompt's end is evicted before its start, so what remains of it is always a prefix.
        for key in reversed(keys):
            self._blocks[key] = None
            self._blocks.move_to_end(key)
        while len(self._blocks) > self._capacity:
            self._blocks.popitem(last=False)


class Prefill:
    """If prefill competes with decoding, prompts are read one at a time and slow the batch."""

    def __init__(self, model: ModelSpec) -> None:
        self.cache = PrefixCache(model.cache_tokens)
        self._model = model
        self._busy_until = 0.0

    def start(
        self, now: float, prompt_tokens: int, keys: Sequence[int], speed: float
    ) -> tuple[int, float]:
        """Returns the tokens that were found in the cache, and when the first token comes."""
        cached = self.cache.cached_tokens(keys)
        self.cache.store(keys)
        done_at = now + (prompt_tokens - cached) / self._model.prefill_tokens_per_s / speed
        if self._model.prefill_stall:
            done_at = self._busy_until = done_at + self.backlog_s(now)
        return cached, done_at + FIRST_TOKEN_S / speed

    def backlog_s(self, now: float) -> float:
        return max(0.0, self._busy_until - now)

    def decoding_s(self, start: float, end: float) -> float:
        """The part of a period that is left for decoding."""
        if self._busy_until <= start:
            return end - start
        return end - start - self._model.prefill_stall * (min(end, self._busy_until) - start)

    def decoded_at(self, now: float, decoding_s: float) -> float:
        """When this much time will have been left for decoding, if no more prompts come."""
        if self._busy_until <= now:
            return now + decoding_s
        stall = self._model.prefill_stall
        return now + decoding_s + stall * min(self._busy_until - now, decoding_s / (1 - stall))
