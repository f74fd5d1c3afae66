"""Cuts and delays between peers."""

import asyncio
import contextlib
from collections.abc import Iterator

from keelhaul_chaos.stories.recorder.cluster import number
from keelhaul_chaos.stories.recorder.faults.processes import ProcessFaults


class NetworkFaults(ProcessFaults):
    def links(self, sources: list[str], sinks: list[str]) -> list[tuple[int, int]]:
        return [(number(a), number(b)) for a in sources for b in sinks]

    def others(self, machines: list[str]) -> list[str]:
        return [machine for machine in self.cluster.machines if machine not in machines]

    def both_ways(self, machines: list[str]) -> list[tuple[int, int]]:
        rest = self.others(machines)
        return self.links(machines, rest) + self.links(rest, machines)

    @contextlib.contextmanager
    def blocked(self, links: list[tuple[int, int]]) -> Iterator[None]:
        self.blocks.append(links)
        self.cluster.relay("block", [link for each in self.blocks for link in each])
        yield
        self.blocks.remove(links)
        self.cluster.relay("block", [link for each in self.blocks for link in each])

    async def block(
        self,
        kind: str,
        targets: list[str],
        links: list[tuple[int, int]],
        lost: list[str] | None = None,
    ) -> None:
        async with self.fault(kind, targets, lost):
            with self.blocked(links):
                await self.hold()
                if self.rng.random() < 0.3:
                    self.cluster.relay("reset", links)

    async def isolate(self, machines: list[str] | None = None) -> None:
        inside = await self.minority() if machines is None else machines
        await self.block("isolate", inside, self.both_ways(inside))

    async def isolate_runner(self) -> None:
        await self.isolate(self.some_runners(1))

    async def isolate_but_for_runners(self) -> None:
        inside = await self.minority()
        outside = [node for node in self.cluster.nodes if node not in inside]
        links = self.links(inside, outside) + self.links(outside, inside)
        await self.block("isolate_from_nodes", inside, links)

    async def cut_runners_link(self) -> None:
        node, runners = await self.minority(1), self.cluster.runners
        links = self.links(node, runners) + self.links(runners, node)
        await self.block("cut_link", node, links, lost=[])

    async def deafen(self) -> None:
        nodes = await self.minority()
        await self.block("deafen", nodes, self.links(self.others(nodes), nodes))

    async def mute(self) -> None:
        nodes = await self.minority()
        await self.block("mute", nodes, self.links(nodes, self.others(nodes)))

    async def cut_link(self) -> None:
        one = await self.minority(1)
        free = [node for node in self.cluster.nodes if node not in {*one, *self.taken}]
        other = self.rng.sample(free, min(1, len(free)))
        links = self.links(one, other) + self.links(other, one)
        await self.block("cut_link", one + other, links, lost=one)

    async def stop_while_cut_off(self) -> None:
        for node in await self.minority(1):
            cut = asyncio.ensure_future(self.isolate([node]))
            await asyncio.sleep(0.1)
            async with self.fault("stop", [node]):
                await self.cluster.stop(node)
                self.restart([node])
                await cut

    async def lag(self, nodes: list[str] | None = None) -> None:
        """Holds a node's traffic back again and again, for up to a second."""
        nodes = await self.minority() if nodes is None else nodes
        links = self.both_ways(nodes)
        async with self.fault("lag", nodes):
            most_s = self.rng.choice([0.15, 0.4, 1])
            for _ in range(int(self.rng.uniform(10, 25) / most_s)):
                with self.blocked(links):
                    await asyncio.sleep(self.rng.uniform(0, most_s))
                await asyncio.sleep(0.002)

    async def reset_links(self) -> None:
        nodes = await self.minority()
        async with self.fault("reset_links", nodes):
            for _ in range(self.rng.randint(1, 8)):
                self.cluster.relay("reset", self.links(nodes, self.others(nodes)))
                await asyncio.sleep(self.rng.uniform(0.05, 0.8))
