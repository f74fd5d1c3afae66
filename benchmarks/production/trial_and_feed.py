"""A trial, its report and the feed on real nodes, of which a minority is killed midway.

    python benchmarks/production/trial_and_feed.py --servers 600 --nodes 12 --seconds 180

The load generator learns of every job's end from the feed alone, checks its chain of outputs, and
sends its true grade as feedback for a tenth of the jobs.
"""

import argparse
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from keelhaul.cli.report import interval
from keelhaul.client import Client
from keelhaul.jobs.trials import Trial
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.ledger import Event
from keelhaul.sim.load.run import LoadRun
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged

TRIAL = Trial("old-split", 0.05, {"small": 60, "medium": 30, "large": 10})


class Page(msgspec.Struct):
    jobs: list[msgspec.Raw]
    cursor: str
    more: bool


def read_backlog(url):
    page, jobs, size, started = Page([], "", True), 0, 0, time.perf_counter()
    while page.more:
        body = fetch(f"{url}/v1/ended?limit=1000&cursor={page.cursor}")[1]
        page = msgspec.json.decode(body, type=Page)
        jobs, size = jobs + len(page.jobs), size + len(body)
    rate = jobs / (time.perf_counter() - started)
    print(f"backlog: {jobs:,} jobs of {size / jobs:,.0f} bytes, at {rate:,.0f} a second")


def compare_report(client, counted):
    for row in client.report(by="trial").rows:
        own, (low, high) = counted[row.name or ""], interval(row.correct, row.labelled)
        shown = {"ended": row.ended, "labelled": row.labelled, "correct": row.correct}
        print(f"{row.name}: reported {shown}, counted {own}, tokens {row.tokens}")
        print(f"  truly right {own['right'] / own['ended']:.1%}, interval {low:.1%} to {high:.1%}")


def run(options, folder):
    spec = PoolSpec.sized(options.servers, servers_per_process=50)
    with staged(folder, spec, options.nodes, trials=(TRIAL,)) as stage:
        cluster, kill_at_s = stage.cluster, options.seconds * 2 / 3
        plan = stage.plan(duration_s=options.seconds, follow="feed", labelled=0.1)
        with LoadRun(plan) as load, Client(cluster.urls) as client:
            load.wait_until(kill_at_s)
            nodes = sorted(client.status().nodes, key=lambda node: -node.load.shards_led)
            cluster.kill(*[node.name for node in nodes[: (options.nodes - 1) // 2]])
            report, rows = load.report(), load.rows()
            print(report.total, report.causes, report.examples, sep="\n")
            rows = rows[rows["event"] == Event.NOTIFIED]
            is_calm = rows["due_s"] + rows["after_s"] < kill_at_s
            for name, some in ("before the kill", rows[is_calm]), ("after it", rows[~is_calm]):
                p50, p99, most = np.quantile(some["notice_s"], [0.5, 0.99, 1])
                print(f"from end to feed {name}: p50 {p50:.2f}, p99 {p99:.2f}, most {most:.2f} s")
            compare_report(client, report.trials)
        for name in cluster.running()[:3]:
            read_backlog(cluster.url(name))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=600)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--seconds", type=float, default=180)
    with tempfile.TemporaryDirectory() as folder:
        run(parser.parse_args(), Path(folder))


if __name__ == "__main__":
    main()
