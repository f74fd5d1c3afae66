"""Keeps what a router has learned and the model ids on disk, and the ids alike in all workers."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

import msgspec

from keelhaul.config.schema import Model
from keelhaul.eventloop.ticks import next_tick
from keelhaul.executor.executor import Executor
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import ExchangeIds
from keelhaul.routing.model_ids import IdNews, ModelIds

_log = logging.getLogger(__name__)
_ROUTER_SAVED_S = 30.0
# A swapped server is told only by the id that it gave before, so a new id is saved at once.
_IDS_SAVED_S = 0.25


class _Answer(msgspec.Struct, array_like=True):
    revision: int
    news: IdNews


class _Saved(msgspec.Struct):
    model_ids: IdNews = IdNews()
    # Up to 0.4.0 the file held the router's state alone.
    router: bytes | None = None


async def exchange_ids(
    ids: ModelIds, ask: Callable[[ExchangeIds, type[_Answer]], Awaitable[_Answer]]
) -> None:
    """Servers move between partitions, so a node's workers pool their ids at its first one."""
    told = heard = 0
    while True:
        revision = ids.revision
        with suppress(Problem):
            answer = await ask(ExchangeIds(ids.news(told), heard), _Answer)
            ids.merge(answer.news)
            told, heard = revision, answer.revision
        await next_tick(_IDS_SAVED_S)


def answer_exchange(ids: ModelIds, request: ExchangeIds) -> _Answer:
    ids.merge(request.news)
    return _Answer(ids.revision, ids.news(request.after))


class Learning:
    def __init__(
        self,
        executor: Executor,
        write: Callable[[bytes], Awaitable[bool]],
        has_slow_disks: Callable[[], bool],
    ) -> None:
        """`write` says whether it succeeded."""
        self._executor = executor
        self._write = write
        self._has_slow_disks = has_slow_disks
        self._router = b""
        self._ids_revision = 0
        self._models: Sequence[Model] = ()

    def restore(self, data: bytes | None) -> None:
        if not data:
            return
        try:
            saved = msgspec.msgpack.decode(data, type=_Saved)
        except ValueError:
            saved = _Saved()
        self._executor.model_ids.merge(saved.model_ids)
        self._router = data if saved.router is None else saved.router
        if self._router and not self._executor.restore(self._router):
            _log.info("the router's saved learning cannot be read, so it will learn afresh")

    async def run(self) -> None:
        while True:
            for _ in range(round(_ROUTER_SAVED_S / _IDS_SAVED_S)):
                await asyncio.sleep(_IDS_SAVED_S)
                if self._has_new_models():
                    await self.save_all()
                elif self._has_new_ids():
                    await self._save()
            await self.save_all()

    async def save_all(self) -> None:
        """The router's state can be learned again, so it does not add to a slow disk's work."""
        if self._has_new_ids() or self._has_new_models() or not self._has_slow_disks():
            self._models = self._executor.assignment.models
            self._router = self._executor.save() or self._router
            await self._save()

    def _has_new_models(self) -> bool:
        """The next start can tell that a model was removed only if it was saved as configured."""
        models = self._executor.assignment.models
        return [model.name for model in models] != [model.name for model in self._models]

    def _has_new_ids(self) -> bool:
        return self._ids_revision != self._executor.model_ids.revision

    async def _save(self) -> None:
        ids = self._executor.model_ids
        revision = ids.revision
        if await self._write(msgspec.msgpack.encode(_Saved(ids.news(), self._router))):
            self._ids_revision = revision
