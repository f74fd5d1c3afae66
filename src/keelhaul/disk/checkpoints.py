"""Keeps the write-ahead log short, with checkpoints that are written while appends go on."""

import asyncio
import logging
import math
from collections.abc import Callable, Iterator
from functools import partial

from keelhaul.consensus.encoding import pieces_of
from keelhaul.consensus.messages import Batch
from keelhaul.consensus.replica import Replica
from keelhaul.disk.mass_endings import PUT_OFF_S, is_ending_a_batch
from keelhaul.disk.thread import DiskThread
from keelhaul.jobs.full_disks import NEARLY_FULL
from keelhaul.storage.errors import is_lack_of_room
from keelhaul.storage.log import WriteAheadLog

_log = logging.getLogger(__name__)

# How far the log grows between checkpoints, unless the live jobs alone come near that.
_LEAST_GROWTH_BYTES, _MOST_GROWTH_BYTES = 4 << 20, 256 << 20
# The log holds the text of deleted and expired jobs until its segment goes.
_SEGMENT_S = 120.0
# Each try leaves a segment behind, so the pause doubles from the first to the second.
_FIRST_RETRY_S, _LAST_RETRY_S = 0.5, 16.0


class _Closed(Exception):
    pass


class Checkpoints:
    def __init__(
        self, replica: Replica, log: WriteAheadLog, with_room: Callable[[Callable[[], None]], None]
    ) -> None:
        self.failure = ""
        self._replica = replica
        self._wal = log
        self._with_room = with_room
        self._loop = asyncio.get_running_loop()
        self._thread = DiskThread("log-janitor")
        # A node that restarts often would otherwise never drop the text of deleted jobs.
        self._taken_at, self._taken_live_bytes = self._loop.time() - log.age_s, 0
        # By shard: how far the archive reached at the last look.
        self._archived: list[int] = []
        # Infinite while one is under way.
        self._not_before = 0.0
        self._retry_s = _FIRST_RETRY_S
        # Every node's log grows alike, and a majority's disks should not all be busy at once.
        nodes = sorted([replica.me, *replica.others])
        self._stagger = 1 - nodes.index(replica.me) / len(nodes) / 2
        self._is_closed = False

    @property
    def live_bytes(self) -> int:
        """What every checkpoint holds, such as the unfinished jobs and the sessions."""
        return sum([shard.ledger.image_bytes for shard in self._replica.shards])

    def begin_if_due(self, now: float, *, short_of_space: bool) -> None:
        grown, live = self._wal.segment_bytes, self.live_bytes
        # It holds the rows that are not archived yet too, so it waits a little for the next store.
        shards, before = self._replica.shards, self._archived
        self._archived = [shard.head for shard in shards]
        waits = self._archived == before and any(s.ledger.rows_since(s.head) for s in shards)
        usual = min(_LEAST_GROWTH_BYTES + (24 if waits else 16) * live, _MOST_GROWTH_BYTES)
        may_wait = is_ending_a_batch(shards, now)
        is_large = not may_wait and grown > self._stagger * max(usual, 3 * live)
        # Jobs that end leave the log no smaller, and fill the archive.
        needless = grown + self._taken_live_bytes - live
        frees_room = short_of_space and needless > max(_LEAST_GROWTH_BYTES // 4, live)
        is_old = now - self._taken_at > self._stagger * _SEGMENT_S + PUT_OFF_S * may_wait
        if now >= self._not_before and (is_large or frees_room or is_old or self.failure):
            self._not_before = math.inf
            # That takes several syncs, for which no append should wait.
            self._thread.start(partial(self._with_room, self._wal.prepare), self._prepared)

    def start(self, checkpoint: Batch) -> None:
        """Call on the thread that appends, just after the write that it came with."""
        try:
            self._wal.roll()
        except OSError as error:
            self._loop.call_soon_threadsafe(self._ended, None, error)
            return
        save = partial(self._save, self._wal.segment_number, checkpoint)
        self._thread.start(partial(self._with_room, save), self._ended)

    async def close(self) -> None:
        self._is_closed = True
        await self._thread.close()

    def _prepared(self, _: None, error: Exception | None) -> None:
        if error is None:
            self._taken_at, self._taken_live_bytes = self._loop.time(), self.live_bytes
            self._replica.compact()
        else:
            self._ended(None, error)

    def _save(self, segment: int, checkpoint: Batch) -> None:
        def pieces() -> Iterator[bytes]:
            for piece in pieces_of(checkpoint):
                if self._is_closed:
                    raise _Closed
                yield piece

        self._wal.replace_older(segment, pieces())

    def _ended(self, _: None, error: Exception | None) -> None:
        if error is None:
            self.failure, self._not_before, self._retry_s = "", 0.0, _FIRST_RETRY_S
        elif isinstance(error, OSError):
            if not self.failure:
                _log.error("cannot write a checkpoint; retrying", extra={"cause": str(error)})
            cause = f"The log cannot be written: {error.strerror}."
            self.failure = NEARLY_FULL if is_lack_of_room(error) else cause
            self._not_before = self._loop.time() + self._retry_s
            self._retry_s = min(2 * self._retry_s, _LAST_RETRY_S)
        elif not isinstance(error, _Closed):
            raise error
