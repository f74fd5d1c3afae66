"""Compares archive designs, each in a process of its own, once they hold a given number of rows.

    uv run --with rocksdict --with lmdb python benchmarks/storage/archive_options.py FOLDER 5000000

The rows that fill a store are small, to spare the disk. The measured ones are 4,000 bytes, 504 to
a durable batch. The process then exits without closing anything, and another times the opening.
"""

import hashlib
import os
import random
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from itertools import pairwise
from pathlib import Path

from rival_stores import CheckedSqlite, Lmdb, PlainSqlite, Rocks, Unbuffered

from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive

DESIGNS = {
    design.__name__: design
    for design in (Archive, Unbuffered, PlainSqlite, CheckedSqlite, Rocks, Lmdb)
}
SHARDS = 12
ROWS_A_SHARD = 42
MEASURED_BATCHES = 256


def key_hash(shard, index):
    return hashlib.blake2b(b"%d %d" % (shard, index), digest_size=16).digest()


def make_batches(after, count, records):
    def row(shard, index):
        key, ended_s = key_hash(shard, index), index / ROWS_A_SHARD
        tenant, created_at = f"tenant-{40 // (key[1] % 40 + 1)}", 1.8e9 + ended_s - key[2] / 8
        return Row(index, key, ended_s, records, f"job_{key.hex()}", tenant, key[3] < 5, created_at)

    indexes = range(after + 1, after + count + 1)
    return [
        RowRange(shard, [row(shard, n) for n in indexes], indexes[-1]) for shard in range(SHARDS)
    ]


def own_figure(file, name):
    lines = Path("/proc/self", file).read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(name))


def longest_stall_ms(work, *arguments):
    """The longest that a thread which wakes every 0.2 ms is kept waiting during `work`."""
    stamps, done = [time.perf_counter()], threading.Event()

    def tick():
        while not done.wait(0.0002):
            stamps.append(time.perf_counter())
        stamps.append(time.perf_counter())

    ticker = threading.Thread(target=tick)
    ticker.start()
    work(*arguments)
    done.set()
    ticker.join()
    return max(later - earlier for earlier, later in pairwise(stamps)) * 1e3


def find_us(store, slots, *, present):
    times = []
    for key in slots:
        started = time.perf_counter()
        found = store.find(key)
        times.append((time.perf_counter() - started) * 1e6)
        assert (found.key_hash == key) if present else found is None
    return f"{statistics.median(times):.0f}/{statistics.quantiles(times, n=100)[98]:.0f}"


def measure(design, folder, rows):
    store, index, records = DESIGNS[design](folder), 0, os.urandom(4000)
    while index * SHARDS < rows:
        store.store(make_batches(index, ROWS_A_SHARD * 20, b"x"))
        index += ROWS_A_SHARD * 20
    cpu_s, written = 0.0, own_figure("io", "wchar")
    for _ in range(MEASURED_BATCHES):
        batches = make_batches(index, ROWS_A_SHARD, records)
        index += ROWS_A_SHARD
        cpu_s -= time.process_time()
        store.store(batches)
        time.sleep(0.02)  # Counts the work of background threads too.
        cpu_s += time.process_time()
    count = MEASURED_BATCHES * SHARDS * ROWS_A_SHARD
    written = own_figure("io", "wchar") - written
    stalls = [
        longest_stall_ms(store.store, make_batches(index + n * ROWS_A_SHARD, ROWS_A_SHARD, records))
        for n in range(21)
    ]
    held = [key_hash(random.randrange(SHARDS), random.randrange(index) + 1) for _ in range(3000)]
    print(
        f"{design:14} {cpu_s / count * 1e6:4.0f} us and {written / count / 1e3:4.1f} KB a row,"
        f" GIL {statistics.median(stalls):4.1f} ms, {own_figure('status', 'RssAnon') >> 10} MiB,"
        f" find p50/p99 {find_us(store, held, present=True)} us,"
        f" absent {find_us(store, [key_hash(SHARDS, n) for n in range(3000)], present=False)} us,",
        end=" ",
        flush=True,
    )
    os._exit(0)


def reopen(design, folder):
    started = time.perf_counter()
    assert DESIGNS[design](folder).find(key_hash(0, 1))
    print(f"opens in {time.perf_counter() - started:.2f} s", flush=True)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["--measure", design, folder, rows]:
            measure(design, Path(folder), int(rows))
        case ["--reopen", design, folder]:
            reopen(design, Path(folder))
        case [parent, rows, *chosen]:
            for design in chosen or DESIGNS:
                with tempfile.TemporaryDirectory(dir=parent) as folder:
                    script = [sys.executable, __file__]
                    subprocess.run([*script, "--measure", design, folder, rows], check=True)
                    subprocess.run([*script, "--reopen", design, folder], check=True)
        case _:
            sys.exit(__doc__)
