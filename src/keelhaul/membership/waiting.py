"""A node that greets its peers, and waits for something from them, before it opens its disk."""

import asyncio
import logging
from abc import ABC, abstractmethod
from collections.abc import Callable

from keelhaul.config.rules import is_loopback
from keelhaul.config.schema import Config, split_address
from keelhaul.membership.identity import Identity
from keelhaul.membership.introductions import POLL_S, Introductions
from keelhaul.peers.link import SILENCE_S, Link

_log = logging.getLogger(__name__)
# Within this time, any live member nearby dials a node several times.
LISTEN_S = 0.5
# A member that is 2 s away needs a round trip to learn that its last dial was refused, and another
# to connect. If its packets were dropped instead, it repeats them within 2 s.
_LISTEN_AFAR_S = 4.5
# A longer pause of this process may have cost it the calls that were under way.
_PAUSE_S = SILENCE_S / 2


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
        mesh, own = self.introductions.mesh, self._listed().get(self._identity.name)
        # No other machine can call a loopback address.
        is_local = not own or is_loopback(split_address(own)[0])
        async with asyncio.TaskGroup() as tasks:
            greeting = tasks.create_task(mesh.run(*split_address(own)) if own else mesh.dial())
            chosen = await self._listen(LISTEN_S if is_local else _LISTEN_AFAR_S)
            greeting.cancel()
        return chosen

    async def _listen(self, calls_s: float) -> Identity:
        """`calls_s` is how long any live member may need to connect to this node."""
        now, introductions, said = asyncio.get_running_loop().time, self.introductions, ""
        # Counted in polls, so that no time passes while the process is not running.
        listened_s = stood_s = 0.0
        while True:
            if (chosen := self._choose()) is None:
                stood_s = 0.0
                if self.waiting_for != said:
                    _log.info("waiting for %s", said := self.waiting_for)
            elif not (patience_s := self._patience_s(chosen)):
                return chosen
            if chosen is None or stood_s < patience_s or listened_s < calls_s:
                introductions.carry_on()
            elif introductions.finish_handshakes():
                return chosen
            polled_at = now()
            await asyncio.sleep(POLL_S)
            stood_s += POLL_S
            listened_s = 0.0 if now() - polled_at > _PAUSE_S else listened_s + POLL_S

    def _listed(self) -> dict[str, str]:
        return {node.name: node.peer for node in self._config().nodes}
