"""This node's identity as the cluster's membership changes, and its removal from the cluster."""

import asyncio
import logging
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from keelhaul.config.schema import Config
from keelhaul.consensus.membership import Membership, Stage
from keelhaul.membership.identity import Identity, node_names
from keelhaul.membership.introductions import Introductions

_log = logging.getLogger(__name__)
_ASK_PEERS_S = 2.0
# Within this time, any live member dials a node several times.
_LISTEN_S = 0.5


class OwnIdentity:
    def __init__(
        self, data: Path, identity: Identity, *, is_first: bool, on_removed: Callable[[], None]
    ) -> None:
        """Of a node's workers, only the first saves the identity and acts on a removal."""
        self.identity = identity
        # Set if a change that was adding this node has been called off.
        self.must_wait_again = False
        self._data = data
        self._is_first = is_first
        self._on_removed = on_removed

    async def learn(self, membership: Membership) -> None:
        """Take note of a membership that is known to be committed."""
        before = self.identity
        if membership.version <= before.current.version:
            return
        self.identity = saved = replace(before, membership=membership)
        if not self._is_first:
            return
        last = before.current
        if saved.is_removed and last.stage is Stage.LEARNING and before.number not in last.voters:
            self.must_wait_again, saved = True, before.emptied()
        await asyncio.to_thread(saved.save, self._data)
        if self.must_wait_again:
            _log.warning("The change that was adding this node was called off.")
        elif saved.is_removed:
            _log.info(removal_notice(saved))
        else:
            facts = {"stage": membership.stage.name.lower(), "nodes": saved.member_names}
            _log.info("the membership changed", extra=facts)
        if self.identity.is_removed:
            self._on_removed()

    async def check_with_peers(self, config: Callable[[], Config]) -> None:
        """Before the first partition opens, ask around if the saved membership may be out of date.

        Recovery would ask only the members on the disk, and a sole member would ask nobody.
        """
        own, listed = self.identity, {node.name: node.peer for node in config().nodes}
        differs = node_names(config()) != own.member_names
        if differs:
            _log.warning(
                "This node's disk has the nodes %s, but its file lists %s. "
                "Only `keelhaul reconfigure` changes who votes.",
                ", ".join(own.member_names),
                ", ".join(node_names(config())),
            )
        elif len(own.current.voters) > 1:
            return
        known = own.peers | listed
        others = {name: peer for name, peer in known.items() if peer and name != own.name}
        introductions = Introductions(own, config, lambda: others)
        within_s = _ASK_PEERS_S if others else _LISTEN_S
        await introductions.gather(within_s, listening_at=listed.get(own.name))
        heard = [p.current for p in introductions.heard.values() if p.layout == own.layout]
        await self.learn(max([own.current, *heard], key=lambda membership: membership.version))


def removal_notice(identity: Identity) -> str:
    return (
        f"Node {identity.name} was removed from its cluster, whose nodes were then "
        f"{', '.join(identity.member_names)}. To add it again, empty its folder first."
    )
