"""How long a log's append takes when many workers also archive jobs on the same disk.

    python archives_beside_logs.py FOLDER WORKERS JOBS_PER_S [SECONDS]

Each worker is a process with the real `Archiver`, and appends 10 KB to a log every 10 ms. They
start together, as the nodes of `keelhaul up` do. With 0 jobs a second it times the logs alone.
"""

import asyncio
import os
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from archive_beside_a_loop import Replica

from keelhaul.disk.archiver import Archiver
from keelhaul.disk.thread import DiskThread
from keelhaul.storage.archive import Archive
from keelhaul.storage.log import WriteAheadLog

PAYLOAD = os.urandom(10_000)
CYCLE_S = 0.01
TO_START_S = 3


async def time_appends(folder, jobs_per_s, began, seconds):
    log, replica, thread = WriteAheadLog(folder / "log"), Replica(), DiskThread("log")
    list(log.replay())
    archiver = Archiver(Archive(folder / "archive"), replica, pump=list, ask_peers=None)
    await asyncio.sleep(began - time.monotonic())
    running, times = asyncio.create_task(archiver.run()), []
    for cycle in range(round(seconds / CYCLE_S)):
        while replica.ended < cycle * CYCLE_S * jobs_per_s:
            replica.end_job()
        # From when it was due, since records keep coming during a slow append.
        due_at = began + cycle * CYCLE_S
        await asyncio.sleep(due_at - time.monotonic())
        await thread.run(partial(log.append, PAYLOAD))
        times.append(time.monotonic() - due_at)
    assert running.cancel(), running.exception()
    await archiver.close()
    return times


def run_worker(parent, jobs_per_s, seconds, began):
    sys.setswitchinterval(0.001)
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        times = asyncio.run(time_appends(Path(folder), jobs_per_s, began, seconds))
        time.sleep(1)  # Removing the files must not slow the others' last appends.
        return times


if __name__ == "__main__":
    workers, seconds = int(sys.argv[2]), int(sys.argv[4]) if sys.argv[4:] else 30
    starts = [time.monotonic() + TO_START_S + n * CYCLE_S / workers for n in range(workers)]
    with ProcessPoolExecutor(workers) as pool:
        times = pool.map(partial(run_worker, sys.argv[1], int(sys.argv[3]), seconds), starts)
        ms = statistics.quantiles([1000 * s for each in times for s in each], n=1000)
    print(f"append: p50 {ms[499]:.1f}, p99 {ms[989]:.1f}, p99.9 {ms[998]:.1f} ms")
