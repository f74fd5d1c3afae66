"""Reading the archive in spite of damaged rows, which are repaired from the peers' copies."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TypeVar

import msgspec

from keelhaul.consensus.membership import Stage
from keelhaul.consensus.replica import Replica
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.row import Row
from keelhaul.peers.requests import CopyRow
from keelhaul.storage.archive import Archive, StandIns
from keelhaul.storage.archive.archive import MOST_STAND_INS
from keelhaul.storage.errors import DamagedRow

_log = logging.getLogger(__name__)
# A read error may pass, so a peer is told that a row is lost only once the error has lasted.
_LASTING_S = 10.0
# Failures that are further apart than this say nothing of the time between them.
_FORGOTTEN_S = 30.0

_T = TypeVar("_T")


class Mender:
    def __init__(
        self,
        archive: Archive,
        replica: Replica,
        writer: DiskThread,
        ask_peers: Callable[[CopyRow], Awaitable[list[msgspec.Raw]]],
    ) -> None:
        self._archive = archive
        self._replica = replica
        self._writer = writer
        self._ask_peers = ask_peers
        self._now = asyncio.get_running_loop().time
        # The rows that could not be repaired lately: when that first happened, and last.
        self._failing: dict[CopyRow, tuple[float, float]] = {}
        # Those of them at which a page was cut short, in the middle of a long bad range.
        self._cuts: set[CopyRow] = set()

    async def read(
        self, thread: DiskThread, call: Callable[[StandIns], _T], *, to_keep: CopyRow | None = None
    ) -> _T:
        """Rows that cannot be repaired come as lost.

        If a peer is `to_keep` those after some row, that is only once no voter has a copy. Until
        then this raises.
        """
        mended: set[CopyRow] = set()
        stand_ins: dict[tuple[int, int], Row] = {}
        waiting: list[DamagedRow] = []
        # One bad row that happens to come last in a page says nothing of the next page.
        before = to_keep if to_keep in self._cuts else None
        while True:
            try:
                result = await thread.run(partial(call, stand_ins))
            except DamagedRow as damage:
                wanted = CopyRow(damage.shard, damage.index)
                if wanted in mended:
                    raise
                replies = await self._ask_peers(wanted)
                if await self._take(wanted, replies):
                    mended.add(wanted)
                    _log.warning("repaired a job from another node", extra={"cause": str(damage)})
                    continue
                await self._log_failure(thread, wanted, damage)
                # A bad range holds many rows, and one read begins the wait for all in its page.
                if not self._note_failure(wanted, damage, before):
                    waiting.append(damage)
                if to_keep and not self._are_all_empty(replies, self._replica.membership.voters):
                    raise
                lost = await thread.run(partial(self._archive.stand_in, damage.shard, damage.index))
                if lost is None:
                    raise
                stand_ins[damage.shard, damage.index] = lost
            else:
                if to_keep and waiting:
                    raise waiting[0]
                if to_keep and len(stand_ins) >= MOST_STAND_INS:
                    self._cuts = {CopyRow(*max(stand_ins)), *(self._cuts & self._failing.keys())}
                return result

    async def recover(self, thread: DiskThread, lost: Row) -> bool:
        """Repairs a row that was stored as lost, if some peer can read it after all."""
        for shard in self._replica.shards:
            if await thread.run(partial(self._archive.stand_in, shard.number, lost.index)) == lost:
                return await self.recover_at(shard.number, lost.index)
        return False

    async def recover_at(self, shard: int, index: int) -> bool:
        wanted = CopyRow(shard, index)
        return await self._take(wanted, await self._ask_peers(wanted))

    async def recover_to_keep(self, shard: int, lost: Row) -> bool:
        """The same, for a peer to keep. Raises while a node that is leaving may have a copy."""
        wanted = CopyRow(shard, lost.index)
        if await self._take(wanted, replies := await self._ask_peers(wanted)):
            return True
        membership = self._replica.membership
        leaving = membership.before - membership.after
        is_last_chance = membership.stage is Stage.LEARNING and leaving
        if not is_last_chance or self._are_all_empty(replies, leaving):
            return False
        name = lost.job_id or "the feedback on a job"
        damage = DamagedRow(f"{name} was unreadable when this node copied it", shard, lost.index)
        await self._log_failure(self._writer, wanted, damage)
        self._note_failure(wanted, damage)
        raise damage

    async def _take(self, wanted: CopyRow, replies: list[msgspec.Raw]) -> bool:
        for reply in replies:
            for row in msgspec.msgpack.decode(reply, type=list[Row]):
                if await self._writer.run(partial(self._archive.mend, wanted.shard, row)):
                    return True
        return False

    def _are_all_empty(self, replies: list[msgspec.Raw], nodes: frozenset[int]) -> bool:
        """Whether those of these nodes that are peers have answered, and no node has a copy."""
        replica = self._replica
        asked = replica.detector.in_reach().keys()
        return (
            nodes - {replica.me} <= asked
            and len(replies) == len(asked)
            and not any(msgspec.msgpack.decode(reply) for reply in replies)
        )

    async def _log_failure(self, thread: DiskThread, wanted: CopyRow, damage: DamagedRow) -> None:
        """Once while it goes on, with the id by which the operator can delete the job."""
        if wanted in self._failing and self._now() - self._failing[wanted][1] < _FORGOTTEN_S:
            return
        job_id = await thread.run(partial(self._archive.job_id_at, wanted.shard, wanted.index))
        replica = self._replica
        absent = replica.membership.voters - {replica.me, *replica.detector.in_reach()}
        names = ", ".join(replica.membership.names(absent))
        hint = f"; copies of it wait for {names}, unless it is deleted" if absent else ""
        fields = {"cause": str(damage), "job": job_id}
        _log.error(f"no node in reach can read a job{hint}", extra=fields)

    def _note_failure(
        self, wanted: CopyRow, damage: DamagedRow, before: CopyRow | None = None
    ) -> bool:
        """Returns whether the damage is known to last, as it is if that of the row `before` has."""
        now = self._now()
        self._failing = {
            row: times for row, times in self._failing.items() if now - times[1] < _FORGOTTEN_S
        }
        since, _ = self._failing.get(wanted) or self._failing.get(before or wanted, (now, now))
        self._failing[wanted] = since, now
        return not isinstance(damage.__cause__, OSError) or now - since >= _LASTING_S
