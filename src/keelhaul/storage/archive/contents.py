"""Which segments an archive consists of, and the manifest that spares a start from reading them.

Each segment states its own range, so whatever is lost leaves a gap and never a wrong answer.
"""

import fcntl
import logging
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from keelhaul.jobs.aggregates import TICK_S
from keelhaul.jobs.coverage import Coverage
from keelhaul.jobs.outlasting import Outlasting
from keelhaul.storage import files
from keelhaul.storage.archive import frames, tally
from keelhaul.storage.archive.deleted_counts import DeletedCounts
from keelhaul.storage.archive.directory import NUMBER_MASK, Run
from keelhaul.storage.archive.segment import Info, Segment, SegmentFolder, info_of
from keelhaul.storage.archive.view import View
from keelhaul.storage.errors import BucketError, Damaged, is_damage

_log = logging.getLogger(__name__)
MANIFEST_FILE = "manifest"
SEGMENTS_FOLDER = "segments"
# The directory's runs, and the roll-ups.
DERIVED_FOLDER = "derived"


class _Manifest(msgspec.Struct):
    sealed: list[Info] = []
    runs: list[str] = []
    # By shard: the ranges of the segments that have been removed.
    gone: dict[int, Coverage] = {}
    # By shard: the index through which its rows have expired.
    expired: dict[int, int] = {}
    last_number: int = 0
    # By shard: the last row of those segments, and their sums for its tick. Reports count whole
    # ticks, and a later segment may hold a verdict on one of those jobs.
    gone_sums: dict[int, tuple[int, bytes]] = {}
    # By shard, as of its last expiry.
    outlasting: dict[int, Outlasting] = {}


