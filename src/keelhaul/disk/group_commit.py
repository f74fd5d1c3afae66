"""Paces a replica's writes and heartbeats: one fsync and one heartbeat a peer for each cycle."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from functools import partial

import msgspec

from keelhaul.admission.load import AIM_S
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.writes import Write
from keelhaul.disk.thread import DiskThread
from keelhaul.peers.mesh import Mesh
from keelhaul.storage.log import WriteAheadLog
from keelhaul.telemetry.counters import Counters

_log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode

# A cycle costs a heartbeat to and from each peer, so larger clusters take longer ones.
_CYCLE_S_A_NODE = 0.001
_LONGEST_CYCLE_S = 0.011
# A new job's cycle comes early, since its client is waiting. These are shares of a cycle: the least
# gap, the least on average, and how far a burst of jobs may get ahead of that average.
_EARLIEST, _LEAST_MEAN, _BURST = 0.25, 0.7, 3.0
# For processes that are short of CPU. It is reached well before admission refuses jobs.
_MOST_STRETCH, _LATE_AT_LONGEST_S = 3.5, AIM_S / 2
_OVERDUE_S = 0.12
_RETRY_S = 0.5
_SEGMENT_BYTES = 64 << 20
# The log holds the text of deleted and expired jobs until its segment goes.
_SEGMENT_S = 120.0
# A new segment holds the log up for five syncs. If commits need a slow disk, requests time out.
_SLOW_DEFERRAL = 16


class GroupCommit:
    def __init__(
        self,
        replica: Replica,
        log: WriteAheadLog,
        mesh: Mesh,
        counters: Counters,
        pump: Callable[[], None],
    ) -> None:
        """`pump` follows whatever may give the replica events."""
        self.failure = ""
        self._replica = replica
        self._wal = log
        self._mesh = mesh
        self._counters = counters
        self._pump = pump
        self._loop = asyncio.get_running_loop()
        self._disk = DiskThread("log")
        self._janitor = DiskThread("log-janitor")
        self._cycle_s = self._usual_cycle_s
        self._cycled_at = self._paced_at = self._early_at = 0.0
        self._timer_at = math.inf
        self._overdue_at = 0.0
        self._timer: asyncio.Handle | None = None
        self._writing_since: float | None = None
        self._compacted_at = self._loop.time()
        self._compacted_bytes = 0
        self._compacting = False
        # Every node's log grows alike, and commits would stall if a majority compacted at once.
        nodes = list(replica.detector.peers)
        self._stagger = 1 - nodes.index(replica.me) / len(nodes) / 2
        self._closed = False

    @property
    def _usual_cycle_s(self) -> float:
        return min(_CYCLE_S_A_NODE * len(self._replica.detector.peers), _LONGEST_CYCLE_S)

    def show_life(self, now: float) -> None:
        """In a long turn of the loop no timer runs, and peers would take the silence for death."""
        if time.monotonic() > self._overdue_at and self._replica.detector.others:
            self._replica.beat()
            self._send_heartbeat(now)
            self._mesh.pulse()

    def economize(self, late_s: float) -> None:
        """Every node pays for each of the leader's cycles, so they lengthen when any is late."""
        shortage = min(late_s / _LATE_AT_LONGEST_S, 1.0) ** 2
        self._cycle_s = self._usual_cycle_s * (1 + shortage * (_MOST_STRETCH - 1))

    def schedule(self, now: float) -> None:
        replica = self._replica
        self.show_life(now)
        can_write = replica.wants_write and self._writing_since is None
        due_at = self._early_at if replica.has_new_job else self._cycled_at + self._cycle_s
        if can_write and not replica.elections.led:
            # The leader's heartbeats set the pace, so a follower that waited would only add delay.
            due_at = now
        if due_at < self._timer_at and (replica.wants_heartbeat or can_write):
            if self._timer is not None:
                self._timer.cancel()
            self._timer, self._timer_at = self._loop.call_at(due_at, self._cycle), due_at

    def compact_if_due(self, now: float, *, short_of_space: bool) -> None:
        grown = self._wal.segment_bytes - self._compacted_bytes
        # With few live jobs a checkpoint is cheap, and the log would be most of the disk in use.
        usual = min(_SEGMENT_BYTES // 16 + 8 * self._compacted_bytes, _SEGMENT_BYTES)
        least = _SEGMENT_BYTES // 64 if short_of_space else usual
        can_wait = self._replica.has_slow_disks and not short_of_space
        stretch = self._stagger * (_SLOW_DEFERRAL if can_wait else 1)
        if not self._compacting and (
            grown > stretch * max(least, 3 * self._compacted_bytes)
            or now - self._compacted_at > stretch * _SEGMENT_S
        ):
            self._compacting = True
            self._replica.compact()

    async def close(self) -> None:
        self._closed = True
        await self._disk.close()
        await self._janitor.close()
        self._wal.close()

    def _cycle(self) -> None:
        if self._closed:
            return
        now = self._cycled_at = self._loop.time()
        self._timer, self._timer_at = None, math.inf
        cycle_s = self._cycle_s
        self._paced_at = max(self._paced_at, now) + _LEAST_MEAN * cycle_s
        self._early_at = max(now + _EARLIEST * cycle_s, self._paced_at - _BURST * cycle_s)
        if self._writing_since is None and (write := self._replica.take_write()) is not None:
            # A follower's heartbeat waits for the fsync, to carry its ack. If that is slow, the
            # next cycle sends. A leader's goes at once, so that all the disks work at the same
            # time.
            self._writing_since = now
            self._start(write)
            if self._replica.elections.led or write.is_large:
                self._send_heartbeat(now)
        else:
            self._send_heartbeat(now)
        self._pump()

    def _send_heartbeat(self, now: float) -> None:
        if (taken := self._replica.take_heartbeat(now)) is not None:
            self._mesh.send(taken[1], _encode(taken[0]))
            self._overdue_at = time.monotonic() + _OVERDUE_S

    def _start(self, write: Write) -> None:
        if not self._closed:
            written = self._disk.run(partial(self._write, write))
            written.add_done_callback(partial(self._written, write))

    def _write(self, write: Write) -> None:
        if write.starts_segment:
            self._wal.roll()
            write.starts_segment = False
        self._wal.append(write.payload)

    def _drop_older(self, than: int) -> None:
        try:
            self._wal.drop_older(than)
        except OSError as error:
            _log.warning("old log stays until the next compaction", extra={"cause": str(error)})

    def _written(self, write: Write, outcome: asyncio.Future[None]) -> None:
        try:
            outcome.result()
        except OSError as error:
            if not self.failure:
                _log.error("cannot write the log; retrying", extra={"cause": str(error)})
            self.failure = f"The log cannot be written: {error.strerror}."
            self._loop.call_later(_RETRY_S, self._start, write)
            return
        if self._closed or self._writing_since is None:
            return
        now = self._loop.time()
        self._counters.sync_duration.observe(now - self._writing_since)
        self._writing_since, self.failure = None, ""
        if write.frees_older:
            self._compacting = False
            self._compacted_at, self._compacted_bytes = now, self._wal.segment_bytes
            self._janitor.run(partial(self._drop_older, self._wal.segment_number))
        self._replica.synced(now, write)
        if not self._replica.elections.led:
            self._send_heartbeat(now)
        self._pump()
