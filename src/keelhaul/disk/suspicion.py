"""Tells damage to an archive from an error that passes."""

import asyncio
from collections.abc import Callable

from keelhaul.storage.errors import Damaged, DamagedRow, StalePage

# SQLite reports a failed read as corruption, so only one that keeps failing counts.
_LASTING_S = 2.0


class Suspicion:
    def __init__(self) -> None:
        self._now = asyncio.get_running_loop().time
        # By kind of call: when it began to fail.
        self._since: dict[str, float] = {}
        self._confirmed: set[str] = set()
        # The read that failed last. The archiver repeats it until it succeeds.
        self.read: Callable[[], object] | None = None

    @property
    def is_confirmed(self) -> bool:
        return bool(self._confirmed)

    def failed(self, kind: str, error: Exception) -> None:
        if not suggests_damage(error):
            self.passed(kind)
            return
        since = self._since.setdefault(kind, self._now())
        if isinstance(error, StalePage) or self._now() - since >= _LASTING_S:
            self._confirmed.add(kind)

    def passed(self, kind: str) -> None:
        self._since.pop(kind, None)
        self._confirmed.discard(kind)


def suggests_damage(error: Exception) -> bool:
    # One bad row is no reason to give up the rest, which may be a peer's only good copy.
    return isinstance(error, Damaged) and not isinstance(error, DamagedRow)
