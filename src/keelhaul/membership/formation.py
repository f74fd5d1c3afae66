"""Founds a new cluster, or learns the layout of an existing one from its members."""

import asyncio
import logging
import os
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from msgspec.structs import replace

from keelhaul.config.rules import MAX_WORKERS
from keelhaul.config.schema import Config, split_address
from keelhaul.consensus.replay import founding_batch
from keelhaul.leader.sizing import default_partitions, default_workers
from keelhaul.membership.identity import (
    DISK_FORMAT,
    CannotStart,
    ClusterLayout,
    Identity,
    check_settings,
    encode_greeting,
    node_names,
    peer_address,
    read_identity,
    worker_folder,
)
from keelhaul.membership.introductions import POLL_S, Introductions
from keelhaul.storage.errors import Damaged
from keelhaul.storage.files import make_private_folder, set_aside
from keelhaul.storage.log import WriteAheadLog

_log = logging.getLogger(__name__)


def open_identity(data: Path, name: str, config: Config, *, is_first: bool = True) -> Identity:
    """The folder's identity, checked against the file; a new one if the folder is empty."""
    try:
        identity = read_identity(data)
    except Damaged:
        identity = None
    if identity is None:
        used = any(data.glob("worker-*"))
        if used and len(config.nodes) == 1:
            raise CannotStart(f"{data / 'identity'} is missing or damaged; restore a backup")
        identity = replace(Identity.blank(name, config), orphaned=used)
    elif identity.layout is None:
        if (identity.name, identity.nodes) != (name, node_names(config)):
            blank = Identity.blank(name, config)
            identity = replace(blank, orphaned=identity.orphaned, met=identity.met)
    elif identity.name != name:
        raise CannotStart(f"{data} belongs to node {identity.name!r}, not {name!r}")
    check_settings(identity, config)
    # Saving the format first makes an earlier release refuse the folder before it reads any more.
    addresses = identity.addresses | {node.name: node.peer for node in config.nodes}
    opened = replace(identity, format=DISK_FORMAT, addresses=addresses)
    if is_first and (opened.layout is None or opened != identity):
        opened.save(data)
    return opened


class Formation:
    def __init__(self, data: Path, identity: Identity, config: Callable[[], Config]) -> None:
        self.waiting_for = "the other nodes"
        self._data = data
        self._identity = identity
        self._config = config
        self.introductions = Introductions(identity, config, self._addresses, self._remember)

    async def run(self) -> Identity:
        address, said = peer_address(self._config(), self._identity.name, 0), ""
        async with asyncio.TaskGroup() as tasks:
            listening = tasks.create_task(self.introductions.mesh.run(*address))
            while (joined := self._choose()) is None:
                if self.waiting_for != said:
                    said = self.waiting_for
                    _log.info("waiting for %s", said)
                await asyncio.sleep(POLL_S)
            listening.cancel()
        await asyncio.to_thread(self._join, joined)
        return joined

    def _addresses(self) -> dict[str, str]:
        return {n.name: n.peer for n in self._config().nodes if n.name != self._identity.name}

    def _remember(self, peer: Identity) -> None:
        """Saves that this node has met a cluster.

        Otherwise new nodes could found a second one together with a member that lost its disk.
        """
        if peer.layout is not None and self._identity.met is None:
            self._identity = replace(self._identity, met=peer.layout.id)
            # The write blocks the loop on purpose, since the peer may act on this greeting at once.
            self._identity.save(self._data)
            self.introductions.mesh.greeting = encode_greeting(self._identity, 0)

    def _choose(self) -> Identity | None:
        """This node's identity in the cluster that it may now join or found."""
        peers = self.introductions.heard
        layouts = Counter(peer.layout for peer in peers.values() if peer.layout is not None)
        if not layouts:
            return self._found(peers)
        for layout, _ in layouts.most_common():
            members = [peer for peer in peers.values() if peer.layout == layout]
            if (joined := self._enter(layout, members)) is not None:
                return joined
        return None

    def _enter(self, layout: ClusterLayout, members: list[Identity]) -> Identity | None:
        own = self._identity
        newest = max(members, key=lambda member: member.current.version)
        if (number := newest.current.id_of(own.name)) is None:
            nodes = ", ".join(newest.member_names)
            self.waiting_for = f"`keelhaul reconfigure` to add it to the cluster of {nodes}"
            return None
        is_founder = own.disk_id in layout.founders
        if is_founder and own.met != layout.id:
            self.waiting_for = "the operator: this node has met two clusters"
            return None
        if not is_founder and len(members) < len(newest.current.voters) // 2:
            self.waiting_for = "more nodes of the existing cluster, since this disk is empty"
            return None
        return replace(
            own,
            nodes=newest.nodes,
            layout=layout,
            orphaned=False,
            id=number,
            membership=newest.membership,
        )

    def _found(self, heard: dict[str, Identity]) -> Identity | None:
        own = self._identity
        founders = [own, *(heard[name] for name in own.nodes if name != own.name and name in heard)]
        missing = [name for name in own.nodes if name != own.name and name not in heard]
        if own.met is not None:
            self.waiting_for = "the cluster that it has met. To form a new one, empty its folder"
        elif bound := [node.name for node in founders if node.met is not None]:
            self.waiting_for = f"the operator: {', '.join(bound)} met another cluster before"
        elif missing:
            causes = self.introductions.refusals()
            self.waiting_for = f"{', '.join(missing)}, to form a new cluster{causes}"
        elif odd := next((node for node in founders if node.nodes != own.nodes), None):
            self.waiting_for = (
                f"{odd.name}, which has another list of nodes: {', '.join(odd.nodes)}"
            )
        elif any(node.orphaned for node in founders):
            self.waiting_for = "the operator: no node has an identity file, yet some have data"
        elif own.number != 0:
            self.waiting_for = f"{own.nodes[0]} to form the cluster"
        else:
            disks = tuple(node.disk_id for node in founders)
            return replace(
                own, layout=ClusterLayout(os.urandom(16), self._partitions(), disks, shards=1)
            )
        return None

    def _partitions(self) -> int:
        config = self._config()
        peers = sorted(split_address(node.peer) for node in config.nodes)
        # A partition needs a port, and nodes on one host may sit on consecutive ones.
        ports = min([MAX_WORKERS, *(b[1] - a[1] for a, b in pairwise(peers) if a[0] == b[0])])
        workers = config.cluster.workers
        if workers is None and len(peers) == 1:
            # A lone node's partitions cost no messages, and a worker that keeps its own saves two
            # hops.
            workers = default_workers(config.models, 1, len(os.sched_getaffinity(0)))
        return config.cluster.partitions or default_partitions(config.models, workers, ports)

    def _join(self, identity: Identity) -> None:
        layout = identity.layout
        assert layout is not None
        for partition in range(layout.partitions):
            folder = worker_folder(self._data, partition)
            if folder.exists():
                set_aside(folder)
            make_private_folder(folder)
            if identity.disk_id in layout.founders:
                log = WriteAheadLog(folder / "log")
                list(log.replay())
                log.append(founding_batch(identity.shards))
                log.close()
        identity.save(self._data)
        _log.info("joined the cluster", extra={"partitions": layout.partitions})
