"""Finding out how a server behaves, by sending it a few small requests with no job's text in them.

Each question has a file of its own. This one asks it once for each server, however many attempts
want the answer, and again when the server may have been restarted. A paid model is never asked.
"""

import asyncio
import contextlib
import math
import secrets
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, NamedTuple, TypeVar, cast

import msgspec

from keelhaul.backends.dialect import USUAL
from keelhaul.backends.exchange import FetchError, UnreachableError, fetch
from keelhaul.backends.faults import AttemptError, status_error, stream_error
from keelhaul.backends.listings import Restarts
from keelhaul.backends.pool import MAX_ROUTES, ConnectionPool, route
from keelhaul.backends.prompt import CONTROL_INPUT
from keelhaul.backends.usage import Usage
from keelhaul.config.schema import Model
from keelhaul.routing.interface import Fault

_T = TypeVar("_T")

# Every probe's first message begins so, for whoever reads a server's log.
OPENING = f"{CONTROL_INPUT} Probe "
# A busy server may keep a request in its queue for long.
TIMEOUT_S = 120.0
# A server can be replaced with no sign of it, so no verdict is kept for longer.
_KEPT_S = 600.0
# A server that often hangs up is asked no more often than this, and few redeploys are so quick.
_MOST_HANG_UP_PAUSE_S = 15.0
# After these the server may well answer later, and would not have run a step either.
_PASSING = Fault.UNREACHABLE, Fault.OVERLOADED


class Reply(NamedTuple):
    text: str = ""
    has_calls: bool = False
    usage: Usage = Usage()
    # Set in place of all that if the server refused the request.
    refusal: AttemptError | None = None


class Asker:
    """Sends one server the requests of a question, one at a time, so that they need one slot."""

    def __init__(self, pool: ConnectionPool, server: str, model: Model, timeout_s: float) -> None:
        self.model = model
        self._pool, self._timeout_s, self._dialect = pool, timeout_s, USUAL
        self._chats = route("POST", model.address(server), "/chat/completions", model.api_key)

    async def chat(
        self, messages: Sequence[dict[str, Any]], *, max_tokens: int = 1, **fields: object
    ) -> Reply:
        """Raises AttemptError if the server is busy or out of reach, or fails twice."""
        has_failed = False
        while True:
            try:
                return await self._send(messages, {self._dialect.limit_name: max_tokens, **fields})
            except AttemptError as error:
                if (amended := self._dialect.amended(error, ())) is not None:
                    self._dialect = amended
                elif error.fault is Fault.REJECTED:
                    return Reply(refusal=error.with_traceback(None))
                elif has_failed or error.fault in _PASSING:
                    raise
                else:
                    has_failed = True

    async def _send(self, messages: Sequence[dict[str, Any]], fields: dict[str, object]) -> Reply:
        """It is streamed as a step is, since a server may count or behave otherwise if not."""
        body = {"model": self.model.asked_for, "messages": messages, "stream": True, **fields}
        if self._dialect.takes_stream_options:
            body["stream_options"] = {"include_usage": True}
        try:
            request = msgspec.json.encode(body)
            status, reply = await fetch(self._pool, self._chats, request, self._timeout_s)
        except FetchError as error:
            fault = Fault.UNREACHABLE if isinstance(error, UnreachableError) else Fault.BROKEN
            raise AttemptError(fault, str(error)) from None
        if status != 200:
            raise status_error(status, reply)
        return reply_in(reply)


@dataclass(frozen=True, slots=True)
class Question(Generic[_T]):
    name: str
    # Its verdict is None if the server's replies do not tell.
    ask: Callable[[Asker], Awaitable[_T | None]]


@dataclass(slots=True)
class _Inquiry:
    verdict: object = None
    # When the verdict came, and the server's count of restarts when it was asked for.
    at: float = -math.inf
    restarts: Restarts = field(default_factory=Restarts)
    has_failed: bool = False
    # It is not asked again for this long, even after a failure or a hang-up. That doubles each time
    # that nothing new comes of it, since a server may merely hang up often.
    pause_s: float = 0.0
    asking: asyncio.Task[AttemptError | None] | None = None


