"""The most that a server can bill for a request, and what it did bill."""

import functools
import sys
import unicodedata

import msgspec
import numpy as np

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.prompt import Prompt, chat_body, step_messages
from keelhaul.backends.prompt_counts import is_too_low
from keelhaul.backends.stream import Outcome, Stream
from keelhaul.backends.usage import NO_USAGE, Usage
from keelhaul.config.schema import Model
from keelhaul.jobs.inputs import Inputs
from keelhaul.jobs.messages import ImagePart, Message
from keelhaul.jobs.prompt_size import estimate_tokens
from keelhaul.money.purse import Tokens
from keelhaul.routing.interface import Completion, Fault

NOTHING = Tokens(0, 0)
# What a chat template may add: to any prompt, and to explain tools or a format.
_TEMPLATE_TOKENS, _TOOLS_TOKENS = 128, 1024
# Most models count an image as under 5,000 tokens, but some cheap ones count ten times that.
_IMAGE_TOKENS = 50_000
# With these a server turns a request away, as with any 4xx. After another 5xx it may have run it.
_TURNED_AWAY = (503, 529)
_TIMED_OUT = 408
# An error in a stream is one of these only if no text came before it.
_REFUSALS = (Fault.OVERLOADED, Fault.DENIED, Fault.REJECTED)
_MOST_BELIEVED_TOKENS = 10**8
_ASCII = bytes(range(128))
# No character from here on has another spelling.
_END_OF_DECOMPOSED = 0x30000


def most_prompt_tokens(inputs: Inputs, model: Model) -> int:
    """No token is shorter than a byte, and a message's JSON is longer than its template."""
    prompt, step = Prompt("", inputs, 1), inputs.step
    tokens = len(body := chat_body(prompt, model, USUAL))
    if not body.isascii():
        # Some tokenizers first spell out ligatures and the like.
        others = body.translate(None, _ASCII).decode().encode("utf-32-le")
        growth = np.frombuffer(_growth_by_character(), np.uint8)
        tokens += int(growth.take(np.frombuffer(others, "<u4")).sum())
    if step.tools or step.response_format:
        # Servers write schemas out again, with spaces and indents.
        tokens += _TOOLS_TOKENS + len(msgspec.json.encode([step.tools, step.response_format]))
    for turn in step_messages(prompt, USUAL) if inputs.request.sends_images(step) else ():
        if isinstance(turn, Message) and isinstance(turn.content, tuple):
            images = [part.image_url.url for part in turn.content if isinstance(part, ImagePart)]
            tokens += sum(_IMAGE_TOKENS - len(url) for url in images)
    # An adapter's request then has the same bound as its base's.
    return tokens - len(msgspec.json.encode(model.asked_for)) + _TEMPLATE_TOKENS


@functools.cache
def _growth_by_character() -> bytes:
    """The bytes that NFKC adds to each. Normalising a whole text can take quadratic time."""
    growth = bytearray(sys.maxunicode + 1)
    for char in filter(unicodedata.decomposition, map(chr, range(_END_OF_DECOMPOSED))):
        spelled_out = unicodedata.normalize("NFKC", char)
        growth[ord(char)] = max(len(spelled_out.encode()) - len(char.encode()), 0)
    return bytes(growth)


def billed(stream: Stream, outcome: Outcome) -> Tokens | None:
    """None if that is not known."""
    if _stands_for_cut(stream, outcome):
        return None
    if _was_turned_away(stream, outcome):
        return NOTHING
    usage = stream.final_usage
    is_empty = usage.says_no_output and not (stream.has_output or stream.is_cut_unseen)
    if usage.prompt is None or (usage.output is None and not is_empty):
        return None
    prompt, output = _counts(stream, usage)
    tokens = Tokens(prompt or most_prompt_tokens(stream.prompt.inputs, stream.model), output)
    return tokens if sum(tokens) < _MOST_BELIEVED_TOKENS else None


def used(stream: Stream, outcome: Outcome | None) -> Tokens | None:
    """What counts toward a quota. None if nothing shows that, or a completion must tell.

    An output of 0 is not known. A request that is closed before its end has no outcome.
    """
    usage = stream.final_usage
    if usage.prompt is not None or usage.output is not None:
        prompt, output = _counts(stream, usage)
    elif isinstance(outcome, Completion):
        return None  # It has counts of its own.
    elif stream.is_cut_unseen or (outcome is not None and _stands_for_cut(stream, outcome)):
        prompt, output = None, stream.prompt.max_tokens
    else:
        return None
    return Tokens(prompt or estimate_tokens(stream.prompt.inputs.prompt_chars()), output)


def may_have_run(stream: Stream, outcome: Outcome | None) -> bool:
    """A model may reason unseen, so it may have run though no text came."""
    if outcome is None:
        return stream.connection is not None
    return not _was_turned_away(stream, outcome)


def _stands_for_cut(stream: Stream, outcome: Outcome) -> bool:
    return isinstance(outcome, AttemptError) and outcome.stands_for_cut(stream.prompt.max_tokens)


def _was_turned_away(stream: Stream, outcome: Outcome) -> bool:
    if isinstance(outcome, AttemptError) and outcome.fault is Fault.UNREACHABLE:
        return True
    status = stream.status
    has_begun = stream.attempt.first_heard_at is not None or stream.final_usage is not NO_USAGE
    if isinstance(outcome, AttemptError) and outcome.fault in _REFUSALS and not has_begun:
        status = status or outcome.status or 0
    return (300 <= status < 500 and status != _TIMED_OUT) or status in _TURNED_AWAY


def _counts(stream: Stream, usage: Usage) -> tuple[int | None, int]:
    """The prompt's is None if the server gave none, or only a placeholder."""
    prompt, output = usage.whole(stream.prompt.max_tokens)
    # A count in doubt is read as the larger, since the smaller could let a budget be passed.
    prompt += usage.unplaced - usage.itemized
    if usage.itemized and is_too_low(stream, prompt):
        prompt += usage.itemized
    return prompt if prompt and not is_too_low(stream, prompt) else None, output
