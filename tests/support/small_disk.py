"""A file system of a test's own, small enough to fill."""

import os
import shutil
import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest


@contextmanager
def mounted(folder, size_mib):
    """Yields the words that run a command with the disk mounted, and the disk's path from here."""
    folder.mkdir(parents=True)
    mount = f'mount -t tmpfs -o size={size_mib}m tmpfs "{folder}" && echo && exec cat'
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["unshare", "-rm", "sh", "-c", mount], **pipes) as holder:
        if not holder.stdout.readline():
            pytest.skip("needs a mount namespace")
        inside = ["nsenter", f"--target={holder.pid}", "-U", "-m", "--preserve-credentials"]
        yield inside, Path(f"/proc/{holder.pid}/root", folder.relative_to("/"))


def fill(path):
    with suppress(OSError), path.open("ab", buffering=0) as file:
        while file.write(bytes(4096)):
            pass


def nearly_fill(disk):
    """Leaves a tenth of the disk free."""
    usage = shutil.disk_usage(disk)
    with (disk / "other").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, usage.free - usage.total // 10)
