"""Offers one machine's part of a load. To raise the load later, run it again beside itself.

RESULT, a .npz file, always holds counts and histograms for each 10 s so far. Unlike percentiles,
those add up over machines.
"""

import asyncio
import json
import os
import time
from collections import Counter
from pathlib import Path

import click
import numpy as np

from keelhaul.config.addresses import api_url
from keelhaul.config.load import load_config
from keelhaul.sim.load.ledger import Event
from keelhaul.sim.load.nodes import Nodes
from keelhaul.sim.load.run import LoadPlan, LoadRun
from keelhaul.sim.load.verdict import decode_job
from keelhaul.sim.servers.record import digest

INTERVAL_S = 10
# Each bucket is 2% wider than the last.
EDGES_S = np.concatenate([[0], 0.0001 * 1.02 ** np.arange(830)])
TIMED = "offered", "acknowledged_jobs", "acknowledged_chats", "streamed", "busy", "completed"
TRAFFIC = {
    "small": {},
    "real": {"input_chars": 4000, "most_input_chars": 100_000, "chats": 0.3},
    "agents": {"agents": "auto", "keyed_chats": False},
    "agents-keyed": {"agents": "auto"},
    "agents-named": {"agents": "named", "keyed_chats": False},
}
READS_AT_ONCE = 32


def is_sampled(job):
    """Whether the phases of the job with this digest are measured. It may be an array of them."""
    return (job % 256 == 0) & (job != 0)


def counters(rows, intervals):
    interval = np.minimum(rows["due_s"] // INTERVAL_S, intervals - 1).astype(int)
    picked = {event.name.lower(): rows["event"] == event for event in Event}
    completed = picked["completed"]
    picked |= {"right": completed & rows["right"], "on_time": completed & rows["on_time"]}
    picked["good"] = picked["right"] & picked["on_time"]
    # A chat's status line waits up to a second for text, so it says little about the commit.
    picked["acknowledged_chats"] = picked["acknowledged"] & rows["live"]
    picked["acknowledged_jobs"] = picked["acknowledged"] & ~rows["live"]
    arrays = {name: np.bincount(interval[of], minlength=intervals) for name, of in picked.items()}
    for name in TIMED:
        of = picked[name]
        bucket = np.searchsorted(EDGES_S, rows["after_s"][of], side="right") - 1
        cells = np.bincount(
            interval[of] * len(EDGES_S) + bucket, minlength=intervals * len(EDGES_S)
        )
        arrays[f"{name}_times"] = cells.reshape(intervals, -1)
    is_told = (picked["notified"] | picked["acknowledged"]) & ~rows["live"]
    sample = rows[is_told & is_sampled(rows["job"])]
    return {"counts": np.array(list(arrays)), "sample": sample} | arrays


async def read_back(plan, notes, may_have_expired):
    """Counts what the cluster says of the listed chats, and of jobs whose end no client saw."""
    nodes, found = Nodes(plan), Counter()
    answers = dict.fromkeys(notes.unfinished, "") | notes.chats
    missing = "expired or LOST" if may_have_expired else "LOST"

    async def read_some():
        while answers:
            job_id, answer = answers.popitem()
            path, state = f"/v1/jobs/{job_id}", "unread"
            for _ in range(5):
                try:
                    async with asyncio.timeout(5), nodes.next().request("GET", path) as reply:
                        body = await reply.read()
                except Exception:
                    continue
                if reply.status in (200, 404):
                    job = decode_job(body) if reply.ok else None
                    state = (job.error.code if job.error else job.status) if job else missing
                    if job and answer and digest(job.output or "") != answer:
                        state += " with ANOTHER OUTPUT"
                    break
            found[f"{'answered' if answer else 'unfinished'}, and then {state}"] += 1

    await asyncio.gather(*(read_some() for _ in range(READS_AT_ONCE)))
    await nodes.close()
    return found


@click.command(help=__doc__)
@click.argument("config", type=click.Path(exists=True, path_type=Path))
@click.argument("result", type=click.Path(path_type=Path))
@click.argument("urls", nargs=-1)
@click.option("--traffic", type=click.Choice(list(TRAFFIC)), default="small")
@click.option("--rate", "jobs_per_s", type=float, required=True, help="Offers a second.")
@click.option("--duration", "duration_s", type=int, required=True)
@click.option("--drain", "drain_s", default=920.0, help="The longest wait after the last offer.")
@click.option("--read-chats", "lists_chats", is_flag=True, help="Read every chat at the end.")
@click.option("--seed", type=int, required=True, help="Give each run another.")
@click.option(
    "--start-at", default=0.0, help="A Unix time. Runs should be a multiple of 10 s apart."
)
@click.option("--processes", default=len(os.sched_getaffinity(0)))
def main(config, result, urls, traffic, start_at, **fields):
    config = load_config(config)
    urls = [*urls] or [api_url(config, node) for node in config.nodes]
    fields |= TRAFFIC[traffic] | {"token": config.keys[0].token, "read_again": 0.02}
    plan = LoadPlan(urls=urls, **fields)
    intervals, notes = int(plan.duration_s // INTERVAL_S), []
    time.sleep(max(0, start_at - time.time()))
    with LoadRun(plan) as run:
        began = time.time() - run.elapsed_s

        def save(**more):
            seen = run.notes()
            sizes = {"prompt_chars": seen.prompt_chars, "repeated_chars": seen.repeated_chars}
            notes.append({"at": time.time(), "causes": seen.causes | more} | sizes)
            told = json.dumps({"notes": notes, "examples": seen.examples, "urls": urls})
            draft = result.with_name(f"{result.name}.draft")
            with draft.open("wb") as file:
                np.savez_compressed(file, began=began, told=told, **counters(run.rows(), intervals))
            draft.replace(result)

        for _ in run.ticks(INTERVAL_S):
            save()
        may_have_expired = run.elapsed_s > config.cluster.retention_s
        save(**asyncio.run(read_back(plan, run.notes(), may_have_expired)))


if __name__ == "__main__":
    main()
