"""Before a member opens its disk, asks around if its saved membership may be out of date.

Recovery would ask only the members on the disk, and a sole voter would ask nobody.
"""

import logging
from collections.abc import Callable

from msgspec.structs import replace

from keelhaul.config.schema import Config
from keelhaul.consensus.membership import Stage
from keelhaul.membership.identity import Identity, node_names
from keelhaul.membership.own_identity import OwnIdentity
from keelhaul.membership.waiting import LISTEN_S, Waiting
from keelhaul.peers.link import Link

_log = logging.getLogger(__name__)
_ASK_PEERS_S = 2.0


class Inquiry(Waiting):
    def __init__(self, own: OwnIdentity, config: Callable[[], Config], *, vouched: bool) -> None:
        super().__init__(own.identity, config)
        self._own = own
        self._vouched = vouched
        self._has_answer = False
        # All that have answered, also on an empty disk, which may be a member's that was lost.
        self._heard: set[str] = set()

    async def run(self) -> None:
        saved, listed = self._identity, node_names(self._config())
        if listed != saved.member_names:
            _log.warning(
                "This node's disk has the nodes %s, but its file lists %s. "
                "Only `keelhaul reconfigure` changes who votes.",
                ", ".join(saved.member_names),
                ", ".join(listed),
            )
        elif not (saved.is_sole_voter or self._may_have_outgrown_two()):
            return
        newest = await self._wait()
        self._own.learn(newest.current)
        # The other workers read the file.
        await self._own.save()

    def _addresses(self) -> dict[str, str]:
        known = self._identity.peers | self._listed()
        return {name: peer for name, peer in known.items() if peer and name != self._identity.name}

    def _greeted(self, peer: Identity, link: Link) -> None:
        own = self._identity
        assert own.layout is not None
        if peer.layout is None or peer.layout.id in own.layout.former_ids:
            self._heard.add(peer.name)
        elif own.layout.shares_history_with(peer.layout):
            self._heard.add(peer.name)
            # A learner may have missed the rest of a change. Of two voters, neither can have.
            self._has_answer |= not peer.is_provisional and peer.number in own.current.voters
            if own.would_take(peer):
                self._identity = replace(own, membership=peer.current)

    def _choose(self) -> Identity | None:
        own = self._identity
        if own.name not in self._listed():
            return own
        # This disk may be from before others were added, and they may have gone on without it.
        others = self._listed().keys() - {own.name}
        if not own.is_sole_voter:
            advice = "If no node was added, take the others out of its file"
            return self._once_told(others, advice) if self._may_have_outgrown_two() else own
        advice = "Start them, or take them out of its file if they were never added"
        if own.current.stage is Stage.LEARNING and not self._vouched:
            others = set(self._addresses())
            advice = (
                "If they are gone for good and this disk is current, take them out of its file, "
                "and start it with --vouch"
            )
        return self._once_told(others, advice)

    def _may_have_outgrown_two(self) -> bool:
        """Of two voters, an emptied one would recover from this disk alone."""
        current = self._identity.current
        added = self._listed().keys() - current.names(current.voters)
        return len(current.voters) == 2 and bool(added) and not self._vouched

    def _once_told(self, others: set[str], advice: str) -> Identity | None:
        """Any one silent node may be the only one left that knows of the growth."""
        silent = others - self._heard
        if self._has_answer or not silent:
            return self._identity
        names, causes = ", ".join(sorted(silent)), self.introductions.refusals()
        self.waiting_for = f"{names} to say who votes{causes}. {advice}"
        return None

    def _patience_s(self, chosen: Identity) -> float:
        if not self._addresses():
            return LISTEN_S
        if self.introductions.has_heard_all:
            # Members that its file does not list may still be about to call.
            return LISTEN_S if chosen.is_sole_voter else 0.0
        return _ASK_PEERS_S


class Farewell(Waiting):
    """A removed node answers for a moment before it exits, since a sole voter may wait for it."""

    async def run(self) -> None:
        await self._wait()

    def _addresses(self) -> dict[str, str]:
        return {}

    def _greeted(self, peer: Identity, link: Link) -> None:
        """It has nothing to learn."""

    def _choose(self) -> Identity:
        return self._identity

    def _patience_s(self, chosen: Identity) -> float:
        return _ASK_PEERS_S
