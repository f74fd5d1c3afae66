"""Find out whether llama.cpp read the whole prompt.

With context shift, its older releases cut a prompt that does not fit, and report the count of what
is left. A reply does not tell the release, since a packager may number its builds anew.
"""

import re
from typing import TypeVar

import msgspec

from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError, status_error
from keelhaul.backends.pool import ConnectionPool, own_route, route
from keelhaul.backends.prompt import chat_body
from keelhaul.backends.stream import Stream
from keelhaul.routing.interface import Completion, Fault

_FINGERPRINT = re.compile(r"b\d+-\w+")
# A cut leaves at least half of the context, and no chat model is run with under 256 tokens.
_LEAST_CUT_TOKENS = 128
# A cut takes out whole blocks of half the context, while two sound counts differ by a few.
_SLACK_TOKENS = 16
# The router decides when to give up.
_TIMEOUT_S = 600.0
_PASSING_STATUSES = (408, 429, 500, *range(502, 600))


class _Rendered(msgspec.Struct):
    prompt: str


class _Tokenized(msgspec.Struct):
    tokens: list[int]


_Reply = TypeVar("_Reply", _Rendered, _Tokenized)


def may_be_cut(stream: Stream, completion: Completion) -> bool:
    fingerprint = stream.fingerprint
    return (
        isinstance(fingerprint, str)
        and _FINGERPRINT.fullmatch(fingerprint) is not None
        and (completion.prompt_tokens or 0) >= _LEAST_CUT_TOKENS
    )


async def require_whole_prompt(
    pool: ConnectionPool, stream: Stream, completion: Completion
) -> None:
    """Raises AttemptError if the server counts more tokens in the prompt than it has read."""
    request = chat_body(stream.prompt, stream.model, stream.dialect)
    rendered = await _ask(pool, stream, "/apply-template", request, _Rendered)
    if rendered is None:
        return
    name = stream.model.model or stream.model.name
    request = msgspec.json.encode({"model": name, "content": rendered.prompt})
    tokenized = await _ask(pool, stream, "/tokenize", request, _Tokenized)
    if tokenized is None:
        return
    sent, read = len(tokenized.tokens), completion.prompt_tokens or 0
    if sent > read + _SLACK_TOKENS:
        raise AttemptError(Fault.CONTEXT, f"llama.cpp read {read} of the prompt's {sent} tokens")


async def _ask(
    pool: ConnectionPool, stream: Stream, path: str, request: bytes, shape: type[_Reply]
) -> _Reply | None:
    """None if the server has no such endpoint, as behind a proxy that passes on only `/v1`."""
    server, key = stream.attempt.server, stream.model.api_key
    target = own_route("POST", server, path, key)
    try:
        status, body = await fetch(pool, target, request, _TIMEOUT_S)
        if _is_proxys_503(status, body):
            # HAProxy says this of a path that it has no rule for, and of a server that is down.
            listed, _ = await fetch(pool, route("GET", server, "/models", key), None, _TIMEOUT_S)
            if listed not in _PASSING_STATUSES:
                status, body = await fetch(pool, target, request, _TIMEOUT_S)
                if _is_proxys_503(status, body):
                    return None
    except FetchError as error:
        raise AttemptError(Fault.BROKEN, "llama.cpp did not count the prompt", str(error)) from None
    if status in _PASSING_STATUSES:
        raise status_error(status, body)
    try:
        return msgspec.json.decode(body, type=shape) if status == 200 else None
    except (msgspec.DecodeError, ValueError, RecursionError):
        return None


def _is_proxys_503(status: int, body: bytes) -> bool:
    """llama.cpp's own errors are JSON."""
    return status == 503 and body.lstrip().startswith(b"<")
