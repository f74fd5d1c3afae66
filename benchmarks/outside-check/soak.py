"""Each node's memory, open files and disk under the `agents` traffic, every 30 s.

    python soak.py FOLDER MINUTES [--speed 5] [--servers 9] [--retention 60] [--keelhaul PROGRAM]

The traffic and servers are those of `keelhaul bench cluster agents`, so every answer is checked.
"""

import argparse
import json
import threading
import time
from pathlib import Path

import psutil

from keelhaul.config.schema import Cluster
from keelhaul.sim.stage import staged
from keelhaul_bench.agents.schedule import schedule
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.cluster.agent_clients import Nodes
from keelhaul_bench.cluster.agents import offer, pool_of
from keelhaul_bench.cluster.setup import Setup

SAMPLE_S = 30
# What `schedule` measures at a length of 1.
USUAL_S = 600


def use_of(pid, folder):
    node = psutil.Process(pid)
    family = [node, *node.children(recursive=True)]
    return {
        "mib": [round(each.memory_info().rss / 2**20, 1) for each in family],
        "files": [each.num_fds() for each in family],
        "threads": [each.num_threads() for each in family],
        "cpu_s": round(sum(sum(each.cpu_times()[:2]) for each in family)),
        "disk_mib": round(disk_bytes(folder) / 2**20),
    }


def disk_bytes(folder):
    try:
        return sum(path.stat().st_size for path in folder.rglob("*"))
    except FileNotFoundError:
        return disk_bytes(folder)  # The node has just removed a file.


def sample(stage, folder, is_over):
    began = time.monotonic()
    while not is_over.wait(SAMPLE_S):
        nodes = stage.cluster.children.items()
        uses = {name: use_of(node.pid, folder / "data" / name) for name, node in nodes}
        requests = sum(each.requests for each in stage.pool.control.counters().values())
        minute = round((time.monotonic() - began) / 60, 1)
        print(json.dumps({"minute": minute, "requests": requests, **uses}), flush=True)


def soak(options):
    setup = Setup(servers=options.servers, servers_per_process=9, speed=options.speed)
    world = agent_world(options.world, options.servers)
    plan = schedule(world, setup.traffic, 1000, 60 * options.minutes * options.speed / USUAL_S)
    spec, cluster = pool_of(world, setup), Cluster(workers=1, retention_s=options.retention)
    command = options.keelhaul and [options.keelhaul]
    options.folder.mkdir(parents=True)
    with staged(options.folder, spec, 3, command=command, cluster=cluster) as stage:
        is_over = threading.Event()
        sampler = threading.Thread(target=sample, args=(stage, options.folder, is_over))
        sampler.start()
        try:
            nodes = Nodes(stage.cluster.urls, options.speed)
            print(json.dumps(offer(stage.pool, nodes, plan.arrivals, stage.nodes_cpu_s)))
            print("Tokens still reserved, and streams still open:", *stage.leftovers(), flush=True)
            time.sleep(options.idle_s)
        finally:
            is_over.set()
            sampler.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("minutes", type=float)
    parser.add_argument("--keelhaul", help="another release's program")
    for name, default in {"speed": 5, "servers": 9, "world": 1, "retention": 60}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--idle-s", type=int, default=180, help="to go on sampling after the load")
    soak(parser.parse_args())
