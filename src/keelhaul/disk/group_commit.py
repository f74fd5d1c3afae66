"""Paces a replica's writes and heartbeats: one fsync and one heartbeat a peer for each cycle."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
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
        """Call after whatever may have given the replica something to write or to say."""
        replica = self._replica
        self.show_life(now)
        can_write = self._writing_since is None and replica.wants_write
        if can_write and not replica.elections.led:
            # The leader's heartbeats set the pace, so a follower that waited would only add delay.
            self._cycled_at, can_write = now, False
            self._begin_write(now)
        due_at = self._early_at if replica.has_new_job else self._cycled_at + self._cycle_s
        if due_at < self._timer_at and (can_write or replica.wants_heartbeat):
            self._cancel_timer()
            self._timer, self._timer_at = self._loop.call_at(due_at, self._cycle), due_at

    def compact_if_due(self, now: float, *, short_of_space: bool) -> None:
        grown = self._wal.segment_bytes - self._compacted_bytes
        # With few live jobs a checkpoint is cheap, and the log would be most of the disk in use.
        usual = min(_SEGMENT_BYTES // 16 + 8 * self._compacted_bytes, _SEGMENT_BYTES)
        least = _SEGMENT_BYTES // 64 if short_of_space else usual
        if not self._compacting and (
            grown > self._stagger * max(least, 3 * self._compacted_bytes)
            or now - self._compacted_at > self._stagger * _SEGMENT_S
        ):
            self._compacting = True
            # That takes several syncs, for which no append should wait.
            self._janitor.run(self._prepare).add_done_callback(lambda _: self._replica.compact())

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
        self._send_heartbeat(now)
        if self._writing_since is None:
            self._begin_write(now)
        self._pump()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer, self._timer_at = None, math.inf

    def _send_heartbeat(self, now: float) -> None:
        if (taken := self._replica.take_heartbeat(now)) is not None:
            self._mesh.send(taken[1], _encode(taken[0]))
            self._overdue_at = time.monotonic() + _OVERDUE_S

    def _begin_write(self, now: float) -> None:
        if (write := self._replica.take_write()) is not None:
            self._writing_since = now
            self._start(write)

    def _start(self, write: Write) -> None:
        if self._closed:
            return
        if write.is_large or write.starts_segment:
            call = partial(self._write_large, write)
        else:
            # It is encoded here, where its entries are still in the processor's cache.
            call = partial(self._wal.append, write.payload)
        self._disk.start(call, partial(self._written, write))

    def _write_large(self, write: Write) -> None:
        if write.starts_segment:
            self._wal.roll()
            write.starts_segment = False
        self._wal.append(write.payload)

    def _prepare(self) -> None:
        # If this fails, the write that needs the segment tries again and reports the error.
        with suppress(OSError):
            self._wal.prepare()

    def _drop_older(self, than: int) -> None:
        try:
            self._wal.drop_older(than)
        except OSError as error:
            _log.warning("old log stays until the next compaction", extra={"cause": str(error)})

    def _written(self, write: Write, _: None, error: Exception | None) -> None:
        if error is not None:
            if not isinstance(error, OSError):
                raise error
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
            # A follower's heartbeat waits for the fsync, to carry its ack, or else for a cycle.
            self._cancel_timer()
            self._send_heartbeat(now)
        self._pump()
