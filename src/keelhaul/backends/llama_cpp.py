"""Find out whether llama.cpp had the whole prompt in view until the end of its answer.

With context shift it drops the prompt's start when the context is full. Its older releases also cut
a prompt that does not fit, and report the count of what is left. A reply does not tell the release,
since a packager may number its builds anew.
"""

import contextlib
import re
from typing import TypeVar
from urllib.parse import urlencode, urlsplit

import msgspec

from keelhaul.backends.exchange import FetchError, fetch
from keelhaul.backends.faults import AttemptError
from keelhaul.backends.pool import ConnectionPool, own_route
from keelhaul.backends.prompt import chat_body
from keelhaul.backends.stream import Stream
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Completion, Fault

_FINGERPRINT = re.compile(r"b\d+-\w+")
# This stands for an image. As text it may have more tokens than a small image does.
_MEDIA_MARKER = re.compile(r"<__(media|image)(_[A-Za-z0-9]{1,64})?__>")
# A cut leaves at least half of the context, and no chat model is run with under 256 tokens.
_LEAST_CUT_TOKENS = 128
# A cut takes out whole blocks of half the context, while two sound counts differ by a few.
_SLACK_TOKENS = 16
_PASSING_STATUSES = (408, 429, 500, *range(502, 600))
_DEFAULT_CONTEXT_TOKENS = Model("").context_tokens


class _Rendered(msgspec.Struct):
    prompt: str


class _Tokenized(msgspec.Struct):
    tokens: list[int]


class _Slot(msgspec.Struct):
    n_ctx: int


class _Props(msgspec.Struct):
    default_generation_settings: _Slot


_Reply = TypeVar("_Reply", _Rendered, _Tokenized, _Props)


def is_llama_cpp(fingerprint: object) -> bool:
    return isinstance(fingerprint, str) and _FINGERPRINT.fullmatch(fingerprint) is not None


def may_be_cut(stream: Stream, completion: Completion) -> bool:
    tokens = (completion.prompt_tokens or 0) + completion.output_tokens
    return is_llama_cpp(stream.fingerprint) and tokens >= _LEAST_CUT_TOKENS


async def require_whole_prompt(
    pool: ConnectionPool, stream: Stream, completion: Completion
) -> None:
    """Raises AttemptError if some of the prompt was dropped, or if that cannot be ruled out."""
    api, read = OwnApi(pool, stream.attempt.server, stream.model), completion.prompt_tokens or 0
    if read >= _LEAST_CUT_TOKENS:
        # A completion counts its stem as output.
        prompt = msgspec.structs.replace(stream.prompt, join=None)
        sent = await api.count(chat_body(prompt, stream.model, stream.dialect))
        if sent > read + _SLACK_TOKENS:
            message = f"llama.cpp read {read} of the prompt's {sent} tokens"
            raise AttemptError(Fault.CONTEXT, message)
    if read + completion.output_tokens > (context := await api.context_tokens()):
        message = f"the output passed llama.cpp's context of {context} tokens"
        room = max(context - read, 1)
        raise AttemptError(Fault.CONTEXT, message, prompt_tokens=read or None, cut_tokens=room)


class OwnApi:
    """Each method raises AttemptError if the server does not tell."""

    # By default it is the router that decides when to give up.
    def __init__(self, pool: ConnectionPool, url: str, model: Model, timeout_s: float = 600.0):
        self._pool, self._model, self._timeout_s = pool, model, timeout_s
        self._url = model.address(url)
        self._name = model.model or model.name

    async def count(self, chat: bytes) -> int:
        """The tokens in a chat request's prompt, without those of its images."""
        rendered = await self._ask(self._url, "/apply-template", chat, _Rendered)
        text = _MEDIA_MARKER.sub("", rendered.prompt)
        request = msgspec.json.encode({"model": self._name, "content": text})
        return len((await self._ask(self._url, "/tokenize", request, _Tokenized)).tokens)

    async def context_tokens(self) -> int:
        """Those of one slot. An operator who has set `context_tokens` can answer for the server."""
        try:
            return await self._slot_tokens(self._url) or await self._routed_slot_tokens()
        except AttemptError as error:
            if (
                error.fault is Fault.DENIED
                and self._model.context_tokens != _DEFAULT_CONTEXT_TOKENS
            ):
                return self._model.context_tokens
            raise

    async def _routed_slot_tokens(self) -> int:
        """A server of several models says 0 unless one is named."""
        parts = urlsplit(self._url)
        query = "&".join(filter(None, [parts.query, urlencode({"model": self._name})]))
        if not (tokens := await self._slot_tokens(parts._replace(query=query).geturl())):
            raise _not_offered("/props")
        return tokens

    async def _slot_tokens(self, url: str) -> int:
        return (await self._ask(url, "/props", None, _Props)).default_generation_settings.n_ctx

    async def _ask(self, url: str, path: str, request: bytes | None, shape: type[_Reply]) -> _Reply:
        target = own_route("GET" if request is None else "POST", url, path, self._model.api_key)
        try:
            status, body = await fetch(self._pool, target, request, self._timeout_s)
        except FetchError as error:
            raise AttemptError(
                Fault.BROKEN, f"llama.cpp did not answer {path}", str(error)
            ) from None
        if status in _PASSING_STATUSES:
            raise AttemptError(Fault.BROKEN, f"llama.cpp's {path} gave HTTP {status}")
        if status == 200:
            with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
                return msgspec.json.decode(body, type=shape)
        raise _not_offered(path)


def _not_offered(path: str) -> AttemptError:
    message = f"a cut prompt would go unseen, so the proxy must pass {path} on to llama.cpp"
    return AttemptError(Fault.DENIED, message)
