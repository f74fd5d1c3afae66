"""Short runs of failures known from the field, on real processes, each checked for every promise.

`keelhaul chaos --scenario NAME` has the long ones.
"""

import asyncio

import pytest
import uvloop

from keelhaul.sim.servers.condition import Condition
from keelhaul_chaos import report
from keelhaul_chaos.checks import targets
from keelhaul_chaos.faults import kinds
from keelhaul_chaos.run import run
from keelhaul_chaos.scenarios import Scenario, scripts


async def servers_fail_while_clocks_step(stage):
    """Abandoned requests, a server that fails at once, racing outputs, and wall clocks."""
    resetting, failing, frozen = ([url] for url in stage.servers[:3])
    async with (
        kinds.clock_step(stage, stage.nodes[:1], 3600),
        kinds.clock_step(stage, stage.nodes[1:2], -3600),
        kinds.bad_servers(stage, resetting, Condition(fault="reset", share=0.5)),
        kinds.bad_servers(stage, failing, Condition(fault="http_500")),
        kinds.bad_servers(stage, frozen, Condition(fault="frozen")),
    ):
        await asyncio.sleep(6.5)


async def owners_are_deposed(stage):
    """A node that is cut off, paused or stalled wakes to find its jobs taken over."""
    await scripts.cut_and_restart(stage)
    await scripts.deposed_leader(stage, away_s=2.5)


async def disks_fail(stage):
    """A take-over that loses its majority, full disks, and lost ones."""
    first, second, third = ([node] for node in stage.nodes)
    async with kinds.kill(stage, first):
        await asyncio.sleep(0.5)
        async with kinds.pause(stage, second):
            await asyncio.sleep(2)
    for fault, nodes in (
        (kinds.full_disk, second + third),
        (kinds.empty_disk, first),
        (kinds.power_loss, stage.nodes),
    ):
        await stage.settle()
        async with fault(stage, nodes):
            await asyncio.sleep(1)
    await stage.settle()


@pytest.mark.parametrize("script", [servers_fail_while_clocks_step, owners_are_deposed, disks_fail])
def test_every_promise_holds_and_no_job_fails(script, tmp_path):
    scenario = Scenario(
        about="",
        script=script,
        faults=("partition",),
        speed=10,
        load=0.1,
        retention_s=600,
        warm_s=1,
        max_tokens=300,
    )
    uvloop.run(run(scenario, 1, tmp_path, print))
    verdict = report.judge([tmp_path / "record"], (targets.none_failed,))
    assert not verdict.broken, "\n".join(report.lines(verdict))
