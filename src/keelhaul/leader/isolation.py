"""Notices when a leader is cut off from most of the machines that hold slots.

Its node then asks to be relieved of the lead, until it hears them again or they hold slots no more.
"""

import math
from collections.abc import Collection

from keelhaul.leader.attached import Attached

# Holders speak twice a second, so all that were cut off together pass this before any is given up.
UNHEARD_S = 1.5
# If no other node has taken the lead by then, the dealer goes on.
_HAND_OVER_S = 2.0
# The dealer has removed a dead holder from the roster by then.
_STILL_LISTED_S = 3.0

# A dealer that has run late within the first time, and lacks more than both of these parts of its
# roster, waits for them for up to the second time.
_LATELY_S, _PATIENCE_S = 3.0, 10.0
_FEW_PROCESSES, _SMALL_PART = 3, 0.1


class Patience:
    """A late dealer loses processes that are sound, and that run every other partition's jobs."""

    def __init__(self) -> None:
        self.late_at = -math.inf
        self._waits_until = math.inf

    def waits(self, now: float, missing: int, listed: int) -> bool:
        if missing <= max(_FEW_PROCESSES, _SMALL_PART * listed):
            self._waits_until = math.inf
            return False
        if now - self.late_at > _LATELY_S:
            return False
        self._waits_until = min(self._waits_until, now + _PATIENCE_S)
        return now < self._waits_until


class Isolation:
    def __init__(self) -> None:
        # The machines that were lost, and those of them that have not been heard since.
        self._lost: set[str] = set()
        self._missing: set[str] = set()
        self._waits_until = -math.inf
        self._unheard_since = math.inf

    @property
    def is_suspected(self) -> bool:
        return bool(self._lost)

    def awaits_hand_over(self, now: float) -> bool:
        return self.is_suspected and now < self._waits_until

    def observe_as_dealer(self, now: float, holders: Collection[Attached]) -> None:
        """If most fall silent at once, the fault is more likely the dealer's own.

        Removing them from the roster would restart every partition's steps. The next dealer never
        had them, so it removes them if it cannot reach them either.
        """
        machines = {holder.profile.machine for holder in holders}
        heard = {each.profile.machine for each in holders if now - each.heard_at <= UNHEARD_S}
        if len(lost := machines - heard) > max(len(heard), 1) and not self._lost:
            self._lost, self._missing, self._waits_until = lost, lost, now + _HAND_OVER_S

    def review(
        self, now: float, holders: Collection[str], heard: Collection[str], *, places_only: bool
    ) -> None:
        """`holders` are the roster's. `places_only` is true for a leader that is not the dealer.

        Such a leader cannot move slots, so its jobs would have few executors or none.
        """
        unheard = set(holders).difference(heard)
        self._missing = self._missing & unheard
        if 2 * len(self._missing) <= len(self._lost):
            self._lost = set()
        if not places_only or 2 * len(unheard) <= len(holders):
            self._unheard_since = math.inf
        elif now - self._unheard_since >= _STILL_LISTED_S:
            self._lost = self._missing = unheard
        else:
            self._unheard_since = min(self._unheard_since, now)
