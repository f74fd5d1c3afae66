"""How many cells the lane's load needs, which a pool's size alone cannot tell."""

from collections import deque

# About half of what one process can run.
_STEPS_A_SECOND_A_CELL = 400
_AVERAGE_OVER_S = 3.0
# Moving shards restarts their running steps, so the count falls only after a long lull.
_KEPT_S = 600.0


class Demand:
    def __init__(self) -> None:
        self.own_steps_per_s = 0.0
        # A power of two, so that growing load moves shards only a few times.
        self.cells = 1
        self._counts: deque[tuple[float, int]] = deque()
        self._needed_at = 0.0

    def observe(self, now: float, own_steps: int, others_steps_per_s: float) -> None:
        """`own_steps` is how many this worker has committed since it started."""
        counts = self._counts
        counts.append((now, own_steps))
        while len(counts) > 1 and now - counts[1][0] >= _AVERAGE_OVER_S:
            counts.popleft()
        then, steps_then = counts[0]
        self.own_steps_per_s = (own_steps - steps_then) / max(now - then, _AVERAGE_OVER_S)
        full_cells = int((self.own_steps_per_s + others_steps_per_s) / _STEPS_A_SECOND_A_CELL)
        needed = 1 << full_cells.bit_length()
        if needed >= self.cells or now - self._needed_at > _KEPT_S:
            self.cells, self._needed_at = needed, now
