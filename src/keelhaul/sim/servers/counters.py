"""Each server's own counts, in memory that the pool's processes share."""

import ctypes
import mmap
import time

import msgspec


class Counters(msgspec.Struct, frozen=True):
    requests: int
    # Requests that were answered whole, and those that their client closed first.
    finished: int
    closed: int
    probes: int
    connections: int
    # Running, or waiting for a slot.
    open_streams: int
    peak_streams: int
    tokens: int
    # Of the requests that were answered whole.
    prompt_tokens: int
    cached_tokens: int
    # Seconds with at least one slot in use, and the sum of that time over the slots.
    busy_s: float
    slot_s: float


class LiveCounters(ctypes.Structure):
    _fields_ = (
        *((f.name, ctypes.c_double) for f in msgspec.structs.fields(Counters)),
        ("running", ctypes.c_double),
        ("changed_at", ctypes.c_double),
    )
    running: int
    changed_at: float
    peak_streams: int

    def set_streams(self, open_streams: int, running: int) -> None:
        now = time.monotonic()
        if self.running:
            self.busy_s += now - self.changed_at
            self.slot_s += (now - self.changed_at) * self.running
        self.changed_at = now
        self.running = running
        self.open_streams = open_streams
        self.peak_streams = max(self.peak_streams, open_streams)

    def read(self) -> Counters:
        copy = LiveCounters.from_buffer_copy(self)
        copy.set_streams(copy.open_streams, copy.running)
        return Counters(*(f.type(getattr(copy, f.name)) for f in msgspec.structs.fields(Counters)))


def shared_counters(count: int) -> list[LiveCounters]:
    """Counters that stay shared across `fork`."""
    size = ctypes.sizeof(LiveCounters)
    memory = mmap.mmap(-1, count * size)
    return [LiveCounters.from_buffer(memory, index * size) for index in range(count)]
