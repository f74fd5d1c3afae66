"""offer.py CONFIG RATE DURATION_S SEED START_AT OUT [URL...]: one machine's part of the load.

It begins at the Unix time START_AT, and calls the URLs, or else the nodes. OUT always holds counts
and histograms for each 10 s of offers so far, which, unlike percentiles, add up over machines.
At the end it prints the causes of refusals, failures and repeated requests.
"""

import json
import os
import sys
import time
from pathlib import Path

import numpy as np

from keelhaul.config.addresses import api_url
from keelhaul.config.load import load_config
from keelhaul.sim.load.ledger import Event
from keelhaul.sim.load.run import LoadPlan, LoadRun

INTERVAL_S = 10
# Each bucket is 2% wider than the last.
EDGES_S = np.concatenate([[0], 0.0001 * 1.02 ** np.arange(830)])
TIMED = "offered", "acknowledged_jobs", "acknowledged_chats", "streamed", "busy", "completed"


def is_sampled(job):
    """Whether step gaps are measured in the job with this digest. It may be an array of them."""
    return job % 64 == 0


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
    sample = rows[picked["notified"] & is_sampled(rows["job"])]
    return arrays | {"sample": np.column_stack([sample["job"], sample["slot_waits"]])}


def main(config_path, rate, duration_s, seed, start_at, out, *urls):
    config = load_config(Path(config_path))
    plan = LoadPlan(
        urls=[*urls] or [api_url(config, node) for node in config.nodes],
        token=config.keys[0].token,
        jobs_per_s=float(rate),
        duration_s=float(duration_s),
        seed=int(seed),
        processes=len(os.sched_getaffinity(0)),
    )
    intervals = int(plan.duration_s // INTERVAL_S)
    time.sleep(max(0, float(start_at) - time.time()))
    with LoadRun(plan) as run:
        began = time.time() - run.elapsed_s
        for _ in run.ticks(INTERVAL_S):
            np.savez_compressed(f"{out}.draft.npz", began=began, **counters(run.rows(), intervals))
            Path(f"{out}.draft.npz").replace(out)
        report = run.report()
        np.savez_compressed(out, began=began, **counters(run.rows(), intervals))
    print(json.dumps({"causes": report.causes, "examples": report.examples}))


if __name__ == "__main__":
    main(*sys.argv[1:])
