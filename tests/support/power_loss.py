"""Power losses for real nodes: a trace of their writes and syncs, and the disks that it allows.

`power_trace.c` records the trace. `Disk` follows any first part of it, and then writes out what a
power loss at that moment could have left.
"""

import os
import shutil
import struct
import subprocess
import uuid
from typing import NamedTuple

from support.machines import Machines
from support.preload import compiled
from support.waiting import within

from keelhaul.local.processes import KEELHAUL

KINDS = "- create mkdir unlink rename write truncate sync synced write-synced failed write-failed"
_HEAD = struct.Struct("<IIIIq")


class Event(NamedTuple):
    kind: str
    path: str
    number: int
    data: bytes
    thread: int
    # The size of the trace once it has this event.
    end: int


def read_trace(path):
    content, at, events, kinds = path.read_bytes(), 0, [], KINDS.split()
    while at + _HEAD.size <= len(content):
        kind, thread, length, size, number = _HEAD.unpack_from(content, at)
        start = at + _HEAD.size + length
        if (at := start + size) > len(content):
            break
        name = content[start - length : start].decode()
        events.append(Event(kinds[kind], name, number, content[start:at], thread, at))
    return events


class File:
    def __init__(self, content=b""):
        self.durable, self.pending = bytearray(content), []
        # Changes whose sync has failed. They can be read, but no later sync saves them.
        self.doomed = []


def _change(content, offset, data):
    content.extend(bytes(max(0, offset - len(content))))
    if data is None:
        del content[offset:]
    else:
        content[offset : offset + len(data)] = data


class Folder:
    def __init__(self, names=()):
        self.durable, self.names = dict(names), dict(names)


def _scan(path):
    if path.is_dir():
        return Folder({each.name: _scan(each) for each in path.iterdir()})
    return File(path.read_bytes())


