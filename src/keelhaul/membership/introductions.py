"""Finding out who runs at some peer addresses, without joining them."""

import asyncio
from collections.abc import Callable, Mapping

from keelhaul.config.schema import Config, split_address
from keelhaul.membership.identity import Identity, encode_greeting, peer_security, read_greeting
from keelhaul.peers.link import SILENCE_S, Link
from keelhaul.peers.mesh import Addresses, Mesh, Unwelcome

POLL_S = 0.05
# A handshake takes up to five round trips, and no link survives a longer one than this.
HANDSHAKE_S = 5 * SILENCE_S
# A greeting older than this no longer shows that its node is in reach.
_FRESH_S = 1.5


class Introductions:
    """Exchanges greetings with other nodes again and again, and hangs up after each."""

    def __init__(
        self,
        own: Callable[[], Identity],
        config: Callable[[], Config],
        addresses: Callable[[], Mapping[str, str]],
        on_greeting: Callable[[Identity, Link], None] = lambda peer, link: None,
        *,
        once: bool = False,
    ) -> None:
        """`addresses` gives the peer address of each node to dial, by name.

        With `once`, a node that has answered is not dialled again.
        """
        self._once = once
        security = peer_security(config)
        self.mesh = Mesh(self._numbered, lambda: encode_greeting(own(), 0), security, self)
        self.mesh.require(own().current.protocol)
        # The nodes that have answered at their own address, each with its process's token.
        self.answered: dict[str, tuple[Identity, bytes]] = {}
        # The newest protocol of each node that was heard.
        self.protocols: dict[str, int] = {}
        self._own = own
        self._addresses = addresses
        self._on_greeting = on_greeting
        self._heard: dict[str, tuple[float, Identity]] = {}
        self._answered_at: dict[str, float] = {}
        # Since when it has waited for the last handshakes, and those that have yet to end.
        self._finishing: tuple[float, set[Link]] | None = None

    @property
    def heard(self) -> dict[str, Identity]:
        """The nodes that are in reach, by name, whichever end dialled."""
        since = self._fresh_since()
        return {name: peer for name, (at, peer) in self._heard.items() if at > since}

    @property
    def believed(self) -> dict[str, Identity]:
        """As `heard`, but one that answers at a name's address outweighs a caller of that name."""
        since = self._fresh_since()
        answers = {n: self.answered[n][0] for n, at in self._answered_at.items() if at > since}
        return self.heard | answers

    @property
    def has_heard_all(self) -> bool:
        return bool(self._addresses()) and self._addresses().keys() <= self.heard.keys()

    @property
    def unanswered(self) -> list[str]:
        return sorted(self._addresses().keys() - self.answered.keys())

    def refusals(self) -> str:
        """Why nodes could not be greeted, as clauses to append to a sentence."""
        causes = self.mesh.refusals
        return "".join(
            f"; {name}: {causes[n]}" for n, name in enumerate(self._addresses()) if causes.get(n)
        )

    async def gather(self, within_s: float) -> None:
        """Dial until each node has answered at its address, or the time is up.

        A distant node's handshake that is under way by then is seen to its end.
        """
        now = asyncio.get_running_loop().time
        until = now() + within_s
        async with asyncio.TaskGroup() as tasks:
            greeting = tasks.create_task(self.mesh.dial())
            while self.unanswered and now() < until + HANDSHAKE_S * self.mesh.is_shaking_hands():
                await asyncio.sleep(POLL_S)
            greeting.cancel()

    def finish_handshakes(self) -> bool:
        """Whether those that were under way at the first call have ended.

        Later ones do not count, since distant peers are nearly always in one. Until `carry_on`,
        the greetings so far stay fresh.
        """
        under_way = self.mesh.yet_to_greet()
        self._finishing = self._finishing or (asyncio.get_running_loop().time(), under_way)
        return under_way.isdisjoint(self._finishing[1])

    def carry_on(self) -> None:
        self._finishing = None

    def identify(self, link: Link) -> int:
        hello = read_greeting(link.greeting)
        peer = hello.identity
        if hello.partition == 0:
            self._heard[peer.name] = asyncio.get_running_loop().time(), peer
            self.protocols[peer.name] = link.protocol
            self._on_greeting(peer, link)
        if link.address is not None:
            address = self._addresses().get(peer.name)
            if hello.partition or address is None or split_address(address) != link.address:
                raise Unwelcome(hello.describe())
            self.answered[peer.name] = peer, link.token
            self._answered_at[peer.name] = asyncio.get_running_loop().time()
        raise Unwelcome("")

    def connected(self, peer: int, link: Link) -> None:
        """Never called, since every connection is closed after the greetings."""

    def received(self, link: Link, message: memoryview) -> None:
        """Never called, since no connection is kept."""

    def disconnected(self, link: Link) -> None:
        """Never called, since no connection is kept."""

    def _fresh_since(self) -> float:
        at = self._finishing[0] if self._finishing else asyncio.get_running_loop().time()
        return at - _FRESH_S

    def _numbered(self) -> dict[int, Addresses]:
        return {
            number: (split_address(peer),)
            for number, (name, peer) in enumerate(self._addresses().items())
            if not (self._once and name in self.answered)
        }
