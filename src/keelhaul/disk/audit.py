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
from keelhaul.disk.text_survey import TextSurvey
from keelhaul.eventloop.ticks import next_tick
from keelhaul.jobs.records import Upload
from keelhaul.storage.bucket.upload import require_sound
from keelhaul.storage.errors import BucketError

_log = logging.getLogger(__name__)
_POLL_S = 0.5
_RETRY_S = 1.0
_BUCKET_RETRY_S = 10.0
_PAGE_BYTES = 4 << 20


class Audit:
    def __init__(self, replica: Replica, archiver: Archiver, survey: TextSurvey) -> None:
        self._replica = replica
        self._archiver = archiver
        self._survey = survey
        # Those that have been read back for the present change, so that a failure repeats none.
        self._sound: set[Upload] = set()
        replica.audited_version = -1

    async def run(self) -> None:
        replica, version = self._replica, -1
        while True:
            await next_tick(_POLL_S)
            membership = replica.membership
            if membership.version != version:
                version, self._sound = membership.version, set()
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
        """A stub is no copy. Unless no member has its text any more, its uploads must read back."""
        try:
            if not await self._survey.have_all_dropped(shard, through):
                for upload in set(shard.ledger.uploads.between(after, through)) - self._sound:
                    await self._archiver.bucket.call(partial(require_sound, upload=upload))
                    self._sound.add(upload)
        except (BucketError, OSError) as error:
            _log.warning("the change of nodes waits for the bucket", extra={"cause": str(error)})
            await asyncio.sleep(_BUCKET_RETRY_S)
            return False
        return True
