"""The CPU that a cluster with no jobs uses, on real processes.

    python benchmarks/partition_cost/idle.py --nodes 12 --partitions 16 --runners 48

Each node has a worker for each partition. One stub process answers the probes of all servers.
"""

import argparse
import asyncio
import multiprocessing
import tempfile
import time
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from keelhaul.config.schema import Cluster, Model
from keelhaul.local import layout
from keelhaul.local.cluster import LocalCluster
from keelhaul.local.processes import raise_open_file_limit

_BODY = b'{"data": [{"id": "only"}]}'
_REPLY = b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n%s" % (len(_BODY), _BODY)
_SETTLE_S, _MEASURED_S = 22, 10


class _Stub(asyncio.Protocol):
    def connection_made(self, transport):
        self._write = transport.write

    def data_received(self, data):
        self._write(_REPLY)


def _answer_probes(port: int) -> None:
    async def serve() -> None:
        await asyncio.get_running_loop().create_server(_Stub, "127.0.0.1", port, backlog=4096)
        await asyncio.Event().wait()

    uvloop.run(serve())


def _processes(cluster: LocalCluster, names: list[str]) -> list[psutil.Process]:
    firsts = [psutil.Process(cluster.children[name].pid) for name in names]
    return [each for first in firsts for each in (first, *first.children(recursive=True))]


def _counts(processes: list[psutil.Process]) -> tuple[float, int, int]:
    """CPU seconds, wake-ups and writes so far. Nearly every write is a message."""
    return (
        sum(sum(each.cpu_times()[:2]) for each in processes),
        sum(each.num_ctx_switches().voluntary for each in processes),
        sum(each.io_counters().write_count for each in processes),
    )


def _measure(options: argparse.Namespace, folder: Path) -> None:
    urls = (f"http://127.0.0.1:{options.port}/{number}/v1" for number in range(options.servers))
    settings = Cluster(workers=options.partitions, partitions=options.partitions)
    models = [Model("only", tuple(urls), slots=24)]
    config = layout.lay_out(options.nodes, models, first_port=options.port + 1, cluster=settings)
    with LocalCluster(layout.write_config(folder / "nodes.toml", config), folder) as cluster:
        cluster.start()
        cluster.wait_ready(timeout_s=180)
        config = replace(config, cluster=replace(settings, workers=options.runner_workers))
        cluster.config_path = layout.write_config(folder / "runners.toml", config)
        runners = [cluster.start_runner() for _ in range(options.runners)]
        for name in runners:
            cluster.wait_ready(name, timeout_s=120)
        time.sleep(_SETTLE_S)
        roles = {
            "nodes": _processes(cluster, cluster.names),
            "runners": _processes(cluster, runners),
        }
        began, before = time.monotonic(), {role: _counts(each) for role, each in roles.items()}
        time.sleep(_MEASURED_S)
        for role, processes in roles.items():
            pairs, count = zip(_counts(processes), before[role], strict=True), len(processes)
            cores, wakes, writes = ((new - old) / (time.monotonic() - began) for new, old in pairs)
            each = f"each wakes {wakes / count:.0f} and writes {writes / count:.0f} times a second"
            print(f"{role}: {count} processes use {cores:.2f} cores; {each}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    sizes = {"nodes": 12, "partitions": 4, "runners": 4, "runner-workers": 5, "servers": 3000}
    for name, default in (sizes | {"port": 21000}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    raise_open_file_limit()
    multiprocessing.Process(target=_answer_probes, args=(options.port,), daemon=True).start()
    with tempfile.TemporaryDirectory() as folder:
        _measure(options, Path(folder))


if __name__ == "__main__":
    main()
