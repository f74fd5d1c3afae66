"""The faults. Each is in force inside its `async with`, and undone on leaving it."""

import asyncio
import errno
import random
from collections.abc import AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, suppress
from functools import partial
from itertools import product
from typing import Any

from keelhaul.local.processes import StartError
from keelhaul.sim.servers.condition import Condition
from keelhaul_chaos.checks.timeline import READY_S
from keelhaul_chaos.checks.timing import EXIT_S
from keelhaul_chaos.faults.machine import Machine
from keelhaul_chaos.faults.network import SERVERS, Link
from keelhaul_chaos.faults.stage import Stage
from keelhaul_chaos.record import Fault

InForce = AbstractAsyncContextManager[None]
Damage = Callable[[Machine, random.Random], None]


@asynccontextmanager
async def kill(
    stage: Stage, nodes: list[str], kind: str = "kill", damage: Damage | None = None
) -> AsyncIterator[None]:
    cluster = stage.cluster
    fault = Fault(kind, stopped=nodes, isolated=stage.cut_off_by_losing(nodes))
    # How many draws the damage takes depends on the files, and must not shift the schedule.
    rng = random.Random(stage.rng.random())
    async with stage.applying(fault, lambda: cluster.kill(*nodes), lambda: cluster.start(*nodes)):
        for node in nodes:
            if damage:
                await asyncio.to_thread(damage, cluster.machines[node], rng)
        yield


def power_loss(stage: Stage, nodes: list[str]) -> InForce:
    return kill(stage, nodes, "power-loss", Machine.lose_unsynced_writes)


def empty_disk(stage: Stage, nodes: list[str]) -> InForce:
    return kill(stage, nodes, "empty-disk", Machine.empty)


def torn_disk(stage: Stage, nodes: list[str]) -> InForce:
    return kill(stage, nodes, "torn-disk", Machine.tear)


def flipped_disk(stage: Stage, nodes: list[str]) -> InForce:
    return kill(stage, nodes, "flipped-disk", Machine.flip_bits)


@asynccontextmanager
async def old_disk(stage: Stage, nodes: list[str]) -> AsyncIterator[None]:
    async with pause(stage, nodes):
        for node in nodes:
            await asyncio.to_thread(stage.cluster.machines[node].keep_copy)
    await asyncio.sleep(4)
    async with kill(stage, nodes, "old-disk", Machine.restore_copy):
        yield


@asynccontextmanager
async def restored_disk(stage: Stage, nodes: list[str]) -> AsyncIterator[None]:
    for node in nodes:
        await asyncio.to_thread(stage.cluster.machines[node].back_up)
    await asyncio.sleep(4)
    async with kill(stage, nodes, "restored-disk", Machine.restore_backup):
        yield


@asynccontextmanager
async def bare_majority_restart(stage: Stage) -> AsyncIterator[None]:
    """With the largest minority down, one more node restarts, and the cluster goes on.

    An even cluster must do so after a crash, and an odd one after a planned stop.
    """
    cluster = stage.cluster
    last, *down = stage.rng.sample(stage.nodes, stage.largest_minority + 1)
    fault = Fault("bare-majority-restart", stopped=[last], recovers_regardless=True)
    async with kill(stage, down):
        await asyncio.sleep(2)
        async with stage.applying(fault, lambda: None, lambda: cluster.start(last)):
            if len(stage.nodes) % 2:
                fault.exit_codes = await asyncio.to_thread(cluster.stop, last)
            else:
                await asyncio.to_thread(cluster.kill, last)
        with suppress(StartError):
            await asyncio.to_thread(cluster.wait_ready, last, timeout_s=READY_S + 1)
        yield


def pause(stage: Stage, nodes: list[str]) -> InForce:
    cluster = stage.cluster
    fault = Fault("pause", stopped=nodes, isolated=stage.cut_off_by_losing(nodes))
    return stage.applying(fault, lambda: cluster.pause(*nodes), lambda: cluster.resume(*nodes))


