"""The server slots that an executor holds, and what it tells the dealer about them."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from random import Random

from keelhaul.config.schema import Model
from keelhaul.executor.reach import Reach
from keelhaul.leader.protocol import Hold, Pool, Slots
from keelhaul.routing.interface import Failure, Fault, Probe, Router, ServerLoad

# If no server shows life for this long, the fault is more likely this machine's than theirs.
_BLIND_S = 4.0
_SURVEY_S = 1.0
# After a pause this long the leader may have given the slots to others, so the process takes a few
# ticks to read its orders before it starts anything.
_ASLEEP_S, _WAKING_TICKS = 1.5, 3
_PROBED_WHILE_CUT_OFF = 8
_TAKES_NO_WORK = ("down", "failing", "degraded")
_ABOUT_THE_STEP = (Fault.REJECTED, Fault.UNUSABLE, Fault.LOOPING, Fault.CONTEXT)


class SurveyProbe(Probe):
    """One that the router did not ask for."""

    __slots__ = ()


class SlotAssignment:
    def __init__(self, now: float, router: Router, random: Random) -> None:
        self.models: Sequence[Model] = ()
        self.hold = Hold(0, {}, {})
        # Open requests by server.
        self.running = Counter[str]()
        # See `Status` for these three.
        self.down: list[str] = []
        self.failing: list[str] = []
        self.stranded: dict[str, list[str]] = {}
        # The servers whose last request from here failed, the latest last.
        self._failed: dict[str, None] = {}
        self.lacks_models = 0
        self.reach = Reach()
        # The servers that the leader last asked about, and those of them that have answered since.
        self._asked: Collection[str] = ()
        self.answered: list[str] = []
        # See `Status.tried`.
        self.tried: list[str] = []
        self._usable: Slots = {}
        # The held slots on servers that are not `down`.
        self.working_slots = 0
        # Servers that have left or regained `up`, for the driver to log and clear.
        self.changes: list[ServerLoad] = []
        self._states: dict[str, str] = {}
        self.reached_at = -math.inf
        self._reached: Probe | None = None
        self._began_at = now
        self._surveyed_at = -math.inf
        self._is_paused = False
        self._ticked_at, self._waking_ticks = now, 0
        self._router = router
        self._random = random

    def configure(self, now: float, models: Sequence[Model]) -> None:
        if not any(model.servers for model in self.models):
            self._began_at, self._surveyed_at = now, -math.inf
        self.models = models
        self.reach.configure(now, models)
        self.lacks_models = self.reach.lacked_models(now)
        self._usable = self._usable_slots()
        self._router.hold(now, models, self._usable)
        self._occupy()

    def compare(self, now: float, pool: Pool) -> None:
        self.reach.hear_pool(now, pool)
        self.lacks_models = self.reach.lacked_models(now)
        self.take(now, self.hold)

    def check(self, urls: Collection[str]) -> list[Probe]:
        self._asked = set(urls)
        return self._probes(self._asked)

    def note_reachable(self, now: float, urls: Collection[str]) -> None:
        self.reach.note_cut_off(now, [url for url in urls if self._states.get(url) == "down"])

    def note_tried(self, model: Model, servers: set[str]) -> None:
        """Asks for another server, if a step has failed on all that are held here."""
        untried = set(model.servers) - servers - set(self.down)
        if untried and not any(map(self.hold.slots.get, untried)):
            self.tried = sorted(servers.intersection(model.servers))

    def note_outcome(self, server: str, failure: Failure | None) -> None:
        self._failed.pop(server, None)
        if failure and failure.fault not in _ABOUT_THE_STEP and failure.retry_after_s is None:
            self._failed[server] = None

    def take(self, now: float, hold: Hold) -> None:
        if hold.slots != self.hold.slots:
            # A server that has come back here is due another try.
            self.stranded, held = {}, self.hold.slots
            self._failed = {u: None for u in self._failed if held.get(u) or not hold.slots.get(u)}
        self.hold = hold
        self._count_working_slots()
        if (usable := self._usable_slots()) != self._usable:
            self._usable = usable
            self._router.hold(now, self.models, usable)
        self._occupy()

    def keep_for_grades(self) -> None:
        """A kept slot counts as an overstay, so its next holder leaves it alone."""
        self._router.keep_for_grades(Counter(self._usable) - Counter(self.hold.occupied))

    def pause(self, on: bool) -> None:
        """While paused, open requests go on, but every slot counts as taken."""
        if on != self._is_paused:
            self._is_paused = on
            self._occupy()

    def wake(self, now: float) -> None:
        """Call before telling the router of anything that could start a request."""
        if now - self._ticked_at > _ASLEEP_S and not self._waking_ticks:
            self._waking_ticks = _WAKING_TICKS
            self._occupy()

    def tick(self, now: float) -> None:
        self.wake(now)
        self._ticked_at = now
        if self._waking_ticks:
            self._waking_ticks -= 1
            self._occupy()

    @property
    def is_waking(self) -> bool:
        return self._waking_ticks > 0

    @property
    def is_throttled(self) -> bool:
        """Whether any server was, at the last survey."""
        return "throttled" in self._states.values()

    def are_full(self, servers: Collection[str]) -> bool:
        """Whether the slots that are held on them, and work, are all in use."""
        slots, occupied = self.hold.slots, self.hold.occupied
        working = slots.keys() & set(servers) - set(self.down)
        return all(self.running[url] + occupied.get(url, 0) >= slots[url] for url in working)

    def overstays(self) -> Slots:
        in_use = self.running | Counter(self._router.kept_slots())
        slots = self.hold.slots
        return {url: extra for url, n in in_use.items() if (extra := n - slots.get(url, 0)) > 0}

    def reaches_servers(self, now: float) -> bool:
        return now - self.reached_at < _BLIND_S

    def is_blind(self, now: float) -> bool:
        return not self.reaches_servers(now) and now - self._began_at > _BLIND_S

    def probed(self, now: float, probe: Probe) -> None:
        self.reached_at, self._reached = now, probe
        self.reach.cut_off.pop(probe.server, None)
        if probe.server in self._asked:
            self.answered.append(probe.server)

    def survey(self, now: float) -> list[Probe] | None:
        """Once a second, note which servers are down, and return any that should be probed."""
        if now - self._surveyed_at < _SURVEY_S:
            return None
        self._surveyed_at, slots = now, self.hold.slots
        loads = self._router.server_loads(now)
        self.down = [s.url for s in loads if s.state in _TAKES_NO_WORK and s.url in slots]
        for server in loads if self.reach.cut_off else ():
            # One that is streaming is not probed.
            if server.state not in ("down", "unknown"):
                self.reach.cut_off.pop(server.url, None)
        self.down += sorted(self.reach.lasting(now) & slots.keys() - set(self.down))
        self._count_working_slots()
        self.lacks_models = self.reach.lacked_models(now)
        loads = [server for server in loads if server.state != "unknown"]
        self.changes += [s for s in loads if s.state != self._states.get(s.url, "up")]
        self._states = {server.url: server.state for server in loads}
        self.failing = [url for url in self.down if self._states.get(url) == "failing"]
        self.stranded = self._find_stranded() if self._failed or self.down else {}
        lost = [url for url in self.reach.cut_off if url not in slots]
        lost = self._random.sample(lost, min(_PROBED_WHILE_CUT_OFF, len(lost)))
        return (self._probes(lost) if lost else []) + self._probes_for_life(now)

    def _count_working_slots(self) -> None:
        down = set(self.down)
        self.working_slots = sum([n for url, n in self.hold.slots.items() if url not in down])

    def _find_stranded(self) -> dict[str, list[str]]:
        found = {}
        for model in self.models:
            held = list(filter(self.hold.slots.get, model.servers))
            if held and all(map(self._is_out, held)):
                found[model.name] = list(filter(set(model.servers).__contains__, self._failed))
        steps = self._router.steps_by_model(lambda _: True) if found else {}
        return {model: failed for model, failed in found.items() if model in steps}

    def _is_out(self, url: str) -> bool:
        has_failed = url in self._failed or self._states.get(url) in ("down", "failing")
        return has_failed and not self.running[url]

    def _probes_for_life(self, now: float) -> list[Probe]:
        """An executor with no working server probes others, to learn whether it could use any."""
        if now - self.reached_at < _SURVEY_S:
            return []
        known, self._reached = self._reached, None
        if known is not None and any(known.server in model.servers for model in self.models):
            return [SurveyProbe(known.model, known.server)]
        every = [SurveyProbe(model.name, url) for model in self.models for url in model.servers]
        return self._random.sample(every, min(2, len(every)))

    def _usable_slots(self) -> Slots:
        """A server that the two files give to different models gets no step from here."""
        return {
            url: count for url, count in self.hold.slots.items() if url not in self.reach.unlisted
        }

    def _probes(self, urls: Collection[str]) -> list[Probe]:
        return [SurveyProbe(m.name, url) for m in self.models for url in m.servers if url in urls]

    def _occupy(self) -> None:
        is_paused = self._is_paused or self._waking_ticks
        self._router.occupy(self.hold.slots if is_paused else self.hold.occupied)
