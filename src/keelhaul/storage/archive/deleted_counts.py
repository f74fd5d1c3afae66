"""What reports count of deleted rows, by the indexes that those had.

A segment's sums include such rows, but cannot be split. So a page carries these beside its rows,
and the archive that copies it comes to the same sums. Only copies read these files.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path

import msgspec

from keelhaul.jobs.records import Counted
from keelhaul.storage import files
from keelhaul.storage.archive import frames, text

DELETED_FOLDER = "deleted"
_INDEXES_A_FILE = 1 << 16
_MARK = 0x6B9D_F3A1_C4E7_8F85
_NAME = re.compile(r"(\d+)-(\d+)\.counts")
_decode = msgspec.msgpack.Decoder(list[Counted]).decode


class DeletedCounts:
    """One thread changes it at a time. Any may read meanwhile."""

    def __init__(self, archive: Path) -> None:
        self._folder = archive / DELETED_FOLDER
        names = filter(None, [_NAME.fullmatch(path.name) for path in self._folder.glob("*")])
        # The shard and the number of each.
        self._files = frozenset((int(name[1]), int(name[2])) for name in names)
        # Pages follow each other, and may be of one row. This has a file, its size and its content.
        self._last_read: tuple[Path, int, dict[int, Counted]] = self._folder, 0, {}

    def between(self, shard: int, after: int, through: int) -> Iterator[Counted]:
        """Those in (after, through], in order."""
        first, last = (shard, after // _INDEXES_A_FILE), (shard, through // _INDEXES_A_FILE)
        for file in sorted(each for each in self._files if first <= each <= last):
            found = self._read(self._path(*file))
            yield from (found[n] for n in sorted(n for n in found if after < n <= through))

    def add(self, shard: int, counts: Iterable[Counted], give_way: Callable[[], None]) -> None:
        """Durable on return."""
        by_file = defaultdict(list)
        for each in counts:
            by_file[shard, each.index // _INDEXES_A_FILE].append(each)
        for file, own in by_file.items():
            path = self._path(*file)
            if file not in self._files or not path.exists():
                files.make_private_folder(self._folder)
                path.touch(0o600)
                files.sync(self._folder)
                self._files |= {file}
            end = text.size_of(path)
            text.append(path, end, [frames.pack(_MARK, end, msgspec.msgpack.encode(own))], give_way)

    def remove_expired(self, expired: dict[int, int]) -> None:
        for shard, number in self._files:
            if (number + 1) * _INDEXES_A_FILE <= expired.get(shard, 0):
                self._path(shard, number).unlink(missing_ok=True)
                self._files -= {(shard, number)}

    def _read(self, path: Path) -> dict[int, Counted]:
        """Passes over damage, since no job's copying may wait for a report's figures."""
        size, last = text.size_of(path), self._last_read
        if last[:2] == (path, size):
            return last[2]
        try:
            scanned = list(frames.scan(path, _MARK))
        except FileNotFoundError:
            # It has just expired.
            return {}
        found = {each.index: each for f in scanned if f.kind for each in _decode(f.payload)}
        if not any(frame.is_unread for frame in scanned):
            self._last_read = path, size, found
        return found

    def _path(self, shard: int, number: int) -> Path:
        return self._folder / f"{shard}-{number}.counts"