@asynccontextmanager
async def restart(stage: Stage, nodes: list[str]) -> AsyncIterator[None]:
    """A planned one, with SIGTERM."""
    fault = Fault("restart", stopped=nodes)
    async with stage.applying(fault, lambda: None, lambda: stage.cluster.start(*nodes)):
        fault.exit_codes = await asyncio.to_thread(stage.cluster.stop, *nodes)
        yield


@asynccontextmanager
async def lose_runner(stage: Stage, how: str) -> AsyncIterator[None]:
    """Two runners join and take over the jobs. One is killed or paused, and then both are stopped.

    This excuses nothing, since no promise may rest on a runner.
    """
    cluster = stage.cluster
    lost, other = runners = [cluster.start_runner() for _ in range(2)]
    await asyncio.to_thread(cluster.wait_ready, *runners)
    await asyncio.sleep(3)
    fault = Fault(f"{how}-runner")

    def stop() -> None:
        if how == "pause":
            cluster.resume(lost)
        fault.exit_codes = cluster.stop(*(runners if how == "pause" else [other]))

    lose = cluster.pause if how == "pause" else cluster.kill
    async with stage.applying(fault, lambda: lose(lost), lambda: asyncio.to_thread(stop)):
        yield
    for runner in runners:
        del cluster.children[runner]


@asynccontextmanager
async def reconfigure(stage: Stage, nodes: list[str]) -> AsyncIterator[None]:
    """These nodes are removed from the cluster, and later added again on empty disks."""
    cluster, fault, kept = stage.cluster, Fault("reconfigure", stopped=nodes), stage.others(nodes)

    def remove() -> None:
        cluster.reconfigure(kept, at=kept[0])
        fault.exit_codes = [cluster.children[node].wait(EXIT_S) for node in nodes]

    def add() -> None:
        for node in nodes:
            cluster.machines[node].empty(stage.rng)
        cluster.start(*nodes)
        cluster.reconfigure(stage.nodes, at=kept[0])

    async def change(work: Callable[[], None]) -> None:
        with stage.network.open_to_operator():
            await asyncio.to_thread(work)

    async with stage.applying(fault, lambda: None, partial(change, add)):
        await change(remove)
        yield


def reload(stage: Stage, nodes: list[str]) -> InForce:
    """SIGHUP, which excuses nothing."""
    signal = partial(stage.cluster.reload, *nodes)
    return stage.applying(Fault("reload"), signal, signal)


def stalled_disk(stage: Stage, nodes: list[str]) -> InForce:
    too_many = len(nodes) > stage.largest_minority
    fault = Fault("stalled-disk", hindered=nodes, no_durable_majority=too_many)
    return _rigged(stage, fault, nodes, syncs_hang=True)


def slow_disk(stage: Stage, nodes: list[str]) -> InForce:
    """Excuses nothing. Each sync takes from 0.4 to 2.4 s."""
    return _rigged(stage, Fault(f"slow-disk on {' '.join(nodes)}"), nodes, sync_s=1.4)


def full_disk(stage: Stage, nodes: list[str]) -> InForce:
    return _disk_error(stage, nodes, "full-disk", errno.ENOSPC)


def failing_disk(stage: Stage, nodes: list[str]) -> InForce:
    return _disk_error(stage, nodes, "failing-disk", errno.EIO)


def clock_step(stage: Stage, nodes: list[str], by_s: float | None = None) -> InForce:
    """Excuses nothing: no promise may rest on the wall clock."""
    by_s = by_s or stage.rng.choice([-1, 1]) * stage.rng.choice([3600, 3 * 86_400])
    fault = Fault(f"clock-step {by_s:+.0f} s on {' '.join(nodes)}")
    return _rigged(stage, fault, nodes, clock_s=by_s)


def partition(stage: Stage, nodes: list[str]) -> InForce:
    """These nodes still reach each other. With half the nodes, this is an even split."""
    rest = stage.others(nodes)
    fault = Fault("partition", isolated=stage.cut_off_by_losing(nodes))
    return _cut(stage, fault, [*product(nodes, rest), *product(rest, nodes)])


