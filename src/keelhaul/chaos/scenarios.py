"""Named runs: a size, a script of faults, and what is expected beyond the promises."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import psutil

from keelhaul.chaos.checks import Check, targets
from keelhaul.chaos.faults import kinds, schedule
from keelhaul.chaos.faults.stage import Stage
from keelhaul.chaos.record import Footprint
from keelhaul.local.fetch import fetch
from keelhaul.sim.servers.condition import Condition


@dataclass(frozen=True, kw_only=True)
class Scenario:
    about: str
    # Without one, a seeded schedule of `faults` runs. They also decide which proxies there are.
    script: Callable[[Stage], Awaitable[None]] | None = None
    faults: tuple[str, ...] = ()
    duration_s: float | None = None
    expected: tuple[Check, ...] = ()
    nodes: int = 3
    workers: int = 1
    servers: int = 12
    speed: float = 4.0
    load: float = 0.7
    retention_s: float = 86_400
    warm_s: float = 3.0


async def _lose_minority(fault: schedule.NodeFault, away_s: float, stage: Stage) -> None:
    async with fault(stage, stage.some_nodes(stage.largest_minority)):
        await asyncio.sleep(away_s)
    await stage.settle()
    await asyncio.sleep(15)


async def _rolling_restart(stage: Stage) -> None:
    for node in stage.nodes:
        async with kinds.restart(stage, [node]):
            pass
        await stage.settle()
        await asyncio.sleep(1)


async def _long_absence(stage: Stage) -> None:
    async with kinds.kill(stage, stage.some_nodes(1)):
        await asyncio.sleep(300)
    await stage.settle()
    await asyncio.sleep(30)


async def _retry_storm(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="http_503")):
        await asyncio.sleep(10)
        async with kinds.kill(stage, stage.some_nodes(1)):
            await asyncio.sleep(10)
    await stage.settle()
    await asyncio.sleep(10)


async def _cut_and_restart(stage: Stage) -> None:
    cut, restarted = stage.rng.sample(stage.nodes, 2)
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="reset", share=0.1)):
        async with kinds.partition(stage, [cut]):
            await asyncio.sleep(3)
            async with kinds.kill(stage, [restarted]):
                await asyncio.sleep(1)
            await asyncio.sleep(2)
        await stage.settle()


async def _interrupted_recovery(stage: Stage) -> None:
    first, *rest = stage.rng.sample(stage.nodes, stage.largest_minority + 1)
    async with kinds.kill(stage, [first]):
        await asyncio.sleep(stage.rng.uniform(0, 1))
        async with kinds.pause(stage, rest):
            await asyncio.sleep(2)
        await asyncio.sleep(13)
    await stage.settle()


async def _deposed_owner(stage: Stage) -> None:
    for fault in kinds.pause, kinds.stalled_disk:
        async with fault(stage, stage.some_nodes(1)):
            await asyncio.sleep(15)
        await stage.settle()
        await asyncio.sleep(3)


async def _clock_steps(stage: Stage) -> None:
    for by_s in 3600, -3600:
        async with kinds.clock_step(stage, stage.some_nodes(1), by_s):
            victim = stage.rng.sample(stage.servers, 1)
            async with kinds.bad_servers(stage, victim, Condition(fault="dead")):
                await asyncio.sleep(7)


async def _soak(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="reset", share=0.05)):
        for _ in range(81):
            await asyncio.sleep(5)
            for node in stage.nodes:
                stage.writer.write(await asyncio.to_thread(_footprint, stage, node))


def _footprint(stage: Stage, node: str) -> Footprint:
    cluster = stage.cluster
    first = psutil.Process(cluster.children[node].pid)
    processes = [first, *first.children(recursive=True)]
    _, metrics = fetch(f"{cluster.url(node)}/metrics", token=cluster.config.keys[0].token)
    return Footprint(
        node=node,
        at=time.time(),
        memory_bytes=sum(process.memory_info().rss for process in processes),
        descriptors=sum(process.num_fds() for process in processes),
        disk_bytes=cluster.machines[node].disk_bytes(),
        metric_series=sum(not line.startswith(b"#") for line in metrics.splitlines()),
    )


_full_scale = partial(Scenario, nodes=12, servers=600, speed=1.0)
_FAIL_OVER = (targets.quick_fail_over, targets.few_extra_misses, targets.none_failed)

SCENARIOS = {
    "mixed": Scenario(about="Every kind of fault, in a seeded order", faults=(*schedule.DRAWS,)),
    "kill-minority": _full_scale(
        about="5 of 12 nodes are killed for a minute at full load",
        script=partial(_lose_minority, kinds.kill, 60),
        expected=_FAIL_OVER,
        warm_s=120,
    ),
    "pause-minority": _full_scale(
        about="5 of 12 nodes are paused for a minute at full load",
        script=partial(_lose_minority, kinds.pause, 60),
        expected=_FAIL_OVER,
        warm_s=120,
    ),
    "rolling-restart": _full_scale(
        about="Each node in turn gets SIGTERM and starts again, at full load",
        script=_rolling_restart,
        expected=(targets.none_failed, targets.none_refused),
        warm_s=60,
    ),
    "long-absence": _full_scale(
        about="One node is away for 5 minutes at full load",
        script=_long_absence,
        expected=(targets.none_failed, targets.none_refused),
        warm_s=30,
    ),
    "retry-storm": Scenario(
        about="All servers answer 503 for 20 s, and a node is killed halfway",
        script=_retry_storm,
        expected=(targets.no_retry_storm,),
        warm_s=10,
    ),
    "cut-and-restart": Scenario(
        about="Steps are retried while one node is cut off and another restarts",
        script=_cut_and_restart,
        faults=("partition",),
    ),
    "interrupted-recovery": Scenario(
        about="A node is killed, and the majority is lost for 2 s during the take-over",
        script=_interrupted_recovery,
        expected=(targets.none_failed,),
    ),
    "deposed-owner": Scenario(
        about="A node is paused for 15 s, and then another's disk stalls for 15 s",
        script=_deposed_owner,
        expected=(targets.healthy_servers_stay_up, targets.none_failed),
    ),
    "full-disk": Scenario(
        about="The disk fills in mid-write on a minority, and on a majority",
        faults=("full-disk", "full-disk-majority"),
    ),
    "clock-steps": Scenario(
        about="A node's wall clock steps an hour each way, and a server dies each time",
        script=_clock_steps,
        expected=(targets.none_failed,),
        retention_s=600,
    ),
    "soak": Scenario(
        about="200,000 jobs with 30 s of retention and 5% failed attempts",
        script=_soak,
        expected=(targets.levels_off,),
        servers=150,
        retention_s=30,
    ),
}
