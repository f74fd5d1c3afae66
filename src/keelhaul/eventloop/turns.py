"""Spaces out work that may be done as often as it is wanted, up to a rate."""

_BURST_S = 0.05


class Turns:
    def __init__(self, per_s: float) -> None:
        self._gap_s = 1 / per_s
        self._next_at = 0.0

    def take(self, now: float) -> float:
        """How long the caller must wait for the next free turn, which is now the caller's."""
        turn_at = max(self._next_at, now - _BURST_S)
        self._next_at = turn_at + self._gap_s
        return max(turn_at - now, 0.0)
