"""Trying out the ports of further partitions between all nodes, before a growth is ordered.

A growth cannot be called off, and its logs can be founded only by the disks of that moment. So it
must not begin behind a closed port.
"""

import asyncio
from collections.abc import Callable, Mapping
from functools import partial

from keelhaul.config.schema import Config
from keelhaul.membership.identity import Identity, peer_address
from keelhaul.membership.introductions import Introductions

# How a node's answer to `CheckRoom` begins while its trial goes on.
UNDECIDED = "The ports are being tried. "
# The ports are given up when no coordinator has asked for this long.
_UNASKED_S = 10.0


class PortTrial:
    """Listens on this node's new ports, and shakes hands with the `peers` on theirs."""

    def __init__(
        self, own: Identity, config: Callable[[], Config], added: range, peers: Mapping[str, str]
    ) -> None:
        self.added = added
        self._name, self._config, self._peers = own.name, config, peers
        self._ports = {
            number: Introductions(lambda: own, config, partial(self._addresses, number), once=True)
            for number in added
        }
        self._now = asyncio.get_running_loop().time
        self._asked_at = self._now()
        self._running = asyncio.create_task(self._run())

    @property
    def has_ended(self) -> bool:
        return self._running.done()

    def verdict(self) -> str:
        """Empty if every port works. Otherwise `UNDECIDED`, and any way that seems closed.

        Only the coordinator can tell for how long the other ends have been listening.
        """
        self._asked_at = self._now()
        untried = {number: port for number, port in self._ports.items() if port.unanswered}
        for number, port in untried.items():
            if not port.mesh.is_shaking_hands():
                addresses = self._addresses(number)
                places = ", ".join(f"{name} at {addresses[name]}" for name in port.unanswered)
                return f"{UNDECIDED}{self._name} cannot reach {places}{port.refusals()}."
        return UNDECIDED if untried else ""

    def cancel(self) -> None:
        self._running.cancel()

    async def end(self) -> None:
        """Returns once the ports are free."""
        self.cancel()
        await asyncio.wait([self._running])

    def _addresses(self, number: int) -> dict[str, str]:
        parts = {name: peer.rpartition(":") for name, peer in self._peers.items()}
        return {name: f"{host}:{int(port) + number}" for name, (host, _, port) in parts.items()}

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                serving = [
                    tasks.create_task(port.mesh.run(*peer_address(self._config(), self._name, n)))
                    for n, port in self._ports.items()
                ]
                while (left_s := self._asked_at + _UNASKED_S - self._now()) > 0:
                    await asyncio.sleep(left_s)
                for task in serving:
                    task.cancel()
        except* OSError:
            # Another program has just taken a port, which the next round's check will name.
            pass
