"""Cuts the power of, and fills, a real ext4 file system under the log and the archive. Needs root.

    python benchmarks/storage/real_disk_faults.py FOLDER ROUNDS

The file system is a loop mount of an image made in FOLDER. The power cut is ext4's shutdown call,
which fails every later write and forgets all that was not synced.
"""

import fcntl
import os
import random
import struct
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import closing, suppress
from pathlib import Path

from keelhaul.jobs.coverage import Coverage, RowRange
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import Archive, segment
from keelhaul.storage.errors import Damaged
from keelhaul.storage.log import WriteAheadLog

SHUTDOWN_WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
ROWS_A_STEP, KEPT_ROWS = 20, 400
segment.TEXT_BYTES = 200_000


def record(step):
    return b"%12d" % step + random.Random(step).randbytes(step * 7919 % 50_000)


def row(index):
    return Row(index, random.Random(index).randbytes(16), index, record(index)[:3000], f"j{index}")


class Node:
    """Each step logs one record, then archives some rows. Opening checks what was confirmed."""

    def __init__(self, folder, logged, archived):
        self.log, self.archive = WriteAheadLog(folder / "log"), Archive(folder / "archive")
        records = list(self.log.replay())
        self.logged = int(records[-1][:12]) if records else 0
        self.archived = self.archive.archived().get(0, Coverage()).through
        assert not self.log.damaged and self.logged in (logged, logged + 1)
        assert records == [record(self.logged - n) for n in reversed(range(len(records)))]
        assert self.archived in (archived, archived + ROWS_A_STEP)
        self.check_rows()

    def check_rows(self):
        recent = [row(n + 1) for n in range(max(0, self.archived - KEPT_ROWS), self.archived)]
        assert (
            self.archive.page(0, self.archived - len(recent), 1 << 30)[0][: len(recent)] == recent
        )
        assert all(self.archive.find(each.key_hash) == each for each in recent)

    def step(self):
        if self.logged % 8 == 7:
            self.log.roll()
        self.log.append(record(self.logged + 1))
        self.logged += 1
        self.log.drop_older(self.log.segment_number)
        rows = [row(self.archived + n + 1) for n in range(ROWS_A_STEP)]
        self.archive.store([RowRange(0, rows, rows[-1].index)])
        self.archived += ROWS_A_STEP
        self.archive.expire(0, self.archived - KEPT_ROWS)
        self.archive.tidy()

    def step_until_refused(self):
        # A read that the disk refuses counts as damage.
        with suppress(OSError, Damaged):
            while True:
                self.step()

    def close(self):
        self.log.close()
        self.archive.close()


def cut_power(mount):
    assert mount.is_mount()
    with files.opened(mount, os.O_RDONLY) as descriptor:
        fcntl.ioctl(descriptor, *SHUTDOWN_WITHOUT_FLUSH)


def fill_then_free(node, mount, rng):
    """Leaves the node a little room, lets it run into the end, then gives the room back."""
    with files.opened(mount / "ballast", os.O_WRONLY | os.O_CREAT) as ballast:
        with suppress(OSError):
            os.posix_fallocate(ballast, 0, 1 << 30)
        os.ftruncate(ballast, os.fstat(ballast).st_size - rng.randrange(300_000))
        os.fsync(ballast)
    refused = 0
    for _ in range(20):
        try:
            node.step()
        except OSError:
            refused += 1
    node.check_rows()
    (mount / "ballast").unlink()
    files.sync(mount)
    node.step()
    return refused


def main(scratch, rounds):
    image, mount, rng = scratch / "image", scratch / "mount", random.Random(0)
    mount.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image, "64M"], check=True)
    logged = archived = refused = 0
    for number in range(rounds + 1):
        subprocess.run(["mount", "-o", "loop", image, mount], check=True)
        try:
            with closing(Node(mount, logged, archived)) as node:
                if number % 3 == 2:
                    refused += fill_then_free(node, mount, rng)
                stepping = threading.Thread(target=node.step_until_refused)
                stepping.start()
                time.sleep(rng.uniform(0, 0.3))
                cut_power(mount)
                stepping.join()
                logged, archived = node.logged, node.archived
        finally:
            subprocess.run(["umount", "--lazy", mount], check=True)
    print(f"{rounds} power cuts and {refused} writes refused for room")
    print(f"{logged} records and {archived} rows confirmed; none lost, none damaged")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
        main(Path(folder), int(sys.argv[2]))