class Probes:
    def __init__(self, pool: ConnectionPool, restarts: Callable[[str], Restarts]) -> None:
        self._pool, self._restarts = pool, restarts
        self._inquiries: dict[tuple[str, str, str | None, str], _Inquiry] = {}

    def known(self, server: str, model: Model, question: Question[_T]) -> _T | None:
        """The last verdict, if any. See `is_due` for whether it still holds."""
        inquiry = self._inquiries.get(_key(server, model, question))
        return None if inquiry is None else cast(_T | None, inquiry.verdict)

    def is_due(self, server: str, model: Model, question: Question[_T]) -> bool:
        """Whether to `ask` before relying on what is `known`."""
        if model.cost is not None:
            return False
        if (inquiry := self._inquiries.get(_key(server, model, question))) is None:
            return True
        age_s, restarts = self._pool.loop.time() - inquiry.at, self._restarts(server)
        if restarts.outages != inquiry.restarts.outages:
            return True
        if inquiry.has_failed:
            return age_s >= inquiry.pause_s
        if restarts.hang_ups != inquiry.restarts.hang_ups:
            return age_s >= min(inquiry.pause_s, _MOST_HANG_UP_PAUSE_S)
        # A verdict that is merely old serves others while it is renewed.
        return age_s >= _KEPT_S and (inquiry.asking is None or inquiry.at == -math.inf)

    def ask(
        self, server: str, model: Model, question: Question[_T]
    ) -> asyncio.Future[AttemptError | None]:
        """Ends with an error if the server is busy or out of reach, and so was not asked.

        Others may wait for the same future, so it must not be cancelled.
        """
        if model.cost is not None:
            raise ValueError("a paid model is never probed")
        inquiry = self._inquiry(server, model, question)
        if inquiry.asking is None:
            inquiry.asking = self._pool.loop.create_task(
                self._ask(server, model, question, inquiry)
            )
        return inquiry.asking

    def note(self, server: str, model: Model, question: Question[_T], verdict: _T) -> None:
        """A step's own reply has given the verdict."""
        inquiry = self._inquiry(server, model, question)
        inquiry.verdict, inquiry.has_failed = verdict, False
        inquiry.at, inquiry.restarts = self._pool.loop.time(), self._restarts(server)

    def forget(self, server: str, model: Model, question: Question[_T]) -> None:
        if (inquiry := self._inquiries.get(_key(server, model, question))) is not None:
            inquiry.verdict, inquiry.at = None, -math.inf

    def close(self) -> None:
        for inquiry in self._inquiries.values():
            if inquiry.asking is not None:
                inquiry.asking.cancel()

    def _inquiry(self, server: str, model: Model, question: Question[_T]) -> _Inquiry:
        if (key := _key(server, model, question)) not in self._inquiries:
            if len(self._inquiries) >= 8 * MAX_ROUTES:
                del self._inquiries[next(iter(self._inquiries))]
            self._inquiries[key] = _Inquiry()
        return self._inquiries[key]

    async def _ask(
        self, server: str, model: Model, question: Question[_T], inquiry: _Inquiry
    ) -> AttemptError | None:
        restarts, verdict, has_failed = self._restarts(server), None, False
        try:
            verdict = await question.ask(Asker(self._pool, server, model, TIMEOUT_S))
        except AttemptError as error:
            if error.fault in _PASSING:
                return error.with_traceback(None)
            has_failed = True
        finally:
            inquiry.asking = None
        is_news = inquiry.at == -math.inf or verdict != inquiry.verdict
        has_hung_up = restarts.hang_ups != inquiry.restarts.hang_ups
        if not is_news and (has_failed or has_hung_up):
            inquiry.pause_s = min(2 * inquiry.pause_s + 1, _KEPT_S)
        else:
            inquiry.pause_s = float(has_failed)
        inquiry.verdict, inquiry.has_failed = verdict, has_failed
        inquiry.at, inquiry.restarts = self._pool.loop.time(), restarts
        return None


def fresh_message(text: str) -> dict[str, Any]:
    """A user's message that no cache can hold yet."""
    return {"role": "user", "content": f"{OPENING}{secrets.token_hex(4)}. {text}"}


def _key(server: str, model: Model, question: Question[_T]) -> tuple[str, str, str | None, str]:
    return model.address(server), model.asked_for, model.api_key, question.name


class _Delta(msgspec.Struct):
    content: str | None = None
    tool_calls: object = None


class _Choice(msgspec.Struct):
    delta: _Delta | None = None


class _Chunk(msgspec.Struct):
    choices: list[_Choice] | None = None
    usage: object = None
    error: object = None


def reply_in(events: bytes) -> Reply:
    chunks = []
    for line in events.splitlines():
        with contextlib.suppress(msgspec.DecodeError, ValueError, RecursionError):
            chunks.append(msgspec.json.decode(line.removeprefix(b"data:"), type=_Chunk))
    if error := next((chunk.error for chunk in chunks if chunk.error), None):
        raise stream_error(error, after_tokens=False)
    deltas = [choice.delta for chunk in chunks for choice in chunk.choices or () if choice.delta]
    return Reply(
        "".join([delta.content or "" for delta in deltas]),
        any(delta.tool_calls for delta in deltas),
        Usage.of(next((chunk.usage for chunk in reversed(chunks) if chunk.usage), None)),
    )
