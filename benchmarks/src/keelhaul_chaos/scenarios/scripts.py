"""What happens in each scenario once the load is running."""

import asyncio

from keelhaul.sim.servers.condition import Condition
from keelhaul_chaos.faults import kinds, schedule
from keelhaul_chaos.faults.footprints import record_footprints
from keelhaul_chaos.faults.stage import Stage


async def lose_minority(fault: schedule.NodeFault, away_s: float, stage: Stage) -> None:
    async with fault(stage, stage.some_nodes(stage.largest_minority)):
        await asyncio.sleep(away_s)
    await stage.settle()
    await asyncio.sleep(15)


async def slow_majority(stage: Stage) -> None:
    """The first nodes by name are the leaders. Every log is compacted twice meanwhile."""
    lost = sorted(stage.nodes)[: stage.largest_minority]
    slow = stage.rng.sample(stage.others(lost), stage.largest_minority)
    async with kinds.slow_disk(stage, slow):
        await asyncio.sleep(12)
        async with kinds.power_loss(stage, lost):
            await asyncio.sleep(260)
    await stage.settle()


async def rolling_restart(stage: Stage) -> None:
    for node in stage.nodes:
        async with kinds.restart(stage, [node]):
            pass
        await stage.settle()
        await asyncio.sleep(1)


async def long_absence(stage: Stage) -> None:
    async with kinds.kill(stage, stage.some_nodes(1)):
        await asyncio.sleep(300)
    await stage.settle()
    await asyncio.sleep(30)


async def refill(stage: Stage) -> None:
    emptied, *rest = stage.rng.sample(stage.nodes, len(stage.nodes))
    most = stage.largest_minority
    async with kinds.narrow_links(stage, [emptied], 2e6):
        for fault, nodes, hold_s in (
            (kinds.empty_disk, [emptied], 1),
            (kinds.kill, rest[:most], 12),
            (kinds.pause, rest[-most:], 12),
            (kinds.power_loss, [emptied], 1),
            (kinds.partition, [emptied], 10),
            (kinds.power_loss, stage.nodes, 1),
            (kinds.empty_disk, rest[:1], 1),
        ):
            async with fault(stage, nodes):
                await asyncio.sleep(hold_s)
            await stage.settle()
            await asyncio.sleep(3)
    await asyncio.sleep(10)


async def copy_outlasts_a_loss(away_s: float, stage: Stage) -> None:
    emptied, *rest = stage.rng.sample(stage.nodes, len(stage.nodes))
    async with kinds.narrow_links(stage, [emptied], 8e6):
        async with kinds.empty_disk(stage, [emptied]):
            pass
        await stage.settle()
        await asyncio.sleep(3)
        async with kinds.kill(stage, rest[: stage.largest_minority]):
            await asyncio.sleep(away_s)
    await stage.settle()
    await asyncio.sleep(30)


async def long_outage(stage: Stage) -> None:
    retention_s = stage.cluster.config.cluster.retention_s
    majority = stage.some_nodes(stage.largest_minority + 1)
    for fault, nodes in (kinds.kill, majority), (kinds.power_loss, stage.nodes):
        async with fault(stage, nodes):
            await asyncio.sleep(2 * retention_s)
        await stage.settle()
        await asyncio.sleep(retention_s)


async def flood(stage: Stage) -> None:
    for fault in kinds.kill, kinds.pause:
        await lose_minority(fault, 12, stage)


async def calm(_: Stage) -> None:
    await asyncio.sleep(20)


