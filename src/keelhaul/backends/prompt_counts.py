"""Find out from its count alone that a server of an unknown kind has dropped part of a prompt."""

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import Prompt, step_messages
from keelhaul.backends.stream import Stream
from keelhaul.backends.usage import Usage
from keelhaul.routing.interface import Completion

# Hardly any token spans two words.
_MOST_WORDS_PER_TOKEN = 1.2
# No context is this small, so a lower count may be a gateway's placeholder.
_LEAST_CUT_TOKENS = 128
# Usual text has fewer, and then its words need not be counted.
_MANY_CHARS_PER_TOKEN = 5


def shows_cut(stream: Stream, completion: Completion) -> bool:
    if completion.prompt_tokens is None or "low_prompt_counts" in stream.model.vouched_for:
        return False
    # Some gateways leave a cached prompt out of its count.
    cached = max(Usage.of(stream.final_usage).unexplained, completion.cached_tokens or 0)
    read = completion.prompt_tokens + cached
    return (
        read >= _LEAST_CUT_TOKENS
        and stream.prompt.inputs.prompt_chars() > _MANY_CHARS_PER_TOKEN * read
        and _has_more_words(stream.prompt, int(_MOST_WORDS_PER_TOKEN * read))
    )


def _has_more_words(prompt: Prompt, most: int) -> bool:
    """Templates may leave out an assistant's reasoning or text, so that is not counted."""
    for turn in step_messages(prompt, USUAL):
        if turn.role != "assistant":
            most -= len(turn.text.split(maxsplit=most))
        if most < 0:
            return True
    return False
