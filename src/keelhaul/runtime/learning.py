"""Keeps what a router has learned on disk, and tells the other routers what labels taught it."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from keelhaul.executor.executor import Executor
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import Teach
from keelhaul.routing.model_ids import IdTable

_log = logging.getLogger(__name__)
_SAVED_S = 30.0
_TAUGHT_S = 3.0


async def share_labels(executor: Executor, ask: Callable[[Teach], Awaitable[object]]) -> None:
    """`ask` reaches the dealer."""
    while True:
        await asyncio.sleep(_TAUGHT_S)
        if learned := executor.router.share_labels():
            with suppress(Problem, TimeoutError):
                async with asyncio.timeout(_TAUGHT_S):
                    await ask(Teach(learned))


class _Saved(msgspec.Struct):
    # Only 0.5.0 kept these here.
    model_ids: IdTable = IdTable()
    # Up to 0.4.0 the file held the router's state alone.
    router: bytes | None = None


class Learning:
    def __init__(
        self,
        executor: Executor,
        write: Callable[[bytes], Awaitable[bool]],
        has_slow_disks: Callable[[], bool],
    ) -> None:
        self._executor = executor
        self._write = write
        self._has_slow_disks = has_slow_disks
        self._router = b""

    def restore(self, data: bytes | None) -> None:
        if not data:
            return
        try:
            saved = msgspec.msgpack.decode(data, type=_Saved)
        except ValueError:
            saved = _Saved()
        self._executor.model_ids.inherit(saved.model_ids)
        self._router = data if saved.router is None else saved.router
        if self._router and not self._executor.restore(self._router):
            _log.info("the router's saved learning cannot be read, so it will learn afresh")

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_SAVED_S)
            await self.save_all()

    async def save_all(self) -> None:
        """It can be learned again, so it does not add to a slow disk's work."""
        if not self._has_slow_disks():
            self._router = self._executor.save() or self._router
            await self._write(msgspec.msgpack.encode(_Saved(router=self._router)))
