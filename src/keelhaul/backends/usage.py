"""A server's counts of tokens, in whichever of the usual ways it gives them."""

from typing import NamedTuple

_MOST_BELIEVED_TOKENS = 1 << 31


class Usage(NamedTuple):
    """Each is None if the server gave no such count."""

    prompt: int | None = None
    # With the reasoning.
    output: int | None = None
    reasoning: int | None = None
    cached: int | None = None
    # What only the total holds. That may be reasoning, or a cached prompt.
    unexplained: int = 0
    # Whether `completion_tokens` left the reasoning out.
    has_reasoning_apart: bool = False

    @classmethod
    def of(cls, usage: object) -> "Usage":
        if not isinstance(usage, dict):
            return cls()
        prompt, output = count(usage.get("prompt_tokens")), count(usage.get("completion_tokens"))
        total = count(usage.get("total_tokens"))
        unexplained = max(total - prompt - (output or 0), 0) if total and prompt else 0
        # SGLang gives this count beside the others, and not among their details.
        details = usage.get("completion_tokens_details")
        reasoning = count((details if isinstance(details, dict) else usage).get("reasoning_tokens"))
        # Some providers leave it out of `completion_tokens`.
        is_apart = False
        if reasoning and (reasoning == unexplained or reasoning > (output or 0)):
            is_apart = True
            output, unexplained = (output or 0) + reasoning, max(unexplained - reasoning, 0)
        details = usage.get("prompt_tokens_details")
        cached = details.get("cached_tokens") if isinstance(details, dict) else None
        if cached is None:
            cached = usage.get("prompt_cache_hit_tokens")
        return cls(prompt or None, output or None, reasoning, count(cached), unexplained, is_apart)


def count(value: object) -> int | None:
    return value if type(value) is int and 0 <= value < _MOST_BELIEVED_TOKENS else None
