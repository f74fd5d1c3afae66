"""What a leader does to the bucket: upload, erase, mend and remove. See `spec/bucket.pml`."""

import asyncio
import logging
import math
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from operator import methodcaller

from keelhaul.api.service import Mending
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver
from keelhaul.disk.bucket_claim import BucketClaim
from keelhaul.disk.bucket_link import READ_S
from keelhaul.disk.remaking import Remake
from keelhaul.jobs.problem import Problem, not_leader
from keelhaul.jobs.records import Adopted, Document, Erased, Record, Removed, Upload, Uploading
from keelhaul.membership.identity import ClusterLayout, Hosts
from keelhaul.storage.bucket import expiry, upload
from keelhaul.storage.bucket.client import Bucket
from keelhaul.storage.bucket.upload import Draft, folder_of, name_of
from keelhaul.storage.errors import BucketError, Changed, Missing, NoCopy

_log = logging.getLogger(__name__)
# An erasure writes a part and the index again, which these keep to a few megabytes each.
PART_BYTES, UPLOAD_ROWS = 4 << 20, 65_536
_UPLOAD_BYTES = 1 << 30
_REQUESTS_AT_ONCE = 4
# A row takes the interpreter for a third of this. Without pauses, an upload would slow the loop.
_PAUSE_A_ROW_S = 60e-6
# A read that began before a deletion or an expiry has ended by then, so it never misses both a
# row and the reason why that is gone.
SETTLING_S = READ_S + 1.0
_POLL_S = 0.05
# Remaking may read a whole upload, so the pause after finding no copy is this many times the try.
_RESTING = 20
# An empty object, which shows that this is where the shard's uploads are.
_HOME = "home"
# An empty document in the first shard's log, which says that the cluster has made a home.
_HAS_HOME = "bucket"
_KEYS_A_LOOKUP = 2048


