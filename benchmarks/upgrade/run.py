"""Upgrades a loaded cluster from an earlier release, and checks every promise across the change.

Usage: python benchmarks/upgrade/run.py EARLIER_KEELHAUL NEW_FOLDER WAY NODES [WORKERS]

WAY is stop, kill or backup.
"""

import asyncio
import shutil
import subprocess
import sys
from functools import partial
from pathlib import Path
from typing import Any

import uvloop

from keelhaul.local.processes import KEELHAUL
from keelhaul_chaos import report
from keelhaul_chaos.checks import targets
from keelhaul_chaos.clients import process, replies
from keelhaul_chaos.faults import kinds, schedule
from keelhaul_chaos.faults.stage import Stage
from keelhaul_chaos.record import Fault
from keelhaul_chaos.run import run
from keelhaul_chaos.scenarios import Scenario

# Every field of a job in release 0.3.0, but for `server`, which tenants now see only as a hash.
_FIELDS = """
id status version tenant workflow steps output error code message metadata created_at deadline_s
duration_s kind model quality_score output_tokens finish_reason attempts routing reason outcome
started_s ended_s job_remaining_tokens options queued_s held_s confidence predicted_tokens
predicted_s price
"""


def _in_both_releases(value: Any) -> Any:
    if isinstance(value, dict):
        return {
            name: each if name == "metadata" else _in_both_releases(each)
            for name, each in value.items()
            if name in _FIELDS.split()
        }
    return list(map(_in_both_releases, value)) if isinstance(value, list) else value


# At import, so that the client processes do it too.
replies._checksum = lambda value, whole=replies._checksum: whole(_in_both_releases(value))
# Release 0.3.0 has no open jobs.
process._SPECIAL_ROLES["append"] = 0


async def all_at_once(stop: schedule.NodeFault, stage: Stage) -> None:
    async with stop(stage, stage.nodes):
        stage.cluster.command = KEELHAUL
    await refill_one(stage)


async def through_backups(stage: Stage) -> None:
    """The earlier release backs up every stopped node, and this one restores a majority."""
    cluster, earlier = stage.cluster, stage.cluster.command
    majority = stage.nodes[: len(stage.nodes) // 2 + 1]

    def replace_disks() -> None:
        cluster.stop()
        for node in stage.nodes:
            data, copy = cluster.folder(node), cluster.data / f"{node}.backup"
            subprocess.run([*earlier, "backup", "--data", data, "--to", copy], check=True)
            shutil.rmtree(data)
            if node in majority:
                subprocess.run([*KEELHAUL, "restore", "--from", copy, "--data", data], check=True)

    def start() -> None:
        cluster.command = KEELHAUL
        cluster.start(*majority, vouch=True)
        cluster.wait_ready(*majority)
        if rest := stage.others(majority):
            cluster.start(*rest)

    fault = Fault("restore", stopped=stage.nodes)
    async with stage.applying(fault, lambda: None, lambda: asyncio.to_thread(start)):
        await asyncio.to_thread(replace_disks)
    await refill_one(stage)


def is_refused_by(earlier: str, folder: Path) -> bool:
    """The earlier release must say why it cannot run the upgraded folder, and leave it alone."""

    def contents() -> dict[Path, int]:
        return {path: path.stat().st_mtime_ns for path in (folder / "nodes" / "n2").rglob("*")}

    before = contents()
    node = ["node", "--config", folder / "cluster.toml", "--name", "n2"]
    started = subprocess.run(
        [earlier, *node, "--data", folder / "nodes" / "n2"],
        capture_output=True,
        text=True,
        timeout=30,
    )
    print(f"The earlier release on an upgraded folder: {started.stderr.strip()}")
    is_clear = started.stderr.startswith("Error:") and "format 2" in started.stderr
    return is_clear and contents() == before


async def refill_one(stage: Stage) -> None:
    """What the earlier release wrote must also be fit to copy."""
    await stage.settle()
    await asyncio.sleep(15)
    async with (kinds.empty_disk if stage.largest_minority else kinds.kill)(stage, stage.nodes[:1]):
        pass
    await stage.settle()
    await asyncio.sleep(10)


SCRIPTS = {
    "stop": partial(all_at_once, kinds.restart),
    "kill": partial(all_at_once, kinds.power_loss),
    "backup": through_backups,
}

if __name__ == "__main__":
    earlier, folder, way, nodes, *workers = sys.argv[1:]
    scenario = Scenario(
        about="",
        script=SCRIPTS[way],
        nodes=int(nodes),
        workers=int(*workers or [1]),
        load=0.4,
        warm_s=30,
        first_command=[earlier],
    )
    uvloop.run(run(scenario, 1, Path(folder).resolve(), print))
    verdict = report.judge([Path(folder, "record")], (targets.none_failed,))
    print(*report.lines(verdict), sep="\n")
    sys.exit(not is_refused_by(earlier, Path(folder)) or bool(verdict.broken))
