"""The prompts in one server's KV memory: those in use, and a prefix cache in what is left."""

from collections import OrderedDict
from collections.abc import Sequence

# A run of a prompt's tokens: a key that depends on all the text up to its end, and its length.
Segment = tuple[int, int]


class PromptMemory:
    def __init__(self) -> None:
        # A segment that several requests share counts once.
        self.held_tokens = 0
        self.idle_tokens = 0
        self._holders: dict[int, int] = {}
        # The least recently used is first.
        self._idle: OrderedDict[int, int] = OrderedDict()

    def more_to_hold(self, prompt: Sequence[Segment]) -> int:
        """The tokens of a prompt that no running request holds."""
        holders = self._holders
        return sum([tokens for key, tokens in prompt if key not in holders])

    def hold(self, prompt: Sequence[Segment]) -> int:
        """Returns how many of the prompt's first tokens were already in memory."""
        holders, idle, cached, is_prefix = self._holders, self._idle, 0, True
        for key, tokens in prompt:
            if key in holders:
                holders[key] += 1
            else:
                holders[key] = 1
                self.held_tokens += tokens
                if idle.pop(key, None) is None:
                    is_prefix = False
                else:
                    self.idle_tokens -= tokens
            if is_prefix:
                cached += tokens
        return cached

    def release(self, prompt: Sequence[Segment], unread_tokens: float) -> None:
        """The prompt stays in the cache, except for its last `unread_tokens`."""
        holders = self._holders
        # A prompt's end is evicted before its start, so what remains of it is always a prefix.
        for key, tokens in reversed(prompt):
            if holders[key] > 1:
                holders[key] -= 1
            else:
                del holders[key]
                self.held_tokens -= tokens
                if unread_tokens <= 0:
                    self._idle[key] = tokens
                    self.idle_tokens += tokens
            unread_tokens -= tokens

    def evict_to(self, idle_tokens: float) -> None:
        while self._idle and self.idle_tokens > idle_tokens:
            self.idle_tokens -= self._idle.popitem(last=False)[1]
