"""Other clusters that call this node as one of their own members.

That happens when a node lost its disk and helped to form a new cluster while its old one was out of
reach. It also happens when a machine of a retired cluster boots again, so one such caller is not
enough to stop a cluster of several nodes.
"""

import logging
import time
from dataclasses import dataclass

from keelhaul.config.schema import Config
from keelhaul.membership.identity import Identity
from keelhaul.peers.link import Link
from keelhaul.telemetry.alerts import Alert

_log = logging.getLogger(__name__)
# A member calls several times a second, so one that has not for this long is gone.
_GONE_S = 10.0


@dataclass(frozen=True)
class _Caller:
    identity: Identity
    host: str
    at: float


class Rivals:
    def __init__(self, name: str) -> None:
        self._name = name
        # By cluster and name.
        self._callers: dict[tuple[bytes, str], _Caller] = {}

    def note(self, peer: Identity, link: Link) -> None:
        """Call for each greeting from a node of another cluster."""
        if link.dialled or peer.layout is None or self._name not in peer.member_names:
            return
        key = peer.layout.id, peer.name
        if key not in self._current():
            facts = {"peer": peer.name, "caller": link.other_host, "cluster": peer.layout.id.hex()}
            _log.error("a node of another cluster calls this one as its member", extra=facts)
        self._callers[key] = _Caller(peer, link.other_host, time.monotonic())

    def dispute(self, config: Config, *, is_sole_voter: bool) -> str:
        """Why this node must serve nothing, if so. A file that names its cluster settles that."""
        if config.cluster.id is None:
            for callers in self._by_cluster():
                newest = max((c.identity.current for c in callers), key=lambda m: m.version)
                voting = sum(caller.identity.number in newest.voters for caller in callers)
                if is_sole_voter or (voting > 1 and 2 * voting >= len(newest.voters)):
                    return f"This node serves nothing. {self._describe(callers)}"
        return ""

    def alerts(self) -> list[Alert]:
        return [
            Alert("second_cluster", "page", self._describe(callers), (self._name,))
            for callers in self._by_cluster()
        ]

    def _describe(self, callers: list[_Caller]) -> str:
        who = ", ".join(sorted(f"{caller.identity.name} at {caller.host}" for caller in callers))
        return (
            f"Another cluster calls {self._name} as its member ({who}). If that cluster is the one "
            f"to keep, start {self._name} on an empty folder. Otherwise stop those nodes."
        )

    def _by_cluster(self) -> list[list[_Caller]]:
        clusters: dict[bytes, list[_Caller]] = {}
        for (cluster, _), caller in self._current().items():
            clusters.setdefault(cluster, []).append(caller)
        return list(clusters.values())

    def _current(self) -> dict[tuple[bytes, str], _Caller]:
        since = time.monotonic() - _GONE_S
        self._callers = {key: caller for key, caller in self._callers.items() if caller.at > since}
        return self._callers
