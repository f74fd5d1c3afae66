"""Losing every mount or a majority of the disks, and vouching for a disk."""

import asyncio
import shutil
from time import monotonic

from keelhaul_chaos.stories.record import Change, Rewind
from keelhaul_chaos.stories.recorder.faults.base import Stuck
from keelhaul_chaos.stories.recorder.faults.membership import MembershipFaults

LAG_S = 3  # A node in touch with its leader is taken to be no further behind than this.


class RestoreFaults(MembershipFaults):
    async def lose_all_mounts(self) -> None:
        """Every node starts on an empty folder, and later on its own again."""
        cluster = self.cluster
        async with self.fault("kill", list(cluster.machines)):
            await self.kill_now(cluster.nodes)
            for node in cluster.nodes:
                cluster.data(node).rename(cluster.data(f"{node}-unmounted"))
            await asyncio.sleep(5)  # A runner may serve until it notices.
            unmounted = self.note("no_mounts", [], [])
            self.restart(cluster.nodes)
            await asyncio.sleep(10)
            await self.kill_now(cluster.nodes)
            unmounted.eased = unmounted.end = monotonic()
            for node in cluster.nodes:
                shutil.rmtree(cluster.data(node), ignore_errors=True)
                cluster.data(f"{node}-unmounted").rename(cluster.data(node))
            self.restart(cluster.nodes)

    async def recover_from_backup(self, beside_survivor: bool = False) -> None:
        cluster, node = self.cluster, self.rng.choice(self.cluster.nodes)
        disk, backup = cluster.data(node), cluster.data(f"{node}-backup")
        survivors = [other for other in cluster.nodes if other != node][:beside_survivor]
        async with self.fault("recover", list(cluster.machines)) as fault:
            await asyncio.sleep(LAG_S)
            await self.expect_success("backup", "--data", disk, "--to", backup)
            await asyncio.sleep(self.rng.uniform(0, 5))
            await self.lose_the_site(fault.start, running=survivors)
            shutil.rmtree(disk)
            await self.expect_success("restore", "--from", backup, "--data", disk)
            shutil.rmtree(backup)
            await self.recover(node)
        await self.grow()
        await self.kill_now(survivors)

    async def recover_beside_survivor(self) -> None:
        """A machine that was given up for lost runs on, and calls the recovered node."""
        await self.recover_from_backup(beside_survivor=True)

    async def recover_last_disk(self) -> None:
        await asyncio.sleep(5)
        async with self.fault("recover", list(self.cluster.machines)) as fault:
            await asyncio.sleep(LAG_S)
            await self.lose_the_site(fault.start, running=[])
            await self.recover(self.rng.choice(self.cluster.nodes))
        await self.grow()

    async def recover_all_disks(self) -> None:
        """With a majority's disks to draw on, nothing may be lost."""
        nodes = self.rng.sample(self.cluster.nodes, len(self.cluster.nodes) // 2 + 1)
        async with self.fault("recover", list(self.cluster.machines)):
            await self.lose_the_site(None, running=[])
            await self.recover(*nodes)
        await self.grow()

    async def lose_the_site(self, since: float | None, running: list[str]) -> None:
        """Kills the machines, and the clients, whose jobs may be gone."""
        await self.kill_now([m for m in self.cluster.machines if m not in running])
        for story in self.stories:
            story.cancel()
        now = monotonic()
        self.record.rewinds.append(Rewind(since or now, now))

    async def recover(self, node: str, *others: str) -> None:
        cluster = self.cluster
        self.record.changes.append(Change(cluster.nodes, [node], monotonic(), monotonic(), [0]))
        cluster.nodes = [node]
        sources = [word for other in others for word in ("--from", cluster.data(other))]
        await self.expect_success("recover", "--data", cluster.data(node), *sources)
        self.restart(cluster.machines)

    async def grow(self) -> None:
        cluster = self.cluster
        added = self.new_names(self.plan.nodes - 1)
        change = Change(cluster.nodes, cluster.nodes + added, monotonic())
        self.record.changes.append(change)
        async with self.fault("reconfigure", added, lost=[]):
            for node in added:
                cluster.start(node, change.new)
            await self.command(change)
            if change.exit_codes[-1] != 0:
                raise Stuck
            cluster.nodes = change.new
            if self.plan.bucket:
                await self.expect_success("adopt-bucket", "--url", cluster.urls(cluster.nodes))
        await asyncio.sleep(8)

    async def vouch_in_bare_majority(self) -> None:
        """A second node crashes, and is vouched for on its untouched disk. Nothing may be lost."""
        absent, second = self.rng.sample(self.cluster.nodes, 2)
        async with self.fault("kill", [absent]):
            await self.cluster.kill(absent)
            await asyncio.sleep(self.rng.uniform(0.2, 6))
            async with self.fault("kill", [second]):
                await self.cluster.kill(second)
                self.cluster.start(second, vouch=True)
            await self.hold()
            self.restart([absent])
