"""Makes a busy event loop take its events in batches.

Waking a process costs more than most of what it wakes for. So while events come thick and fast, a
loop that runs out of work sleeps for a fixed moment instead of until the next one.
"""

import asyncio
import threading
import time

_BATCH_WAIT_S = 0.001
# A turn of the loop that is this short found nothing to do.
_EMPTY_TURN_S = 0.000_025
# Batching starts once this many events have come within the time below.
_BUSY_EVENTS = 20
_BUSY_WITHIN_S = 0.025

# This lock is always held, so waiting for it is a sleep that another thread can cut short.
_alarm = threading.Lock()
_alarm.acquire()
_alarm_guard = threading.Lock()


def end_batch_wait() -> None:
    """Wakes the loop early. A thread calls this when a commit is waiting for its result."""
    with _alarm_guard:
        if _alarm.locked():
            _alarm.release()


class EventBatching:
    def __init__(self) -> None:
        self._call_soon = asyncio.get_running_loop().call_soon
        self._watching = False
        self._events = 0
        self._counting_since = 0.0
        self._turned_at = 0.0
        self._just_napped = False

    def stir(self, now: float) -> None:
        """Counts one event, and starts batching if events have become frequent."""
        if self._watching:
            return
        if now - self._counting_since > _BUSY_WITHIN_S:
            self._counting_since, self._events = now, 0
        self._events += 1
        if self._events >= _BUSY_EVENTS:
            self._watching, self._turned_at, self._just_napped = True, 0.0, False
            self._call_soon(self._turn)

    def _turn(self) -> None:
        empty = time.perf_counter() - self._turned_at < _EMPTY_TURN_S
        if empty and self._just_napped:
            self._watching = False
            return
        if empty:
            _alarm.acquire(timeout=_BATCH_WAIT_S)
        self._just_napped, self._turned_at = empty, time.perf_counter()
        self._call_soon(self._turn)
