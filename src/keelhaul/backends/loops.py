"""Recognise text that ends by repeating one passage exactly.

Near repetition is left alone: lists, tables and code are full of it.
"""

LEAST_REPEATS = 3
# A stream is stopped only once this much of it repeats, since a false alarm costs a retry.
RUNAWAY_CHARS = 1000
# Less repetition is enough for text that also ran into a token limit.
AT_LIMIT_CHARS = 200
# Text too short for that is a loop if half of it is one passage, this many times over.
SHORT_TEXT_REPEATS = 24


def ends_in_loop(text: str, least_chars: int) -> bool:
    return _period(text, least_chars) is not None


def looped_to_limit(text: str) -> bool:
    """For text that the model did not end by itself."""
    if ends_in_loop(text, AT_LIMIT_CHARS):
        return True
    half = len(text) // 2
    period = _period(text, half) if SHORT_TEXT_REPEATS <= half < AT_LIMIT_CHARS else None
    return period is not None and half >= SHORT_TEXT_REPEATS * period


def _period(text: str, least_chars: int) -> int | None:
    """The length of the passage, if repeats of it make up the last `least_chars` or more."""
    size, probe = len(text), least_chars // 2
    while size >= least_chars and probe <= size:
        # The distance back to where the text's end last occurred is the only candidate.
        found = text.rfind(text[-probe:], 0, size - 1)
        period = size - probe - found
        span = max(LEAST_REPEATS * period, least_chars)
        if found < 0 or span > size:
            return None
        if text[size - span : size - period] == text[size - span + period :]:
            return period
        # The end also recurs inside the passage, so look for a longer end.
        probe *= 4
    return None
