"""Getting a node a charter: by founding a new cluster, or from the peers of an existing one."""

import asyncio
import logging
import os
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

import msgspec

from keelhaul.config.rules import MAX_WORKERS
from keelhaul.config.schema import Config, split_address
from keelhaul.leader.sizing import default_partitions
from keelhaul.node.identity import (
    CannotStart,
    Charter,
    Greeting,
    Identity,
    check_settings,
    describe_refusals,
    node_names,
    peer_address,
    peer_security,
    read_greeting,
    read_identity,
    worker_folder,
)
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh, Unwelcome
from keelhaul.replication.replay import founding_batch
from keelhaul.storage.errors import Damaged
from keelhaul.storage.files import make_private_folder, set_aside
from keelhaul.storage.log import WriteAheadLog

_log = logging.getLogger(__name__)
_POLL_S = 0.05
# A greeting older than this no longer shows that its node is in reach.
_FRESH_S = 1.5


def open_identity(data: Path, name: str, config: Config) -> Identity:
    """The folder's identity, checked against the file; a new one if the folder is empty."""
    try:
        identity = read_identity(data)
    except Damaged:
        identity = None
    if identity is None:
        used = any(data.glob("worker-*"))
        if used and len(config.nodes) == 1:
            raise CannotStart(f"{data / 'identity'} is missing or damaged; restore a backup")
        identity = msgspec.structs.replace(Identity.blank(name, config), orphaned=used)
    elif identity.charter is None:
        if (identity.name, identity.nodes) != (name, node_names(config)):
            identity = msgspec.structs.replace(
                Identity.blank(name, config), orphaned=identity.orphaned
            )
    elif identity.name != name:
        raise CannotStart(f"{data} belongs to node {identity.name!r}, not {name!r}")
    check_settings(identity, config)
    if identity.charter is None:
        identity.save(data)
    return identity


class Formation:
    def __init__(self, data: Path, identity: Identity, config: Callable[[], Config]) -> None:
        self.waiting_for = "the other nodes"
        self._data = data
        self._identity = identity
        self._config = config
        self._heard: dict[str, tuple[float, Identity]] = {}

    @property
    def heard_from(self) -> dict[str, Identity]:
        since = asyncio.get_running_loop().time() - _FRESH_S
        return {name: peer for name, (at, peer) in self._heard.items() if at > since}

    async def run(self) -> Identity:
        own, config, said = self._identity, self._config(), ""
        greeting = msgspec.msgpack.encode(Greeting(own, 0))
        mesh = Mesh(self._addresses, greeting, peer_security(self._config), self)
        async with asyncio.TaskGroup() as tasks:
            listening = tasks.create_task(mesh.run(*peer_address(config, own.name, 0)))
            while (charter := self._choose(mesh)) is None:
                if self.waiting_for != said:
                    said = self.waiting_for
                    _log.info("waiting for %s", said)
                await asyncio.sleep(_POLL_S)
            listening.cancel()
        return await asyncio.to_thread(self._join, charter)

    def identify(self, greeting: bytes) -> int:
        peer = read_greeting(greeting, self._identity).identity
        self._heard[peer.name] = asyncio.get_running_loop().time(), peer
        raise Unwelcome("")

    def connected(self, peer: int, link: Link) -> None:
        """Nobody is welcome yet."""

    def received(self, link: Link, message: memoryview) -> None:
        """Nobody is welcome yet, so nothing arrives."""

    def disconnected(self, link: Link) -> None:
        """Nobody is welcome yet, so nobody leaves."""

    def _addresses(self) -> dict[int, tuple[str, int]]:
        own = self._identity
        others = {number: name for number, name in enumerate(own.nodes) if name != own.name}
        return {number: peer_address(self._config(), name, 0) for number, name in others.items()}

    def _choose(self, mesh: Mesh) -> Charter | None:
        own, peers = self._identity, self.heard_from
        charters = Counter(peer.charter for peer in peers.values() if peer.charter is not None)
        for charter, holders in charters.most_common():
            if own.disk_id in charter.founders or holders >= len(own.nodes) // 2:
                return charter
        missing = [name for name in own.nodes if name != own.name and name not in peers]
        if charters:
            self.waiting_for = "more nodes of the existing cluster, since this disk is empty"
        elif missing:
            causes = describe_refusals(mesh.refusals, dict(enumerate(own.nodes)))
            self.waiting_for = f"{', '.join(missing)}, to form a new cluster{causes}"
        elif any(node.orphaned for node in (own, *peers.values())):
            self.waiting_for = "the operator: no node has an identity file, yet some have data"
        elif own.number != 0:
            self.waiting_for = f"{own.nodes[0]} to form the cluster"
        else:
            founders = tuple(node.disk_id for node in (own, *peers.values()))
            return Charter(os.urandom(16), self._partitions(), founders, shards=1)
        return None

    def _partitions(self) -> int:
        config = self._config()
        peers = sorted(split_address(node.peer) for node in config.nodes)
        # A partition needs a port, and nodes on one host may sit on consecutive ones.
        ports = min([MAX_WORKERS, *(b[1] - a[1] for a, b in pairwise(peers) if a[0] == b[0])])
        cluster = config.cluster
        return cluster.partitions or default_partitions(config.models, cluster.workers, ports)

    def _join(self, charter: Charter) -> Identity:
        own = self._identity
        identity = msgspec.structs.replace(own, charter=charter, orphaned=False)
        for lane in range(charter.partitions):
            folder = worker_folder(self._data, lane)
            if folder.exists():
                set_aside(folder)
            make_private_folder(folder)
            if own.disk_id in charter.founders:
                log = WriteAheadLog(folder / "log")
                list(log.replay())
                log.append(founding_batch(identity.shards))
                log.close()
        identity.save(self._data)
        _log.info("joined the cluster", extra={"partitions": charter.partitions})
        return identity
