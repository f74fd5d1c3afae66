"""Reads and repairs the whole archive before a change of membership takes other copies away.

Nothing else reads idle rows, so this node's copy may have been damaged for a long time. A change
that also adds a node needs only the stubs checked, since that node's text has just been read.
"""

import asyncio
import logging
from functools import partial

from keelhaul.consensus.membership import Membership, Stage
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver
from keelhaul.jobs.problem import Problem
from keelhaul.storage.bucket.upload import require_sound
from keelhaul.storage.errors import BucketError

_log = logging.getLogger(__name__)
_POLL_S = 0.1
_RETRY_S = 1.0
_BUCKET_RETRY_S = 10.0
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
            if membership.after <= membership.before:
                is_sound = await self._archiver.check_indexes() and await self._read_rows(
                    membership
                )
            else:
                is_sound = await self._check_stubs(membership)
            if is_sound:
                replica.audited_version = membership.version
            else:
                await asyncio.sleep(_RETRY_S)

    def _is_wanted(self, membership: Membership) -> bool:
        replica = self._replica
        return (
            membership.version == replica.membership.version > replica.audited_version
            and membership.stage is Stage.LEARNING
            and replica.me in membership.after
            and not membership.before <= membership.after
            and replica.up
            and not replica.backfilling
        )

    async def _read_rows(self, membership: Membership) -> bool:
        for shard in self._replica.shards:
            after, through = 0, shard.archived.through
            while after < through:
                if not self._is_wanted(membership):
                    return False
                page = await self._archiver.read_page(shard.number, after, _PAGE_BYTES)
                if page is None or (
                    page.stub and not await self._may_rely_on(shard, after, page.through)
                ):
                    await asyncio.sleep(_RETRY_S)
                    continue
                after = page.through
        return True

    async def _check_stubs(self, membership: Membership) -> bool:
        for shard in self._replica.shards:
            for stub in self._archiver.stub_ranges(shard.number):
                if not (self._is_wanted(membership) and await self._may_rely_on(shard, *stub)):
                    return False
        return True

    async def _may_rely_on(self, shard: Shard, after: int, through: int) -> bool:
        """A stub is no copy. So if a peer still has its text, its uploads must read back."""
        try:
            if await self._peer_has_text(shard.number, after, through):
                for upload in shard.ledger.uploads.between(after, through):
                    await self._archiver.bucket.call(partial(require_sound, upload=upload))
        except Problem:
            return False
        except (BucketError, OSError) as error:
            _log.warning("the change of nodes waits for the bucket", extra={"cause": str(error)})
            await asyncio.sleep(_BUCKET_RETRY_S)
            return False
        return True

    async def _peer_has_text(self, shard: int, after: int, through: int) -> bool:
        while after < through:
            pages, _ = await self._archiver.copies(shard, after)
            if len(pages) <= len(self._replica.in_reach()):
                # A peer has not answered, and may have it.
                return True
            rows = [row for page in pages if not page.stub for row in page.rows]
            if any(row.index <= through and not row.is_deletion for row in rows):
                return True
            after = min((p.through for p in pages if p.through > after), default=through)
        return False
