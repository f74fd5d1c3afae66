"""Holds the `cache-aware` rule against sglang-router itself, on simulated servers.

    python benchmarks/routing/real_sglang_router.py PYTHON WORLD [SPEED]

PYTHON is an interpreter that has sglang-router, as in benchmarks/peers/requirements.txt. Both get
the same sessions, behind the same split of models. It prints a line of figures for each.
"""

import sys
import time
from contextlib import ExitStack

import msgspec

from keelhaul.local.fetch import fetch
from keelhaul.local.ports import free_ports
from keelhaul.local.processes import Child
from keelhaul.sim.servers.pool import LocalPool
from keelhaul_bench.agents.rules import CacheAware, Tuning
from keelhaul_bench.agents.schedule import schedule
from keelhaul_bench.agents.worlds import agent_world
from keelhaul_bench.cluster.agent_clients import Servers
from keelhaul_bench.cluster.agents import offer, pool_of
from keelhaul_bench.cluster.setup import Setup


def start_router(stack, python, urls, tuning):
    port, metrics_port = free_ports(2)
    argv = [python, "-m", "sglang_router.launch_router", "--policy", "cache_aware"]
    argv += ["--host", "127.0.0.1", "--port", f"{port}", "--log-level", "error"]
    argv += ["--prometheus-host", "127.0.0.1", "--prometheus-port", f"{metrics_port}"]
    argv += ["--cache-threshold", f"{tuning.cache_threshold}", "--history-backend", "none"]
    router = Child([*argv, "--worker-urls", *(url.removesuffix("/v1") for url in urls)])
    stack.callback(router.kill)

    def has_all_servers():
        status, body = fetch(f"http://127.0.0.1:{port}/readiness")
        return status == 200 and msgspec.json.decode(body)["healthy_workers"] == len(urls)

    router.wait_until(has_all_servers, "sglang-router", time.monotonic() + 60)
    return f"http://127.0.0.1:{port}/v1"


def main(python, number, speed="10"):
    world, tuning = agent_world(int(number), 9), Tuning.best_for(["sessions"])
    for name in "cache-aware", "sglang-router":
        spec = pool_of(world, Setup(speed=float(speed), servers_per_process=5))
        plan = schedule(world, ["sessions"], 1000 + int(number))
        urls = {fleet.name: spec.urls(fleet.name) for fleet in world.fleets}
        with LocalPool(spec) as pool, ExitStack() as stack:
            if name == "sglang-router":
                # With one server for each model, the rule only splits the work.
                urls = {m: [start_router(stack, python, each, tuning)] for m, each in urls.items()}
            target = Servers(CacheAware(urls, plan.could_carry, tuning), spec.speed)
            figures = offer(pool, target, plan.arrivals)
        print(name, {key: value and round(value, 3) for key, value in figures.items()}, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
