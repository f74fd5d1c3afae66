"""What a process remembers of its recent past, so that any node can tell what is wrong now."""

import hashlib
import operator
from collections import deque
from typing import Any

import msgspec

from keelhaul.config.schema import Config
from keelhaul.telemetry.counters import Counters, combine

RECENT_S = 60.0
_SNAPSHOT_S = 5.0


class SettingsVersion(msgspec.Struct, frozen=True):
    digest: bytes
    # For how long this process has been running with it.
    age_s: float


class Vitals(msgspec.Struct, frozen=True):
    # What was counted in the last `recent_s` seconds, which is about `RECENT_S` after a start.
    recent: Counters = msgspec.field(default_factory=Counters)
    recent_s: float = 0.0
    # By section of the file, for the sections that must be the same everywhere.
    settings: dict[str, SettingsVersion] = {}


class VitalsRecorder:
    def __init__(self, counters: Counters) -> None:
        self._counters = counters
        self._snapshots: deque[tuple[float, Counters]] = deque()
        self._config: Config | None = None
        self._digests: dict[str, tuple[bytes, float]] = {}

    def observe(self, now: float, config: Config) -> None:
        """Call about once a second."""
        snapshots = self._snapshots
        if not snapshots or now - snapshots[-1][0] >= _SNAPSHOT_S:
            snapshots.append((now, combine([self._counters])))
        while len(snapshots) > 1 and now - snapshots[1][0] >= RECENT_S:
            snapshots.popleft()
        if config is not self._config:
            self._config = config
            for section, digest in _digests(config).items():
                if section not in self._digests or self._digests[section][0] != digest:
                    self._digests[section] = digest, now

    def report(self, now: float) -> Vitals:
        if not self._snapshots:
            return Vitals()
        then, earlier = self._snapshots[0]
        recent = combine([self._counters, earlier], lambda pair: operator.sub(*pair))
        settings = {
            section: SettingsVersion(digest, now - since)
            for section, (digest, since) in self._digests.items()
        }
        return Vitals(recent, now - then, settings)


def _digests(config: Config) -> dict[str, bytes]:
    # The order of keys and workflows means nothing, while that of models ranks them.
    sections: dict[str, Any] = {
        "keys": sorted(config.keys, key=lambda key: key.token),
        "models": config.models,
        "workflows": sorted(config.workflows, key=lambda workflow: workflow.name),
        "tenants": config.weights,
        "trials": sorted(config.trials, key=lambda trial: trial.name),
        "retention": float(config.cluster.retention_s),
    }
    return {
        name: hashlib.blake2b(msgspec.json.encode(value, order="sorted"), digest_size=16).digest()
        for name, value in sections.items()
    }
