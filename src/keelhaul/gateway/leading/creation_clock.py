"""The times at which jobs are created, by which lists and tag calls order them."""

import math
import time

from keelhaul.jobs.ledger import MOST_CLOCK_ERROR_S

# Ahead of the wall clock, this one runs at this rate until the two meet.
_SLOW_RATE = 0.5


class CreationClock:
    """The wall clock, except that it is never set back."""

    def __init__(self) -> None:
        self._last, self._read_at = time.time(), time.monotonic()

    def read(self, after: float = 0.0) -> float:
        """Also call this often when idle, so that a machine's partitions stay in step."""
        wall, now = time.time(), time.monotonic()
        floors = self._last + _SLOW_RATE * (now - self._read_at), after
        self._last, self._read_at = wall, now
        for at in floors:
            if self._last <= at < wall + MOST_CLOCK_ERROR_S:
                self._last = math.nextafter(at, math.inf)
        return self._last
