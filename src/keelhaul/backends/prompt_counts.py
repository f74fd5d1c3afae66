"""Compare a server's count of prompt tokens with the prompt itself."""

import re
from itertools import chain, islice

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import step_messages
from keelhaul.backends.stream import Stream
from keelhaul.routing.interface import Completion

CUT = (
    "the server cut the prompt, since it counted fewer tokens than that has words. "
    "If it only counts low, put low_prompt_counts in the model's `vouched_for`"
)

# Chinese and Japanese have no spaces, so four of their characters stand for a word.
_UNSPACED = r"\u3040-\u30ff\u3400-\u9fff"
_WORD = re.compile(rf'[{_UNSPACED}]{{1,4}}|[^\s{_UNSPACED}",:;=|()\[\]{{}}<>]+')
# Hardly any token spans two words.
_MOST_WORDS_PER_TOKEN = 1.2
# No chat model is run with less, so a shorter prompt was not cut, whatever its count.
_LEAST_CONTEXT = 256
# Usual text has fewer, and then its words need not be counted.
_MANY_CHARS_PER_TOKEN = 5


def shows_cut(stream: Stream, completion: Completion) -> bool:
    """Whether a server of an unknown kind has dropped part of the prompt."""
    if completion.prompt_tokens is None or "low_prompt_counts" in stream.model.vouched_for:
        return False
    usage = stream.final_usage
    read = completion.prompt_tokens + usage.unexplained + usage.unplaced
    # This count may come from llama.cpp's timings, and not from the usage.
    if completion.cached_tokens is not None and completion.cached_tokens > read:
        read += completion.cached_tokens
    return is_too_low(stream, read)


def is_too_low(stream: Stream, read: int) -> bool:
    """Whether the whole prompt must have had more tokens."""
    if stream.prompt.inputs.prompt_chars() <= _MANY_CHARS_PER_TOKEN * read:
        return False
    # Templates may leave out an assistant's reasoning or text, so that is not counted.
    texts = [turn.text for turn in step_messages(stream.prompt, USUAL) if turn.role != "assistant"]
    words = chain.from_iterable(map(_WORD.finditer, texts))
    least = 0 if "low_prompt_counts" in stream.model.vouched_for else _LEAST_CONTEXT
    most_words = int(_MOST_WORDS_PER_TOKEN * max(read, least))
    return next(islice(words, most_words, None), None) is not None
