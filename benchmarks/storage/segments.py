"""How an archive's start and reads grow with the jobs that it keeps.

    python segments.py FOLDER COUNT... [--bare]

It grows one archive to each count in turn, and measures it there. Jobs end at 30,000 a minute, and
belong to 5,000 tenants, of which a few are far busier than the rest. Each has a tag, and 1.6 KB of
text unless it is `--bare`, which leaves only its key. Every answer is checked.
"""

import argparse
import os
import random
import statistics
import time
from contextlib import closing
from pathlib import Path

import psutil
from xxhash import xxh3_128_digest

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.records import Facts
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive

JOBS_PER_S, BATCH, TENANTS, RARE = 500, 2000, 5000, 250_000
TEXT = os.urandom(1600)
# What an open segment holds on average.
UNSEALED = 60_000


def key_of(index):
    return xxh3_128_digest(index.to_bytes(8, signed=True))


def bare_row(index):
    ended_s = index // JOBS_PER_S
    return Row(index, key_of(index), ended_s, b"text", "job", "", False, ended_s)


def full_row(index):
    key, ended_s, seconds = key_of(index), index / JOBS_PER_S, random.lognormvariate(2, 0.7)
    workflow = f"workflow-{index % 3}" if index % RARE else "rare"
    facts = Facts(workflow, int(1000 * seconds), True, {"large": 400})
    listed = f"job_{key.hex()}{index:08x}", f"tenant-{int(TENANTS ** random.random())}", False
    return Row(index, key, ended_s, TEXT, *listed, ended_s - seconds, facts, (f"{index // 10}",))


def grow(folder, count, make):
    with closing(Archive(folder)) as archive:
        # 0.5.0 has another name for it.
        tidy = getattr(archive, "tidy", None) or archive.purge
        first, process = archive.archived().get(0, Coverage()).through, psutil.Process()
        written, cpu_s = process.io_counters().write_bytes, 0
        for after in range(first, count, BATCH):
            rows = [make(after + n + 1) for n in range(BATCH)]
            began = time.process_time()
            archive.store([RowRange(0, rows, after + BATCH, after)])
            if after + BATCH == count - UNSEALED and hasattr(archive, "seal"):
                archive.seal()
            while tidy():
                pass
            cpu_s += time.process_time() - began
        if added := count - first:
            written = process.io_counters().write_bytes - written
            print(f"  storing a job: {1e6 * cpu_s / added:.1f} µs, {written / added:.0f} B written")


def uncache(folder):
    for path in filter(Path.is_file, folder.rglob("*")):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def timed(name, call, arguments):
    times, cpu_s = [], time.process_time()
    for argument in arguments:
        began = time.perf_counter()
        assert call(argument), f"{name} is wrong for {argument}"
        times.append(1000 * (time.perf_counter() - began))
    cpu_ms = 1000 * (time.process_time() - cpu_s) / len(times)
    median, p99 = statistics.median(times), sorted(times)[len(times) * 99 // 100]
    print(f"  {name}: median {median:.3f}, p99 {p99:.3f}, CPU {cpu_ms:.3f} ms", flush=True)


def listed(archive, **filters):
    jobs, before = [], None
    while True:
        page = archive.summaries(None, None, before, 100, {}, **filters)
        jobs, before = jobs + page.jobs, page.before
        if before is None or len(jobs) >= 100:
            return min(len(jobs), 100)


def measure(folder, count, is_bare):
    def cold(values):
        for value in values:
            uncache(folder)
            yield value

    timed("a cold start", lambda _: not Archive(folder).close(), cold(range(3)))
    with closing(Archive(folder)) as archive:
        some = random.sample(range(1, count + 1), 1000)

        def is_new(index):
            return not archive.may_hold(key := key_of(-index)) or archive.find(key) is None

        for state in "cold", "warm":
            if state == "cold":
                uncache(folder)
            timed(f"a new key, {state}", is_new, some)
            timed(f"a kept key, {state}", lambda n: archive.find(key_of(n)).index == n, some)
        if is_bare:
            return

        def counts_all(by):
            return sum(s["ended"] for s in archive.sums(0, 0, by, None).by_name.values()) == count

        rare = min(100, count // RARE)
        timed("a rare workflow's list", lambda w: listed(archive, workflow=w) == rare, ["rare"] * 3)
        timed("a tag's list", lambda n: listed(archive, tag=f"{n // 10}"), some[:100])
        timed("sums by tenant", counts_all, ["tenant"] * 3)
        timed("sums by workflow", counts_all, ["workflow"] * 3)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("counts", type=int, nargs="+")
    parser.add_argument("--bare", action="store_true")
    options = parser.parse_args()
    for count in options.counts:
        print(f"{count:,} jobs", flush=True)
        grow(options.folder, count, bare_row if options.bare else full_row)
        measure(options.folder, count, options.bare)
