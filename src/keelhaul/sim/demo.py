"""The main job from end to end, on this machine."""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from keelhaul.eventloop.cores import usable_cores
from keelhaul.sim.load.display import figures, progress_line
from keelhaul.sim.load.report import Report
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import USUAL_LOAD, PoolSpec
from keelhaul.sim.stage import Stage, staged

FULL_NODES, FULL_SERVERS = 12, 600
_MOST_SERVER_PROCESSES = 600


@dataclass(frozen=True)
class Demo:
    servers: int
    nodes: int
    speed: float
    duration_s: float
    load: float = USUAL_LOAD
    # Nodes to kill halfway through.
    kill: int = 0
    seed: int = 1


def sized_demo(scale: float | None) -> Demo:
    """With no scale: what this machine runs easily, sped up to show a whole run in a minute."""
    if scale is None:
        cores = usable_cores()
        if cores < 4:
            return Demo(servers=10, nodes=3, speed=6.0, duration_s=20.0)
        servers = 10 * min(2, cores // 4)
        return Demo(servers=servers, nodes=3 if cores < 12 else 5, speed=10.0, duration_s=20.0)
    nodes = min(FULL_NODES, max(3, round(FULL_NODES * scale)))
    return Demo(round(FULL_SERVERS * scale), nodes, 1.0, 300.0 if scale >= 1 else 60.0)


class DemoResult(msgspec.Struct, frozen=True, kw_only=True):
    nodes: int
    killed: list[str]
    # Nodes that ended without being killed.
    crashed: list[str]
    servers: int
    load: Report
    # The share of each model's slots in use during the second half of the offers.
    slots_in_use: dict[str, float]
    # Summed over all nodes, for each committed step.
    cpu_ms_a_step: float | None
    reserved_tokens_left: float
    streams_left: int

    def faults(self) -> list[str]:
        total = self.load.total
        found = {
            "jobs were lost": total.lost,
            "chains of outputs were broken": total.broken,
            "jobs never ended": total.unfinished,
            "jobs were rejected or got no answer": total.rejected + total.unanswered,
            "nodes crashed": self.crashed,
            "work stayed reserved": self.reserved_tokens_left != 0 or self.streams_left,
        }
        return [fault for fault, present in found.items() if present]

    def figures(self) -> dict[str, str]:
        slots = ", ".join(f"{name} {share:.0%}" for name, share in self.slots_in_use.items())
        cpu = "-" if self.cpu_ms_a_step is None else f"{self.cpu_ms_a_step:.2f} ms"
        return figures(self.load) | {
            "slots in use": slots,
            "left afterwards": (
                f"{self.reserved_tokens_left:,.0f} tokens reserved, {self.streams_left} streams"
            ),
            "CPU a step": f"{cpu}, summed over {self.nodes} nodes",
        }


def run_demo(demo: Demo, folder: Path, say: Callable[[str], None]) -> DemoResult:
    packed = -(-demo.servers // _MOST_SERVER_PROCESSES)
    spec = PoolSpec.sized(demo.servers, speed=demo.speed, servers_per_process=max(1, packed))
    models = ", ".join(f"{len(model.servers)} {model.name}" for model in spec.models())
    pace = f" at {demo.speed:g} times real speed" if demo.speed != 1 else ""
    say(f"Starting {demo.nodes} nodes, and simulated model servers{pace}: {models}.")
    with staged(folder, spec, demo.nodes) as stage:
        plan = stage.plan(
            jobs_per_s=spec.jobs_per_s(demo.load),
            duration_s=demo.duration_s,
            interval_s=demo.duration_s / 10,
            warmup_s=demo.duration_s / 2,
            seed=demo.seed,
        )
        say(f"The dashboard is at {stage.cluster.urls[0]}/")
        say(
            f"Offering {plan.jobs_per_s * 60:,.0f} jobs a minute, about {demo.load:.0%} of what "
            f"the pool can take, for {demo.duration_s:g} s."
        )
        with LoadRun(plan) as run:
            return _watch(demo, stage, run, say)


def _watch(demo: Demo, stage: Stage, run: LoadRun, say: Callable[[str], None]) -> DemoResult:
    cluster, cpu_before = stage.cluster, stage.nodes_cpu_s()
    killed = cluster.names[len(cluster.names) - demo.kill :]
    every_s = max(2.0, demo.duration_s / 30)
    readings = []
    for milestone in (demo.duration_s / 2, demo.duration_s):
        for elapsed_s in run.ticks(every_s, until_s=milestone):
            say(progress_line(elapsed_s, run.so_far()))
        readings.append((run.elapsed_s, stage.slot_seconds()))
        if killed and milestone < demo.duration_s:
            stage.nodes_cpu_s()
            cluster.kill(*killed)
            say(f"Killed {', '.join(killed)}.")
    say("Waiting for the jobs in flight.")
    for elapsed_s in run.ticks(2 * every_s):
        say(progress_line(elapsed_s, run.so_far()))
        if len(cluster.running()) <= demo.nodes // 2:
            for name in cluster.names[: demo.nodes - demo.kill]:
                cluster.children[name].require_alive(f"Node {name}")
    report, cpu_s = run.report(), stage.nodes_cpu_s() - cpu_before
    (first_s, first), (last_s, last) = readings
    reserved_tokens, streams = stage.leftovers()
    return DemoResult(
        nodes=demo.nodes,
        killed=killed,
        crashed=sorted(set(cluster.names) - set(cluster.running()) - set(killed)),
        servers=sum(stage.pool.spec.counts),
        load=report,
        slots_in_use={name: (last[name] - first[name]) / (last_s - first_s) for name in last},
        cpu_ms_a_step=1000 * cpu_s / report.total.steps if report.total.steps else None,
        reserved_tokens_left=reserved_tokens,
        streams_left=streams,
    )
