"""Paces a replica's writes and heartbeats: one fsync and one heartbeat a peer for each cycle."""

import asyncio
import logging
import operator
import time
from collections.abc import Callable
from functools import partial

import msgspec

from keelhaul.consensus.outbox import Event
from keelhaul.consensus.ready import Beat
from keelhaul.consensus.replica import Replica
from keelhaul.consensus.writes import Write
from keelhaul.disk.checkpoints import Checkpoints
from keelhaul.disk.cycle import Cycle
from keelhaul.disk.thread import DiskThread
from keelhaul.eventloop.ticks import until_tick_s
from keelhaul.peers.mesh import Mesh
from keelhaul.storage.log import WriteAheadLog
from keelhaul.telemetry.counters import Counters

_log = logging.getLogger(__name__)
_encode = msgspec.msgpack.Encoder().encode

_OVERDUE_S = 0.12
_RETRY_S = 0.5
_HUNG_S = 20.0


class GroupCommit:
    def __init__(
        self,
        replica: Replica,
        log: WriteAheadLog,
        mesh: Mesh,
        counters: Counters,
        pump: Callable[[], None],
    ) -> None:
        """`pump` must call `advance`, handle the events, and call `schedule`."""
        self._failure = ""
        # Makes a write, and room for it if need be.
        self.with_room: Callable[[Callable[[], None]], None] = operator.call
        self._replica = replica
        self._wal = log
        self._mesh = mesh
        self._counters = counters
        self._pump = pump
        self._loop = asyncio.get_running_loop()
        self._disk = DiskThread("log")
        self._checkpoints = Checkpoints(replica, log, lambda write: self.with_room(write))
        self.compact_if_due = self._checkpoints.begin_if_due
        self._pace = Cycle(self._loop.time(), time.process_time())
        self._next_cycle_at = 0.0
        self._overdue_at = 0.0
        # What the next `Ready` may hold.
        self._is_cycle_due = self._is_ack_due = False
        self._timer: asyncio.Handle | None = None
        self._writing_since: float | None = None
        self._closed = False

    @property
    def live_bytes(self) -> int:
        return self._checkpoints.live_bytes

    @property
    def cycle_s(self) -> float:
        """The cycle that the load asks for, or 0 from a follower."""
        return self._pace.for_load_s if self._replica.leads else 0.0

    @property
    def failure(self) -> str:
        return self._failure or self._checkpoints.failure

    @property
    def hang(self) -> str:
        """A write that never returns gives no error, and no time for the statistics."""
        since = self._writing_since
        is_hung = since is not None and self._loop.time() - since > _HUNG_S
        return f"A write to the log has not ended in {_HUNG_S:g} s." if is_hung else ""

    def show_life(self, now: float) -> None:
        """In a long turn of the loop no timer runs, and peers would take the silence for death."""
        if time.monotonic() > self._overdue_at and self._replica.others:
            self.beat_now(now)
            self._mesh.pulse()

    def beat_now(self, now: float) -> None:
        """Sends the regular heartbeat without waiting for a cycle."""
        self._send(self._replica.keep_alive(now))

    def economize(self, late_s: float, partitions: int, *, is_refusing: bool) -> None:
        """Call each tick, with the worse of this process's lateness and its executors'."""
        now, nodes = self._loop.time(), len(self._replica.others) + 1
        entries = sum(shard.log.last_index for shard in self._replica.shards)
        self._pace.count(now, entries, nodes * partitions)
        self._pace.observe(now, nodes, time.process_time(), late_s, is_refusing=is_refusing)

    def advance(self, now: float) -> list[Event]:
        """Takes the replica's `Ready`, starts its heartbeat and its write, and returns the rest."""
        is_cycle, may_beat = self._is_cycle_due, self._is_cycle_due or self._is_ack_due
        self._is_cycle_due = self._is_ack_due = False
        # The leader's heartbeats set the pace, so a follower that waited would only add delay.
        may_write = self._writing_since is None and (is_cycle or not self._replica.leads)
        ready = self._replica.ready(now, may_beat=may_beat, may_write=may_write)
        self._send(ready.beat)
        if ready.write is not None:
            if not is_cycle:
                self._next_cycle_at = now + self._pace.length_s
            self._writing_since = now
            self._start(ready.write)
        return ready.events

    def schedule(self, now: float) -> None:
        """Call once the events are handled, which may have given the replica more to do."""
        replica = self._replica
        self.show_life(now)
        can_write = self._writing_since is None and replica.wants_write
        if self._timer is None and (can_write or replica.wants_heartbeat):
            self._timer = self._loop.call_at(self._next_cycle_at, self._cycle)

    async def close(self) -> None:
        self._closed = True
        await self._disk.close()
        await self._checkpoints.close()
        self._wal.close()

    def _cycle(self) -> None:
        if self._closed:
            return
        now = self._loop.time()
        self._timer, self._next_cycle_at = None, now + until_tick_s(self._pace.length_s)
        self._is_cycle_due = True
        self._pump()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None

    def _send(self, beat: Beat | None) -> None:
        if beat is not None:
            self._mesh.send(beat.nodes, _encode(beat.heartbeat))
            self._overdue_at = time.monotonic() + _OVERDUE_S

    def _start(self, write: Write) -> None:
        if self._closed:
            return
        if not write.is_large:
            # It is encoded here, where its entries are still in the processor's cache.
            _ = write.payload
        self._disk.start(partial(self._append, write), partial(self._written, write))

    def _append(self, write: Write) -> None:
        self.with_room(partial(self._wal.append, write.payload))
        if write.checkpoint is not None:
            self._checkpoints.start(write.checkpoint)

    def _written(self, write: Write, _: None, error: Exception | None) -> None:
        if error is not None:
            if not isinstance(error, OSError):
                raise error
            if not self._failure:
                _log.error("cannot write the log; retrying", extra={"cause": str(error)})
            self._failure = f"The log cannot be written: {error.strerror}."
            self._loop.call_later(_RETRY_S, self._start, write)
            return
        if self._closed or self._writing_since is None:
            return
        now = self._loop.time()
        self._counters.sync_duration.observe(now - self._writing_since)
        self._writing_since, self._failure = None, ""
        self._replica.synced(now, write)
        if not self._replica.leads:
            # A follower's heartbeat waits for the fsync, to carry its ack, or else for a cycle.
            self._cancel_timer()
            self._is_ack_due = True
        self._pump()
