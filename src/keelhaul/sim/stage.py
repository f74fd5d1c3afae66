"""A whole system on this machine: simulated servers and the cluster that uses them."""

import math
import time
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec

from keelhaul.local.cluster import LocalCluster
from keelhaul.local.fetch import fetch
from keelhaul.local.layout import lay_out, write_config
from keelhaul.local.usage import usage_by_group
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec

_RELEASE_S = 5.0


@dataclass
class Stage:
    cluster: LocalCluster
    pool: LocalPool
    _cpu_s: dict[int, float] = field(default_factory=dict)

    def plan(self, **fields: Any) -> LoadPlan:
        """Load for this cluster and world, by default at the pool's usual rate."""
        spec = self.pool.spec
        usual: dict[str, Any] = {"urls": self.cluster.urls, "jobs_per_s": spec.jobs_per_s()}
        return LoadPlan(world_name=spec.world_name, speed=spec.speed, **usual | fields)

    def nodes_cpu_s(self) -> float:
        """Summed over every process of every node. A killed node counts up to the last call."""
        groups = [child.pid for child in self.cluster.children.values()]
        for group, usage in usage_by_group(groups).items():
            self._cpu_s[group] = max(usage.cpu_s, self._cpu_s.get(group, 0.0))
        return sum(self._cpu_s.values())

    def slot_seconds(self) -> dict[str, float]:
        """For each model, how long its average slot has been in use, as the servers count it."""
        counters = self.pool.control.counters()
        used: dict[str, float] = {}
        slots = Counter[str]()
        for placement in self.pool.spec.placements():
            name = placement.model.name
            used[name] = used.get(name, 0.0) + counters[placement.url].slot_s
            slots[name] += placement.model.slots
        return {name: used[name] / slots[name] for name in used}

    def leftovers(self) -> tuple[float, int]:
        """Tokens still reserved, and streams still open, once the 5 s for a release are up.

        The tokens are NaN if no node tells.
        """
        deadline = time.monotonic() + _RELEASE_S
        while True:
            streams = sum(each.open_streams for each in self.pool.control.counters().values())
            left = self._reserved_tokens(), streams
            if left == (0, 0) or time.monotonic() > deadline:
                return left
            time.sleep(0.25)

    def _reserved_tokens(self) -> float:
        for name in self.cluster.running():
            status, body = fetch(f"{self.cluster.url(name)}/v1/pool")
            if status == 200:
                servers = msgspec.json.decode(body)["servers"]
                return float(sum(server["reserved_tokens"] for server in servers))
        return math.nan


@contextmanager
def staged(
    folder: Path,
    spec: PoolSpec,
    nodes: int,
    *,
    command: Sequence[str] | None = None,
    env: Mapping[str, str] | None = None,
    **settings: Any,
) -> Iterator[Stage]:
    """Yields when every node is ready. `settings` are further fields of `Config`."""
    config = write_config(folder / "keelhaul.toml", lay_out(nodes, spec.models(), **settings))
    with (
        LocalPool(spec, log=folder / "pool.log") as pool,
        LocalCluster(config, folder / "data", command=command, env=env) as cluster,
    ):
        cluster.start()
        cluster.wait_ready()
        yield Stage(cluster, pool)
