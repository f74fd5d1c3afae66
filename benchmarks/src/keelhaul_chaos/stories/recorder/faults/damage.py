"""Files that rot or go missing."""

import asyncio
from collections.abc import Callable
from functools import cached_property
from pathlib import Path

from keelhaul_chaos.stories.recorder.faults.processes import ProcessFaults


class DamageFaults(ProcessFaults):
    @cached_property
    def worn(self) -> str:
        """Damage may lie unseen for long, so a run harms only one node's disk."""
        return self.rng.choice(self.cluster.nodes)

    def flip_bytes(self, path: Path) -> None:
        with path.open("r+b", buffering=0) as file:
            data = file.read().rstrip(b"\0")
            for _ in range(self.rng.choice([1, 5, 40]) if data else 0):
                file.seek(at := self.rng.randrange(len(data)))
                file.write(bytes([data[at] ^ 0x55]))

    async def damage(self, patterns: list[str], harm: Callable[[Path], None]) -> None:
        if self.worn in self.taken:
            return
        async with self.fault("damage", [self.worn]):
            await self.cluster.kill(self.worn)
            if paths := sorted(self.cluster.data(self.worn).rglob(self.rng.choice(patterns))):
                harm(self.rng.choice(paths))
            self.restart([self.worn])
            await self.ready([self.worn])
            await self.read_everything(self.worn)
            await asyncio.sleep(3)

    async def damage_running_node(self) -> None:
        if self.worn in self.taken:
            return
        async with self.fault("damage", [self.worn]):
            pattern = self.rng.choice(["*.rows", "*.journal", "*.index"])
            if paths := sorted(self.cluster.data(self.worn).rglob(f"archive/**/{pattern}")):
                self.flip_bytes(self.rng.choice(paths))
            await self.read_everything(self.worn)
            await asyncio.sleep(6)

    async def read_everything(self, node: str) -> None:
        """So that the node meets the damage while it is still excused."""
        cursor, more = None, True
        while more:
            query = {"cursor": cursor, "limit": 1000}
            call = await self.client.call("sweep", node, None, "GET /v1/ended", query=query)
            cursor, more = call.reply.get("cursor"), call.reply.get("more", False)

    async def damage_log(self) -> None:
        await self.damage(["*.segment"], self.flip_bytes)

    async def damage_rows(self) -> None:
        await self.damage(["*.rows"], self.flip_bytes)

    async def damage_index(self) -> None:
        await self.damage(["*.journal", "*.index"], self.flip_bytes)

    async def damage_directory(self) -> None:
        await self.damage(["*.run", "*.sums"], self.flip_bytes)

    async def damage_small_file(self) -> None:
        await self.damage(["identity", "learned", "manifest"], self.flip_bytes)

    async def lose_file(self) -> None:
        names = ["*.segment", "*.rows", "*.journal", "*.index", "identity", "manifest"]
        await self.damage(names, Path.unlink)
