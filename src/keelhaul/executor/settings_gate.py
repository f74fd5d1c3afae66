"""Holds a step back while its executor's settings may be older than its job.

Jobs come from their partition's leader, and settings by another way. So a process that was cut off
or paused can be handed a job before it hears of a limit that the job was accepted under.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from keelhaul.executor.run import Branch
from keelhaul.settings.copy import LEASE_S

# News of the settings comes four times a second.
_STUCK_S = 2.0


class KnownSettings(NamedTuple):
    version: int
    # They hold every change that was committed before this time.
    current_at: float


class SettingsGate:
    def __init__(self) -> None:
        # A driver whose settings can lag replaces this.
        self.known: Callable[[], KnownSettings] = lambda: KnownSettings(0, math.inf)
        self.waiting: list[Branch] = []
        # From when a step began to wait, until the settings are known to be as new as it needed.
        self._behind_since: float | None = None
        self._wanted_version = 0

    def admits(self, branch: Branch) -> bool:
        """If not, the branch waits for `take_admitted`."""
        version, arrived_at = _needs(branch)
        if self._has_reached(version, arrived_at):
            return True
        self.waiting.append(branch)
        if self._behind_since is None:
            self._wanted_version, self._behind_since = version, arrived_at
        return False

    def take_admitted(self) -> list[Branch]:
        since = self._behind_since
        if since is not None and self._has_reached(self._wanted_version, since):
            self._behind_since = None
        waiting, self.waiting = self.waiting, []
        return [branch for branch in waiting if branch.is_current and self.admits(branch)]

    def is_stuck(self, now: float) -> bool:
        """Whether other executors should take over. It stays so after the jobs have left."""
        return self._behind_since is not None and now - self._behind_since > _STUCK_S

    def _has_reached(self, version: int, arrived_at: float) -> bool:
        known = self.known()
        if known.version >= version:
            # An old job is also bound by later changes, once every sound process has them.
            return known.current_at > arrived_at - LEASE_S
        # A recovery can set versions back, so this one may never come.
        return known.current_at > arrived_at


def _needs(branch: Branch) -> tuple[int, float]:
    return branch.run.request.settings_version, branch.run.arrived_at