class Contents:
    """Opening changes no file."""

    def __init__(self, folder: Path) -> None:
        self.folder = SegmentFolder(folder / SEGMENTS_FOLDER)
        self.derived = folder / DERIVED_FOLDER
        self.deleted = DeletedCounts(folder)
        self._path = folder / MANIFEST_FILE
        self.is_manifest_unread = False
        self._saved = self._read_manifest()
        manifest = msgspec.msgpack.decode(self._saved or b"\x80", type=_Manifest)
        self.gone, self.expired = manifest.gone, manifest.expired
        self.gone_sums, self.outlasting = manifest.gone_sums, manifest.outlasting
        # Rises just before deleted rows are hidden.
        self.hidings = 0
        self.is_closed = False
        self.file_names = os.listdir(self.folder.path) if self.folder.path.is_dir() else []
        known = {info.name: info for info in manifest.sealed}
        names = {name.partition(".")[0] for name in self.file_names}
        unsealed = names - known.keys()
        unsealed.update(name[:-8] for name in self.file_names if name.endswith(".journal"))
        sealed = [Segment(self.folder, known[name]) for name in names - unsealed]
        self.view = View(sealed, ())
        self.archived = self._coverage()
        # Those that were read from their own files, since the manifest does not vouch for them.
        self.loaded: list[Segment] = []
        # Those that are too damaged to count, or whose place another has taken meanwhile.
        self.strays: list[Info] = []
        named = sorted(filter(None, map(info_of, unsealed)), key=lambda info: -info.number)
        self._last_number = max([manifest.last_number, *(info.number for info in named)])
        for info in named:
            self._load(info)
        try:
            runs = tuple(Run(self.derived / name) for name in manifest.runs)
            self.view = View(sealed + self.loaded, runs)
        except Damaged as error:
            self.view = View(sealed + self.loaded, ())
            self.forget_directory(error)

    def held(self, shard: int) -> Coverage:
        return self.archived.get(shard, Coverage())

    def new_segment(self, shard: int) -> Segment:
        self._last_number += 1
        while self._last_number & NUMBER_MASK in self.view.by_number:
            self._last_number += 1
        return Segment.new(self.folder, Info(self._last_number, shard, frames.new_mark()))

    def publish(self, added: Iterable[Segment] = (), runs: tuple[Run, ...] | None = None) -> None:
        self.view = View([*self.view.segments, *added], self.view.runs if runs is None else runs)

    def cover(self, info: Info) -> None:
        held = self.held(info.shard).plus(info.after, info.through, info.term)
        self.archived = self.archived | {info.shard: held}

    def retire(self, segments: set[Segment]) -> None:
        """Their ranges stay covered."""
        for shard, own in self.view.by_shard.items():
            if own := [each for each in own if each in segments and each.info.last_index]:
                self._keep_last_sums(shard, own)
        for info in sorted((each.info for each in segments), key=lambda info: info.after):
            gone = self.gone.get(info.shard, Coverage())
            self.gone[info.shard] = gone.plus(info.after, info.through, info.term)
        self.view = View(set(self.view.segments) - segments, self.view.runs)

    def abandon(self, segments: set[Segment]) -> None:
        """Their ranges become gaps."""
        self.view = View(set(self.view.segments) - segments, self.view.runs)
        self.strays += [each.info for each in segments]
        self.folder.suspects -= segments
        self.archived = self._coverage()

    def forget_directory(self, cause: Exception) -> None:
        _log.warning("the archive's directory is made again", extra={"cause": str(cause)})
        self._drop_directory()

    def close(self) -> None:
        self.is_closed = True
        self._drop_directory()
        self.folder.sealed_index.cache_clear()

    def _drop_directory(self) -> None:
        for segment in self.view.segments:
            segment.info = replace(segment.info, is_listed=False)
        self.publish(runs=())

    def save(self) -> None:
        sealed = [each.info for each in self.view.segments if each.memory is None]
        runs = [run.file.path.name for run in self.view.runs]
        # Another history may use the indexes of segments that were lost.
        self.outlasting = {
            n: each for n, each in self.outlasting.items() if each.index <= self.held(n).through
        }
        manifest = _Manifest(
            sealed,
            runs,
            self.gone,
            self.expired,
            self._last_number,
            self.gone_sums,
            self.outlasting,
        )
        if (content := msgspec.msgpack.encode(manifest)) != self._saved:
            self.folder.give_way()
            if self.is_manifest_unread:
                files.set_aside(self._path)
                self.is_manifest_unread = False
            files.write_atomically(self._path, content)
            self._saved = content

    def unread_manifests(self) -> list[Path]:
        """Those that gave a read error at a start. Nothing else says which ranges have expired."""
        in_place = [self._path] if self.is_manifest_unread else []
        return in_place + files.copies_set_aside(self._path)

    def _keep_last_sums(self, shard: int, segments: list[Segment]) -> None:
        last, (row, before) = segments[-1].info, self.gone_sums.get(shard, (0, b""))
        tick, tallies = int(last.last_ended_s // TICK_S), [before]
        for segment in segments:
            with suppress(Damaged, BucketError):
                if segment.info.last_ended_s >= tick * TICK_S:
                    tallies += segment.tallies()[1]
        self.gone_sums[shard] = max(row, last.last_index), tally.merged(tallies, first_tick=tick)

    def _read_manifest(self) -> bytes | None:
        # A read error may pass.
        with suppress(OSError, Damaged):
            return files.read_checked(self._path)
        try:
            return files.read_checked(self._path)
        except (OSError, Damaged) as error:
            if not is_damage(error):
                raise
            _log.error("the archive's manifest is damaged", extra={"cause": str(error)})
            self.is_manifest_unread = isinstance(error, OSError)
            return None

    def _load(self, named: Info) -> None:
        try:
            segment = Segment.load(self.folder, named)
        except Damaged as error:
            _log.error("a segment of the archive is damaged", extra={"cause": str(error)})
            self.strays.append(named)
            return
        info = segment.info = replace(segment.info, is_listed=False)
        whole = [(info.after, info.through)] * (info.after < info.through)
        if info.end and self.held(info.shard).lacking(info.after, info.through) == whole:
            self.loaded.append(segment)
            self.cover(info)
        else:
            self.strays.append(named)

    def _coverage(self) -> dict[int, Coverage]:
        archived, ends = dict(self.gone), dict[tuple[int, int], tuple[int, int]]()
        # Adjoining segments are joined first, since there may be thousands.
        for info in [segment.info for segment in self.view.segments]:
            after, term = ends.pop((info.shard, info.after), (info.after, 0))
            ends[info.shard, info.through] = after, max(term, info.term)
        for (shard, through), (after, term) in ends.items():
            archived[shard] = archived.get(shard, Coverage()).plus(after, through, term)
        return archived


def removed_ranges(manifest: Path) -> dict[int, Coverage]:
    """By shard: the ranges in which that manifest knew every row to have expired."""
    content = files.read_checked(manifest)
    return {} if content is None else msgspec.msgpack.decode(content, type=_Manifest).gone


@contextmanager
def removal_paused(folder: Path) -> Iterator[None]:
    """Meanwhile no process erases a row or removes a file in `folder`."""
    with files.opened(folder, os.O_RDONLY) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_SH)
        yield


@contextmanager
def removing(folder: Path) -> Iterator[bool]:
    """False if a backup has paused that."""
    with files.opened(folder, os.O_RDONLY) as descriptor:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            is_allowed = False
        else:
            is_allowed = True
        yield is_allowed
