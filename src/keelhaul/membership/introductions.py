"""Finding out who runs at some peer addresses, without joining them."""

import asyncio
from collections.abc import Callable, Mapping

from keelhaul.config.schema import Config, split_address
from keelhaul.membership.identity import Identity, encode_greeting, peer_security, read_greeting
from keelhaul.peers.link import Link
from keelhaul.peers.mesh import Mesh, Unwelcome

POLL_S = 0.05
# A greeting older than this no longer shows that its node is in reach.
_FRESH_S = 1.5


class Introductions:
    """Exchanges greetings with other nodes again and again, and hangs up after each."""

    def __init__(
        self,
        own: Identity,
        config: Callable[[], Config],
        addresses: Callable[[], Mapping[str, str]],
        on_greeting: Callable[[Identity], None] = lambda peer: None,
    ) -> None:
        """`addresses` gives the peer address of each node to dial, by name."""
        self.mesh = Mesh(self._numbered, encode_greeting(own, 0), peer_security(config), self)
        self._addresses = addresses
        self._on_greeting = on_greeting
        self._heard: dict[str, tuple[float, Identity]] = {}

    @property
    def heard(self) -> dict[str, Identity]:
        """The nodes that are in reach, by name, whichever end dialled."""
        since = asyncio.get_running_loop().time() - _FRESH_S
        return {name: peer for name, (at, peer) in self._heard.items() if at > since}

    def refusals(self) -> str:
        """Why nodes could not be greeted, as clauses to append to a sentence."""
        causes = self.mesh.refusals
        return "".join(
            f"; {name}: {causes[n]}" for n, name in enumerate(self._addresses()) if causes.get(n)
        )

    async def gather(self, within_s: float, *, listening_at: str | None = None) -> None:
        """Return once every address has answered, or the time is up."""
        mesh = self.mesh
        work = mesh.dial() if listening_at is None else mesh.run(*split_address(listening_at))
        until = asyncio.get_running_loop().time() + within_s
        async with asyncio.TaskGroup() as tasks:
            greeting = tasks.create_task(work)
            while asyncio.get_running_loop().time() < until:
                await asyncio.sleep(POLL_S)
                if self._addresses() and self._addresses().keys() <= self.heard.keys():
                    break
            greeting.cancel()

    def identify(self, greeting: bytes) -> int:
        peer = read_greeting(greeting).identity
        self._heard[peer.name] = asyncio.get_running_loop().time(), peer
        self._on_greeting(peer)
        raise Unwelcome("")

    def connected(self, peer: int, link: Link) -> None:
        """Never called, since every connection is closed after the greetings."""

    def received(self, link: Link, message: memoryview) -> None:
        """Never called, since no connection is kept."""

    def disconnected(self, link: Link) -> None:
        """Never called, since no connection is kept."""

    def _numbered(self) -> dict[int, tuple[str, int]]:
        return dict(enumerate(map(split_address, self._addresses().values())))