class Disk:
    """Each folder at the top stands for a file system of its own."""

    def __init__(self, synced=None):
        self.top = _scan(synced) if synced else Folder()
        # Of each unsynced change of names: its number, file system and (folder, name, target)s.
        self.renamings, self._syncs, self._count, self._committed = [], {}, 0, {}

    def _find(self, path):
        found = self.top
        for name in filter(None, path.split("/")):
            found = found and found.names.get(name)
        return found

    def _name(self, *changes):
        made = []
        for path, target in changes:
            parent, _, name = path.rpartition("/")
            made.append((folder := self._find(parent), name, target))
            folder.names[name] = target
        self.renamings.append((self._count, path.split("/")[0], made))

    def follow(self, events):
        for kind, path, number, data, thread, _ in events:
            self._count += 1
            found = self._find(path)
            if kind in ("create", "mkdir"):
                if found is None:
                    self._name((path, File() if kind == "create" else Folder()))
            elif kind == "unlink":
                self._name((path, None))
            elif kind == "rename":
                self._name((path, None), (data.decode(), found))
            elif kind in ("write", "truncate"):
                found.pending.append((self._count, number, data if kind == "write" else None))
            elif kind == "sync":
                self._syncs[thread] = found, self._count
            elif kind in ("synced", "failed"):
                self._sync(*self._syncs.pop(thread), path, kind == "synced")
            else:
                self._sync(found, self._count, path, kind == "write-synced")
        return self

    def _sync(self, found, count, path, is_done):
        if isinstance(found, File):
            while found.pending and found.pending[0][0] <= count:
                _, offset, data = change = found.pending.pop(0)
                if is_done or data is None:
                    _change(found.durable, offset, data)
                else:
                    found.durable.extend(bytes(max(0, offset + len(data) - len(found.durable))))
                # The log is written past the page cache, so its failed writes cannot be read.
                if (found.doomed or not is_done) and not path.endswith(".segment"):
                    found.doomed.append(change)
        elif is_done:
            for renaming in list(self.renamings):
                number, system, made = renaming
                if number <= count and any(folder is found for folder, _, _ in made):
                    self.renamings.remove(renaming)
                    self._committed[system] = max(number, self._committed.get(system, 0))
                    for folder, name, target in made:
                        folder.durable[name] = target

    def lose_power(self, how, random=None, unit=4096):
        """`how` says what becomes of all that was not synced.

        "kept": it all arrived. "journal": names change in order, as on ext4 and XFS, and each
        `unit` of written bytes arrived or not. "dropped": none of it arrived. "any": any part did.
        """
        ends = {}
        for number, system, made in self.renamings:
            if how == "journal" and system not in ends:
                last = random.choice([0, *(n for n, s, _ in self.renamings if s == system)])
                ends[system] = max(last, self._committed.get(system, 0))
            by_chance = how == "any" and random.random() < 0.5
            if how == "kept" or by_chance or number <= ends.get(system, 0):
                for folder, name, target in made:
                    folder.durable[name] = target
        self.renamings, self._syncs = [], {}
        self._settle(self.top, how, random, unit)
        return self

    def _settle(self, found, how, random, unit):
        if isinstance(found, Folder):
            found.names = dict(found.durable)
            for each in filter(None, found.names.values()):
                self._settle(each, how, random, unit)
            return
        content = found.durable
        for _, offset, data in found.pending if how != "dropped" else ():
            if how == "kept" or (data is None and random.random() < 0.7):
                _change(content, offset, data)
            elif data is None and how == "journal":
                break
            elif data is not None:
                end, share = offset + len(data), random.choice([0, 0.5, 0.5, 0.9, 1])
                size = max(
                    len(content),
                    random.choice([0, end, end, random.randint(offset, end) // unit * unit]),
                )
                for start in range(offset - offset % unit, end, unit):
                    low = max(start, offset)
                    if random.random() < share:
                        _change(content, low, data[low - offset : start + unit - offset])
                _change(content, size, None)
        found.pending, found.doomed = [], []

    def write_to(self, path, found=None):
        """As programs would see it now. Without `lose_power` first, that is what a kill leaves."""
        if found is None:
            shutil.rmtree(path, ignore_errors=True)
        if isinstance(found := found or self.top, Folder):
            path.mkdir(0o700)
            for name, each in found.names.items():
                if each:
                    self.write_to(path / name, each)
        else:
            content = bytearray(found.durable)
            for _, offset, data in found.doomed + found.pending:
                _change(content, offset, data)
            path.write_bytes(content)
            path.chmod(0o600)
        return self


class TracedMachines(Machines):
    """All data folders are in `disks`, and every keelhaul command is traced."""

    def __init__(self, folder, **options):
        super().__init__(folder := folder.resolve(), **options)
        self.disks, self.env, self._traces = folder / "disks", {}, 0
        self.disks.mkdir(parents=True)
        self.env = {"LD_PRELOAD": compiled("power_trace", folder), "POWER_ROOT": str(self.disks)}
        self.env["POWER_BOOT"] = str(folder / "boot")
        self.new_trace()

    def new_trace(self, *, reboot=True):
        self._traces += 1
        self.trace = self.root / f"trace-{self._traces}"
        self.trace.touch()
        self.env["POWER_TRACE"] = str(self.trace)
        if reboot:
            (self.root / "boot").write_text(f"{uuid.uuid4()}\n")

    def folder(self, machine):
        return self.disks / machine

    def spawn(self, machine, words, *, env=None, **how):
        super().spawn(machine, words, env=self.env | (env or {}), **how)

    def run(self, *words, command=KEELHAUL, timeout_s=90):
        argv, env = [*command, *map(str, words)], os.environ | self.env
        return subprocess.run(argv, capture_output=True, text=True, timeout=timeout_s, env=env)


def first(m, kind, suffix, test=None):
    """The trace up to and with the first such event, once there is one."""

    def find():
        events = read_trace(m.trace)
        for n, event in enumerate(events):
            if event.kind == kind and event.path.endswith(suffix) and (not test or test(event)):
                return events[: n + 1]
        return None

    found = within(30, find)
    assert found, f"no {kind} of {suffix}"
    return found