class Uploader:
    """Of one shard. Each method raises `not_leader` once this node does not lead it."""

    def __init__(
        self,
        shard: Shard,
        replica: Replica,
        layout: ClusterLayout,
        archiver: Archiver,
        pump: Callable[[], None],
        hosts: Callable[[], Hosts] = Hosts,
    ) -> None:
        """`hosts` gives those of the cluster's nodes, as far as they are known."""
        self._shard, self._replica, self._layout = shard, replica, layout
        self._archiver, self._link = archiver, archiver.bucket
        self._pump = pump
        self._now = asyncio.get_running_loop().time
        # How far this process has found nothing more to upload, by index and by time.
        self._done, self._done_s = 0, -1.0
        # By cluster: the index before which this process has removed its uploads.
        self._removed: dict[bytes, int] = {}
        self._patrolled = 0
        # The uploads that were found incomplete, in the order of their next tries.
        self._lost: dict[Upload, None] = {}
        self._rests_until = 0.0
        self._remaking = asyncio.Lock()
        # For each upload that has been searched at the present place: its deleted rows that the
        # log does not list as due.
        self._leftovers: dict[Upload, set[int]] = {}
        self._searched_at = self._link.settings
        self.claim = BucketClaim(
            shard,
            layout.id,
            self._link,
            self._owned_folders,
            hosts,
            self._prepare_claim,
            2 * SETTLING_S,
        )

    @property
    def awaits_adoption(self) -> bool:
        return (
            bool(self._layout.former_ids) and self._shard.ledger.uploads.adopter != self._layout.id
        )

    @property
    def has_inherited(self) -> bool:
        """Whether any of a former cluster's uploads is still kept."""
        kept = self._shard.ledger.uploads.kept
        return bool(kept) and kept[0].origin[0] != self._layout.id

    async def adopt(self) -> None:
        """Raises `Contested` if another cluster that shares its uploads still runs."""
        if self._link.is_configured:
            await self._require_home()
            await self.claim.dismiss_rivals(list(map(self._folder, self._clusters)))
        await self._commit(Adopted(self._layout.id))

    def suspect(self, uploads: Iterable[Upload]) -> None:
        """Has the patrol read all of each, and remake those that fail."""
        if self._replica.serves(self._shard.number):
            self._lost |= dict.fromkeys(uploads)

    async def upload(self) -> None:
        """All that has ended so far, up to the first job that must not be stored.

        The ledger notes each deletion that follows the announcement, and the archive has applied
        the earlier ones before it is read. So none leaves its text in the bucket.
        """
        shard, end, end_s = self._shard, self._shard.commit, self._shard.ledger.last_ended_s
        if (unstored := shard.ledger.unstored.first) is not None:
            end, end_s = unstored.index - 1, unstored.ended_s
        if end_s <= max(self._done_s, shard.ledger.removable_through_s) or shard.lacks_rows:
            return
        if self._link.settings and self._link.settings.local_s == math.inf:
            # That is how a cluster leaves its bucket.
            return
        await self.claim.keep()
        await self._announce(end)
        while (after := max(self._done, shard.ledger.uploads.through)) < end:
            draft = Draft((self._layout.id, self._replica.partition, shard.number), after)
            reached = await self._fill(draft, end)
            if draft.rows:
                await self._commit(draft.upload)
            if draft.upload.through in (after, shard.ledger.uploads.through):
                self._done = reached
        self._done_s = end_s

    async def erase(self) -> None:
        """One upload that fails holds up no other."""
        by_upload = self._shard.ledger.uploads.erasures()
        for where, rows in self._leftovers.items():
            if rows and where.through > self._shard.ledger.uploads.expired:
                by_upload[where] = sorted(rows.union(by_upload.get(where, ())))
        due = [each for each in by_upload.items() if self._owns(each[0])]
        await asyncio.sleep(SETTLING_S * bool(due))
        failures: list[BucketError] = []

        async def work() -> None:
            while due and self._replica.serves(self._shard.number):
                where, rows = due.pop()
                try:
                    await self.claim.change(partial(upload.erase, upload=where, rows=rows))
                    self._leftovers.get(where, set()).difference_update(rows)
                    self._propose(Erased(tuple(rows)))
                except BucketError as error:
                    failures.append(error)
                    if isinstance(error, Missing | Changed):
                        self.suspect([where])

        await asyncio.gather(*(work() for _ in range(_REQUESTS_AT_ONCE)))
        if failures:
            raise failures[0]

    async def expire(self) -> None:
        shard, uploads = self._shard, self._shard.ledger.uploads
        ends = {self._layout.id: uploads.expired}
        if not self.awaits_adoption:
            # A former cluster may have made uploads that this log knows nothing of.
            is_over = shard.clock(self._now()) - uploads.adopted_s > self._replica.retention_s
            end = expiry.EVERYTHING if is_over and not self.has_inherited else uploads.expired
            ends |= dict.fromkeys(self._layout.former_ids, end)
        due = {cluster: end for cluster, end in ends.items() if end > self._removed.get(cluster, 0)}
        await asyncio.sleep(SETTLING_S * bool(due))
        for cluster, end in due.items():
            await self._require_home()
            await self.claim.change(
                partial(expiry.remove, folder=self._folder(cluster), before=end)
            )
            self._removed[cluster] = end

    async def patrol(self) -> None:
        """Looks for one upload, so that a loss is mended, or shows, before a client meets it."""
        await self._require_home()
        if not (kept := list(self._shard.ledger.uploads.kept)):
            return
        if last := await self._link.call(partial(expiry.last_removed, kept=kept)):
            self._propose(Removed(last.last_ended_s))
            return
        due = next((each for each in kept if each.through > self._patrolled), kept[0])
        self._patrolled = due.through
        if await self._passes(partial(upload.require_whole, upload=due)):
            # A node that is still copying or converting its archive looks on a later lap.
            with suppress(Problem):
                await self._find_leftovers(due)
        else:
            self.suspect([due])
        self._lost = {each: None for each in self._lost if each.through > kept[0].after}
        self._leftovers = {u: r for u, r in self._leftovers.items() if u.through > kept[0].after}
        while self._lost and self._now() >= self._rests_until:
            # A new leader's wait is no part of the try, and must not lengthen the rest after it.
            await self.claim.require_alone()
            if not self._lost:
                # An operator has mended the last one meanwhile.
                break
            began, first = self._now(), next(iter(self._lost))
            self._lost[first] = self._lost.pop(first)
            try:
                await self._mend(first)
            except NoCopy:
                self._rests_until = began + _RESTING * (self._now() - began)
                break
            except BucketError:
                # This may pass, and the uploads that are merely suspected then raise no alert.
                self._rests_until = began + 2 * (self._now() - began)
                raise
        if self._lost:
            raise Missing(
                f"some of {min(map(name_of, self._lost))} is missing or cannot be read. Put it "
                "back, or run `keelhaul mend-bucket` with that name"
            )

    async def look(self) -> None:
        """Changes nothing, and raises if this node's file does not lead to the cluster's place."""
        await self.claim.look()
        if self._has_home:
            await self._require_home()

    async def mend(self, name: str, progress: Mending, *, gives_up: bool) -> None:
        """One that is named in full is remade even if it looks whole, as it may be damaged."""
        for each in list(self._shard.ledger.uploads.kept):
            if (is_named := name.startswith(own := name_of(each))) or own.startswith(name):
                progress.checked += 1
                try:
                    progress.remade += await self._mend(each, gives_up=gives_up, anyway=is_named)
                except NoCopy:
                    progress.lost.append(own)

    async def _mend(self, which: Upload, *, gives_up: bool = False, anyway: bool = False) -> bool:
        """Whether it had to be remade."""
        async with self._remaking:
            is_kept = which.through > self._shard.ledger.uploads.expired
            check = upload.require_sound if which in self._lost else upload.require_whole
            is_due = is_kept and (anyway or not await self._passes(partial(check, upload=which)))
            if is_due:
                if not self._owns(which):
                    raise Missing(
                        f"some of {name_of(which)} is missing, and until `keelhaul adopt-bucket` "
                        "only the old cluster may mend it"
                    )
                await self._require_home()
                if which.origin[0] != self._layout.id and not gives_up:
                    # `Removed` cannot name one that expired while an older one stayed.
                    gives_up = await self._link.call(partial(expiry.is_marked, upload=which))
                remake = Remake(self._shard, self._archiver, which, gives_up=gives_up)
                await remake.run(self.claim, partial(self._announce, which.through))
                _log.warning("wrote an upload again", extra={"upload": name_of(which)})
            self._lost.pop(which, None)
            # Objects that were put back may be from before an erasure.
            self._leftovers.pop(which, None)
            return is_due

    async def _passes(self, check: Callable[[Bucket], None]) -> bool:
        """Raises if it is not one upload that fails, but the whole bucket."""
        with suppress(BucketError):
            await self._link.call(check)
            return True
        await self._require_home()
        return False

    async def _find_leftovers(self, which: Upload) -> None:
        """A log that was lost, or objects that were copied before an erasure, leave such rows."""
        if self._searched_at != (settings := self._link.settings):
            self._searched_at, self._leftovers = settings, {}
        if which in self._leftovers:
            return
        try:
            keys = await self._link.call(partial(upload.keys_of, upload=which))
        except Changed:
            self.suspect([which])
            return
        rows = {row for _, row in keys}
        for start in range(0, len(keys), _KEYS_A_LOOKUP):
            rows -= await self._archiver.undeleted(keys[start : start + _KEYS_A_LOOKUP])
        uploads = self._shard.ledger.uploads
        self._leftovers[which] = rows - uploads.to_erase

    async def _announce(self, through: int) -> None:
        announcement = await self._commit(Uploading(through))
        await self._until(lambda: self._shard.archived.whole_through >= announcement)

    async def _prepare_claim(self) -> None:
        await self._require_home()
        await self._commit(None)

    async def _require_home(self) -> None:
        """A node with another bucket or prefix in its file would put jobs where no other looks.

        So only the first shard may begin at an empty place, and only once in the cluster's life.
        """
        ledger, own = self._shard.ledger, (self._replica.partition, self._shard.number)
        if own == (0, 0) and not self._has_home:
            await self._create(f"{self._folder(self._layout.id)}/{_HOME}", b"")
            await self._commit(Document(_HAS_HOME, revision=1, nonce=0, body=b""))
        if ledger.uploads.kept:
            folders = [folder_of(*ledger.uploads.kept[-1].origin)]
        else:
            folders = [
                folder_of(each, *shard) for shard in ((0, 0), own) for each in self._clusters
            ]
        failures = []
        for folder in dict.fromkeys(folders):
            try:
                await self._link.call(methodcaller("get", f"{folder}/{_HOME}"))
                return
            except Missing as error:
                failures.append(error)
        raise Missing(f"{failures[0]}, so it is another one than before, or was emptied")

    async def _fill(self, draft: Draft, end: int) -> int:
        """Returns the index through which it has all that there is to upload."""
        after, until_s, sending = draft.upload.after, math.inf, deque[asyncio.Task[None]]()
        settings = self._link.settings
        await self._require_home()
        await self._create(f"{folder_of(*draft.upload.origin)}/{_HOME}", b"")
        try:
            while after < end and not _is_full(draft, until_s):
                self._require_lead()
                page = await self._archiver.read_rows(self._shard.number, after, PART_BYTES)
                rows = [r for r in page.rows if r.index <= end and r.may_be_uploaded]
                # A job that was not to be stored may have expired, and be on disk still.
                expired_through_s = self._shard.ledger.expired_through_s
                rows = [r for r in rows if r.is_part or r.ended_s > expired_through_s]
                after = min(page.through, end)
                if rows:
                    # It goes only when its last row has expired.
                    until_s = min(until_s, rows[0].ended_s + self._replica.retention_s / 24)
                    part = await asyncio.to_thread(draft.part, rows)
                    sending.append(asyncio.create_task(self._create(*part)))
                if len(sending) >= _REQUESTS_AT_ONCE:
                    await sending.popleft()
                await asyncio.sleep(_PAUSE_A_ROW_S * max(len(rows), 16))
            await asyncio.gather(*sending)
            if draft.rows:
                await self._create(*await asyncio.to_thread(draft.index))
            if self._link.settings != settings:
                raise BucketError("[archive] changed meanwhile")
            self._require_lead()
            return after
        except Exception:
            # It was never proposed, so no log can name it.
            await asyncio.gather(*sending, return_exceptions=True)
            with suppress(BucketError):
                name = name_of(draft.upload)
                await self._link.call(lambda bucket: bucket.delete(list(bucket.names(name))))
            raise
        finally:
            for task in sending:
                task.cancel()

    async def _create(self, name: str, content: bytes) -> None:
        await self._link.call(methodcaller("create", name, content))

    @property
    def _has_home(self) -> bool:
        ledger = self._shard.ledger
        return bool(ledger.uploads.through) or _HAS_HOME in ledger.documents

    @property
    def _clusters(self) -> tuple[bytes, ...]:
        return self._layout.id, *self._layout.former_ids

    def _folder(self, cluster: bytes) -> str:
        return folder_of(cluster, self._replica.partition, self._shard.number)

    def _owned_folders(self) -> list[str]:
        clusters = [self._layout.id] if self.awaits_adoption else self._clusters
        return list(map(self._folder, clusters))

    def _owns(self, which: Upload) -> bool:
        return which.origin[0] == self._layout.id or not self.awaits_adoption

    def _require_lead(self) -> None:
        if not self._replica.serves(self._shard.number):
            raise not_leader()

    def _propose(self, record: Record | None) -> None:
        self._require_lead()
        self._replica.propose(self._now(), self._shard.number, record)
        self._pump()

    async def _commit(self, record: Record | None) -> int:
        """Returns an index at or after the record's."""
        self._propose(record)
        index = self._shard.log.last_index
        await self._until(lambda: self._shard.commit >= index)
        return index

    async def _until(self, holds: Callable[[], bool]) -> None:
        term = self._shard.term
        while not holds():
            await asyncio.sleep(_POLL_S)
            self._require_lead()
            if self._shard.term != term:
                raise not_leader()


def _is_full(draft: Draft, until_s: float) -> bool:
    size, last_ended_s = draft.upload.size, draft.upload.last_ended_s
    return draft.rows >= UPLOAD_ROWS or size >= _UPLOAD_BYTES or last_ended_s > until_s
