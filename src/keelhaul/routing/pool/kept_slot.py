"""One slot of a judge's, which a router keeps for its last grades when it may start no more."""

from collections.abc import Mapping
from typing import NamedTuple, Self

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.server import Server
from keelhaul.routing.pool.work import JUDGE


class KeptSlot(NamedTuple):
    server: Server
    # The slots that the router had there. The kept one is the first of them to be free.
    former_slots: int

    @classmethod
    def among(cls, judge: ModelState, slots: Mapping[str, int]) -> Self | None:
        """A judge's only slot is never kept, since no other step could then use the model."""
        own = [cls(s, slots[s.url]) for s in judge.servers if s.healthy and slots.get(s.url)]
        if sum(each.former_slots for each in own) < 2:
            return None
        return max(own, key=lambda each: each.former_slots - len(each.server.runs))

    @property
    def works(self) -> bool:
        url, config = self.server.url, self.server.model.config
        return self.server.healthy and url in config.servers and url not in config.draining

    @property
    def is_free(self) -> bool:
        return len(self.server.runs) + self.server.closing < self.slots_in_use

    @property
    def slots_in_use(self) -> int:
        """With those of the server's other requests. It never grows, so others may use the rest."""
        return min(self._other_requests + 1, self.former_slots)

    @property
    def awaits_a_step(self) -> bool:
        return self._other_requests >= self.former_slots

    @property
    def _other_requests(self) -> int:
        return sum(run.reason != JUDGE for run in self.server.runs)
