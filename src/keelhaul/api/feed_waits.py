"""When the readers that wait at the end of the feed look again.

A look takes a read index in every partition. So in a crowd, one reader's empty page tells the
others of its tenant that they need not look. That can only delay a page, and never changes one.
"""

import asyncio
import math
from dataclasses import dataclass
from weakref import WeakValueDictionary

_POLL_S = 0.25
# A crowd wakes less often, within the 5 s in which the feed must give a job.
_POLLS_PER_S, _SLOWEST_POLL_S = 1000, 2.5
# A cursor that fell further behind other tenants' jobs would be slow to pass over them.
_OWN_LOOK_S = 60.0


@dataclass(slots=True, weakref_slot=True)
class Quiet:
    """A span of time in which a reader of one tenant has found only empty pages."""

    since: float = math.inf
    until: float = -math.inf


class FeedWaits:
    def __init__(self) -> None:
        self._idle = 0
        self._quiet = WeakValueDictionary[str | None, Quiet]()

    def quiet_of(self, tenant: str | None) -> Quiet:
        """It is kept for as long as one of the tenant's readers holds it."""
        return self._quiet.setdefault(tenant, Quiet())

    async def pause(self, quiet: Quiet, since: float, looked_at: float, until: float) -> None:
        """Return when it is time for a reader's next look.

        It has been at the end `since` then, and began its last, empty look at `looked_at`.
        """
        now = asyncio.get_running_loop().time
        if since <= quiet.since or not self._is_recent(quiet, now()):
            quiet.since, quiet.until = since, now()
        until = min(until, looked_at + _OWN_LOOK_S)
        self._idle += 1
        try:
            while (left_s := until - now()) > 0:
                await asyncio.sleep(min(max(_POLL_S, self._crowded_s), left_s))
                if quiet.since > looked_at or not self._is_recent(quiet, now()):
                    return
        finally:
            self._idle -= 1

    @property
    def _crowded_s(self) -> float:
        return min(self._idle / _POLLS_PER_S, _SLOWEST_POLL_S)

    def _is_recent(self, quiet: Quiet, now: float) -> bool:
        return now - quiet.until < max(_POLL_S, self._crowded_s / 3)
