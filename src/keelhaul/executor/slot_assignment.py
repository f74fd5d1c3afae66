"""The server slots that an executor holds, and what it tells its leader about them."""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from random import Random

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Hold, Slots
from keelhaul.routing.interface import Probe, Router, ServerLoad

# If no server shows life for this long, the fault is more likely this machine's than theirs.
_BLIND_S = 4.0
_SURVEY_S = 1.0
# Machines read `servers_file` at different moments, so theirs may differ for this long.
_DISCOVERY_S = 6.0
# An executor that cannot use more than this part of a model's servers leaves the work to others.
_MOST_UNLISTED = 0.2
_TAKES_NO_WORK = ("down", "failing", "degraded")


class SlotAssignment:
    def __init__(self, now: float, router: Router, random: Random) -> None:
        self.models: Sequence[Model] = ()
        self.hold = Hold(0, {}, {})
        # Open requests by server.
        self.running = Counter[str]()
        self.down: list[str] = []
        self.lacks_models = 0
        # The leader's servers by model, and since when some have not been that model's here.
        self._pool: Mapping[str, Sequence[str]] = {}
        self._unlisted: dict[str, float] = {}
        self._usable: Slots = {}
        # Servers that have left or regained `up`, for the driver to log and clear.
        self.changes: list[ServerLoad] = []
        self._states: dict[str, str] = {}
        self.reached_at = -math.inf
        self._reached: Probe | None = None
        self._began_at = now
        self._surveyed_at = -math.inf
        self._is_paused = False
        self._router = router
        self._random = random

    def configure(self, now: float, models: Sequence[Model]) -> None:
        self.models = models
        self._find_unlisted(now)
        self._usable = self._usable_slots()
        self._router.hold(now, models, self._usable)
        self._occupy()

    def compare(self, now: float, pool: Mapping[str, Sequence[str]]) -> None:
        self._pool = pool
        self._find_unlisted(now)
        self.take(now, self.hold)

    def take(self, now: float, hold: Hold) -> None:
        self.hold = hold
        if (usable := self._usable_slots()) != self._usable:
            self._usable = usable
            self._router.hold(now, self.models, usable)
        self._occupy()

    def pause(self, on: bool) -> None:
        """While paused, open requests go on, but every slot counts as taken."""
        if on != self._is_paused:
            self._is_paused = on
            self._occupy()

    def overstays(self) -> Slots:
        slots = self.hold.slots
        return {
            url: extra for url, n in self.running.items() if (extra := n - slots.get(url, 0)) > 0
        }

    def reaches_servers(self, now: float) -> bool:
        return now - self.reached_at < _BLIND_S

    def is_blind(self, now: float) -> bool:
        return not self.reaches_servers(now) and now - self._began_at > _BLIND_S

    def probed(self, now: float, probe: Probe) -> None:
        self.reached_at, self._reached = now, probe

    def survey(self, now: float) -> list[Probe] | None:
        """Once a second, note which servers are down, and return any that should be probed.

        An executor with no working server probes others, to learn whether it could use any.
        """
        if now - self._surveyed_at < _SURVEY_S:
            return None
        self._surveyed_at, slots = now, self.hold.slots
        loads = self._router.server_loads(now)
        self.down = [s.url for s in loads if s.state in _TAKES_NO_WORK and s.url in slots]
        self.down += [url for url in self._long_unlisted(now) if url in slots]
        self._count_lacking(now)
        loads = [server for server in loads if server.state != "unknown"]
        self.changes += [s for s in loads if s.state != self._states.get(s.url, "up")]
        self._states = {server.url: server.state for server in loads}
        if now - self.reached_at < _SURVEY_S:
            return []
        known, self._reached = self._reached, None
        if known is not None and any(known.server in model.servers for model in self.models):
            return [known]
        every = [Probe(model.name, url) for model in self.models for url in model.servers]
        return self._random.sample(every, min(2, len(every)))

    def _usable_slots(self) -> Slots:
        """A server that the two files give to different models gets no step from here."""
        return {url: count for url, count in self.hold.slots.items() if url not in self._unlisted}

    def _find_unlisted(self, now: float) -> None:
        own = {model.name: set(model.servers) for model in self.models}
        self._unlisted = {
            url: self._unlisted.get(url, now)
            for name, urls in self._pool.items()
            for url in urls
            if url not in own.get(name, ())
        }
        self._count_lacking(now)

    def _long_unlisted(self, now: float) -> set[str]:
        return {url for url, since in self._unlisted.items() if now - since > _DISCOVERY_S}

    def _count_lacking(self, now: float) -> None:
        lasting = self._long_unlisted(now)
        self.lacks_models = sum(
            all(url in self._unlisted for url in urls)
            or len(lasting.intersection(urls)) > _MOST_UNLISTED * len(urls)
            for urls in self._pool.values()
            if urls
        )

    def _occupy(self) -> None:
        self._router.occupy(self.hold.slots if self._is_paused else self.hold.occupied)
