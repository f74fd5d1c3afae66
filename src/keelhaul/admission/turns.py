"""Spaces out the drafts that a process handles, the more so as it runs short of CPU.

Text gathers while its stream waits, so a slower pace only makes the pieces larger. An attempt's
first text takes no turn, and stays quick because the others keep the loop's turns short.
"""

from keelhaul.admission.load import LoadSignal

_MOST_PER_S = 4_000
_FEWEST_PER_S = 1_200
# The rate is halved when timers are this late.
_HALVED_AT_S = 0.002
_BURST_S = 0.01


class Turns:
    def __init__(self, load: LoadSignal) -> None:
        self._load = load
        self._next_at = 0.0

    def take(self, now: float) -> float:
        """How long the caller must wait for the next free turn, which is now the caller's."""
        per_s = max(_MOST_PER_S / (1 + (self._load.late_s / _HALVED_AT_S) ** 2), _FEWEST_PER_S)
        turn_at = max(self._next_at, now - _BURST_S)
        self._next_at = turn_at + 1 / per_s
        return max(turn_at - now, 0.0)
