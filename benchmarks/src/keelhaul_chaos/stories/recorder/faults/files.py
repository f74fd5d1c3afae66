"""Configuration files that differ between nodes or lose a workflow, and keys that are revoked."""

import asyncio
import shutil
import signal
from time import monotonic

from keelhaul_chaos.stories.record import Revocation
from keelhaul_chaos.stories.recorder.cluster import number
from keelhaul_chaos.stories.recorder.faults.network import NetworkFaults

NOTICED_S = 16  # A difference is reported after 10 s.


class FileFaults(NetworkFaults):
    async def stale(self, section: str) -> None:
        """A leader is given a file that is out of date in one section."""
        node = await self.leader()
        async with self.fault(f"file_{section}", [node], lost=[]):
            self.cluster.stale[node] = section
            self.cluster.reload(node)
            await asyncio.sleep(NOTICED_S)
            del self.cluster.stale[node]
            self.cluster.reload(node)
        await asyncio.sleep(1)

    async def revoke(self) -> None:
        """Replaces the guest key with `apply`, and leaves the machines' files as they are."""
        cluster = self.cluster
        cluster.guest += 1
        revocation = Revocation(cluster.guest, monotonic())
        self.record.revocations.append(revocation)
        urls = cluster.urls([node for node in cluster.nodes if node not in self.taken])
        async with self.fault("reload", []):
            await self.expect_success(
                "apply", "--config", cluster.write_config("n0", cluster.nodes), "--url", urls
            )
        revocation.end = monotonic()

    async def revoke_behind_a_dead_machine(self) -> None:
        """It returns with its old file, on its own disk or an empty one, and may be cut off."""
        [machine] = self.some_runners(self.rng.choice([0, 0, 1])) or await self.minority(1)
        async with self.fault("kill", [machine]):
            await self.cluster.kill(machine)
            await self.revoke()
            await asyncio.sleep(5)
            if machine in self.cluster.nodes and self.rng.random() < 0.3:
                shutil.rmtree(self.cluster.data(machine))
            with self.blocked(self.both_ways([machine]) if self.rng.random() < 0.5 else []):
                self.cluster.start(machine, old_file=True)
                await asyncio.sleep(6)

    async def revoke_behind_a_cut(self) -> None:
        machines = self.some_runners(self.rng.choice([0, 0, 1])) or await self.minority()
        async with self.fault("isolate", machines):
            with self.blocked(self.both_ways(machines)):
                await self.revoke()
                await asyncio.sleep(8)

    async def revoke_behind_a_pause(self) -> None:
        [machine] = self.some_runners(self.rng.choice([0, 0, 1])) or await self.minority(1)
        async with self.fault("pause", [machine]):
            self.cluster.signal(machine, signal.SIGSTOP)
            await self.revoke()
            await asyncio.sleep(7)
            self.cluster.signal(machine, signal.SIGCONT)

    async def revoke_behind_a_leader(self) -> None:
        """The runners go on hearing only from a leader that the other nodes have replaced."""
        cluster = self.cluster
        side = [await self.leader(), *cluster.runners]
        links = [(number(a), number(b)) for a in side for b in cluster.nodes if b not in side]
        async with self.fault("isolate", side):
            with self.blocked(links + [(b, a) for a, b in links]):
                await self.revoke()
                await asyncio.sleep(8)

    async def revoke_before_a_fail_over(self) -> None:
        """A node and the runners sleep through it, and wake to find the leader dead."""
        cluster, leader = self.cluster, await self.leader()
        sleepers = [self.rng.choice([n for n in cluster.nodes if n != leader]), *cluster.runners]
        async with self.fault("pause", sleepers):
            for machine in sleepers:
                cluster.signal(machine, signal.SIGSTOP)
            await self.revoke()
            death = self.note("kill", [leader], [leader])
            await cluster.kill(leader)
            await asyncio.sleep(self.rng.choice([0, 3, 6]))
            for machine in sleepers:
                cluster.signal(machine, signal.SIGCONT)
        self.restart([leader])
        death.eased = monotonic()
        await self.ready([leader])
        death.end = monotonic()

    async def revoked_keys_return(self) -> None:
        await self.stale("revoked")

    async def stale_models(self) -> None:
        await self.stale("models")

    async def stale_retention(self) -> None:
        await self.stale("retention")

    async def drop_workflow(self) -> None:
        async with self.fault("drop_workflow", []):
            for self.cluster.dropped_workflow in ("passing", None):
                await self.reload()
                await asyncio.sleep(6 if self.cluster.dropped_workflow else 1)
