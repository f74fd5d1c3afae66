"""Readings of what a running stage has used so far, taken from outside the nodes."""

import time
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass

import psutil
from prometheus_client.parser import text_string_to_metric_families
from prometheus_client.samples import Sample

from keelhaul.local.fetch import fetch
from keelhaul.local.processes import Child
from keelhaul.local.usage import usage_by_group
from keelhaul.sim.load.report import Report
from keelhaul.sim.stage import Stage
from keelhaul_bench.cluster.figures import Figures, WrongResult


@dataclass(frozen=True)
class Reading:
    # Unix seconds, like the servers' records.
    at: float
    cpu_s_by_program: dict[str, float]
    servers_cpu_s: float
    generator_cpu_s: float
    largest_node_mib: float
    # Of the whole machine, so it means something only on a quiet one.
    network_bytes: int

    @property
    def cpu_s(self) -> float:
        return sum(self.cpu_s_by_program.values())


def read(stage: Stage, generators: Iterable[Child] = ()) -> Reading:
    nodes = [child.pid for child in stage.cluster.children.values()]
    generator_pids = [child.pid for child in generators]
    usage = usage_by_group([*nodes, *generator_pids, stage.pool.child.pid])
    by_program = sum((Counter(usage[pid].cpu_s_by_program) for pid in nodes), Counter[str]())
    return Reading(
        at=time.time(),
        cpu_s_by_program=dict(by_program),
        servers_cpu_s=usage[stage.pool.child.pid].cpu_s,
        generator_cpu_s=sum(usage[pid].cpu_s for pid in generator_pids),
        largest_node_mib=max(usage[pid].resident_bytes for pid in nodes) / 2**20,
        network_bytes=sum(each.bytes_sent for each in psutil.net_io_counters(pernic=True).values()),
    )


def cores(first: Reading, last: Reading) -> Figures:
    seconds = last.at - first.at
    return {
        "cores": (last.cpu_s - first.cpu_s) / seconds,
        "servers_cores": (last.servers_cpu_s - first.servers_cpu_s) / seconds,
        "generator_cores": (last.generator_cpu_s - first.generator_cpu_s) / seconds,
    }


def disk_bytes(stage: Stage) -> int:
    """Allocated by all nodes together."""
    total = 0
    for path in stage.cluster.data.glob("*/**/*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def elections(stage: Stage) -> float | None:
    """Shards taken over so far, which only the nodes can tell."""
    counts = []
    for url in stage.cluster.urls:
        if (won := samples(url, "keelhaul_elections_won")) is None:
            return None
        counts += [sample.value for sample in won]
    return sum(counts) if counts else None


def samples(url: str, metric: str) -> list[Sample] | None:
    """None if the node does not answer."""
    status, text = fetch(f"{url}/metrics")
    if status != 200:
        return None
    families = text_string_to_metric_families(text.decode())
    return [sample for family in families if family.name == metric for sample in family.samples]


def require_right(stage: Stage, report: Report) -> None:
    for name, child in stage.cluster.children.items():
        child.require_alive(f"Node {name}")
    if not report.kept_promises:
        raise WrongResult("; ".join(report.examples))
    if not report.total.completed:
        raise WrongResult(f"No job completed: {report.causes}")
