"""What one server has published about itself, and when to ask it again."""

import math
from dataclasses import dataclass, field

from keelhaul.routing.interface import Gauges

# The size of a server's memory changes only when it restarts.
REFRESH_S = 30.0
# A server that publishes nothing is asked again only this often.
SILENT_REFRESH_S = 300.0
# A reading that has not come by then is taken as lost.
LOST_S = 5.0


@dataclass(slots=True)
class Readings:
    latest: Gauges = field(default_factory=Gauges)
    read_at: float = -math.inf
    # The time of the reading before that.
    since: float = -math.inf
    # When its counters were last seen to rise.
    progressed_at: float = -math.inf
    # Whether the server has said that its cache is full.
    was_full: bool = False
    _asked_at: float = -math.inf

    @property
    def kv_tokens(self) -> int | None:
        return (self.was_full and self.latest.least_kv_tokens) or self.latest.kv_tokens

    def ask(self, now: float, older_than_s: float = REFRESH_S) -> bool:
        """Whether to read the gauges now. After a yes, the caller must send `ReadGauges`."""
        if self.latest == _NOTHING:
            older_than_s = SILENT_REFRESH_S
        is_awaited = self._asked_at > self.read_at and now - self._asked_at < LOST_S
        if is_awaited or now - self.read_at < older_than_s:
            return False
        self._asked_at = now
        return True

    def note(self, now: float, gauges: Gauges) -> None:
        self.since = self.read_at
        before, self.latest, self.read_at = self.latest.progress, gauges, now
        if before is not None and gauges.progress is not None and gauges.progress > before:
            self.progressed_at = now


_NOTHING = Gauges()
