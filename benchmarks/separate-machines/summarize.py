"""summarize.py LOAD_NAME EDGES FOLDER...: figures for the spans between EDGES, such as 0,60,600.

Each folder is one machine's, with what it has of LOAD_NAME.npz, watch.jsonl, sample.gz, node.log,
pool.log and probe.jsonl.
"""

import gzip
import itertools
import json
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
from offer import EDGES_S, INTERVAL_S

from keelhaul.sim.servers.record import Exchange
from keelhaul_bench.cluster.steps import with_free_slot

COUNTS = "offered acknowledged busy rejected unanswered completed failed unfinished lost broken"


def percentiles(histogram, factor=1000):
    """The upper edges of the buckets that hold the median, p99 and the maximum."""
    if not histogram.any():
        return None
    buckets = np.searchsorted(histogram.cumsum(), np.array([0.5, 0.99, 1]) * histogram.sum())
    return "/".join(f"{edge * factor:.1f}" for edge in EDGES_S[buckets + 1])


def print_load(loads, start, end):
    span = slice(start // INTERVAL_S, end // INTERVAL_S)
    total = {
        name: sum(load[name][span].sum(axis=0) for load in loads)
        for name in loads[0]
        if name not in ("began", "sample")
    }
    print("  " + ", ".join(f"{name} {total[name]}" for name in COUNTS.split() if total[name]))
    print(
        f"  admitted {total['acknowledged'] / (end - start):.0f} a second,",
        f"refused {1 - total['acknowledged'] / max(1, total['offered']):.2%},",
        f"miss {1 - total['good'] / max(1, total['offered']):.2%},",
        f"late {1 - total['on_time'] / max(1, total['completed']):.2%},",
        f"ack ms {percentiles(total['acknowledged_jobs_times'])},",
        f"chats {total['acknowledged_chats']},",
        f"their status ms {percentiles(total['acknowledged_chats_times'])},",
        f"their first text ms {percentiles(total['streamed_times'])},",
        f"lag ms {percentiles(total['offered_times'])},",
        f"job s {percentiles(total['completed_times'], 1)}",
    )


def step_gaps(folders):
    """(step, when, seconds) from its last token to the next request, where one clock saw both."""
    steps = defaultdict(list)
    for folder in folders:
        if (folder / "sample.gz").exists():
            for line in gzip.decompress((folder / "sample.gz").read_bytes()).splitlines():
                seen = msgspec.json.decode(line, type=Exchange)
                steps[seen.job, seen.step].append((seen, folder))
    for (job, step), requests in steps.items():
        asked, asked_at = min(requests, key=lambda request: request[0].started)
        answers = [
            (seen, folder)
            for seen, folder in steps.get((job, step - 1), ())
            if seen.outcome in ("stop", "length") and seen.ended <= asked.started
        ]
        # A step of several attempts may rightly wait after its last answer.
        if answers and len(steps[job, step - 1]) == 1:
            answer, answered_at = max(answers, key=lambda request: request[0].ended)
            if answered_at == asked_at:
                yield (job, step - 1), answer.ended, asked.started - answer.ended


def print_gaps(gaps, slot_waits):
    for name, of in ("step", [*gaps.values()]), ("free-slot", with_free_slot(gaps, slot_waits)):
        if of:
            figures = (1000 * np.percentile(of, (50, 90, 99))).round(1)
            print(f"  {name} gap ms, p50 p90 p99 of {len(of)}: {figures}")


def json_lines(folders, name):
    for path in (folder / name for folder in folders if (folder / name).exists()):
        yield from (
            json.loads(line) for line in path.read_text().split("\n")[:-1] if line[:1] == "{"
        )


def print_moves(log, start, end):
    causes = Counter(
        line["cause"]
        for line in log
        if line["message"] == "took over a shard"
        and start <= datetime.fromisoformat(line["time"]).timestamp() < end
    )
    print(f"  shards taken over: {dict(causes) or 0}")


def print_probes(probes, start, end):
    took = defaultdict(list)
    for probe in probes:
        if start <= probe["at"] < end:
            took[f"{probe['method']} {probe['status']}"].append(probe["took"])
    for outcome, times in sorted(took.items()):
        print(f"  {len(times)} probes of {outcome}, slowest {max(times):.2f} s")


def use_between(readings, start, end):
    within = [reading for reading in readings if start <= reading["at"] <= end]
    if len(within) < 2:
        return None
    first, last = within[0], within[-1]

    def rate(read):
        return (read(last) - read(first)) / (last["at"] - first["at"])

    def rates(table):
        throughout = first[table].keys() & last[table].keys()
        return [rate(lambda r, key=key: r[table][key]) for key in throughout] or [0]

    ours = rates("ours")
    busy = "user", "nice", "system", "irq", "softirq"
    nics = first["network"].keys() - {"lo"}
    return {
        "cores": rate(lambda r: sum(r["machine"][kind] for kind in busy)),
        "stolen": rate(lambda r: r["machine"]["steal"]),
        "ours": sum(ours),
        "hottest": max(ours),
        "longest wait for a core": max(rates("waited")),
        "hottest other": max(rates("others")),
        "loop ms": np.median([reading["loop_ms"] for reading in within]),
        "resent %": 100
        * rate(lambda r: r["segments"]["resent"])
        / max(1, rate(lambda r: r["segments"]["sent"])),
        "MiB": max(reading["resident"] for reading in within) / 2**20,
        "GB": (max(reading["stored"] for reading in within) - readings[0]["stored"]) / 1e9,
        "disk MB/s": max(rate(lambda r, d=disk: r["written"][d][0]) for disk in first["written"])
        / 1e6,
        "net MB/s": max(rate(lambda r, n=nic: sum(r["network"][n][:2])) for nic in nics) / 1e6,
    }


def print_use(machines, start, end):
    for role, readings in machines.items():
        uses = [use for each in readings if (use := use_between(each, start, end))]
        columns = {name: [use[name] for use in uses] for name in (uses[0] if uses else ())}
        figures = (f"{n} {np.median(of):.2f}/{max(of):.2f}" for n, of in columns.items())
        print(f"  {len(uses)} {role}, median/most: {', '.join(figures)}")


def main(load_name, edges, *names):
    folders = [Path(name) for name in names]
    paths = [folder / f"{load_name}.npz" for folder in folders]
    loads = [dict(np.load(path)) for path in paths if path.exists()]
    began = np.mean([load["began"] for load in loads])
    print(f"began {began:.1f}, {np.ptp([load['began'] for load in loads]):.1f} s apart")
    machines = defaultdict(list)
    for folder in folders:
        role = next(
            (r for r in ("node", "runner", "pool") if (folder / f"{r}.log").exists()), "load"
        )
        machines[role].append(list(json_lines([folder], "watch.jsonl")))
    log, probes = (list(json_lines(folders, name)) for name in ("node.log", "probe.jsonl"))
    gaps = list(step_gaps(folders))
    slot_waits = {job: waits for load in loads for job, waits in load["sample"].tolist()}
    for start, end in itertools.pairwise(map(int, edges.split(","))):
        print(f"{start} to {end} s")
        print_load(loads, start, end)
        print_gaps({step: gap for step, at, gap in gaps if start <= at - began < end}, slot_waits)
        print_moves(log, began + start, began + end)
        print_probes(probes, began + start, began + end)
        print_use(machines, began + start, began + end)


if __name__ == "__main__":
    main(*sys.argv[1:])
