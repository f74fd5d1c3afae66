"""Choosing, timing and recording faults."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from time import monotonic

from keelhaul_chaos.stories.record import Fault
from keelhaul_chaos.stories.recorder.client import Client
from keelhaul_chaos.stories.recorder.watchers import ask_ready

READY_PATIENCE_S = 60


class Stuck(Exception):
    """The cluster did not recover, so no further fault is made."""


class Injector:
    def __init__(self, client: Client, stories: list[asyncio.Task[None]]) -> None:
        self.stories = stories
        self.client, self.cluster, self.record = client, client.cluster, client.record
        self.plan = self.cluster.plan
        self.rng = random.Random(f"{self.record.seed}/faults")
        self.taken: set[str] = set()
        self.blocks: list[list[tuple[int, int]]] = []
        self.disk_loss = asyncio.Lock()
        self.deck: list[str] = []

    async def run(self, until: float) -> None:
        async def lane() -> None:
            await asyncio.sleep(self.rng.uniform(4, 7))
            with contextlib.suppress(Stuck):
                while monotonic() < until and not self.record.not_ready:
                    self.deck = self.deck or self.rng.sample(
                        self.plan.faults, len(self.plan.faults)
                    )
                    await getattr(self, self.deck.pop())()
                    await asyncio.sleep(self.rng.choice([0.2, 1, 3, 6]))

        if self.plan.faults:
            await asyncio.gather(*(lane() for _ in range(self.plan.overlap)))
        await asyncio.sleep(0 if self.record.not_ready else max(0, until - monotonic()))

    async def hold(self) -> None:
        """Some faults are blips, and some outlast the 10 s in which refusals are allowed."""
        low, high = self.rng.choice([(0.2, 1.5), (1.5, 7), (1.5, 7), (13, 17)])
        if self.plan.long_faults:
            low, high = 14, 20
        await asyncio.sleep(self.rng.uniform(low, high))

    async def ready(self, machines: list[str]) -> None:
        waiting, healthy_since = list(machines), (began := monotonic())
        while waiting := [m for m in waiting if not await ask_ready(self.client, m)]:
            if any(fault.eased > monotonic() for fault in self.record.faults if fault.lost):
                healthy_since = max(healthy_since, monotonic() - READY_PATIENCE_S / 2)
            # The other fault may be one that ends only after this wait.
            if monotonic() > min(healthy_since, began + READY_PATIENCE_S) + READY_PATIENCE_S:
                self.record.not_ready += [f"{m} at {monotonic():.2f}" for m in waiting]
                raise Stuck
            await asyncio.sleep(0.1)

    async def minority(self, most: int | None = None) -> list[str]:
        """Some nodes that no other fault holds, more often than not with a leader."""
        nodes = self.cluster.nodes
        room = (len(nodes) - 1) // 2
        count = min(most or room, self.rng.choice([1, max(1, room)]))
        if self.plan.wide_faults:
            count = most or room
        order, aim = self.rng.sample(nodes, len(nodes)), self.rng.random() < 0.6
        if aim and (free := [node for node in order if node not in self.taken]):
            call = await self.client.call("status", free[0], None, "GET /v1/status", hang_up_s=2)
            order.sort(key=lambda node: node not in call.reply.get("leaders", []))
        return [node for node in order if node not in self.taken][:count]

    async def leader(self) -> str:
        at = self.rng.choice(self.cluster.nodes)
        call = await self.client.call("status", at, None, "GET /v1/status", hang_up_s=2)
        return self.rng.choice(call.reply.get("leaders") or [at])

    def some_runners(self, most: int) -> list[str]:
        free = [runner for runner in self.cluster.runners if runner not in self.taken]
        return self.rng.sample(free, min(most, len(free)))

    def note(self, kind: str, targets: list[str], lost: list[str]) -> Fault:
        fault = Fault(kind, targets, lost, monotonic())
        self.record.faults.append(fault)
        return fault

    @contextlib.asynccontextmanager
    async def fault(
        self, kind: str, targets: list[str], lost: list[str] | None = None
    ) -> AsyncIterator[Fault]:
        nodes = [target for target in targets if target[0] == "n"]
        fault = self.note(kind, targets, nodes if lost is None else lost)
        self.taken.update(targets)
        yield fault
        fault.eased = monotonic()
        await self.ready([target for target in targets if target in self.cluster.machines])
        fault.end = monotonic()
        self.taken.difference_update(targets)

    def restart(self, machines: list[str]) -> None:
        for machine in machines:
            workers = self.rng.randint(1, self.plan.workers + 1) if self.plan.workers > 1 else 1
            self.cluster.start(machine, workers=workers)

    async def kill_now(self, machines: list[str]) -> None:
        await asyncio.gather(*(self.cluster.kill(machine) for machine in machines))
