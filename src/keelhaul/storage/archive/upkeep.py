"""The work on an archive that no store waits for: sealing, merging, checking and repairing."""

import logging
import shutil
from collections.abc import Generator, Iterator
from contextlib import closing
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from keelhaul.storage.archive import directory, rollups
from keelhaul.storage.archive.contents import Contents, removing
from keelhaul.storage.archive.segment import Segment
from keelhaul.storage.archive.view import View
from keelhaul.storage.errors import Damaged

_log = logging.getLogger(__name__)
# All of this can wait, so it leaves a nearly full disk to the writes that cannot.
_SPARE_BYTES = 1 << 20
# A sealed index is written again once this many of its rows are erased, and this share of the rest.
_MOST_ERASED, _ERASED_SHARE = 256, 1 / 16
# The manifest names those rows until then, and a start reads it.
_MOST_ERASED_IN_ALL = 500_000


class Upkeep:
    """For the thread that writes."""

    def __init__(self, contents: Contents) -> None:
        self._contents = contents
        # The segments whose indexes were made from their files, until deletions are redone there.
        self.reindexed = set(contents.loaded)
        self._deriving: Generator[bool, None, None] | None = None
        # The view for which nothing was left to derive.
        self._derived: View | None = None

    def step(self) -> bool:
        """Does a bounded part of what is due. False if nothing was."""
        contents = self._contents
        counts = [len(segment.info.erased) for segment in contents.view.segments]
        worst = max(counts) if sum(counts) > _MOST_ERASED_IN_ALL else -1
        for segment, erased in zip(contents.view.segments, counts, strict=True):
            is_stale = erased == worst or erased > _MOST_ERASED + _ERASED_SHARE * segment.info.rows
            if segment not in contents.folder.suspects and self._tend(segment, is_stale=is_stale):
                return True
        if self._deriving is None and self._derived is not contents.view:
            self._deriving = self._derive()
        deriving, self._deriving = self._deriving, None
        if deriving is None or not next(deriving, False):
            return False
        self._deriving = deriving
        return True

    def list_loaded(self) -> None:
        """For a start without a manifest, whose every look-up would go to every segment."""
        for segment in self._contents.loaded:
            if segment.memory is None and self.has_room(segment.room_to_seal):
                self._list(segment)
                for _ in self._merge():
                    pass

    def check(self) -> Iterator[None]:
        """Reads every sealed file but the text, a little at each step. `repair` takes it up."""
        contents = self._contents
        try:
            for run in contents.view.runs:
                for _ in run.check():
                    yield
                    if run not in contents.view.runs:
                        break
        except Damaged:
            contents.view.is_suspect = True
        for segment in reversed(contents.view.segments):
            try:
                for _ in segment.image().steps() if segment.memory is None else ():
                    yield
            except Damaged:
                contents.folder.suspects.add(segment)
            if segment.info.uploads:
                segment.packed_terms()

    def repair(self) -> None:
        """Makes again what has failed a read. Raises if some segment is too damaged for that."""
        contents, failure = self._contents, None
        if contents.view.is_suspect:
            contents.forget_directory(Damaged(f"a file in {contents.derived} has failed a read"))
        for segment in list(contents.folder.suspects):
            try:
                # A read error may have passed.
                if segment in contents.view.segments and (cause := segment.index_damage()):
                    segment.rebuild()
                    self.reindexed.add(segment)
                    _log.warning("made a segment's index again", extra={"cause": cause})
                contents.folder.suspects.discard(segment)
            except Damaged as error:
                failure = error
        if failure is not None:
            raise failure

    def has_room(self, size: int) -> bool:
        return shutil.disk_usage(self._contents.derived).free > size + _SPARE_BYTES

    def close(self) -> None:
        self._derived = None
        if self._deriving is not None:
            self._deriving.close()

    def _tend(self, segment: Segment, *, is_stale: bool) -> bool:
        contents, info = self._contents, segment.info
        is_due = segment.is_finished if segment.memory else is_stale or not info.is_listed
        if not is_due or not self.has_room(segment.room_to_seal):
            return False
        if not info.is_listed and not self._list(segment) and not (segment.memory or is_stale):
            return False
        with removing(contents.folder.path) as may_remove:
            # A backup may have begun before those rows were deleted.
            if is_stale and may_remove:
                segment.reopen()
            if segment.memory is not None:
                segment.write_index()
            contents.save()
            segment.remove_journal()
            if may_remove:
                segment.free_empty_text()
        return segment.info is not info

    def _list(self, segment: Segment) -> bool:
        contents, number = self._contents, segment.info.number
        with segment.index() as opened:
            terms = opened.terms()
        if segment.info.uploads:
            if (uploaded := segment.stub_terms()) is None:
                return False
            terms = np.concatenate([terms, uploaded])
        run = directory.write_run(contents.derived, number, terms, contents.folder.give_way)
        segment.info = replace(segment.info, is_listed=True, directory_bytes=run.file.size)
        contents.publish(runs=(*contents.view.runs, run))
        segment.keys = None
        return True

    def _derive(self) -> Generator[bool, None, None]:
        contents = self._contents
        yield from self._merge()
        view, wanted = contents.view, dict[Path, list[Segment]]()
        for segments in view.by_shard.values():
            wanted |= rollups.wanted(contents.derived, segments)
        present = set(contents.derived.iterdir())
        if unwanted := present - wanted.keys() - {run.file.path for run in view.runs}:
            contents.save()
        for path in unwanted:
            path.unlink(missing_ok=True)
        for path, group in wanted.items():
            is_sealed = not any(
                each.memory or each.info.lacks_sums or each in contents.folder.suspects
                for each in group
            )
            if path not in present and is_sealed and self.has_room(group[0].room_to_seal):
                rollups.write(path, group, contents.folder.give_way)
                yield True
                if contents.view is not view:
                    return
        self._derived = view

    def _merge(self) -> Iterator[bool]:
        contents = self._contents
        needed = sum([segment.info.directory_bytes for segment in contents.view.segments])
        due = directory.due_to_merge(contents.view.runs, needed)
        if not due or not self.has_room(2 * min(needed, sum(run.file.size for run in due))):
            return
        kept, give_way = contents.view.by_number, contents.folder.give_way
        try:
            with closing(directory.merge(contents.derived, due, kept, give_way)) as steps:
                while (merged := next(steps)) is None:
                    yield True
        except Damaged:
            contents.view.is_suspect |= due[0] in contents.view.runs
            return
        if due[0] in (runs := contents.view.runs):
            first = runs.index(due[0])
            contents.publish(runs=(*runs[:first], merged, *runs[first + len(due) :]))
