"""summarize.py EDGES FOLDER...: figures for the spans between EDGES, such as -30,0,60,600.

Times count from the first offer, in multiples of 10 s. Each folder is one machine's, with what it
has of offer.py's results, watch.jsonl, sample.gz, node.log, runner.log, probe.jsonl and
counters.jsonl.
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

from keelhaul.sim.load.ledger import Event
from keelhaul.sim.servers.record import Exchange
from keelhaul_bench.cluster.phases import split

COUNTS = "offered acknowledged busy rejected unanswered completed failed unfinished lost broken"
TIMES = {
    "acknowledged_jobs": "jobs' acknowledgement",
    "acknowledged_chats": "chats' status",
    "streamed": "chats' first text",
    "completed": "whole job",
    "offered": "generator's lag",
}
SHOWN_LINES = 10


def spread(values, places=2):
    return "/".join(f"{each:.{places}f}" for each in np.percentile(values, (50, 90, 100)))


def print_load(loads, start, end):
    total = defaultdict(int)
    for load in loads:
        first, last = (max(0, round((at - load["began"]) / INTERVAL_S)) for at in (start, end))
        for name in load["counts"]:
            total[name] += load[name][first:last].sum(axis=0)
    if not total["offered"]:
        return
    print("  " + ", ".join(f"{name} {total[name]}" for name in COUNTS.split() if total[name]))
    print(
        f"  admitted {total['acknowledged'] / (end - start):.0f} a second,",
        f"{total['acknowledged_chats']} of them chats,",
        f"refused {total['busy'] / total['offered']:.2%},",
        f"not acknowledged {1 - total['acknowledged'] / total['offered']:.2%},",
        f"miss {1 - total['good'] / total['offered']:.2%},",
        f"late {1 - total['on_time'] / max(1, total['completed']):.2%}",
    )
    for name, title in TIMES.items():
        if (histogram := total[f"{name}_times"]).any():
            ranks = np.array([0.5, 0.9, 0.99, 1]) * histogram.sum()
            edges = EDGES_S[np.searchsorted(histogram.cumsum(), ranks) + 1]
            print(f"  {title}, p50/p90/p99/last s:", "/".join(f"{edge:.3f}" for edge in edges))


def print_notes(loads, start, end):
    """These count when they happened, and not when their job was offered."""
    causes, sizes = Counter(), Counter()
    for load in loads:
        for edge, sign in (start, -1), (end, 1):
            due = [each for each in load["told"]["notes"] if each["at"] < edge + INTERVAL_S / 2]
            for note in due[-1:]:
                causes.update({cause: sign * count for cause, count in note["causes"].items()})
                sizes.update(
                    {name: sign * note[name] for name in ("prompt_chars", "repeated_chars")}
                )
    for cause, count in (+causes).most_common(SHOWN_LINES):
        print(f"    {count} {cause[:160]}")
    if sizes["prompt_chars"]:
        print(f"  an ideal cache would hold {sizes['repeated_chars'] / sizes['prompt_chars']:.1%}")


def read_requests(folders):
    requests = defaultdict(list)
    for path in (folder / "sample.gz" for folder in folders if (folder / "sample.gz").exists()):
        for line in gzip.decompress(path.read_bytes()).splitlines():
            seen = msgspec.json.decode(line, type=Exchange)
            requests[int(seen.job, 16)].append(seen)
    return requests


def print_phases(loads, requests, start, end):
    """Of the sampled jobs. Machines' clocks differ, which blurs the short phases."""
    phases, acknowledgements = defaultdict(list), defaultdict(list)
    for load in loads:
        for row in load["sample"]:
            due_at, job = load["began"] + float(row["due_s"]), int(row["job"])
            if not start <= due_at < end:
                continue
            if row["event"] == Event.ACKNOWLEDGED:
                acknowledgements[row["node"]].append(row["after_s"])
            elif job in requests:
                timeline = split(requests[job], due_at, due_at + float(row["after_s"]))
                more = {"whole": timeline.whole_s, "least": timeline.least_s}
                for phase, seconds in (timeline.seconds | more).items():
                    phases[phase].append(seconds)
    if acknowledgements:
        medians = [np.median(each) for each in acknowledgements.values()]
        print(f"  machines' median acknowledgement, p50/p90/last s: {spread(medians, 3)}")
    for phase, of in phases.items():
        figures = "/".join(f"{each:.3f}" for each in np.percentile(of, (50, 90, 99, 100)))
        print(f"  {phase}, p50/p90/p99/last s: {figures}, mean {np.mean(of):.3f} of {len(of)}")


def json_lines(path):
    lines = path.read_text().split("\n")[:-1] if path.exists() else ()
    return [json.loads(line) for line in lines if line[:1] == "{"]


def read_log(folder):
    lines = json_lines(folder / "node.log") + json_lines(folder / "runner.log")
    return [line | {"at": datetime.fromisoformat(line["time"]).timestamp()} for line in lines]


def print_logged(logs, start, end):
    lines = [line for log in logs for line in log if start <= line["at"] < end]
    counts = Counter(f"{line['message'][:90]} {str(line.get('cause', ''))[:60]}" for line in lines)
    for text, count in counts.most_common(SHOWN_LINES):
        print(f"    logged {count}: {text}")


