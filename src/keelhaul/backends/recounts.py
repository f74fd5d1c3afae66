"""Have a server count a prompt's tokens, by asking it for an answer of one token."""

import msgspec

from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.pool import ConnectionPool, route
from keelhaul.backends.prompt import counting_body
from keelhaul.backends.stream import Stream
from keelhaul.backends.usage import Usage
from keelhaul.routing.interface import Fault

# Counting may take as long as reading the prompt did. The router decides when to give up.
_TIMEOUT_S = 600.0
# Where the filler meets the prompt, a few tokens may merge.
_JOINT_TOKENS = 4
_NO_COUNT = "the server did not count the prompt"


class _Counted(msgspec.Struct):
    usage: object = None


async def had_room(pool: ConnectionPool, stream: Stream, read: int, written: int) -> bool:
    """Have the prompt counted again with filler for the answer. A count that is cut cannot grow."""

    async def count_with(filler_tokens: int) -> int:
        body = counting_body(stream.prompt, stream.model, stream.dialect, filler_tokens)
        return await count(pool, stream, body)

    if stream.prompt.step.response_format is not None:
        # For a format, Ollama runs a thinking model again with its thoughts added to the prompt,
        # and reports the count of that run.
        if read < (alone := await count_with(0)):
            return False
        read, written = alone, written + read - alone
    return await count_with(written + _JOINT_TOKENS) >= read + written


async def count(pool: ConnectionPool, stream: Stream, request: bytes) -> int:
    """Asks the stream's server. Raises AttemptError."""
    if stream.model.cost is not None:
        cause = "Ollama may have cut the prompt, and no money is spent on finding out"
        raise AttemptError(Fault.UNUSABLE, cause)
    server = stream.model.address(stream.attempt.server)
    target = route("POST", server, "/chat/completions", stream.model.api_key)
    try:
        status, body = await fetch(pool, target, request, _TIMEOUT_S)
        if status != 200:
            raise status_error(status, body)
        usage = _usage_in(body)
    except (FetchError, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise AttemptError(Fault.BROKEN, _NO_COUNT, str(error)) from None
    if usage.prompt is None:
        raise AttemptError(Fault.BROKEN, _NO_COUNT)
    return usage.prompt + usage.unexplained + usage.unplaced


def _usage_in(body: bytes) -> Usage:
    """A gateway may stream although it was not asked to."""
    events = [line[5:].strip() for line in body.splitlines() if line.startswith(b"data:")]
    parts = [each for each in events if each != b"[DONE]"] or [body]
    usages = [msgspec.json.decode(each, type=_Counted).usage for each in parts]
    return Usage.of(next(filter(None, reversed(usages)), None))
