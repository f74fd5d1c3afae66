"""A clock that stops while its process is paused, so a pause is not taken for a silent peer."""

import math

# A longer gap between ticks means that the process was not running, rather than busy.
_PAUSE_S = 1.0


class PauseAwareClock:
    """Counts only the time in which this process was running, and so could have read messages.

    It reads no clock itself: its user calls `tick`. Its readings are named `waking_s`.
    """

    def __init__(self, most_step_s: float = _PAUSE_S) -> None:
        """A gap between two ticks counts for `most_step_s` at most."""
        self.waking_s = 0.0
        # The real length of the last gap.
        self.gap_s = 0.0
        # The real time at which the last pause ended. Silence before then is no evidence.
        self.woke_at = -math.inf
        self._most_step_s = most_step_s
        self.ticked_at = math.inf

    @property
    def has_just_woken(self) -> bool:
        return self.gap_s > _PAUSE_S

    def tick(self, now: float) -> float:
        """Returns how far `waking_s` has moved."""
        self.gap_s, self.ticked_at = max(now - self.ticked_at, 0.0), now
        if self.has_just_woken:
            self.woke_at = now
        self.waking_s += (step_s := min(self.gap_s, self._most_step_s))
        return step_s
