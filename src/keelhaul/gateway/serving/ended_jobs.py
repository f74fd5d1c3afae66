"""Reading archived jobs: from this node's disk, or from a peer's until this one has them all."""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import Any, TypeVar, cast

import msgspec

from keelhaul.consensus.status import ReplicaStatus
from keelhaul.disk.archiver import Archiver
from keelhaul.gateway.serving.condition import BACKFILLING, STRANDED
from keelhaul.jobs.problem import Problem, unavailable
from keelhaul.jobs.row import Row
from keelhaul.peers.calls import Calls, Interrupted
from keelhaul.peers.mesh import Mesh
from keelhaul.peers.requests import ArchivePage, ArchiveRows, ArchiveScan, ArchiveSums, ReadArchive
from keelhaul.storage.archive import Listing, ShardSums

# After this long a peer is taken to be paused, and the next is asked.
_PEER_S = 1.5
_RETRY_S = 0.05
# Early enough that the request fails with this cause, and not with its general time-out.
_LAST_TRY_S = 4.0

_T = TypeVar("_T")


class EndedJobs:
    """Each read covers all the rows that the ledgers had let go of when it began."""

    def __init__(
        self, replica: ReplicaStatus, archiver: Archiver, mesh: Mesh, calls: Calls
    ) -> None:
        self._replica = replica
        self._archiver = archiver
        self._mesh = mesh
        self._calls = calls
        self._turn = 0

    def may_hold(self, number: int, key_hash: bytes) -> bool:
        """False only if `find` has no row for it."""
        return self._archiver.may_hold(key_hash) or self._replica.shards[number].lacks_rows

    def stranded_through(self, number: int) -> int:
        """The end of the rows that this node lacks, if no peer in reach has them all. Else 0."""
        missing_through = self._replica.shards[number].missing_through
        if missing_through and not self._replica.is_stranded:
            peers = self._replica.in_reach().values()
            # One that lacks no row is about to archive these.
            if any(not p.backfilling or p.archived[number] >= missing_through for p in peers):
                return 0
        return missing_through

    async def find(self, number: int, key_hash: bytes, after: int = 0) -> Row | None:
        """The newest row. If that is not past the index `after`, any older one or None will do."""
        missing_through = self._replica.shards[number].missing_through
        row = await self._archiver.find(key_hash, after)
        if missing_through <= after or (row is not None and row.index > missing_through):
            return row
        reply = await self._ask_a_peer(ReadArchive({number: missing_through}, key_hash))
        return msgspec.msgpack.decode(reply, type=Row | None)

    async def summaries(self, page: ArchivePage) -> Listing:
        return await self._scan(page, Listing)

    async def rows(self, wanted: ArchiveRows) -> tuple[list[Row], int]:
        return await self._scan(wanted, tuple[list[Row], int])

    async def sums(self, wanted: ArchiveSums) -> ShardSums:
        return await self._scan(wanted, ShardSums)

    async def serve(self, read: ReadArchive) -> Any:
        whole = [shard.archived.whole_through for shard in self._replica.shards]
        if not _reaches(whole, read.through):
            raise unavailable(BACKFILLING)
        if isinstance(read.query, bytes):
            return await self._archiver.find(read.query)
        return await self._archiver.scan(read.query)

    async def _scan(self, query: ArchiveScan, result: type[_T]) -> _T:
        if not self._replica.backfilling:
            return cast(_T, await self._archiver.scan(query))
        through = {shard.number: shard.ledger.rows_after for shard in self._replica.shards}
        reply = await self._ask_a_peer(ReadArchive(through, query))
        return msgspec.msgpack.decode(reply, type=result)

    async def _ask_a_peer(self, read: ReadArchive) -> msgspec.Raw:
        now = asyncio.get_running_loop().time
        until = now() + _LAST_TRY_S
        while now() < until:
            if self._replica.is_stranded:
                raise unavailable(STRANDED)
            links = [
                self._mesh.outgoing[node]
                for node, heartbeat in self._replica.in_reach().items()
                if node in self._mesh.outgoing and _reaches(heartbeat.archived, read.through)
            ]
            if links:
                self._turn += 1
                with contextlib.suppress(Interrupted, Problem, TimeoutError):
                    async with asyncio.timeout(_PEER_S):
                        return await self._calls.call(links[self._turn % len(links)], read)
            await asyncio.sleep(_RETRY_S)
        raise unavailable(f"{BACKFILLING} No node that has them all answers.")


def _reaches(archived: list[int], through: Mapping[int, int]) -> bool:
    return all(archived[shard] >= index for shard, index in through.items())
