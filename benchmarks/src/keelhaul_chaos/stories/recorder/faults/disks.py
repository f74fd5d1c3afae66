"""Lost, old, slow and full disks."""

import asyncio
import contextlib
import shutil
from collections.abc import Iterator
from pathlib import Path

from keelhaul_chaos.stories.recorder.faults.network import NetworkFaults

NEARLY_FULL, FULL, UNWRITABLE, FAILING = 1, 2, 3, 4  # See slow_sync.c.


class DiskFaults(NetworkFaults):
    async def empty_disk(self) -> None:
        async with self.disk_loss:
            nodes = await self.minority()
            async with self.fault("empty_disk", nodes):
                await self.kill_now(nodes)
                for node in nodes:
                    shutil.rmtree(self.cluster.data(node))
                await asyncio.sleep(self.rng.uniform(0, 3))
                self.restart(nodes)

    async def old_disk(self) -> None:
        async with self.disk_loss:
            for node in await self.minority(1):
                copy = await self.copy_disk(node)
                self.taken.add(node)
                await asyncio.sleep(self.rng.uniform(2, 10))
                await self.put_back(node, copy)

    async def repartition_then_old_disk(self) -> None:
        """A node returns on the disk that it had before, which may found the new logs again."""
        copy = await self.copy_disk(node := self.rng.choice(self.cluster.nodes))
        await self.repartition()
        await asyncio.sleep(self.rng.uniform(2, 6))
        await self.put_back(node, copy)

    async def copy_disk(self, node: str) -> Path:
        copy = self.cluster.data(f"{node}-copy-{len(self.record.faults)}")
        async with self.fault("kill", [node]):
            await self.cluster.kill(node)
            await asyncio.to_thread(shutil.copytree, self.cluster.data(node), copy)
            self.restart([node])
        return copy

    async def put_back(self, node: str, copy: Path) -> None:
        async with self.fault("old_disk", [node]):
            await self.cluster.kill(node)
            shutil.rmtree(self.cluster.data(node))
            copy.rename(self.cluster.data(node))
            self.restart([node])

    async def restored_disk(self) -> None:
        async with self.disk_loss:
            for node in await self.minority(1):
                disk, backup = self.cluster.data(node), self.cluster.data(f"{node}-backup")
                self.taken.add(node)
                # A node that is still copying ended jobs refuses a backup.
                code, _ = await self.cluster.command("backup", "--data", disk, "--to", backup)
                await asyncio.sleep(self.rng.uniform(2, 10))
                async with self.fault("restored_disk", [node]):
                    await self.cluster.kill(node)
                    shutil.rmtree(disk)
                    if code == 0:
                        await self.expect_success("restore", "--from", backup, "--data", disk)
                    shutil.rmtree(backup, ignore_errors=True)
                    self.restart([node])

    async def slow_backfill(self) -> None:
        """An emptied node copies the ended jobs over a poor link, and may crash meanwhile."""
        async with self.disk_loss:
            for node in await self.minority(1):
                async with self.fault("empty_disk", [node]):
                    await self.cluster.kill(node)
                    shutil.rmtree(self.cluster.data(node))
                    self.restart([node])
                    lag = asyncio.ensure_future(self.lag([node]))
                    if self.rng.random() < 0.5:
                        await asyncio.sleep(self.rng.uniform(2, 7))
                        await self.cluster.kill(node)
                        self.restart([node])
                    await lag

    async def stop_on_stalled_disk(self) -> None:
        for node in await self.minority(1):
            stall = asyncio.ensure_future(self.delay_syncs("slow_disk", [node], 10**6))
            await asyncio.sleep(self.rng.uniform(0.1, 4))
            async with self.fault("stop", [node]):
                await self.cluster.stop(node)
                self.restart([node])
                await stall

    async def delay_syncs(
        self,
        kind: str,
        nodes: list[str],
        ms: int,
        lost: list[str] | None = None,
        seconds: float = 0,
    ) -> None:
        async with self.fault(kind, nodes, lost):
            for node in nodes:
                (self.cluster.folder / f"{node}.delay").write_text(str(ms))
            await asyncio.sleep(seconds or self.rng.uniform(8, 20))
            for node in nodes:
                (self.cluster.folder / f"{node}.delay").unlink()

    async def slow_disks(self) -> None:
        await self.delay_syncs("slow_disk", await self.minority(), self.rng.randint(300, 2500))

    async def stall_disk(self) -> None:
        await self.delay_syncs("slow_disk", await self.minority(), 10**6)

    async def hang_disk(self) -> None:
        """For longer than the minute over which alerts count slow syncs."""
        await self.delay_syncs("hung_disk", await self.minority(1), 10**6, seconds=75)

    async def slow_all_disks(self) -> None:
        nodes = list(self.cluster.nodes)
        await self.delay_syncs("slow_disk", nodes, self.rng.randint(200, 1200), lost=[])

    @contextlib.contextmanager
    def filled(self, nodes: list[str], fullness: int) -> Iterator[None]:
        for node in nodes:
            (self.cluster.folder / f"{node}.full").write_text(str(fullness))
        try:
            yield
        finally:
            for node in nodes:
                (self.cluster.folder / f"{node}.full").unlink()

    async def fill_disks(self) -> None:
        nodes = await self.minority()
        async with self.fault("full_disk", nodes):
            with self.filled(nodes, self.rng.choice([NEARLY_FULL, FULL, UNWRITABLE, FAILING])):
                await asyncio.sleep(self.rng.uniform(8, 20))

    async def nearly_fill_all_disks(self) -> None:
        nodes = list(self.cluster.nodes)
        async with self.fault("full_disk", list(self.cluster.machines), lost=[]):
            with self.filled(nodes, NEARLY_FULL):
                await asyncio.sleep(self.rng.uniform(6, 12))

    async def fill_all_disks(self) -> None:
        """Nothing can be saved meanwhile, and all must go on once there is room."""
        async with self.fault("full_disk", list(self.cluster.machines)):
            with self.filled(self.cluster.nodes, self.rng.choice([FULL, UNWRITABLE, FAILING])):
                await asyncio.sleep(self.rng.uniform(3, 12))

    async def stop_on_full_disk(self) -> None:
        for node in await self.minority(1):
            async with self.fault("full_disk", [node]):
                with self.filled([node], self.rng.choice([FULL, UNWRITABLE, FAILING])):
                    await asyncio.sleep(self.rng.uniform(0, 6))
                    await self.cluster.stop(node)
                self.restart([node])

    async def crash_on_full_disk(self) -> None:
        for node in await self.minority(1):
            async with self.fault("full_disk", [node]):
                with self.filled([node], self.rng.choice([FULL, UNWRITABLE])):
                    await asyncio.sleep(self.rng.uniform(2, 8))
                    await self.cluster.kill(node)
                self.restart([node])

    async def restart_beside_full_disk(self) -> None:
        full, other = self.rng.sample(self.cluster.nodes, 2)
        async with self.fault("full_disk", [full]):
            with self.filled([full], UNWRITABLE):
                await asyncio.sleep(5)
                async with self.fault("stop_bare", [other]):
                    await self.cluster.stop(other)
                    self.restart([other])
