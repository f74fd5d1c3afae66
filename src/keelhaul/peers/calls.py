"""Requests and replies between workers. A reply returns on the connection that its call took."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any

import msgspec

from keelhaul.jobs.problem import Lag, Problem
from keelhaul.peers.link import Link

_encode = msgspec.msgpack.Encoder().encode
# By the number of the call.
_Serving = dict[int, asyncio.Future[Any]]


class Call(msgspec.Struct, array_like=True, gc=False, tag=20):
    number: int
    request: msgspec.Raw


class Reply(msgspec.Struct, array_like=True, gc=False, tag=21):
    number: int
    result: msgspec.Raw


class Refused(msgspec.Struct, array_like=True, gc=False, tag=22):
    number: int
    status: int
    code: str
    detail: str
    retry_after_s: float
    offers_wanted: float
    members: dict[str, str]
    lag: Lag | None


class Abandon(msgspec.Struct, array_like=True, gc=False, tag=23):
    number: int


CallMessage = Call | Reply | Refused | Abandon


class Interrupted(Exception):
    """The call was sent and got no reply, so it may or may not have been carried out."""


class Calls:
    def __init__(self, serve: Callable[[msgspec.Raw], Awaitable[Any]]) -> None:
        """`serve` answers a peer's request, or raises `Problem`."""
        self._serve = serve
        self._numbers = itertools.count()
        self._waiting: dict[Link, dict[int, asyncio.Future[msgspec.Raw]]] = {}
        self._serving: dict[Link, _Serving] = {}

    def call(self, link: Link, request: msgspec.Struct) -> asyncio.Future[msgspec.Raw]:
        """The encoded result. Ending the future early tells the peer to stop working on it."""
        number = next(self._numbers)
        reply: asyncio.Future[msgspec.Raw] = asyncio.get_running_loop().create_future()
        waiting = self._waiting.setdefault(link, {})
        waiting[number] = reply

        def abandon(_: object) -> None:
            if waiting.pop(number, None) is not None:
                link.write(_encode(Abandon(number)))

        reply.add_done_callback(abandon)
        link.write(_encode(Call(number, msgspec.Raw(_encode(request)))))
        return reply

    def has_open_calls(self, link: Link) -> bool:
        return bool(self._waiting.get(link) or self._serving.get(link))

    def received(self, link: Link, message: CallMessage) -> None:
        if isinstance(message, Call):
            serving = self._serving.setdefault(link, {})
            number, served = message.number, self._serve(message.request)
            if isinstance(served, asyncio.Future):
                # It needs no task, and many such end together.
                served.add_done_callback(partial(_answer_soon, link, number, serving))
                serving[number] = served
            else:
                serving[number] = task = asyncio.create_task(_answer(link, number, serving, served))
                if isinstance(served, Coroutine):
                    # The task may be cancelled before it starts.
                    task.add_done_callback(lambda _: served.close())
        elif isinstance(message, Abandon):
            if (work := self._serving.get(link, {}).pop(message.number, None)) is not None:
                work.cancel()
        elif (reply := self._waiting[link].pop(message.number, None)) and not reply.done():
            if isinstance(message, Reply):
                reply.set_result(message.result)
            else:
                reply.set_exception(Problem(*msgspec.structs.astuple(message)[1:]))

    def disconnected(self, link: Link) -> None:
        for task in self._serving.pop(link, {}).values():
            task.cancel()
        for reply in self._waiting.pop(link, {}).values():
            if not reply.done():
                reply.set_exception(Interrupted())


async def _answer(link: Link, number: int, serving: _Serving, served: Awaitable[Any]) -> None:
    try:
        link.write(_reply(number, await served))
    except Problem as problem:
        link.write_soon(_refusal(number, problem))
    finally:
        serving.pop(number, None)


def _answer_soon(link: Link, number: int, serving: _Serving, served: asyncio.Future[Any]) -> None:
    serving.pop(number, None)
    if served.cancelled():
        return
    if isinstance(problem := served.exception(), Problem):
        link.write_soon(_refusal(number, problem))
    else:
        link.write_soon(_reply(number, served.result()))


def _reply(number: int, result: object) -> bytes:
    return _encode(Reply(number, msgspec.Raw(_encode(result))))


def _refusal(number: int, p: Problem) -> bytes:
    hints = p.retry_after_s, p.offers_wanted, p.members, p.lag
    return _encode(Refused(number, p.status, p.code, p.detail, *hints))
