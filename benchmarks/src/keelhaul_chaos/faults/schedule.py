"""Seeded schedules: the kinds of fault, shuffled, each on drawn nodes for a drawn time."""

import asyncio
import time
from collections.abc import Callable, Sequence
from functools import partial

from keelhaul.sim.servers.condition import Condition
from keelhaul_chaos.faults import kinds
from keelhaul_chaos.faults.kinds import InForce
from keelhaul_chaos.faults.stage import Stage

NodeFault = Callable[[Stage, list[str]], InForce]

_LIES = ("http_500", "reset", "error_event", "error_field", "no_finish_reason", "abort", "garbage")


def _minority(fault: NodeFault, stage: Stage) -> InForce:
    most = stage.largest_minority
    return fault(stage, stage.some_nodes(stage.rng.choice([most, stage.rng.randint(1, most)])))


def _majority(fault: NodeFault, stage: Stage) -> InForce:
    """Just enough nodes to leave no majority, which in an even cluster is half."""
    return fault(stage, stage.some_nodes(stage.largest_minority + 1))


def _all(fault: NodeFault, stage: Stage) -> InForce:
    return fault(stage, stage.nodes)


def _clock_step(stage: Stage) -> InForce:
    return kinds.clock_step(stage, stage.some_nodes(stage.rng.randint(1, len(stage.nodes))))


def _servers(faults: Sequence[str], stage: Stage) -> InForce:
    urls = stage.rng.sample(stage.servers, max(1, len(stage.servers) // 5))
    condition = Condition(fault=stage.rng.choice(faults))  # type: ignore[arg-type]
    return kinds.bad_servers(stage, urls, condition)


_ON_A_MINORITY: dict[str, NodeFault] = {
    "kill": kinds.kill,
    "pause": kinds.pause,
    "restart": kinds.restart,
    "power-loss": kinds.power_loss,
    "empty-disk": kinds.empty_disk,
    "old-disk": kinds.old_disk,
    "restored-disk": kinds.restored_disk,
    "torn-disk": kinds.torn_disk,
    "flipped-disk": kinds.flipped_disk,
    "stalled-disk": kinds.stalled_disk,
    "full-disk": kinds.full_disk,
    "failing-disk": kinds.failing_disk,
    "partition": kinds.partition,
    "mute": kinds.mute,
    "deaf": kinds.deaf,
    "partial-partition": kinds.partial_partition,
    "slow-links": kinds.slow_links,
    "no-servers": kinds.no_servers,
    "reconfigure": kinds.reconfigure,
}
DRAWS: dict[str, Callable[[Stage], InForce]] = {
    **{name: partial(_minority, fault) for name, fault in _ON_A_MINORITY.items()},
    "kill-majority": partial(_majority, kinds.kill),
    "pause-majority": partial(_majority, kinds.pause),
    "full-disk-majority": partial(_majority, kinds.full_disk),
    "stalled-disk-majority": partial(_majority, kinds.stalled_disk),
    "even-split": partial(_majority, kinds.partition),
    "empty-half": partial(_majority, kinds.empty_disk),
    "bare-majority-restart": kinds.bare_majority_restart,
    "power-loss-all": partial(_all, kinds.power_loss),
    "restart-all": partial(_all, kinds.restart),
    "reload": partial(_all, kinds.reload),
    "kill-runner": partial(kinds.lose_runner, how="kill"),
    "pause-runner": partial(kinds.lose_runner, how="pause"),
    "clock-step": _clock_step,
    "dead-servers": partial(_servers, ["dead"]),
    "hung-servers": partial(_servers, ["frozen", "stuck"]),
    "lying-servers": partial(_servers, _LIES),
}
NEED_PEER_PROXIES = frozenset(
    {"partition", "mute", "deaf", "partial-partition", "slow-links", "even-split"}
)
NEED_SERVER_PROXIES = frozenset({"no-servers"})


def possible(name: str, nodes: int) -> bool:
    if name in ("even-split", "empty-half"):
        return nodes % 2 == 0
    return nodes >= 3 or name not in (*_ON_A_MINORITY, "bare-majority-restart")


async def play(stage: Stage, names: Sequence[str], duration_s: float | None) -> None:
    """Every kind comes once before any comes again. With no duration, that is all."""
    rng = stage.rng
    until = time.monotonic() + (duration_s or float("inf"))
    while time.monotonic() < until:
        for name in rng.sample(names, len(names)):
            await asyncio.sleep(rng.uniform(1, 4))
            # Shorter than any detector, about as long as one, or past every limit that is promised.
            hold_s = rng.choice([rng.uniform(0.1, 1), rng.uniform(1, 4), rng.uniform(7, 14)])
            async with DRAWS[name](stage):
                await asyncio.sleep(max(hold_s, 7) if name.endswith("servers") else hold_s)
            await stage.settle()
            if time.monotonic() > until:
                return
        if duration_s is None:
            return
