"""What a process remembers of its recent past, so that any node can tell what is wrong now."""

import hashlib
import operator
import time
from collections import deque
from collections.abc import Sequence

import msgspec

from keelhaul.config.schema import Config
from keelhaul.planning.demand import Demand, servers_of
from keelhaul.routing.interface import StepsLeft
from keelhaul.telemetry.counters import Counters, combine
from keelhaul.telemetry.refusals import KEPT_S, Refusals

RECENT_S = 60.0
_SNAPSHOT_S = 5.0
# Machines read `servers_file` and `servers_dns` at different moments.
SERVERS_MAY_DIFFER_S = 10.0


class Vitals(msgspec.Struct, frozen=True):
    # What was counted in the last `recent_s` seconds, which is about `RECENT_S` after a start.
    recent: Counters = msgspec.field(default_factory=Counters)
    recent_s: float = 0.0
    # A digest of each set of discovered servers during the last `SERVERS_MAY_DIFFER_S`. Empty in a
    # younger process.
    discovered: frozenset[bytes] = frozenset()
    refusals: Refusals = msgspec.field(default_factory=Refusals)
    # See `Demand.slots`.
    slots_demanded: list[dict[str, float]] = []


class VitalsRecorder:
    def __init__(self, counters: Counters) -> None:
        self.refusals, self.demand = Refusals(), Demand()
        self._counters = counters
        # From which Unix time each number of servers was in force, by model.
        self._pools: deque[tuple[float, dict[str, int]]] = deque()
        self._snapshots: deque[tuple[float, Counters]] = deque()
        self._config: Config | None = None
        # Since when each set of discovered servers was in force, and its digest.
        self._versions: deque[tuple[float, bytes]] = deque()

    def observe(self, now: float, config: Config, steps_left: Sequence[StepsLeft] = ()) -> None:
        """Call about once a second."""
        snapshots = self._snapshots
        if not snapshots or now - snapshots[-1][0] >= _SNAPSHOT_S:
            snapshots.append((now, combine([self._counters])))
        while len(snapshots) > 1 and now - snapshots[1][0] >= RECENT_S:
            snapshots.popleft()
        if config is not self._config:
            self._config = config
            self._versions.append((now, _digest(config)))
            self._pools.append((time.time() if self._pools else 0.0, servers_of(config.models)))
        self._forget_old_versions(now)
        while len(self._pools) > 1 and self._pools[1][0] < time.time() - KEPT_S:
            self._pools.popleft()
        self.refusals.forget_old(time.time())
        self.demand.tick(now, *steps_left)

    def mean_servers(self, model: str, began_at: float, ended_at: float) -> float:
        """Those in the settings, between two Unix times."""
        server_s, until = 0.0, ended_at
        for since, servers in reversed(self._pools):
            server_s += servers.get(model, 0) * max(until - max(since, began_at), 0.0)
            until = min(until, since)
        return server_s / (ended_at - began_at)

    def report(self, now: float) -> Vitals:
        if not self._snapshots:
            return Vitals()
        then, earlier = self._snapshots[0]
        recent = combine([self._counters, earlier], lambda pair: operator.sub(*pair))
        digests = self._recent_digests(now)
        return Vitals(recent, now - then, digests, self.refusals, self.demand.slots(now))

    def _forget_old_versions(self, now: float) -> None:
        while len(self._versions) > 1 and now - self._versions[1][0] >= SERVERS_MAY_DIFFER_S:
            self._versions.popleft()

    def _recent_digests(self, now: float) -> frozenset[bytes]:
        is_young = now - self._versions[0][0] < SERVERS_MAY_DIFFER_S
        return frozenset(() if is_young else (digest for _, digest in self._versions))


def _digest(config: Config) -> bytes:
    found = {m.name: m.servers for m in config.models if m.servers_file or m.servers_dns}
    return hashlib.blake2b(msgspec.json.encode(found), digest_size=16).digest()
