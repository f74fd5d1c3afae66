"""Requests and replies between workers. A reply returns on the connection that its call took."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec

from keelhaul.jobs.problem import Lag, Problem
from keelhaul.peers.link import Link

_encode = msgspec.msgpack.Encoder().encode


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
        self._serving: dict[Link, dict[int, asyncio.Task[None]]] = {}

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

    def received(self, link: Link, message: CallMessage) -> None:
        if isinstance(message, Call):
            serving = self._serving.setdefault(link, {})
            serving[message.number] = asyncio.create_task(self._answer(link, message, serving))
        elif isinstance(message, Abandon):
            if (task := self._serving.get(link, {}).pop(message.number, None)) is not None:
                task.cancel()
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

    async def _answer(self, link: Link, call: Call, serving: dict[int, asyncio.Task[None]]) -> None:
        answer: Reply | Refused
        try:
            answer = Reply(call.number, msgspec.Raw(_encode(await self._serve(call.request))))
        except Problem as p:
            answer = Refused(
                call.number,
                p.status,
                p.code,
                p.detail,
                p.retry_after_s,
                p.offers_wanted,
                p.members,
                p.lag,
            )
        finally:
            serving.pop(call.number, None)
        link.write(_encode(answer))
