"""What each node holds of its machine, as the operating system and its metrics show it."""

import asyncio
import time

import psutil

from keelhaul.local.fetch import fetch
from keelhaul_chaos.faults.stage import Stage
from keelhaul_chaos.record import Footprint


async def record_footprints(stage: Stage) -> None:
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
