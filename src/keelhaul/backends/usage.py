"""A server's counts of tokens, in whichever of the usual ways it gives them."""

from typing import NamedTuple

_MOST_BELIEVED_TOKENS = 1 << 31


class Usage(NamedTuple):
    """Each is None if the server gave no such count."""

    # With what came from a cache.
    prompt: int | None = None
    # With the reasoning.
    output: int | None = None
    reasoning: int | None = None
    cached: int | None = None
    # What only the total holds. That may be reasoning, or a cached prompt.
    unexplained: int = 0
    # Whether `completion_tokens` left the reasoning out.
    has_reasoning_apart: bool = False
    # Cached tokens under Anthropic's names that `prompt` may or may not hold.
    unplaced: int = 0
    # Those of them that are also in `prompt_tokens_details`, which lists parts of `prompt_tokens`.
    itemized: int = 0
    # Whether it gives 0 for the output. Some servers do that in place of a count.
    says_no_output: bool = False

    @classmethod
    def of(cls, usage: object) -> "Usage":
        if not isinstance(usage, dict):
            return cls()
        prompt, output = count(usage.get("prompt_tokens")), count(usage.get("completion_tokens"))
        total = count(usage.get("total_tokens"))
        if len(usage) == 3 and prompt and output and total == prompt + output:
            return cls(prompt, output)
        # SGLang gives this count beside the others, and not among their details.
        details = usage.get("completion_tokens_details")
        reasoning = count((details if isinstance(details, dict) else usage).get("reasoning_tokens"))
        details = usage.get("prompt_tokens_details")
        details = details if isinstance(details, dict) else {}
        if (cached := count(details.get("cached_tokens"))) is None:
            cached = count(usage.get("prompt_cache_hit_tokens"))
        read = count(usage.get("cache_read_input_tokens")) or 0
        written = count(usage.get("cache_creation_input_tokens")) or 0
        itemized = read if read == cached else 0
        if written in (details.get("cache_creation_tokens"), details.get("cache_write_tokens")):
            itemized += written
        cached, unplaced = read or cached, read + written
        if prompt is not None and (cached or written):
            excess = (total or 0) - prompt - (output or 0)
            apart = _counted_apart(
                prompt, cached or 0, written, 0 if excess == reasoning else excess
            )
            prompt, unplaced = prompt + apart, max(unplaced - apart, 0)
        unexplained = max(total - prompt - (output or 0), 0) if total and prompt else 0
        # Some providers leave it out of `completion_tokens`.
        is_apart = False
        if reasoning and (reasoning == unexplained or reasoning > (output or 0)):
            is_apart = True
            output, unexplained = (output or 0) + reasoning, max(unexplained - reasoning, 0)
        says_no_output = output == 0
        prompt, output = prompt or None, output or None
        itemized = min(itemized, unplaced)
        return cls(
            prompt,
            output,
            reasoning,
            cached,
            unexplained,
            is_apart,
            unplaced,
            itemized,
            says_no_output,
        )

    def whole(self, max_tokens: int) -> tuple[int, int]:
        """The tokens of the prompt and of the output, which add up to the total.

        What only the total holds counts as reasoning, as far as the limit had room for that.
        """
        prompt, output = self.prompt or 0, self.output or 0
        thoughts = min(self.unexplained, max(max_tokens - output, 0))
        return prompt + self.unexplained - thoughts, output + thoughts


NO_USAGE = Usage()


def _counted_apart(prompt: int, read: int, written: int, excess: int) -> int:
    """The tokens from and for a cache that `prompt_tokens` is known to leave out.

    `excess` is what only the total holds.
    """
    if excess and excess in (read, written, read + written):
        return excess
    if read > prompt:
        return read + written
    # Some gateways count only what was read as part of the prompt.
    return written if read + written > prompt else 0


def prompt_in_timings(timings: object) -> int | None:
    """llama.cpp counts the prompt in two parts: what its cache held, and the rest."""
    if not isinstance(timings, dict):
        return None
    cached, rest = count(timings.get("cache_n")), count(timings.get("prompt_n"))
    return None if cached is None or rest is None else cached + rest


def count(value: object) -> int | None:
    return value if type(value) is int and 0 <= value < _MOST_BELIEVED_TOKENS else None
