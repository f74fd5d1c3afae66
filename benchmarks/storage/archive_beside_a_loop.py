"""What archiving takes from a busy worker: CPU, and time for which its loop cannot run.

    python archive_beside_a_loop.py FOLDER JOBS_PER_S [SECONDS]

The real `Archiver` stores and expires 4 KB jobs, while the loop spins and notes each
time that it was kept waiting. Give it two quiet cores.
"""

import asyncio
import os
import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from keelhaul.disk.archiver import Archiver
from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import Archive

SHARDS = 1
HELD_ROWS = 150_000
TEXT = os.urandom(4000)
NOTICED_S = 0.000_05


class Replica:
    """Jobs end at a steady rate, and expire once `HELD_ROWS` newer ones have."""

    def __init__(self):
        ledger = self.ledger = SimpleNamespace(expired_through_s=-1.0)
        self.shards = [
            SimpleNamespace(number=n, ledger=ledger, has_skipped=False) for n in range(SHARDS)
        ]
        self.ended = 0
        self.electing = False
        self.rows = [[] for _ in range(SHARDS)]

    def end_job(self):
        self.ended += 1
        key_hash, index = os.urandom(16), self.ended
        row = Row(
            index,
            key_hash,
            index / 500,
            TEXT,
            f"job_{key_hash.hex()}",
            f"t{key_hash[1] % 8}",
            False,
            index / 500,
        )
        self.rows[key_hash[2] % SHARDS].append(row)

    def unarchived(self):
        return [RowRange(shard, list(rows), self.ended) for shard, rows in enumerate(self.rows)]

    def archived(self, run):
        self.rows[run.shard] = [row for row in self.rows[run.shard] if row.index > run.through]


async def measure(archive, jobs_per_s, seconds):
    replica = Replica()
    while replica.ended < HELD_ROWS:
        for _ in range(2000):
            replica.end_job()
        archive.store(replica.unarchived())
        # 0.5.0 has nothing to tidy here.
        getattr(archive, "tidy", bool)()
        replica.rows = [[] for _ in range(SHARDS)]
    sys.setswitchinterval(0.0002)
    archiver = Archiver(archive, replica, pump=list, ask_peers=None)
    running, waits = asyncio.create_task(archiver.run()), []
    began, others_s = time.perf_counter(), time.process_time() - time.thread_time()
    while (last := time.perf_counter()) < began + seconds:
        while replica.ended < HELD_ROWS + (last - began) * jobs_per_s:
            replica.end_job()
        # An owner moves the expiry on every 30 s.
        replica.ledger.expired_through_s = (last - began + 15) // 30 * 30 * jobs_per_s / 500
        last = time.perf_counter()
        for _ in range(20_000):
            if (now := time.perf_counter()) - last > NOTICED_S:
                waits.append(now - last)
            last = now
        await asyncio.sleep(0)
    others_s = time.process_time() - time.thread_time() - others_s
    assert running.cancel(), running.exception()
    await archiver.close()
    print(
        f"archive threads: {1e6 * others_s / (jobs_per_s * seconds):.0f} µs of CPU a job, "
        f"{100 * others_s / seconds:.2f}% of a core. The loop waited {len(waits) / seconds:.0f} "
        f"times a second, {1000 * sum(waits) / seconds:.1f} ms in all; longest, ms:",
        *(f"{1000 * wait:.1f}" for wait in sorted(waits)[:-4:-1]),
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        seconds = int(sys.argv[3]) if sys.argv[3:] else 30
        asyncio.run(measure(Archive(Path(folder)), int(sys.argv[2]), seconds))
