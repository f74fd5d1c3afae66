"""Has the dealer commit the model ids that this process has seen, and takes in the others'."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec

from keelhaul.config.schema import Config, with_adapters_filled_in
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.compression import decompress
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import NoteIds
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

    async def run(
        self, is_dealer: Callable[[], bool], tell_dealer: Callable[[NoteIds], Awaitable[object]]
    ) -> None:
        """Changes are told again until they show in the table, since a dealer may be lost."""
        told, told_at = None, 0.0
        while True:
            await next_tick(_COMMIT_S)
            self.take_committed()
            if (news := self._ids.uncommitted()) is None or not self._settings.is_in_touch:
                continue
            pause_s = _PAUSE_S_A_SERVER * sum(len(model.servers) for model in self._config().models)
            with suppress(Problem):
                if is_dealer():
                    await self._settings.amend(_DOCUMENT, self._body)
                    await asyncio.sleep(pause_s)
                elif news != told or time.monotonic() - told_at > pause_s + _COMMIT_S:
                    await tell_dealer(NoteIds(news))
                    told, told_at = news, time.monotonic()

    def take_committed(self) -> None:
        document = self._settings.documents.get(_DOCUMENT)
        if document is not None and document.nonce != self._nonce:
            self._nonce = document.nonce
            self._ids.merge(msgspec.json.decode(decompress(document.body), type=IdTable))
            self._ids.prune(with_adapters_filled_in(self._config().models))

    def _accept_new_ids(self) -> None:
        self.take_committed()
        self._ids.note_reload(with_adapters_filled_in(self._config().models))

    def _body(self) -> bytes | None:
        self.take_committed()
        return pack(self._ids.table()) if self._ids.uncommitted() else None
