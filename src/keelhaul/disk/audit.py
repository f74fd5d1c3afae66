"""Reads and repairs the whole archive before a change of membership takes other copies away.

Nothing else reads idle rows, so this node's copy may have been damaged for a long time. A change
that adds a node needs no audit, since that node's copy has just been read.
"""

import asyncio

from keelhaul.consensus.membership import Membership, Stage
from keelhaul.consensus.replica import Replica
from keelhaul.disk.archiver import Archiver

_POLL_S = 0.1
_RETRY_S = 1.0
_PAGE_BYTES = 4 << 20


class Audit:
    def __init__(self, replica: Replica, archiver: Archiver) -> None:
        self._replica = replica
        self._archiver = archiver
        replica.audited_version = -1

    async def run(self) -> None:
        replica = self._replica
        while True:
            await asyncio.sleep(_POLL_S)
            membership = replica.membership
            if not self._is_wanted(membership):
                continue
            if await self._archiver.check_indexes() and await self._read_rows(membership):
                replica.audited_version = membership.version
            else:
                await asyncio.sleep(_RETRY_S)

    def _is_wanted(self, membership: Membership) -> bool:
        replica = self._replica
        return (
            membership.version == replica.membership.version > replica.audited_version
            and membership.stage is Stage.LEARNING
            and replica.me in membership.after <= membership.before
            and not replica.backfilling
        )

    async def _read_rows(self, membership: Membership) -> bool:
        for shard in self._replica.shards:
            after, through = 0, shard.archived.through
            while after < through:
                if not self._is_wanted(membership):
                    return False
                page = await self._archiver.read_page(shard.number, after, _PAGE_BYTES)
                if page is None:
                    await asyncio.sleep(_RETRY_S)
                    continue
                after = page.through
        return True
