"""Finds out how far every member has dropped its text in favour of the bucket.

A node that is silent may have the last good copy of any later job, so those uploads are read back
before it is removed. The earlier ones, which are nearly all, need not be. A silent node's own last
word would not show that, since it may have been refilled with text since. See `spec/audit.pml`.
"""

import asyncio
from contextlib import suppress

import msgspec

from keelhaul.consensus.shard import Shard
from keelhaul.consensus.status import ReplicaStatus
from keelhaul.disk.archiver import Archiver
from keelhaul.disk.missed_deletions import AskPeers
from keelhaul.jobs.problem import Problem
from keelhaul.peers.requests import FindText

_ROUND_S = 5.0


class TextFound(msgspec.Struct, frozen=True, array_like=True):
    node: int
    archived: int
    # It has no text through this index, and if None, none at all.
    text_after: int | None
    # What it knows of all members. That is on no disk, so a new or restarted node learns it here.
    all_dropped_through: int


_decode = msgspec.msgpack.Decoder(TextFound).decode


class TextSurvey:
    def __init__(self, replica: ReplicaStatus, archiver: Archiver, ask_peers: AskPeers) -> None:
        self._replica, self._archiver, self._ask_peers = replica, archiver, ask_peers
        self._all_dropped_through = {shard.number: 0 for shard in replica.shards}

    async def run(self) -> None:
        while True:
            await asyncio.sleep(_ROUND_S)
            for shard in self._replica.shards:
                if shard.ledger.uploads.kept:
                    await self.take(shard)

    async def have_all_dropped(self, shard: Shard, through: int) -> bool:
        if through > self._all_dropped_through[shard.number]:
            await self.take(shard)
        return through <= self._all_dropped_through[shard.number]

    async def answer(self, wanted: FindText) -> TextFound:
        archived = self._replica.shards[wanted.shard].archived.whole_through
        text_after = await self._archiver.text_after(wanted.shard)
        known = self._all_dropped_through[wanted.shard]
        return TextFound(self._replica.me, archived, text_after, known)

    async def take(self, shard: Shard) -> None:
        wanted = FindText(shard.number)
        with suppress(Problem):
            found = [await self.answer(wanted), *map(_decode, await self._ask_peers(wanted))]
            through = max(each.all_dropped_through for each in found)
            if {each.node for each in found}.issuperset(self._replica.membership.members):
                through = max(through, min(each.archived for each in found))
            texts = [each.text_after for each in found if each.text_after is not None]
            self._all_dropped_through[shard.number] = min([through, *texts])
