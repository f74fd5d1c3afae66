"""Compares ways to make a 10 KB append durable, with many processes sharing one disk.

python benchmarks/storage/append_options.py FOLDER PROCESSES
"""

import mmap
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from keelhaul.storage.log import WriteAheadLog

PAYLOAD = os.urandom(10_000)
APPENDS = 600
PERIOD_S = 0.005
AHEAD_BYTES = 256 << 10
ZEROS = mmap.mmap(-1, AHEAD_BYTES)
WAYS = (
    "fdatasync",
    "dsync",
    "dsync fallocate",
    "dsync zeros",
    "dsync direct",
    "dsync direct zeros",
    "log",
)


def appender(way, folder):
    if way == "log":  # dsync, direct and zeros, with framing and a checksum.
        log = WriteAheadLog(folder)
        list(log.replay())
        return lambda: log.append(PAYLOAD)
    flags = (os.O_DSYNC if "dsync" in way else 0) | (os.O_DIRECT if "direct" in way else 0)
    descriptor = os.open(folder / "file", os.O_WRONLY | os.O_CREAT | flags)
    record = PAYLOAD
    if "direct" in way:
        record = mmap.mmap(-1, 12288)
        record.write(PAYLOAD)
    offset = prepared = 0

    def append():
        nonlocal offset, prepared
        zeros = b""
        if offset + len(record) > prepared:
            prepared = offset + len(record) + AHEAD_BYTES
            if "fallocate" in way:
                os.posix_fallocate(descriptor, offset, prepared - offset)
            if "zeros" in way:
                zeros = ZEROS
        os.pwritev(descriptor, [record, zeros], offset)
        offset += len(record)
        if way == "fdatasync":
            os.fdatasync(descriptor)

    return append


def run(way, parent):
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        append, cpu_s, times = appender(way, Path(folder)), 0.0, []
        for _ in range(APPENDS):
            time.sleep(PERIOD_S - time.monotonic() % PERIOD_S)
            started, cpu_started = time.perf_counter(), time.thread_time()
            append()
            cpu_s += time.thread_time() - cpu_started
            times.append(time.perf_counter() - started)
        return cpu_s / APPENDS, times


if __name__ == "__main__":
    parent, processes = sys.argv[1], int(sys.argv[2])
    figures = {way: [] for way in WAYS}
    with ProcessPoolExecutor(processes) as pool:
        for way in WAYS * 3:
            cpu_s, times = zip(*pool.map(run, [way] * processes, [parent] * processes), strict=True)
            ms = statistics.quantiles([s * 1e3 for each in times for s in each], n=100)
            figures[way].append(
                f"{statistics.mean(cpu_s) * 1e6:4.0f} us {ms[49]:5.2f}/{ms[98]:5.2f} ms"
            )
    print("CPU an append, and p50/p99 latency, in three alternating runs")
    for way, runs in figures.items():
        print(f"{way:20}", " | ".join(runs))
