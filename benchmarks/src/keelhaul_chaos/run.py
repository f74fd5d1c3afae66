"""One whole run on this machine: servers, nodes, clients and faults, leaving a record."""

import asyncio
import random
import secrets
from collections.abc import Callable
from contextlib import closing
from pathlib import Path

from keelhaul.config.schema import Cluster, Config, Key
from keelhaul.local.layout import lay_out
from keelhaul.local.processes import KEELHAUL
from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul_chaos.checks import targets
from keelhaul_chaos.clients.process import Plan
from keelhaul_chaos.clients.recording import Recording
from keelhaul_chaos.faults import ageing, schedule
from keelhaul_chaos.faults.footprints import record_footprints
from keelhaul_chaos.faults.network import Network
from keelhaul_chaos.faults.stage import RiggedCluster, Stage
from keelhaul_chaos.record import Writer
from keelhaul_chaos.scenarios import Scenario

_SERVERS_PER_PROCESS = 25
_KEEP_ALIVE_S = 6.0
_KEPT_JOB_BYTES = 700


async def run(scenario: Scenario, seed: int, folder: Path, say: Callable[[str], None]) -> None:
    """Leaves the record in `folder`/record, and the nodes' logs and data in `folder`/nodes."""
    record = folder / "record"
    record.mkdir(parents=True)
    spec = PoolSpec.sized(
        scenario.servers,
        speed=scenario.speed,
        servers_per_process=_SERVERS_PER_PROCESS,
        record_dir=record,
    )
    config = _config(scenario, spec)
    faults = [name for name in scenario.faults if schedule.possible(name, scenario.nodes)]
    plan = Plan(
        config=config,
        world=spec.world(),
        jobs_per_s=spec.jobs_per_s(scenario.load),
        seed=seed,
        folder=record,
        max_tokens=scenario.max_tokens,
        burst=scenario.burst,
        warm_s=scenario.warm_s,
        drain_s=scenario.drain_s,
        ballast_bytes=scenario.ballast_bytes,
        ballast_s=scenario.ballast_s,
    )
    with (
        LocalPool(spec, log=folder / "servers.log") as pool,
        closing(Network(config)) as network,
        closing(Writer(record / "faults.jsonl")) as writer,
    ):
        if schedule.NEED_PEER_PROXIES.intersection(faults):
            await network.intercept_peers()
        if schedule.NEED_SERVER_PROXIES.intersection(faults):
            await network.intercept_servers()
        with RiggedCluster(config, network, folder) as cluster:
            stage = Stage(cluster, network, pool.control, writer, random.Random(seed), say)
            cluster.command = scenario.first_command
            cluster.start()
            await asyncio.to_thread(cluster.wait_ready)
            if scenario.kept_jobs:
                say(f"giving every node {scenario.kept_jobs:,} ended jobs")
                await asyncio.to_thread(_age, cluster, scenario.kept_jobs)
            say(f"{len(stage.nodes)} nodes are ready for {plan.jobs_per_s:.0f} jobs a second")
            at_rest = targets.descriptors_return in scenario.expected
            if at_rest:
                await record_footprints(stage)
            async with Recording(plan):
                await asyncio.sleep(scenario.warm_s)
                if scenario.script:
                    await scenario.script(stage)
                elif faults:
                    await schedule.play(stage, faults, scenario.duration_s)
                await asyncio.sleep(1)
                say("waiting for the last jobs, then reading every job again")
            if at_rest:
                await asyncio.sleep(_KEEP_ALIVE_S)
                await record_footprints(stage)


def _age(cluster: RiggedCluster, kept_jobs: int) -> None:
    cluster.stop()
    folders = [cluster.folder(name) for name in cluster.names]
    ageing.add_ended_jobs(folders, ageing.cancelled_job(_KEPT_JOB_BYTES), kept_jobs)
    cluster.start()
    cluster.wait_ready()


def _config(scenario: Scenario, spec: PoolSpec) -> Config:
    tenants = [None, *(tenant.name for tenant in spec.world().tenants)]
    return lay_out(
        scenario.nodes,
        spec.models(),
        cluster=Cluster(
            secret=secrets.token_hex(16),
            retention_s=scenario.retention_s,
            workers=scenario.workers,
            # Only a set value promises an exit within 30 s, even under a step that is very long.
            # An earlier release makes that promise anyway, and may not know the field.
            drain_s=Cluster().least_drain_s if scenario.first_command == KEELHAUL else None,
        ),
        keys=tuple(Key(token=secrets.token_hex(16), tenant=tenant) for tenant in tenants),
    )
