"""Find out whether Ollama kept the whole prompt in view while it answered.

When a prompt does not fit, or the answer fills the context, Ollama drops the prompt's start and
says nothing. Its OpenAI endpoint has no way to forbid that.
"""

import msgspec

from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.pool import ConnectionPool, own_route, route
from keelhaul.backends.prompt import counting_body
from keelhaul.backends.stream import Stream
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Completion, Fault

_LISTING_TIMEOUT_S = 1.0
# Counting may take as long as reading the prompt did. The router decides when to give up.
_COUNTING_TIMEOUT_S = 600.0
# Where the filler meets the prompt, a few tokens may merge.
_JOINT_TOKENS = 4
# Some releases list their setting, though they run a model with less if it was trained with less.
# No chat model has less than this.
_LEAST_CONTEXT = 512
_NO_ANSWER = (FetchError, msgspec.DecodeError, ValueError, RecursionError)
_ADVICE = "raise OLLAMA_CONTEXT_LENGTH, and set context_tokens to the same"


class _Loaded(msgspec.Struct):
    name: str
    context_length: int = 0


class _Listing(msgspec.Struct):
    models: list[_Loaded]


class _Usage(msgspec.Struct):
    prompt_tokens: int


class _Counted(msgspec.Struct):
    usage: _Usage


async def loaded_context(pool: ConnectionPool, server: str, model: Model) -> int | None:
    """The context that the model is running with.

    Old versions and some proxies do not report it.
    """
    target = own_route("GET", model.address(server), "/api/ps", model.api_key)
    try:
        _, body = await fetch(pool, target, None, _LISTING_TIMEOUT_S)
        listing = msgspec.json.decode(body, type=_Listing)
    except _NO_ANSWER:
        return None
    name = model.model or model.name
    sizes = {loaded.name: loaded.context_length for loaded in listing.models}
    return sizes.get(name) or sizes.get(f"{name}:latest") or None


async def require_whole_prompt(
    pool: ConnectionPool, stream: Stream, completion: Completion
) -> None:
    """Raises AttemptError if the prompt was cut, or if that cannot be ruled out."""
    read, written = completion.prompt_tokens, completion.output_tokens
    if read is None:
        raise AttemptError(Fault.BROKEN, "Ollama sent no usage, so a cut prompt would go unseen")
    context = await loaded_context(pool, stream.attempt.server, stream.model)
    if context is not None and read + written > context:
        whole = False
    elif context is not None and _is_tiny(stream, read + written, min(context, _LEAST_CONTEXT)):
        whole = True
    else:
        whole = await _had_room(pool, stream, read, written)
    if not whole:
        size = f" of {context} tokens or fewer" if context else ""
        raise AttemptError(Fault.CONTEXT, f"Ollama cut the prompt to its context{size}; {_ADVICE}")


def _is_tiny(stream: Stream, tokens: int, context: int) -> bool:
    """Whether nothing can have been dropped. No token is shorter than a byte."""
    sent = counting_body(stream.prompt, stream.model, stream.dialect, 0)
    return len(sent) + tokens < context


async def _had_room(pool: ConnectionPool, stream: Stream, read: int, written: int) -> bool:
    """Have the prompt counted again with filler for the answer. A count that is cut cannot grow."""
    if stream.prompt.step.response_format is not None:
        # For a format, Ollama runs a thinking model again with its thoughts added to the prompt,
        # and reports the count of that run.
        if read < (alone := await _count(pool, stream, 0)):
            return False
        read, written = alone, written + read - alone
    return await _count(pool, stream, written + _JOINT_TOKENS) >= read + written


async def _count(pool: ConnectionPool, stream: Stream, filler_tokens: int) -> int:
    if stream.model.cost is not None:
        cause = "Ollama may have cut the prompt, and no money is spent on finding out"
        raise AttemptError(Fault.UNUSABLE, cause)
    server = stream.model.address(stream.attempt.server)
    target = route("POST", server, "/chat/completions", stream.model.api_key)
    request = counting_body(stream.prompt, stream.model, stream.dialect, filler_tokens)
    try:
        status, body = await fetch(pool, target, request, _COUNTING_TIMEOUT_S)
        if status != 200:
            raise status_error(status, body)
        return msgspec.json.decode(body, type=_Counted).usage.prompt_tokens
    except _NO_ANSWER as error:
        raise AttemptError(Fault.BROKEN, "Ollama did not count the prompt", str(error)) from None