def mute(stage: Stage, nodes: list[str]) -> InForce:
    return _cut(stage, Fault("mute", hindered=nodes), [*product(nodes, stage.others(nodes))])


def deaf(stage: Stage, nodes: list[str]) -> InForce:
    return _cut(stage, Fault("deaf", hindered=nodes), [*product(stage.others(nodes), nodes)])


def partial_partition(stage: Stage, nodes: list[str]) -> InForce:
    """Each of these nodes loses some of its peers, and keeps at least one."""
    links: list[Link] = []
    for node in nodes:
        peers = stage.others([node])
        for peer in stage.rng.sample(peers, stage.rng.randint(1, max(1, len(peers) - 1))):
            links += [(node, peer), (peer, node)]
    return _cut(stage, Fault("partial-partition", hindered=nodes), links)


def slow_links(stage: Stage, nodes: list[str], most_s: float = 60) -> InForce:
    """What these nodes send, or what they are sent, or both, arrives ever later."""
    network, rest = stage.network, stage.others(nodes)
    outward, inward = [*product(nodes, rest)], [*product(rest, nodes)]
    links = stage.rng.choice([outward, inward, outward + inward])
    fault = Fault("slow-links", hindered=nodes)
    return stage.applying(
        fault, lambda: network.lag(links, most_s), lambda: network.mend(links, reset=False)
    )


def held_requests(stage: Stage, nodes: list[str]) -> InForce:
    """What these nodes send waits, and then all of it arrives."""
    network, links = stage.network, [*product(nodes, stage.others(nodes))]
    fault = Fault("held-requests", hindered=nodes)
    return stage.applying(
        fault, lambda: network.cut(links), lambda: network.mend(links, reset=False)
    )


def narrow_links(stage: Stage, nodes: list[str], bytes_per_s: float) -> InForce:
    """Excuses nothing."""
    caps, rest = stage.network.bytes_per_s, stage.others(nodes)
    narrowed = dict.fromkeys([*product(nodes, rest), *product(rest, nodes)], bytes_per_s)
    fault = Fault(f"narrow links to {' '.join(nodes)}")
    return stage.applying(fault, lambda: caps.update(narrowed), caps.clear)


def no_servers(stage: Stage, nodes: list[str]) -> InForce:
    fault = Fault("no-servers", hindered=nodes, faulty_servers=stage.servers)
    return _cut(stage, fault, [(node, SERVERS) for node in nodes])


def bad_servers(stage: Stage, urls: list[str], condition: Condition) -> InForce:
    silent = condition.fault in ("dead", "frozen", "stuck")
    fault = Fault(f"servers {condition.fault or 'slow'}")
    fault.silent_servers, fault.faulty_servers = (urls, []) if silent else ([], urls)
    return stage.applying(
        fault,
        lambda: asyncio.to_thread(stage.pool.set, urls, condition),
        lambda: asyncio.to_thread(stage.pool.set, urls, Condition()),
    )


def _cut(stage: Stage, fault: Fault, links: list[Link]) -> InForce:
    network, reset = stage.network, stage.rng.random() < 0.5
    return stage.applying(
        fault, lambda: network.cut(links), lambda: network.mend(links, reset=reset)
    )


def _rigged(stage: Stage, fault: Fault, nodes: list[str], **controls: Any) -> InForce:
    rig = partial(stage.cluster.rig, nodes)
    return stage.applying(fault, lambda: rig(**controls), rig)


def _disk_error(stage: Stage, nodes: list[str], kind: str, error: int) -> InForce:
    """A node may stop on a disk error, so it is started again once the error is cleared."""
    cluster = stage.cluster

    def clear() -> None:
        cluster.rig(nodes)
        cluster.restart(*nodes)

    fault = Fault(kind, stopped=nodes, no_durable_majority=len(nodes) > stage.largest_minority)
    return stage.applying(fault, lambda: cluster.rig(nodes, write_error=error), clear)
