"""Every measurement that `keelhaul bench cluster` knows."""

import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from keelhaul_bench.cluster.agents import measure_agents
from keelhaul_bench.cluster.figures import Figures
from keelhaul_bench.cluster.limit import measure_limit
from keelhaul_bench.cluster.retained import measure_retained
from keelhaul_bench.cluster.setup import Setup, System
from keelhaul_bench.cluster.steady import measure_beside_calm, measure_idle, measure_steady
from keelhaul_bench.cluster.surge import measure_surge


@dataclass(frozen=True)
class Scenario:
    about: str
    setup: Setup
    measure: Callable[[Setup, System, Path], Figures] = measure_steady


def _limit(about: str, nodes: int, workers: int, first_load: float) -> Scenario:
    setup = Setup(nodes=nodes, workers=workers, speed=10, servers_per_process=60, load=first_load)
    return Scenario(about, setup, measure_limit)


SCENARIOS = {
    "real": Scenario(
        "today's rate for ten minutes, with an event a token, 4 to 100 KB inputs and live chats",
        Setup(
            tokens_per_chunk=1,
            measure_s=600,
            jobs={"input_chars": 4000, "most_input_chars": 100_000, "chats": 0.3},
        ),
    ),
    "agents": Scenario(
        "agents' sessions, reasoning and short jobs, on 9 servers with KV memory",
        Setup(
            nodes=3,
            workers=1,
            servers=9,
            servers_per_process=5,
            speed=5,
            measure_s=120,
            drain_s=math.inf,
        ),
        measure_agents,
    ),
    "live-chats": Scenario(
        "only live chats, with an event a token, on one node and 30 servers",
        Setup(nodes=1, workers=1, servers=30, tokens_per_chunk=1, jobs={"chats": 1.0}),
    ),
    "today": Scenario("30,000 small jobs a minute on 12 nodes and 600 servers", Setup()),
    "free-slots": Scenario("the same jobs on twice the servers", Setup(servers=1200, load=0.35)),
    "idle": Scenario("12 nodes and 600 servers with no jobs", Setup(measure_s=20), measure_idle),
    "overload": Scenario(
        "10 times what the pool can take, beside a calm run",
        # Long enough for most deadlines to fall within it.
        Setup(load=10, measure_s=90),
        measure_beside_calm,
    ),
    "cpu-overload": Scenario(
        "twice what 3 nodes on one core carry, for five minutes, and then half of it",
        Setup(
            nodes=3,
            node_cores=1,
            servers=120,
            servers_per_process=60,
            speed=10,
            load=0.06,
            measure_s=300,
            drain_s=30,
        ),
        measure_surge,
    ),
    "waiters": Scenario("4 clients wait for each job: 50,000 in all", Setup(jobs={"waiters": 4})),
    "events": Scenario("clients follow event streams", Setup(jobs={"follow": "events"})),
    "one-tenant": Scenario("one tenant sends everything", Setup(jobs={"one_tenant": True})),
    "token-chunks": Scenario("a chunk for every token", Setup(tokens_per_chunk=1)),
    "big-inputs": Scenario("100 KB inputs", Setup(load=0.14, jobs={"input_chars": 100_000})),
    "long-jobs": Scenario("32 steps a job", Setup(load=0.1, jobs={"steps": 32})),
    **{
        f"nodes-{nodes}": Scenario(
            f"a fifth of today's jobs and servers, on a cluster of {nodes}",
            Setup(nodes=nodes, servers=120),
        )
        for nodes in (1, 3, 5, 12)
    },
    "workers-1": _limit("the most that one node with 1 worker carries", 1, 1, 0.02),
    "workers-8": _limit("the most that one node with 8 workers carries", 1, 8, 0.13),
    "limit": _limit("the most that 12 nodes of 1 worker carry on this machine", 12, 1, 0.11),
    "flood": Scenario(
        "2,000 jobs a second on 12 nodes of 1 worker, which is more than their cores carry",
        Setup(workers=1, speed=10, servers_per_process=60, load=0.28, drain_s=1),
    ),
    "retained": Scenario(
        "memory, a restart and old reads on 3 nodes that keep many one-step jobs",
        Setup(
            nodes=3,
            workers=2,
            servers=60,
            servers_per_process=30,
            speed=50,
            load=0.42,
            jobs={"steps": 1, "stretch": 0.3},
        ),
        measure_retained,
    ),
}
