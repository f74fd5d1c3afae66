"""The nodes' disks. Each kind can have faults of its own, which the tests' tools bring about."""

import contextlib
import sys
import uuid
from pathlib import Path
from types import SimpleNamespace

sys.path.append(str(Path(__file__).parents[2] / "tests"))

from support import power_loss, sick_disk, small_disk
from support.preload import compiled

SMALL_MIB = 1024


class Plain:
    prefix = ()

    def __init__(self, out, node):
        self.folder = self.seen_by_node = out / "disks" / node
        self.make(out, node)

    def make(self, out, node):
        self.folder.mkdir()

    def boot(self):
        """Called before each start of the node. Gives what to add to its environment."""
        return {}


class Sick(Plain):
    """Its calls can be slow, or fail by chance."""

    def make(self, out, node):
        self.folder.mkdir()
        disk = sick_disk.SickDisk(SimpleNamespace(root=out, folder=lambda _: self.folder), node)
        self.spoil, self.mend, self.boot = disk.set, disk.recover, disk.env.copy


class Small(Plain):
    """A file system in memory, which another program can fill."""

    def make(self, out, node):
        self.mount = contextlib.ExitStack()
        mounted = small_disk.mounted(self.folder, SMALL_MIB)
        self.prefix, self.folder = self.mount.enter_context(mounted)

    def spoil(self):
        small_disk.nearly_fill(self.folder)
        small_disk.fill(self.folder / "other")

    def mend(self):
        (self.folder / "other").unlink()


class Traced(Plain):
    """It can lose what was not synced since its node last started."""

    def make(self, out, node):
        self.folder.mkdir()
        self.trace, self.boot_id = out / f"{node}.trace", out / f"{node}.boot"
        self.library = compiled("power_trace", out)
        self.boot_id.write_text(f"{uuid.uuid4()}\n")

    def boot(self):
        self.synced = power_loss.Disk(self.folder)
        self.trace.write_bytes(b"")
        paths = {"POWER_ROOT": self.folder, "POWER_TRACE": self.trace, "POWER_BOOT": self.boot_id}
        return {"LD_PRELOAD": self.library} | {name: str(path) for name, path in paths.items()}

    def lose_power(self, random):
        disk = self.synced.follow(power_loss.read_trace(self.trace))
        disk.lose_power(random.choice(["journal", "dropped"]), random).write_to(self.folder)
        self.boot_id.write_text(f"{uuid.uuid4()}\n")


DISKS = {"plain": Plain, "sick": Sick, "small": Small, "traced": Traced}
