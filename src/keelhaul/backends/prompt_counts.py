"""Find out from its count alone that a server of an unknown kind has dropped part of a prompt."""

import re
from itertools import chain, islice

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.prompt import step_messages
from keelhaul.backends.stream import Stream
from keelhaul.backends.usage import Usage, count
from keelhaul.routing.interface import Completion

# Chinese and Japanese have no spaces, so four of their characters stand for a word.
_UNSPACED = r"\u3040-\u30ff\u3400-\u9fff"
_WORD = re.compile(rf'[{_UNSPACED}]{{1,4}}|[^\s{_UNSPACED}",:;=|()\[\]{{}}<>]+')
_ANTHROPICS_COUNTS = ("cache_creation_input_tokens", "cache_read_input_tokens")
# Hardly any token spans two words.
_MOST_WORDS_PER_TOKEN = 1.2
# No context is this small, so a lower count may be a gateway's placeholder.
_LEAST_SURE_COUNT = 128
# The lowest default that Ollama has had.
_LEAST_USUAL_CONTEXT = 2048
_KEPT_ROLES = ("system", "developer")
# Usual text has fewer, and then its words need not be counted.
_MANY_CHARS_PER_TOKEN = 5


def shows_cut(stream: Stream, completion: Completion) -> bool:
    if completion.prompt_tokens is None or "low_prompt_counts" in stream.model.vouched_for:
        return False
    # Most servers count a cached prompt in `prompt_tokens`, but some gateways count it apart.
    read = completion.prompt_tokens + Usage.of(stream.final_usage).unexplained
    if completion.cached_tokens is not None and completion.cached_tokens > read:
        read += completion.cached_tokens
    if isinstance(stream.final_usage, dict):
        read += sum(count(stream.final_usage.get(name)) or 0 for name in _ANTHROPICS_COUNTS)
    if stream.prompt.inputs.prompt_chars() <= _MANY_CHARS_PER_TOKEN * max(read, _LEAST_SURE_COUNT):
        return False
    # Templates may leave out an assistant's reasoning or text, so that is not counted.
    turns = [turn for turn in step_messages(stream.prompt, USUAL) if turn.role != "assistant"]
    texts = [turn.text for turn in turns]
    if read >= _LEAST_SURE_COUNT:
        return _needs_more(texts, read)
    # Only dropping whole messages leaves so little. Ollama keeps the last one and the system's, so
    # a count that is too low even for those is a placeholder.
    kept = [turn.text for turn in turns if turn.role in _KEPT_ROLES or turn is turns[-1]]
    return not _needs_more(kept, read) and _needs_more(texts, _LEAST_USUAL_CONTEXT)


def _needs_more(texts: list[str], tokens: int) -> bool:
    words = chain.from_iterable(map(_WORD.finditer, texts))
    return next(islice(words, int(_MOST_WORDS_PER_TOKEN * tokens), None), None) is not None
