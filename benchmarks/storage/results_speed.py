"""How fast the feed reads a backlog, and how long a day's report and a tag's list take.

    python results_speed.py feed      # one real node, which first runs about 4,000 jobs
    python results_speed.py report    # one archive, with a million jobs spread over a day

A report's work follows the groups and the time that it covers, and hardly the number of jobs.
"""

import os
import random
import sys
import tempfile
import time
from contextlib import closing
from pathlib import Path

import msgspec

from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.records import Facts
from keelhaul.jobs.row import Row
from keelhaul.local.fetch import fetch
from keelhaul.sim.load.run import run_load
from keelhaul.sim.servers.spec import PoolSpec
from keelhaul.sim.stage import staged
from keelhaul.storage.archive import Archive

JOBS, GROUPS = 1_000_000, 40


class Page(msgspec.Struct):
    jobs: list[msgspec.Raw]
    cursor: str
    more: bool


def feed(folder):
    spec = PoolSpec.sized(60, servers_per_process=30, speed=4)
    with staged(folder, spec, 1) as stage:
        run_load(stage.plan(jobs_per_s=spec.jobs_per_s(0.7), duration_s=20))
        time.sleep(10)
        for _ in range(3):
            page, count, started = Page([], "", True), 0, time.perf_counter()
            while page.more:
                url = f"{stage.cluster.urls[0]}/v1/ended?limit=1000&cursor={page.cursor}"
                page = msgspec.json.decode(fetch(url)[1], type=Page)
                count += len(page.jobs)
            print(f"{count} jobs at {count / (time.perf_counter() - started):,.0f} a second")


def row(index):
    key_hash, ended_s, group = os.urandom(16), index * 86_400 / JOBS, random.randrange(GROUPS)
    facts = Facts(f"w{group % 8}", int(random.lognormvariate(9, 1)), True, {"a": 9, "b": 9})
    tags = (f"student {index // 10 % 1000}",) if index % 10 == 0 else ()
    return Row(
        index,
        key_hash,
        ended_s,
        b"x",
        key_hash.hex(),
        f"t{group // 8}",
        False,
        ended_s,
        facts,
        tags,
    )


def report(folder):
    with closing(Archive(folder)) as archive:
        for after in range(0, JOBS, 5000):
            archive.store(
                [RowRange(0, [row(after + n + 1) for n in range(5000)], after + 5000, after)]
            )
        for name, read in (
            ("a day's report", lambda: archive.sums(0, 1, "workflow", None)),
            ("a tag's list", lambda: archive.summaries(None, None, None, 100, {}, "student 7")),
        ):
            started = time.perf_counter()
            read()
            print(f"{name}: {time.perf_counter() - started:.3f} s")
        print(f"{archive.used_bytes / JOBS:.0f} bytes a job")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        {"feed": feed, "report": report}[sys.argv[1]](Path(scratch))
