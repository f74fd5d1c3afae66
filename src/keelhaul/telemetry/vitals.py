"""What a process remembers of its recent past, so that any node can tell what is wrong now."""

import hashlib
import operator
from collections import deque
from typing import Any

import msgspec
from msgspec.structs import replace

from keelhaul.config.schema import Config
from keelhaul.telemetry.counters import Counters, combine

RECENT_S = 60.0
_SNAPSHOT_S = 5.0
# Nodes are reloaded one after another, so their settings may differ for this long.
SETTINGS_MAY_DIFFER_S = 10.0


class Vitals(msgspec.Struct, frozen=True):
    # What was counted in the last `recent_s` seconds, which is about `RECENT_S` after a start.
    recent: Counters = msgspec.field(default_factory=Counters)
    recent_s: float = 0.0
    # By section of the file, for the sections that must be the same everywhere: the digest of
    # each version in force during the last `SETTINGS_MAY_DIFFER_S`. Empty in a younger process.
    settings: dict[str, frozenset[bytes]] = {}


class VitalsRecorder:
    def __init__(self, counters: Counters) -> None:
        self._counters = counters
        self._snapshots: deque[tuple[float, Counters]] = deque()
        self._config: Config | None = None
        # Since when each version of the settings was in force, and its digests by section.
        self._versions: deque[tuple[float, dict[str, bytes]]] = deque()

    def observe(self, now: float, config: Config) -> None:
        """Call about once a second."""
        snapshots = self._snapshots
        if not snapshots or now - snapshots[-1][0] >= _SNAPSHOT_S:
            snapshots.append((now, combine([self._counters])))
        while len(snapshots) > 1 and now - snapshots[1][0] >= RECENT_S:
            snapshots.popleft()
        if config is not self._config:
            self._config = config
            self._versions.append((now, _digests(config)))
        self._forget_old_versions(now)

    def report(self, now: float) -> Vitals:
        if not self._snapshots:
            return Vitals()
        then, earlier = self._snapshots[0]
        recent = combine([self._counters, earlier], lambda pair: operator.sub(*pair))
        return Vitals(recent, now - then, self._recent_settings(now))

    def _forget_old_versions(self, now: float) -> None:
        while len(self._versions) > 1 and now - self._versions[1][0] >= SETTINGS_MAY_DIFFER_S:
            self._versions.popleft()

    def _recent_settings(self, now: float) -> dict[str, frozenset[bytes]]:
        versions = self._versions
        since, oldest = versions[0]
        if now - since < SETTINGS_MAY_DIFFER_S:
            return {}
        return {name: frozenset(digests[name] for _, digests in versions) for name in oldest}


def _digests(config: Config) -> dict[str, bytes]:
    # The order of keys and workflows means nothing, while that of models ranks them.
    sections: dict[str, Any] = {
        "keys": sorted(config.keys, key=lambda key: key.token),
        # The path of a file differs with the machine's folders. What counts is the servers in it.
        "models": [replace(model, servers_file=None) for model in config.models],
        "workflows": sorted(config.workflows, key=lambda workflow: workflow.name),
        "tenants": config.weights,
        "trials": sorted(config.trials, key=lambda trial: trial.name),
        "retention": float(config.cluster.retention_s),
    }
    return {
        name: hashlib.blake2b(msgspec.json.encode(value, order="sorted"), digest_size=16).digest()
        for name, value in sections.items()
    }
