"""Model servers that die, hang or answer as another model, and a bucket that fails."""

import asyncio

from keelhaul_chaos.stories.recorder.faults.processes import ProcessFaults


class ServerFaults(ProcessFaults):
    async def harm_servers(self, action: str, hosts: list[str]) -> None:
        hosts = [host for host in hosts if host not in self.taken]
        async with self.fault(f"servers_{action}", hosts):
            self.cluster.servers.order(action, hosts)
            await asyncio.sleep(self.rng.uniform(6, 12))
            self.cluster.servers.order("revive", hosts)

    async def kill_servers(self) -> None:
        await self.harm_servers("die", self.rng.sample(list(self.cluster.hosts), 3))

    async def hang_servers(self) -> None:
        await self.harm_servers("hang", self.rng.sample(list(self.cluster.hosts), 3))

    async def kill_model(self) -> None:
        hosts = self.cluster.hosts
        model = self.rng.choice(list(hosts.values()))
        action = self.rng.choice(["die", "hang"])
        await self.harm_servers(action, [host for host in hosts if hosts[host] == model])

    async def swap_model(self) -> None:
        """A server that has been giving answers starts to give another model's."""
        await asyncio.sleep(8)
        await self.harm_servers("swap", [self.rng.choice(list(self.cluster.hosts))])

    async def swap_model_at_restart(self) -> None:
        await asyncio.sleep(8)
        hosts = self.rng.sample(list(self.cluster.hosts), 2)
        async with self.fault("servers_swap", hosts):
            self.cluster.servers.order("swap", hosts)
            await self.rolling_restart()
            await asyncio.sleep(5)
            self.cluster.servers.order("revive", hosts)

    async def harm_bucket(self, action: str) -> None:
        assert self.cluster.bucket, "the plan has no bucket"
        if "bucket" not in self.taken:
            async with self.fault(f"bucket_{action}", ["bucket"]):
                self.cluster.bucket.order(action, [])
                await self.hold()
                self.cluster.bucket.order("revive", [])

    async def hang_bucket(self) -> None:
        await self.harm_bucket("hang")

    async def bucket_refuses(self) -> None:
        await self.harm_bucket("refuse")

    async def bucket_falters(self) -> None:
        await self.harm_bucket("falter")

    async def bucket_is_far(self) -> None:
        await self.harm_bucket("far")
