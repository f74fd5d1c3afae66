"""Fail-over on machines that are barely fast enough for the load.

Tracing allocations makes each node about three times slower, and the clients and servers no slower.

python benchmarks/saturation/slow_hosts.py --scenario slow-hosts --seed 1 --out run
"""

import asyncio

from keelhaul.local import cluster
from keelhaul.local.processes import Child
from keelhaul.sim.servers.condition import Condition
from keelhaul_chaos.checks import targets
from keelhaul_chaos.faults import kinds
from keelhaul_chaos.scenarios import SCENARIOS, Scenario, scripts


async def faults(stage):
    for fault in kinds.kill, kinds.pause:
        await scripts.lose_minority(fault, 25, stage)
    async with kinds.bad_servers(stage, stage.servers[::5], Condition(fault="frozen")):
        await asyncio.sleep(15)
    await scripts.rolling_restart(stage)


if __name__ == "__main__":
    SCENARIOS["slow-hosts"] = Scenario(
        about="",
        script=faults,
        expected=(targets.none_failed,),
        nodes=7,
        servers=350,
        speed=1.0,
        warm_s=40,
    )
    cluster.Child = lambda argv, **options: Child(["env", "PYTHONTRACEMALLOC=1", *argv], **options)
    from keelhaul_chaos.command import command

    command()
