"""Moves a partition's ended jobs to the bucket, and says what keeps it from that."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from functools import partial

from keelhaul.api.service import Mending, WantedMending
from keelhaul.config.schema import Config
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.shard import Shard
from keelhaul.disk.archiver import Archiver
from keelhaul.disk.bucket_claim import LOOK_S, Contested
from keelhaul.disk.uploader import Uploader
from keelhaul.jobs.problem import Problem, not_leader, unavailable
from keelhaul.jobs.records import Upload
from keelhaul.membership.identity import ClusterLayout, Hosts
from keelhaul.storage.archive import Archive
from keelhaul.storage.archive.segment import SPAN_S, Segment
from keelhaul.storage.errors import BucketError, Changed, Damaged, Missing, StorageError
from keelhaul.telemetry.alerts import Alert
from keelhaul.telemetry.bucket import BucketLoad

_log = logging.getLogger(__name__)
_ROUND_S = 1.0
# Each is in every checkpoint and manifest. With a short `local_s` they are cut no finer than this.
_UPLOADS_A_RETENTION = 8640
# A failure is an alert once it has lasted this long, and that of a read for this long.
_LASTING_S, _RECENT_S = 3.0, 30.0
# An adoption's outcome is kept for this long, since the command asks until every partition has one.
_OUTCOME_S = 10.0
_TRIAL = "use"


class Offloader:
    def __init__(
        self,
        archive: Archive,
        archiver: Archiver,
        replica: Replica,
        layout: ClusterLayout,
        pump: Callable[[], None],
        hosts: Callable[[], Hosts],
        config: Callable[[], Config],
    ) -> None:
        self._config = config
        self._archive, self._link, self._replica = archive, archiver.bucket, replica
        self._uploaders = [
            Uploader(s, replica, layout, archiver, pump, hosts) for s in replica.shards
        ]
        self._now = asyncio.get_running_loop().time
        # By shard and kind of work: why it last failed, and since when it has.
        self._failures: dict[tuple[int, str], tuple[str, float]] = {}
        # The segments that could not be replaced: when to try again, and the error if any.
        self._postponed: dict[Segment, tuple[float, Exception | None]] = {}
        # The operator's latest, which outlasts the requests that ask how far it has got.
        self._mending: tuple[WantedMending, Mending, asyncio.Task[None]] | None = None
        self._adopting: asyncio.Task[Problem | None] | None = None

    async def run(self) -> None:
        while not self._link.settings:
            await asyncio.sleep(_ROUND_S)
        async with asyncio.TaskGroup() as tasks:
            for shard, uploader in zip(self._replica.shards, self._uploaders, strict=True):
                lead = partial(self._repeat, shard, for_leader=True)
                tasks.create_task(lead("upload to", uploader.upload, periods=1.0))
                tasks.create_task(lead("erase deleted jobs from", uploader.erase))
                tasks.create_task(lead("remove expired jobs from", uploader.expire))
                tasks.create_task(lead("find its jobs in", uploader.patrol))
                tasks.create_task(lead("claim", uploader.claim.require_no_rival, most_s=LOOK_S))
                drop = partial(self._drop_copies, shard, uploader)
                tasks.create_task(self._repeat(shard, "free its copies of what is in", drop))
                if not (self._replica.partition or shard.number):
                    tasks.create_task(self._repeat(shard, _TRIAL, partial(self._look, uploader)))

    async def _look(self, uploader: Uploader) -> None:
        """A follower may have no work in the bucket for an hour, which hides a wrong key or url."""
        if not self._replica.serves(0):
            await uploader.look()

    async def adopt(self) -> None:
        """That takes longer than a request may, so it is refused with 503 while it goes on."""
        if not self._replica.serves(0):
            raise not_leader()
        if (task := self._adopting) is None:
            task = self._adopting = asyncio.create_task(self._adopt())
        await asyncio.wait([task], timeout=_ROUND_S)
        if not task.done():
            raise unavailable("It is waiting to see whether another cluster still uses the bucket.")
        if (refusal := task.result()) is not None:
            self._forget_adoption(task)
            raise refusal

    async def _adopt(self) -> Problem | None:
        try:
            await asyncio.gather(*(uploader.adopt() for uploader in self._uploaders))
            return None
        except Contested as error:
            return Problem(409, "conflict", f"{error}. Unless this is a copy, stop that one first.")
        except BucketError as error:
            return unavailable(f"The bucket cannot be adopted now: {error}.")
        except Problem as problem:
            return problem
        finally:
            asyncio.get_running_loop().call_later(_OUTCOME_S, self._forget_adoption, self._adopting)

    def _forget_adoption(self, task: object) -> None:
        if self._adopting is task:
            self._adopting = None

    async def mend(self, wanted: WantedMending) -> Mending:
        """Begins it once any other has ended, or says how far it has got."""
        if not self._replica.serves(0):
            raise not_leader()
        if self._mending is None or (self._mending[0] != wanted and self._mending[2].done()):
            progress = Mending()
            self._mending = wanted, progress, asyncio.create_task(self._mend(wanted, progress))
        running, progress, task = self._mending
        await asyncio.wait([task], timeout=_ROUND_S)
        if running != wanted:
            return Mending()
        if task.done():
            task.result()
        return progress

    async def _mend(self, wanted: WantedMending, progress: Mending) -> None:
        try:
            for uploader in self._uploaders:
                await uploader.mend(wanted.name, progress, gives_up=wanted.give_up)
        except (StorageError, OSError, Problem) as error:
            progress.failure = str(error).rstrip(".")
        progress.done = True

    def load(self) -> BucketLoad | None:
        """None unless there is a bucket. Only the leader counts, so that sums are right."""
        if not self._has_bucket:
            return None
        led = [s.ledger.uploads for s in self._replica.shards if self._replica.serves(s.number)]
        size = sum([upload.size for uploads in led for upload in uploads.kept])
        return BucketLoad(size, sum([uploads.count_erasures() for uploads in led]))

    def alerts(self, node: str) -> Iterator[Alert]:
        now, (cause, at) = self._now(), self._link.read_failure
        troubles = [
            (k[1], c) for k, (c, since) in self._failures.items() if now - since > _LASTING_S
        ]
        troubles += [("read", cause)] * (now - at < _RECENT_S)
        # Work that has failed says more than the trial.
        troubles.sort(key=lambda trouble: trouble[0] == _TRIAL)
        if self._has_bucket and self._link.settings is None:
            troubles = [("use", "its file has no [archive]")]
        for work, cause in troubles[:1]:
            message = f"Node {node} cannot {work} the bucket: {cause}."
            yield Alert("bucket_failing", "ticket", message, (node,))
        if self._has_bucket and any(uploader.awaits_adoption for uploader in self._uploaders):
            message = (
                "This cluster was recovered, and neither erases nor expires what the old one put "
                "in the bucket. Unless this is a rehearsal, stop all the old machines and run "
                "`keelhaul adopt-bucket`."
            )
            # A partition that was added after the adoption has nothing to adopt.
            speaks = not self._replica.partition or any(u.has_inherited for u in self._uploaders)
            if speaks and self._replica.leads:
                yield Alert("bucket_not_adopted", "ticket", message)

    @property
    def _has_bucket(self) -> bool:
        return bool(self._link.settings) or any(s.ledger.uploads.kept for s in self._replica.shards)

    @property
    def _period_s(self) -> float:
        """How often an upload is made, and a segment sealed."""
        local_s = self._link.settings.local_s if self._link.settings else math.inf
        # The replica's own is infinite while expiry is held up, as after a recovery.
        retention_s = self._config().cluster.retention_s
        return min(SPAN_S, max(local_s, retention_s / _UPLOADS_A_RETENTION, _ROUND_S))

    async def _repeat(
        self,
        shard: Shard,
        name: str,
        work: Callable[[], Awaitable[None]],
        *,
        periods: float = 0.05,
        most_s: float = math.inf,
        for_leader: bool = False,
    ) -> None:
        key, began, share = (shard.number, name), -math.inf, periods
        while True:
            await asyncio.sleep(_ROUND_S)
            may_work = self._replica.serves(shard.number) if for_leader else self._replica.up
            if not (may_work and self._link.settings):
                self._failures.pop(key, None)
            elif self._now() - began >= min(share * self._period_s, most_s):
                began, share = self._now(), periods
                try:
                    await work()
                    self._failures.pop(key, None)
                except (StorageError, OSError, Problem) as error:
                    share = min(periods, 0.1)
                    if not for_leader or self._replica.serves(shard.number):
                        self._fail(key, str(error).rstrip("."))

    def _fail(self, key: tuple[int, str], cause: str) -> None:
        last, since = self._failures.get(key, ("", self._now()))
        if cause != last:
            _log.warning(f"cannot {key[1]} the bucket", extra={"cause": cause})
        self._failures[key] = cause, since

    async def _drop_copies(self, shard: Shard, uploader: Uploader) -> None:
        """Each node sees for itself that the bucket has a segment's rows."""
        archive, clock_s, uploads = (
            self._archive,
            shard.clock(self._now()),
            shard.ledger.uploads.copy(),
        )
        assert self._link.settings is not None
        archive.finish_begun_by(shard.number, clock_s - self._period_s)
        # Later jobs must not need the bucket for the text that they share.
        old_s = shard.ledger.shared_text.unneeded_through_s(clock_s - self._link.settings.local_s)
        wanted = archive.to_offload(shard.number, old_s, uploads)
        due = await asyncio.to_thread(list, wanted)
        for gone in {each for each in self._postponed if each.info.shard == shard.number} - {*due}:
            del self._postponed[gone]
        for segment in due:
            if self._now() >= self._postponed.get(segment, (0.0,))[0]:
                own = uploads.between(segment.info.after, segment.info.through)
                await self._drop(segment, own, uploader)
        for _, error in self._postponed.values():
            if error is not None:
                raise BucketError(error)

    async def _drop(self, segment: Segment, uploads: list[Upload], uploader: Uploader) -> None:
        self._postponed.pop(segment, None)
        try:
            if not await self._link.call(lambda _: self._archive.offload(segment, uploads)):
                self._postponed[segment] = self._now() + self._period_s, None
        except Damaged as error:
            # This is about one segment, so the others go on.
            self._postponed[segment] = self._now() + self._period_s, error
        except (Missing, Changed) as error:
            uploader.suspect(uploads)
            self._postponed[segment] = self._now() + self._period_s, error
        except BucketError:
            # One object or the whole bucket may be failing, so the others wait for the next round.
            uploader.suspect(uploads)
            self._postponed[segment] = self._now() + self._period_s, None
            raise
