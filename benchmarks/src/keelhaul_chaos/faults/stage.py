"""A cluster and its model servers on this machine, wired so that each part can be broken."""

import asyncio
import contextlib
import os
import random
import subprocess
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from keelhaul.config.schema import Config
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.layout import write_config
from keelhaul.local.processes import KEELHAUL, StartError
from keelhaul.sim.servers.control import PoolControl
from keelhaul_chaos.checks.timeline import READY_S
from keelhaul_chaos.checks.timing import EXIT_S
from keelhaul_chaos.faults.machine import Machine
from keelhaul_chaos.faults.network import OPERATOR, Network
from keelhaul_chaos.record import Fault, Server, Writer


class RiggedCluster(LocalCluster):
    """Each node has a config file and a `Machine` of its own."""

    def __init__(self, config: Config, network: Network, folder: Path) -> None:
        super().__init__(write_config(folder / "cluster.toml", config), folder / "nodes")
        self.machines = {n: Machine(self.folder(n), self.data / f"{n}.rig") for n in self.names}
        self._operators_nodes = network.config_for(OPERATOR).nodes
        self._config_paths = {
            name: write_config(self.data / f"{name}.toml", network.config_for(name))
            for name in self.names
        }

    def start(self, *names: str, vouch: bool = False) -> None:
        for name in names or self.names:
            self.machines[name].flush()
            self.config_path, self.env = self._config_paths[name], self.machines[name].environment
            super().start(name, vouch=vouch)

    def stop(self, *names: str, timeout_s: float | None = EXIT_S) -> list[int]:
        return super().stop(*names, timeout_s=timeout_s)

    def reconfigure(self, names: list[str], at: str) -> None:
        nodes = tuple(node for node in self._operators_nodes if node.name in names)
        file = write_config(self.data / "members.toml", replace(self.config, nodes=nodes))
        operator = next(key.token for key in self.config.keys if key.tenant is None)
        subprocess.run(
            [*KEELHAUL, "reconfigure", "--config", file, "--url", self.url(at)],
            env=os.environ | {"KEELHAUL_KEY": operator},
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def rig(self, names: list[str], **controls: Any) -> None:
        for name in names:
            self.machines[name].set(**controls)


class Stage:
    def __init__(
        self,
        cluster: RiggedCluster,
        network: Network,
        pool: PoolControl,
        writer: Writer,
        rng: random.Random,
        say: Callable[[str], None],
    ) -> None:
        self.cluster = cluster
        self.network = network
        self.pool = pool
        self.rng = rng
        self.nodes = cluster.names
        self.servers = [url for model in cluster.config.models for url in model.servers]
        self.largest_minority = (len(self.nodes) - 1) // 2
        self.writer = writer
        self._say = say
        for model in cluster.config.models:
            for url in model.servers:
                writer.write(Server(url, model.name, model.slots, network.server_proxies.get(url)))

    def some_nodes(self, count: int) -> list[str]:
        return sorted(self.rng.sample(self.nodes, count), key=self.nodes.index)

    def others(self, nodes: list[str]) -> list[str]:
        return [node for node in self.nodes if node not in nodes]

    def cut_off_by_losing(self, nodes: list[str]) -> list[str]:
        """These nodes, and the rest too if they are no majority."""
        return nodes if len(nodes) <= self.largest_minority else self.nodes

    @asynccontextmanager
    async def applying(
        self, fault: Fault, do: Callable[[], object], undo: Callable[[], object]
    ) -> AsyncIterator[None]:
        """Record the fault with the times at which it was really in force."""
        self._say(" ".join([fault.kind, *(fault.stopped or fault.nodes)]))
        fault.start, starting_s = await _timed(do)
        yield
        fault.end, ending_s = await _timed(undo)
        fault.slack_s += max(starting_s, ending_s) / 2
        self.writer.write(fault)

    async def settle(self) -> None:
        """Wait for every node. One that is not ready in time is left for the checks to report."""
        with contextlib.suppress(StartError):
            await asyncio.to_thread(self.cluster.wait_ready, timeout_s=READY_S + 5)
            return
        for node in self.others(self.cluster.running()):
            self._say(f"{node} ended by itself; starting it again after a while")
            await asyncio.sleep(READY_S + 1)
            self.cluster.start(node)


async def _timed(action: Callable[[], object]) -> tuple[float, float]:
    """The middle of the time that the action took, and its length."""
    before = time.time()
    if asyncio.iscoroutine(result := action()):
        await result
    took_s = time.time() - before
    return before + took_s / 2, took_s
