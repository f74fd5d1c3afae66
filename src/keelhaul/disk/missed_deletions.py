"""Erases deleted jobs from the archive and the log of a node that has no room to follow.

Deletions come in the order of the log, so they would wait behind the kept jobs that do not fit.
"""

import asyncio
from collections.abc import Awaitable, Callable
from operator import attrgetter

import msgspec

from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver, Deletions
from keelhaul.jobs.coverage import Coverage
from keelhaul.peers.requests import CopyDeletions, Request

_ROUND_S = 2.0
_decode = msgspec.msgpack.Decoder(Deletions).decode

AskPeers = Callable[[Request], Awaitable[list[msgspec.Raw]]]


class MissedDeletions:
    def __init__(
        self,
        shards: list[Shard],
        archiver: Archiver,
        ask_peers: AskPeers,
        is_wanted: Callable[[], bool],
    ) -> None:
        self._shards = shards
        self._archiver = archiver
        self._ask_peers = ask_peers
        self._is_wanted = is_wanted
        # By shard: what the archive held, and the index through which deletions were applied to it.
        self._done: dict[int, tuple[Coverage, int]] = {}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_ROUND_S)
            for shard in self._shards:
                await self.apply(shard)

    async def apply(self, shard: Shard) -> None:
        held, after = self._done.get(shard.number, (None, 0))
        if held != shard.archived:
            # The rows that have come since may be of jobs whose deletions were passed.
            held, after = shard.archived, shard.archived.whole_through
        while self._is_wanted() and (news := await self._furthest(shard, after)):
            self._archiver.hear_of_expiry(shard.number, news.removable_through_s)
            if news.through <= after:
                break
            # Deletions that were logged before peer protocol 5 do not name their rows.
            if deleted := {row.key_hash: row.counted.index for row in news.rows if row.counted}:
                shard.hear_of_deletions(deleted)
            if news.rows and not await self._archiver.erase_ahead(shard.number, news.rows):
                break
            after = news.through
        self._done[shard.number] = held, after

    async def _furthest(self, shard: Shard, after: int) -> Deletions | None:
        replies = await self._ask_peers(CopyDeletions(shard.number, after))
        return max(map(_decode, replies), key=attrgetter("through"), default=None)
