"""Commits the model ids that this process's routers have seen, and gives them the others'."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

import msgspec

from keelhaul.config.schema import Config, with_adapters_filled_in
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.compression import decompress
from keelhaul.jobs.problem import Problem
from keelhaul.routing.model_ids import IdTable, ModelIds
from keelhaul.runtime.cluster_settings import ClusterSettings
from keelhaul.settings.schema import pack

_DOCUMENT = "server ids"
# A swapped server is told only by the id that it gave before, so a new id is committed at once.
_COMMIT_S = 0.25
# Every process reads each revision whole, so a large pool's come less often.
_PAUSE_S_A_SERVER = 0.0005


class ServerIds:
    def __init__(
        self, ids: ModelIds, settings: ClusterSettings, config: Callable[[], Config]
    ) -> None:
        self._ids, self._settings, self._config = ids, settings, config
        self._nonce: int | None = None
        settings.on_operators_word = self._accept_new_ids

    async def run(self) -> None:
        committed = 0
        while True:
            await next_tick(_COMMIT_S)
            self.take_committed()
            if (changes := self._ids.own_changes) != committed and self._settings.is_in_touch:
                with suppress(Problem):
                    await self._settings.amend(_DOCUMENT, self._body)
                    committed = changes
                servers = sum(len(model.servers) for model in self._config().models)
                await asyncio.sleep(servers * _PAUSE_S_A_SERVER)

    def take_committed(self) -> None:
        document = self._settings.documents.get(_DOCUMENT)
        if document is not None and document.nonce != self._nonce:
            self._nonce = document.nonce
            self._ids.merge(msgspec.json.decode(decompress(document.body), type=IdTable))
            self._ids.prune(with_adapters_filled_in(self._config().models))

    def _accept_new_ids(self) -> None:
        self.take_committed()
        self._ids.note_reload(with_adapters_filled_in(self._config().models))

    def _body(self) -> bytes:
        self.take_committed()
        return pack(self._ids.table())
