"""Ways to spoil files, and to make reads and writes fail."""

import resource
import signal
from contextlib import contextmanager

from support.preload import compiled

PAGE = 4096


class WornDisk:
    """Nodes that are started with `env` meet the faults that are set here. No byte changes."""

    def __init__(self, folder):
        self._faults = folder / "disk-faults"
        self.env = {"LD_PRELOAD": compiled("worn_disk", folder), "DISK_FAULTS": str(self._faults)}

    def fail_reads(self, *paths, start=0, end=1 << 40, writes_too=False):
        self._add("b" if writes_too else "r", paths, start, end)

    def fail_one_read(self, path, at):
        self._add("o", [path], at, at + 1)

    def fail_syncs(self, *paths):
        self._add("s", paths, 0, 1)

    def hang(self):
        self._faults.write_text("h 0 0 1\n")

    def recover(self):
        self._faults.unlink()

    def _add(self, kind, paths, start, end):
        with self._faults.open("a") as faults:
            for path in paths:
                inode = path.stat().st_ino
                # A second name keeps the inode from going to a new file.
                if not (kept := self._faults.with_name(f"inode-{inode}")).exists():
                    kept.hardlink_to(path)
                faults.write(f"{kind} {inode} {start} {end}\n")


def overwrite(path, offset, content):
    with open(path, "r+b") as file:
        file.seek(offset)
        file.write(content)


def flip_bit(path, offset, bit=0):
    with open(path, "r+b") as file:
        file.seek(offset)
        (byte,) = file.read(1)
        file.seek(offset)
        file.write(bytes([byte ^ 1 << bit]))


@contextmanager
def files_limited_to(size):
    """The kernel cuts short, then refuses, this process's writes past `size` in any file."""
    handler = signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    soft, hard = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, hard))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, (soft, hard))
        signal.signal(signal.SIGXFSZ, handler)
