"""One world of the `agents` rows on real processes: servers, a cluster or a rule, and clients."""

import asyncio
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import aiohttp
import click
import numpy as np
import uvloop

from keelhaul.sim.servers.pool import LocalPool
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import Stage, staged
from keelhaul_bench.agents.schedule import Arrival, schedule
from keelhaul_bench.agents.trial import miss_rate, rule_named
from keelhaul_bench.agents.worlds import AgentWorld, agent_world
from keelhaul_bench.cluster.agent_clients import Clients, Nodes, Servers, Target
from keelhaul_bench.cluster.figures import Figures, WrongResult
from keelhaul_bench.cluster.setup import Setup, System
from keelhaul_bench.routing.arrivals import Fate

# What `schedule` measures at a length of 1.
_USUAL_MEASURED_S = 600.0


def measure_agents(setup: Setup, system: System, folder: Path) -> Figures:
    """Times are the world's own, as if nothing were sped up."""
    world = agent_world(setup.world, setup.servers, is_held_out=setup.held_out)
    length = setup.measure_s * setup.speed / _USUAL_MEASURED_S
    plan = schedule(world, setup.traffic, 1000 * setup.seed + setup.world, length)
    measured = [each for each in plan.arrivals if each.is_measured]
    ends_s = measured[-1].at_s + setup.drain_s * setup.speed
    for arrival in measured:
        # Going by deadlines, and not by what has ended, leaves out the same jobs for every system.
        arrival.is_measured = arrival.at_s + arrival.work.deadline_s <= ends_s
    spec = pool_of(world, setup)
    if system.rule:
        urls = {fleet.name: spec.urls(fleet.name) for fleet in world.fleets}
        rule = rule_named(system.rule, urls, plan.could_carry, setup.traffic)
        target = Servers(rule, setup.speed)
        with LocalPool(spec, log=folder / "pool.log") as pool:
            return offer(pool, target, plan.arrivals)
    with staged(folder, spec, setup.nodes, command=system.command, cluster=setup.cluster) as stage:
        nodes = Nodes(stage.cluster.urls, setup.speed)
        killed, spared = stage.cluster.names[: setup.killed], stage.cluster.names[setup.killed :]
        killer = threading.Timer(measured[0].at_s / setup.speed, _kill, (stage, killed))
        killer.start()
        try:
            figures = offer(stage.pool, nodes, plan.arrivals, stage.nodes_cpu_s)
        finally:
            killer.cancel()
        for name in spared:
            stage.cluster.children[name].require_alive(f"Node {name}")
        reserved, streams = stage.leftovers()
        return figures | {"tokens_left_reserved": reserved, "streams_left_open": streams}


def _kill(stage: Stage, names: list[str]) -> None:
    # This notes the CPU time that they have used.
    stage.nodes_cpu_s()
    for name in names:
        stage.cluster.kill(name)


def pool_of(world: AgentWorld, setup: Setup) -> PoolSpec:
    models = tuple(
        replace(model, slots=fleet.hardware.slots, serving=fleet)
        for model, fleet in zip(world.base.models, world.fleets, strict=True)
    )
    return PoolSpec.sized(
        world=world.base.name + "-unscored" * (world.base.score_separation is None),
        counts=tuple(fleet.servers for fleet in world.fleets),
        model_specs=models,
        speed=setup.speed,
        tokens_per_chunk=setup.tokens_per_chunk,
        servers_per_process=setup.servers_per_process,
        continues=True,
    )


def offer(
    pool: LocalPool,
    target: Target,
    arrivals: list[Arrival],
    nodes_cpu_s: Callable[[], float] = lambda: 0.0,
) -> Figures:
    began_s, began_cpu_s, began_own_s = time.monotonic(), nodes_cpu_s(), time.process_time()
    clients = uvloop.run(_drive(pool.spec, target, arrivals))
    seconds, counters = time.monotonic() - began_s, pool.control.counters().values()
    for cause, count in clients.causes.most_common(5):
        click.echo(f"  {count} calls: {cause}", err=True)
    if not clients.checked_answers:
        raise WrongResult("No call was answered.")
    jobs = [arrival for arrival in arrivals if arrival.is_measured]
    waits = [each for job in jobs for each in job.first_tokens_s]
    return {
        **_misses(jobs),
        **{
            f"{kind}_{name}": figure
            for kind in sorted({job.work.kind for job in jobs})
            for name, figure in _misses([job for job in jobs if job.work.kind == kind]).items()
        },
        "cached_share": sum(c.cached_tokens for c in counters)
        / sum(c.prompt_tokens for c in counters),
        "first_text_p50_s": float(np.median(waits)) if waits else None,
        "first_text_p99_s": float(np.quantile(waits, 0.99)) if waits else None,
        "answers_checked": clients.checked_answers,
        "requests_an_answer": sum(each.requests for each in counters) / clients.checked_answers,
        "calls_refused_or_failed": clients.causes.total(),
        "cores": (nodes_cpu_s() - began_cpu_s) / seconds,
        "generator_cores": (time.process_time() - began_own_s) / seconds,
    }


def _misses(jobs: list[Arrival]) -> Figures:
    fates = Counter(job.fate or Fate.LATE for job in jobs)
    shares = {fate.value: fates[fate] / len(jobs) for fate in Fate if fate is not Fate.HIT}
    return {"offered": len(jobs), "miss_rate": miss_rate(jobs), **shares}


async def _drive(spec: PoolSpec, target: Target, arrivals: list[Arrival]) -> Clients:
    """Until all measured work has ended or passed its deadline."""
    # A server closes a connection that has been idle for 5 s.
    connector = aiohttp.TCPConnector(limit=0, keepalive_timeout=2)
    async with aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout()) as http:
        clients = Clients(http, target, spec.world(), spec.speed)
        tasks = [asyncio.create_task(clients.bring(arrival)) for arrival in arrivals]
        awaited = [arrival for arrival in arrivals if arrival.is_measured]
        running = set(tasks)
        try:
            while awaited:
                done, running = await asyncio.wait(
                    running, timeout=1, return_when=asyncio.FIRST_EXCEPTION
                )
                for task in done:
                    task.result()
                now = clients.now
                awaited = [a for a in awaited if not a.fate and now < a.at_s + a.work.deadline_s]
        finally:
            for task in running:
                task.cancel()
            await asyncio.gather(*running, return_exceptions=True)
        return clients
