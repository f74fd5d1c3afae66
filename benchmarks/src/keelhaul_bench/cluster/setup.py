"""What is measured, and on what."""

import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from keelhaul.config.schema import Cluster
from keelhaul.sim.load.plan import LoadPlan
from keelhaul.sim.servers.spec import USUAL_LOAD, PoolSpec
from keelhaul.sim.stage import Stage, staged
from keelhaul_bench.agents.traffic import KINDS


@dataclass(frozen=True)
class System:
    """Anything that takes `node --config FILE --name NAME --data DIR` and serves the job API."""

    name: str
    command: Sequence[str]
    # A peer's nodes are mere processes, as many as it needs, and each is asked for its own jobs.
    peer_processes: int | None = None
    # In place of a command, a rule of `keelhaul_bench.agents` that the clients follow themselves.
    rule: str | None = None

    @property
    def is_peer(self) -> bool:
        return self.peer_processes is not None


@dataclass(frozen=True)
class Setup:
    nodes: int = 12
    workers: int | None = None
    partitions: int | None = None
    # Confines the nodes to this many cores, and the servers and clients to the others.
    node_cores: int | None = None
    # How many nodes are killed as the measurement begins.
    killed: int = 0
    servers: int = 600
    # Packed, so that the servers leave the machine to the nodes.
    servers_per_process: int = 25
    speed: float = 1.0
    slots: int | None = None
    tokens_per_chunk: int = 16
    # The share of the pool's capacity for usual jobs that is offered.
    load: float = USUAL_LOAD
    # Jobs a second, in place of that share.
    rate: float | None = None
    # Further fields of `LoadPlan`.
    jobs: dict[str, Any] = field(default_factory=dict)
    warmup_s: float = 40.0
    measure_s: float = 30.0
    drain_s: float = 300.0
    retained: int = 200_000
    seed: int = 1
    # For `agents`: which world, and its kinds of traffic.
    world: int = 0
    held_out: bool = False
    traffic: tuple[str, ...] = KINDS

    @property
    def cluster(self) -> Cluster:
        return Cluster(workers=self.workers, partitions=self.partitions)

    def jobs_per_s(self, stage: Stage) -> float:
        return self.rate or stage.pool.spec.jobs_per_s(self.load)

    def plan(self, stage: Stage, system: System, **fields: Any) -> LoadPlan:
        usual = {"drain_s": self.drain_s, "seed": self.seed, "sticky": system.is_peer}
        return stage.plan(**usual | self.jobs | fields)

    @contextmanager
    def staged(self, system: System, folder: Path, *, record: bool = False) -> Iterator[Stage]:
        folder.mkdir(exist_ok=True)
        spec = PoolSpec.sized(
            self.servers,
            servers_per_process=self.servers_per_process,
            speed=self.speed,
            slots=self.slots,
            tokens_per_chunk=self.tokens_per_chunk,
            record_dir=folder / "records" if record else None,
        )
        nodes, cluster = system.peer_processes or self.nodes, self.cluster
        with (
            _setting_aside(self.node_cores) as prefix,
            staged(
                folder, spec, nodes, command=[*prefix, *system.command], cluster=cluster
            ) as stage,
        ):
            try:
                yield stage
            finally:
                if system.is_peer:
                    stage.cluster.stop(timeout_s=10)


@contextmanager
def _setting_aside(count: int | None) -> Iterator[list[str]]:
    """Leaves some cores, and yields the words that start a command on them."""
    if count is None:
        yield []
        return
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[count:] or cores)
    try:
        yield ["taskset", "-c", ",".join(map(str, cores[:count]))]
    finally:
        os.sched_setaffinity(0, cores)
