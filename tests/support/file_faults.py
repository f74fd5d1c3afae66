"""Fails chosen file calls of this process, so that a test can try each in turn.

    for place in places_of(folder, run):
        with intercepted(other_folder, Outage(place, calls=1)):
            run()

A `pwrite` that fails has written half of its bytes. No other byte changes.
Syncs are skipped, since a sweep makes thousands. SQLite's own reads of an old catalog are not seen.
"""

import builtins
import errno
import io
import math
import os
import sys
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import NamedTuple

import pytest

from keelhaul.storage.archive import sealed_file

KINDS = frozenset({"read", "write", "sync", "rename", "unlink"})
_is_watched = ContextVar("is_watched", default=True)
_CALLS = {
    "pread": "read",
    "pwritev": "write",
    "truncate": "write",
    "ftruncate": "write",
    "rename": "rename",
    "replace": "rename",
    "unlink": "unlink",
}


class Place(NamedTuple):
    """Where in the code a call is made. It is the same in every run, unlike the file's name."""

    kind: str
    suffix: str
    # The product's functions on the stack, innermost first.
    callers: tuple[str, ...]

    @classmethod
    def of_this_call(cls, kind, path):
        frame, callers = sys._getframe(), []
        while frame := frame.f_back:
            if frame.f_globals.get("__name__", "").startswith("keelhaul."):
                callers.append(frame.f_code.co_name)
        return cls(kind, path.suffix, tuple(dict.fromkeys(callers)))


class Outage:
    """Begins at the first call from `place`, and fails that many `calls` of these `kinds`."""

    def __init__(self, place, *, calls=math.inf, kinds=None, whole_disk=False):
        # The file that it began with. None until then.
        self.path = None
        self._place, self._left, self._whole_disk = place, calls, whole_disk
        self._kinds = kinds or {place.kind}

    def __call__(self, kind, path):
        if self.path is None and is_at(self._place, kind, path):
            self.path = path
        if self.path is None or kind not in self._kinds:
            return False
        if not self._whole_disk and path != self.path:
            return False
        self._left -= 1
        return self._left >= 0


def is_at(place, kind, path):
    return (kind, path.suffix) == place[:2] and Place.of_this_call(kind, path) == place


def places_of(root, run):
    """Calls `run` with no fault. Returns each place that touched a file under `root`, in order."""
    places = {}
    with intercepted(root, lambda kind, path: places.setdefault(Place.of_this_call(kind, path))):
        run()
    return list(places)


@contextmanager
def unwatched():
    """For a test's own look at the files, which must meet no fault and begin none."""
    token = _is_watched.set(False)
    try:
        yield
    finally:
        _is_watched.reset(token)


@contextmanager
def intercepted(root, fails, error=errno.EIO):
    """Meanwhile a call on a file under `root` gives that error if `fails(kind, path)` says so."""
    root, real_open, real_sendfile, open_descriptor = str(root), io.open, os.sendfile, os.open

    def check(kind, file, dir_fd=None):
        name = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else os.fspath(file)
        if dir_fd is not None:
            name = f"{os.readlink(f'/proc/self/fd/{dir_fd}')}/{name}"
        if _is_watched.get() and name.startswith(root) and fails(kind, Path(name)):
            raise OSError(error, os.strerror(error))

    def checked(kind, call):
        def check_first(file, *rest, **options):
            check(kind, file, options.get("dir_fd"))
            return call(file, *rest, **options)

        return check_first

    def pwrite(descriptor, content, offset, write=os.pwrite):
        try:
            check("write", descriptor)
        except OSError:
            write(descriptor, content[: len(content) // 2], offset)
            raise
        return write(descriptor, content, offset)

    def sendfile(target, source, *rest):
        check("read", source)
        check("write", target)
        return real_sendfile(target, source, *rest)

    def open_unsynced(path, flags, *rest, **options):
        return open_descriptor(path, flags & ~(os.O_DSYNC | os.O_DIRECT), *rest, **options)

    class File(io.FileIO):
        def read(self, size=-1):
            check("read", self.fileno())
            return super().read(size)

        def readall(self):
            check("read", self.fileno())
            return super().readall()

        def readinto(self, buffer):
            check("read", self.fileno())
            return super().readinto(buffer)

        def write(self, content):
            check("write", self.fileno())
            return super().write(content)

    def open_file(path, mode="r", buffering=-1, *rest, **options):
        if "b" not in mode or "+" in mode or not str(path).startswith(root):
            return real_open(path, mode, buffering, *rest, **options)
        file = File(path, mode, opener=options.get("opener"))
        if buffering == 0:
            return file
        size = io.DEFAULT_BUFFER_SIZE if buffering < 0 else buffering
        return (io.BufferedReader if file.readable() else io.BufferedWriter)(file, size)

    with pytest.MonkeyPatch.context() as patch:
        for name, kind in _CALLS.items():
            patch.setattr(os, name, checked(kind, getattr(os, name)))
        for name in "fsync", "fdatasync":
            patch.setattr(os, name, checked("sync", lambda _: None))
        patch.setattr(os, "pwrite", pwrite)
        patch.setattr(os, "sendfile", sendfile)
        patch.setattr(os, "open", open_unsynced)
        patch.setattr(io, "open", open_file)
        patch.setattr(builtins, "open", open_file)
        # No page is ever cached, so every read goes through `os.pread`.
        patch.setattr(sealed_file, "_preadv2", lambda *_: -1)
        yield