async def abandoned_work(stage: Stage) -> None:
    for _ in range(5):
        for fault in "dead", "frozen", "reset", "no_finish_reason":
            urls = stage.rng.sample(stage.servers, len(stage.servers) // 2)
            async with kinds.bad_servers(stage, urls, Condition(fault=fault, share=0.5)):
                await asyncio.sleep(2)
    await asyncio.sleep(30)


async def returning_server(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers[:1], Condition(fault="dead")):
        await asyncio.sleep(30)
    async with kinds.bad_servers(stage, stage.servers[:1], Condition(speed=0.5)):
        await asyncio.sleep(10)
    await asyncio.sleep(40)


async def relapsing_servers(stage: Stage) -> None:
    for _ in range(6):
        urls = stage.rng.sample(stage.servers, len(stage.servers) // 5)
        async with kinds.bad_servers(stage, urls, Condition(fault="dead")):
            await asyncio.sleep(4)
        await asyncio.sleep(stage.rng.uniform(1, 3))
        async with kinds.bad_servers(stage, urls, Condition(fault="frozen")):
            await asyncio.sleep(8)


async def failing_server(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers[:1], Condition(fault="http_500")):
        await asyncio.sleep(60)
    await asyncio.sleep(40)


async def slow_probes(stage: Stage) -> None:
    slow = stage.servers[::10]
    async with kinds.bad_servers(stage, slow, Condition(probe_delay_s=10)):
        await asyncio.sleep(25)
        async with kinds.bad_servers(stage, slow[::4], Condition(fault="frozen")):
            await asyncio.sleep(10)


async def racing_outputs(stage: Stage) -> None:
    crawling, frozen = stage.servers[::4], stage.servers[1::4]
    async with kinds.bad_servers(stage, crawling, Condition(speed=0.05)):
        for hold_s in 3.5, 5, 7:
            async with kinds.bad_servers(stage, frozen, Condition(fault="frozen")):
                await asyncio.sleep(hold_s)
            await asyncio.sleep(5)


async def retry_storm(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="http_503")):
        await asyncio.sleep(10)
        async with kinds.kill(stage, stage.some_nodes(1)):
            await asyncio.sleep(10)
    await stage.settle()
    await asyncio.sleep(10)


async def cut_and_restart(stage: Stage) -> None:
    cut, restarted = stage.rng.sample(stage.nodes, 2)
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="reset", share=0.1)):
        async with kinds.partition(stage, [cut]):
            await asyncio.sleep(3)
            async with kinds.kill(stage, [restarted]):
                await asyncio.sleep(1)
            await asyncio.sleep(2)
        await stage.settle()


async def interrupted_recovery(stage: Stage) -> None:
    first, *rest = stage.rng.sample(stage.nodes, stage.largest_minority + 1)
    async with kinds.kill(stage, [first]):
        await asyncio.sleep(stage.rng.uniform(0, 1))
        async with kinds.pause(stage, rest):
            await asyncio.sleep(2)
        await asyncio.sleep(13)
    await stage.settle()


async def deposed_leader(stage: Stage, away_s: float = 15) -> None:
    for fault in kinds.pause, kinds.stalled_disk:
        async with fault(stage, stage.some_nodes(1)):
            await asyncio.sleep(away_s)
        await stage.settle()
        await asyncio.sleep(away_s / 5)


async def cut_off_in_turn(stage: Stage) -> None:
    """So the leader is, whichever node that was at first."""
    for node in stage.rng.sample(stage.nodes, len(stage.nodes)):
        async with kinds.partition(stage, [node]):
            await asyncio.sleep(7)
        await asyncio.sleep(3)
    await stage.settle()


async def late_requests(stage: Stage) -> None:
    """Jobs end and are deleted meanwhile, so a request that acted on arrival would show."""
    for fault, hold_s in (kinds.slow_links, 90), (kinds.held_requests, 60), (kinds.pause, 60):
        async with fault(stage, stage.some_nodes(1)):
            await asyncio.sleep(hold_s)
        await stage.settle()
        await asyncio.sleep(12)


async def clock_steps(stage: Stage) -> None:
    # One node may lead nothing, so the last step moves every clock.
    for count, by_s in (1, 3600), (1, -3600), (len(stage.nodes), 3600):
        async with kinds.clock_step(stage, stage.some_nodes(count), by_s):
            victim = stage.rng.sample(stage.servers, 1)
            async with kinds.bad_servers(stage, victim, Condition(fault="dead")):
                await asyncio.sleep(7)


async def soak(stage: Stage) -> None:
    async with kinds.bad_servers(stage, stage.servers, Condition(fault="reset", share=0.05)):
        for _ in range(81):
            await asyncio.sleep(5)
            await record_footprints(stage)