def print_probes(probes, start, end):
    took = defaultdict(list)
    for probe in probes:
        if start <= probe["at"] < end:
            took[f"{probe['method']} {probe['status']}"].append(probe["took"])
    for outcome, times in sorted(took.items()):
        print(f"  {len(times)} probes of {outcome}, slowest {max(times):.2f} s")


def print_counters(scrapes, start, end):
    """Each rise between two scrapes of a node counts in the span that holds their midpoint."""
    total, by_node = Counter(), defaultdict(list)
    for scrape in scrapes:
        by_node[scrape["node"]].append(scrape)
    for first, last in (pair for each in by_node.values() for pair in itertools.pairwise(each)):
        if start <= (first["at"] + last["at"]) / 2 < end:
            total += Counter(last["counts"]) - Counter(first["counts"])
    for name, count in sorted(total.items()):
        print(f"    counted {count:.0f}: {name}")


def leaders(log, at):
    shards = Counter()
    for line in (line for line in log if line["at"] <= at):
        message = line["message"]
        shards[str(line.get("pid"))] += (message == "took over a shard") - (
            message == "gave up a shard"
        )
    return +shards


def machine_use(first, last):
    def rate(read):
        return (read(last) - read(first)) / (last["at"] - first["at"])

    busy = "user", "nice", "system", "irq", "softirq"
    others = first["others"].keys() & last["others"].keys()
    segments = max(1, rate(lambda r: r["tcp"]["OutSegs"]))
    return {
        "cores": rate(lambda r: sum(r["machine"][kind] for kind in busy)),
        "stolen": rate(lambda r: r["machine"]["steal"]),
        "busiest other": max((rate(lambda r, n=n: r["others"][n]) for n in others), default=0),
        "loop ms": last["loop_ms"],
        "resent %": 100 * rate(lambda r: r["tcp"]["RetransSegs"]) / segments,
        "connections": last["tcp"]["CurrEstab"],
        "GiB": sum(each[4] for each in last["ours"].values()) / 1024,
        "stored GB": last["stored"] / 1e9,
        **{f"{n} MB/s": rate(lambda r, n=n: r[n]) / 1e6 for n in ("written", "sent", "received")},
    }


def print_use(watches, logs, start, end):
    machines, processes, served = defaultdict(list), defaultdict(list), Counter()
    for readings, log in zip(watches, logs, strict=True):
        if len(within := [each for each in readings if start <= each["at"] <= end]) < 2:
            continue
        first, last = within[0], within[-1]
        seconds, leading = last["at"] - first["at"], leaders(log, (start + end) / 2)
        kinds = {each[0] for each in last["ours"].values()}
        machines[" and ".join(sorted(kinds)) or "empty"].append(machine_use(first, last))
        for pid in first["ours"].keys() & last["ours"].keys():
            (kind, *after), (_, *before) = last["ours"][pid], first["ours"][pid]
            shares = np.subtract(after[:3], before[:3]) / seconds
            processes["leader" if pid in leading else kind].append(shares)
        served.update({n: (last["served"][n] - at) / seconds for n, at in first["served"].items()})
    for kind, of in sorted(processes.items()):
        user, system, waited = np.transpose(of)
        print(
            f"  {len(of)} {kind} processes: {sum(user + system):.1f} cores,",
            f"{sum(system):.1f} in the kernel; each, p50/p90/most: {spread(user + system)},",
            f"waiting for a core {spread(waited)}",
        )
    for kind, uses in sorted(machines.items()):
        columns = {name: [use[name] for use in uses] for name in uses[0]}
        figures = (f"{name} {np.median(of):.1f}/{max(of):.1f}" for name, of in columns.items())
        print(f"  {len(uses)} {kind} machines, median/most: {', '.join(figures)}")
    if served:
        names = "requests", "finished", "closed", "probes", "connections", "tokens"
        print("  servers, a second:", ", ".join(f"{name} {served[name]:.0f}" for name in names))
    if served["prompt_tokens"]:
        print(
            f"  slots in use {served['slot_s']:.0f},",
            f"prompts of {served['prompt_tokens'] / served['finished']:.0f} tokens,",
            f"{served['cached_tokens'] / served['prompt_tokens']:.1%} cached",
        )


def main(edges, *names):
    folders = [Path(name) for name in names]
    loads = [dict(np.load(path)) for folder in folders for path in folder.glob("*.npz")]
    for load in loads:
        load["told"] = json.loads(str(load["told"]))
        for example in load["told"]["examples"]:
            print(f"BROKEN PROMISE: {example}")
    watches = [json_lines(folder / "watch.jsonl") for folder in folders]
    starts = [load["began"] for load in loads] or [each[0]["at"] for each in watches if each]
    began = float(min(starts))
    print(f"began at {began:.1f}")
    logs, requests = [read_log(folder) for folder in folders], read_requests(folders)
    probes = [line for folder in folders for line in json_lines(folder / "probe.jsonl")]
    scrapes = [line for folder in folders for line in json_lines(folder / "counters.jsonl")]
    for start, end in itertools.pairwise(map(int, edges.split(","))):
        print(f"{start} to {end} s")
        span = began + start, began + end
        print_load(loads, *span)
        print_notes(loads, *span)
        print_phases(loads, requests, *span)
        print_logged(logs, *span)
        print_probes(probes, *span)
        print_counters(scrapes, *span)
        print_use(watches, logs, *span)


if __name__ == "__main__":
    main(*sys.argv[1:])
