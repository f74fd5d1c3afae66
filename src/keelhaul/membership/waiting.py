"""A node that greets its peers, and waits for something from them, before it opens its disk."""

import asyncio
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable

from keelhaul.config.schema import Config, split_address
from keelhaul.membership.identity import Identity
from keelhaul.membership.introductions import POLL_S, Introductions
from keelhaul.peers.link import Link

_log = logging.getLogger(__name__)
# Within this time, any live member dials a node several times.
LISTEN_S = 0.5


class Waiting(ABC):
    def __init__(self, identity: Identity, config: Callable[[], Config]) -> None:
        self.waiting_for = "the other nodes"
        self._identity = identity
        self._config = config
        self.introductions = Introductions(self._shown, config, self._addresses, self._greeted)

    @abstractmethod
    def _addresses(self) -> dict[str, str]:
        """Whom to dial."""

    @abstractmethod
    def _greeted(self, peer: Identity, link: Link) -> None: ...

    @abstractmethod
    def _choose(self) -> Identity | None:
        """The identity with which the node could go on now. Otherwise this sets `waiting_for`."""

    @abstractmethod
    def _patience_s(self, chosen: Identity) -> float:
        """How long a choice must stand, in case a peer that is yet to be heard knows better."""

    def _shown(self) -> Identity:
        """What it greets with."""
        return self._identity

    async def _wait(self) -> Identity:
        now, mesh, said = asyncio.get_running_loop().time, self.introductions.mesh, ""
        own = self._listed().get(self._identity.name)
        async with asyncio.TaskGroup() as tasks:
            greeting = tasks.create_task(mesh.run(*split_address(own)) if own else mesh.dial())
            since = now()
            while (chosen := self._choose()) is None or now() - since < self._patience_s(chosen):
                if chosen is None:
                    since = now()
                    if self.waiting_for != said:
                        _log.info("waiting for %s", said := self.waiting_for)
                await asyncio.sleep(POLL_S)
            greeting.cancel()
        return chosen

    def _listed(self) -> dict[str, str]:
        return {node.name: node.peer for node in self._config().nodes}
