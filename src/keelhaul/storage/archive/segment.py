"""One shard's rows in a range of its log: a file of text, and an index of that.

An open segment has its index in memory, and a journal from which a start makes it again. Sealing
writes the index once. Either is enough to name the rows of damaged text, and the text is enough to
make either again.
"""

import math
import re
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache
from itertools import compress
from pathlib import Path
from types import MappingProxyType
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from keelhaul.jobs.coverage import RowRange
from keelhaul.jobs.records import Counted, Upload
from keelhaul.jobs.row import Row
from keelhaul.storage import files
from keelhaul.storage.archive import frames, index, tally, text
from keelhaul.storage.archive.directory import NUMBER_MASK
from keelhaul.storage.archive.image import Image, write_image
from keelhaul.storage.archive.index import Address, Index, Loss, MemoryIndex
from keelhaul.storage.archive.stub import Listed, Stub, UploadedRows, decode_stub, unpack_terms
from keelhaul.storage.archive.text import Ending, Extent
from keelhaul.storage.errors import BucketError, Damaged

# A segment is sealed once it reaches any of these.
SPAN_S = 300.0
TEXT_BYTES = 1 << 30
# About 130,000 rows. It bounds a start's work, and the memory of the index.
JOURNAL_BYTES = 16 << 20
_LEAST_ENTRY_BYTES = 4096
_OPEN_INDEXES = 32
_NAME = re.compile(r"(\d+)-(\d+)-([0-9a-f]{16})")


class Info(msgspec.Struct, frozen=True, array_like=True, gc=False):
    number: int
    shard: int
    mark: int
    # It holds every row in (after, through].
    after: int = 0
    through: int = 0
    term: int = 0
    # The size of its text.
    end: int = 0
    # How many rows have not been erased.
    rows: int = 0
    # These are of all the rows that it ever had.
    last_index: int = 0
    first_ended_s: float = math.inf
    last_ended_s: float = -math.inf
    first_created_at: float = math.inf
    last_created_at: float = -math.inf
    has_losses: bool = False
    has_deletions: bool = False
    # Whether it may hold jobs of disk format 1.
    is_early: bool = False
    # Rows that were erased, but that its sealed index still lists.
    erased: tuple[int, ...] = ()
    # Text that is no longer in the index, but may still be in the file.
    to_erase: tuple[Extent, ...] = ()
    index_mark: int = 0
    index_bytes: int = 0
    # Whether the directory leads to all of it.
    is_listed: bool = False
    directory_bytes: int = 0
    # Where its jobs are, if it is a stub. `rows` then counts only what is in its own text.
    uploads: tuple[Upload, ...] = ()
    lacks_sums: bool = False

    @property
    def name(self) -> str:
        return f"{self.number:09}-{self.shard}-{self.mark:016x}"


class _Entry(msgspec.Struct, array_like=True):
    """What a batch does to the index."""

    start: int
    info: Info
    # The rows that have left the index since the entry before.
    dropped: list[int]
    columns: list[Any]
    tally: bytes


_decode_entry = msgspec.msgpack.Decoder(_Entry).decode


def info_of(name: str) -> Info | None:
    """As much as a segment's name says."""
    match = _NAME.fullmatch(name)
    return Info(int(match[1]), int(match[2]), int(match[3], 16)) if match else None


class SegmentFolder:
    """Where segments are read from, and what they share."""

    def __init__(self, path: Path) -> None:
        self.path = path
        # Called before each write that waits for the disk. It may block to let others go first.
        self.give_way: Callable[[], None] = lambda: None
        # The segments whose indexes have failed a read.
        self.suspects: set[Segment] = set()
        self.sealed_index = lru_cache(_OPEN_INDEXES)(
            lambda name, mark: Index(Image(path / f"{name}.index", mark).connect())
        )
        self.stub_terms = lru_cache(4)(Segment.stub_terms)


class Segment:
    """One thread changes it at a time. Any may read meanwhile."""

    # The index, while it is open.
    memory: MemoryIndex | None = None
    # All its key hashes, if they are at hand.
    keys: set[bytes] | None = None
    # Whether it is a stub, and has been found unable to say which keys its uploads hold.
    lacks_terms = False
    # By their filters: what the last lists have learned of a stub, to spare later ones the bucket.
    listed: Mapping[object, Listed] = MappingProxyType({})
    _journal_bytes = _weight = 0
    _due_at = math.inf
    _has_dropped = False

    def __init__(self, folder: SegmentFolder, info: Info) -> None:
        self.info = info
        self._folder = folder
        self._dropped: list[int] = []
        # The part of `to_erase` that is known to be of deleted rows.
        self._deleted: set[Extent] = set()
        # The entries of the batches that a start found in the text alone.
        self._unjournaled: list[bytes] = []

    @classmethod
    def new(cls, folder: SegmentFolder, info: Info) -> "Segment":
        segment = cls(folder, info)
        segment.memory, segment.keys = MemoryIndex(), set()
        return segment

    @classmethod
    def described(cls, folder: SegmentFolder, named: Info) -> tuple["Segment", bool]:
        """As far as its index and its journal know it, and whether those are sound."""
        segment = cls.new(folder, named)
        is_described = segment.path("journal").exists()
        if segment.path("index").exists():
            try:
                image = Image(segment.path("index"))
                segment.memory, segment.keys = MemoryIndex(image.pages()), None
                segment.info = _with_image(msgspec.msgpack.decode(image.note, type=Info), image)
                is_described = True
            except Damaged:
                is_described = False
        return segment, segment._replay() and is_described

    @classmethod
    def load(cls, folder: SegmentFolder, named: Info) -> "Segment":
        """From its own files, which it does not change. Raises if they may lack confirmed rows."""
        segment, is_described = cls.described(folder, named)
        has_journal = segment.path("journal").exists()
        described_end = segment.info.end
        if segment.has_tail:
            text.settle(segment.path("rows"))
        # What follows a sound journal may be a write that a crash cut short.
        is_whole = segment._take_in_text()
        if not is_described and not (is_whole and segment.info.end):
            raise Damaged(f"{segment.path('rows')} is damaged, and so is its index")
        segment.info = replace(segment.info, rows=segment.query(index.COUNT)[0][0])
        if is_described and not has_journal and segment.info.end == described_end:
            segment.memory = None
        if not (is_described and is_whole) or segment.info.end > described_end:
            segment.finish()
        return segment

    def path(self, kind: str) -> Path:
        return self._folder.path / f"{self.info.name}.{kind}"

    @property
    def is_finished(self) -> bool:
        """Whether later rows belong in another segment."""
        info = self.info
        return (
            bool(info.index_mark or info.uploads)
            or info.end >= TEXT_BYTES
            or self._weight >= JOURNAL_BYTES
            or info.last_ended_s - info.first_ended_s >= SPAN_S
            or time.monotonic() >= self._due_at
        )

    @property
    def is_cut_short(self) -> bool:
        return self.info.rows > 0 and self.info.end > text.size_of(self.path("rows"))

    @property
    def has_tail(self) -> bool:
        """Whether its file goes on past the last batch that it knows of."""
        return text.size_of(self.path("rows")) > self.info.end

    @property
    def used_bytes(self) -> int:
        info = self.info
        return info.end * bool(info.rows or info.uploads) + info.index_bytes + self._journal_bytes

    @property
    def room_to_seal(self) -> int:
        return self.info.index_bytes + 2 * self._journal_bytes

    # Reading.

    @contextmanager
    def index(self) -> Iterator[Index]:
        try:
            yield self.memory or self._folder.sealed_index(self.info.name, self.info.index_mark)
        except Damaged:
            self._folder.suspects.add(self)
            raise

    def query(self, sql: str, *values: Any) -> list[Any]:
        # Read first, since it is emptied once another index has taken this one's place.
        erased = index.as_json(self.info.erased)
        with self.index() as opened:
            return opened.query(sql, erased, *values)

    def tallies(self) -> tuple[int, list[bytes]]:
        """The index through which they count, and its sums."""
        if self.info.lacks_sums:
            raise BucketError("some jobs there have yet to be counted")
        with self.index() as opened, opened.lock:
            return self.info.through, opened.tallies()

    def describe(self, row: int) -> tuple[Address, Loss, Row] | None:
        found = self.query(index.DESCRIPTION, row)
        return index.described(found[0]) if found else None

    def read(self, addresses: Sequence[Address]) -> list[Row]:
        return text.read(self.path("rows"), self.info.mark, self.info.shard, addresses)

    def possible_among(self, key_hashes: Collection[bytes]) -> list[bytes]:
        """Those that it may hold, for as long as the directory cannot say."""
        if not self.info.uploads:
            keys = self.keys
            return [each for each in key_hashes if keys is None or each in keys]
        if (terms := self._folder.stub_terms(self)) is None:
            return list(key_hashes)
        wanted = np.array([index.key_term(each) & ~NUMBER_MASK for each in key_hashes], np.uint64)
        is_there = terms.searchsorted(wanted) < terms.searchsorted(wanted, "right")
        return list(compress(key_hashes, is_there))

    def uploaded(self) -> UploadedRows:
        """`query` and `read` know only the rows that are on this disk."""
        info = self.info
        return UploadedRows(info.shard, info.uploads, info.after, info.through)

    def as_stub(self, uploads: Sequence[Upload], terms: bytes | None) -> Stub:
        info = self.info
        ended_s = info.first_ended_s, info.last_ended_s
        created_at = info.first_created_at, info.last_created_at
        sums = None if info.lacks_sums else tally.merged(self.tallies()[1])
        return Stub(info.after, info.last_index, tuple(uploads), ended_s, created_at, sums, terms)

    def packed_terms(self) -> bytes | None:
        """Those of a stub's uploads."""
        batch = next(text.batches(self.path("rows"), self.info.mark), None)
        terms = decode_stub(batch.ending.stub).terms if batch and batch.ending else None
        self.lacks_terms = terms is None
        return terms

    def stub_terms(self) -> np.ndarray | None:
        return None if (packed := self.packed_terms()) is None else unpack_terms(packed)

    def image(self) -> Image:
        return Image(self.path("index"), self.info.index_mark)

    def index_damage(self) -> str:
        """Reads all of a sealed index, and says what is wrong with it."""
        try:
            for _ in self.image().steps() if self.memory is None else ():
                pass
        except Damaged as error:
            return str(error)
        return ""

    # Changing.

    def finish(self) -> None:
        self._due_at = -math.inf

    def append(self, run: RowRange, sums: bytes, loss: int = Loss.UNCOUNTED) -> None:
        """Durable on return. Rows that are not past `run.after` replace their earlier versions."""
        self.reopen()
        self._complete_journal()
        mark, start, give_way = self.info.mark, self.info.end, self._folder.give_way
        parts, end, loss = [], start, int(loss)
        columns: list[Any] = []
        for row in run.rows:
            parts.append(frame := frames.pack(mark, end, encoded := text.encode_row(row)))
            columns += index.describe(row, end, len(frame), encoded, loss)
            end += len(frame)
        ending = Ending(start, run.after, run.through, run.term, sums, loss, run.stub)
        last = frames.pack(mark, end, msgspec.msgpack.encode(ending), frames.Kind.END)
        parts[-1:] = [b"".join([*parts[-1:], last])]
        entry = self._entry(run.rows, ending, end + len(last), columns)
        if run.counted:
            entry.info = _spanning(entry.info, run.counted)
        noted = frames.pack(mark, self._journal_bytes, msgspec.msgpack.encode(entry))
        try:
            if not start:
                self._create("journal", "rows")
            # The entry of a failed write must not outlast the text that it describes.
            text.cut(self.path("journal"), self._journal_bytes)
            text.append(self.path("rows"), start, parts, give_way)
            text.append(self.path("journal"), self._journal_bytes, [noted], give_way)
        except OSError:
            with suppress(OSError):
                text.cut(self.path("journal"), self._journal_bytes)
                text.cut(self.path("rows"), start)
            raise
        self._apply(entry, len(noted))

    def hide(self, addresses: Iterable[Address]) -> None:
        """Takes rows out of every read. `erase` then takes their text."""
        info, extents = self.info, {at.row: (at.start, at.length) for at in addresses}
        if self.memory is None:
            info = replace(info, erased=(*info.erased, *extents))
        else:
            self.memory.drop(extents)
            self._dropped += extents
            self._has_dropped = True
        to_erase = (*info.to_erase, *extents.values())
        self._deleted.update(extents.values())
        self.info = replace(info, rows=info.rows - len(extents), to_erase=to_erase)

    def erase(self) -> None:
        # A power loss may tear a frame here. That voids its whole batch, unless an entry names it.
        try:
            self._complete_journal()
        except OSError:
            # Such a segment is due to be sealed, which this must not hold up. That names them too.
            return
        left = text.erase(self.path("rows"), self.info.mark, self.info.to_erase, self._deleted)
        self._deleted.intersection_update(left)
        self.info = replace(self.info, to_erase=left)
        self.free_empty_text()

    def free_empty_text(self) -> None:
        """Leaves only an empty batch, from which an index could still be made."""
        info = self.info
        if not (info.rows or info.to_erase or info.uploads) and self.memory is None:
            sums = tally.merged(self.tallies()[1])
            ending = Ending(0, info.after, info.through, info.term, sums, Loss.NONE)
            frame = frames.pack(info.mark, 0, msgspec.msgpack.encode(ending), frames.Kind.END)
            text.append(self.path("rows"), 0, [frame], self._folder.give_way)

    def reopen(self) -> None:
        if self.memory is None:
            with self.index():
                memory = MemoryIndex(self.image().pages())
            memory.drop(self.info.erased)
            self._create("journal")
            self.memory, self._dropped, self._has_dropped = memory, list(self.info.erased), True
            self.info = replace(self.info, erased=())

    def write_index(self) -> None:
        """Save the manifest next, and then call `remove_journal`."""
        assert self.memory is not None
        text.cut(self.path("rows"), self.info.end)
        if self._has_dropped:
            self.memory.drop_idle_tags()
        self.memory.replace_tallies(tally.merged(self.memory.tallies()))
        note = msgspec.msgpack.encode(replace(self.info, is_listed=False))
        write_image(self.path("index"), self.memory.pages(), note, self._folder.give_way)
        self.info = _with_image(self.info, Image(self.path("index")))
        self.memory, self._journal_bytes, self._unjournaled = None, 0, []

    def remove_journal(self) -> None:
        self.path("journal").unlink(missing_ok=True)

    def rebuild(self) -> None:
        """Makes its index again from its text, or raises."""
        info = self.info
        fresh = Segment.new(self._folder, Info(info.number, info.shard, info.mark))
        is_whole = fresh._take_in_text() and fresh.info.through == info.through
        if not is_whole or (info.rows and fresh.info.end != info.end):
            raise Damaged(f"{self.path('rows')} is damaged, and so is its index")
        ((found,),) = fresh.query(index.ROWS_AFTER, 0, info.through, -1)
        addresses, due = msgspec.json.decode(found, type=list[Address]), set(info.to_erase)
        erased = set(info.erased)
        fresh.hide(at for at in addresses if at.row in erased or (at.start, at.length) in due)
        self._create("journal")
        self.memory, self._has_dropped = fresh.memory, True
        self.info = replace(
            info, end=fresh.info.end, rows=fresh.info.rows, erased=(), to_erase=fresh.info.to_erase
        )
        self.finish()

    def _complete_journal(self) -> None:
        if not self._unjournaled:
            return
        parts, end = [], self._journal_bytes
        for entry in self._unjournaled:
            parts.append(frames.pack(self.info.mark, end, entry))
            end += len(parts[-1])
        self._create("journal")
        text.append(self.path("journal"), self._journal_bytes, parts, self._folder.give_way)
        self._journal_bytes, self._unjournaled = end, []

    def _create(self, *kinds: str) -> None:
        for kind in kinds:
            self.path(kind).touch(0o600)
        files.sync(self._folder.path)

    def _entry(self, rows: Sequence[Row], ending: Ending, end: int, columns: list[Any]) -> _Entry:
        info, sums = self.info, ending.tally
        if ending.stub:
            info, sums = _of_stub(info, ending)
        earlier = [self.describe(row.index) for row in rows if row.index <= ending.after]
        replaced = [found[0] for found in earlier if found]
        ended = [row.ended_s for row in rows]
        created = [row.created_at for row in rows if row.job_id]
        created += [row.summary().created_at for row in rows if not row.job_id and row.mark]
        info = replace(
            info,
            after=info.after if ending.start else ending.after,
            through=ending.through,
            term=max(info.term, ending.term),
            end=end,
            rows=info.rows + len(rows) - len(replaced),
            last_index=max(info.last_index, rows[-1].index if rows else 0),
            first_ended_s=min([info.first_ended_s, *ended]),
            last_ended_s=max([info.last_ended_s, *ended]),
            first_created_at=min([info.first_created_at, *created]),
            last_created_at=max([info.last_created_at, *created]),
            has_losses=info.has_losses or any(row.is_lost for row in rows),
            has_deletions=info.has_deletions or any(row.is_deletion for row in rows),
            to_erase=(*info.to_erase, *((at.start, at.length) for at in replaced)),
        )
        dropped = [*self._dropped, *(at.row for at in replaced)]
        return _Entry(ending.start, info, dropped, columns, sums)

    def _apply(self, entry: _Entry, size: int) -> None:
        assert self.memory is not None
        if self.keys is not None:
            self.keys.update(entry.columns[4 :: index.COLUMNS])
        with self.memory.lock:
            self.memory.drop(entry.dropped)
            self.memory.add(entry.columns, entry.tally)
            self.info, self._dropped = entry.info, []
        self._has_dropped |= bool(entry.dropped)
        self._journal_bytes += size
        self._weight += max(size, _LEAST_ENTRY_BYTES)
        if self.info.last_index:
            self._due_at = min(self._due_at, time.monotonic() + SPAN_S)

    def _replay(self) -> bool:
        """False if the journal is damaged."""
        for frame in frames.scan(self.path("journal"), self.info.mark):
            if frame.kind is None or (entry := _decode_entry(frame.payload)).start > self.info.end:
                return False
            # A crash may have come between the sealing and the journal's removal.
            if entry.start == self.info.end:
                self._apply(entry, frame.end - frame.start)
            self._journal_bytes = frame.end
        return True

    def _take_in_text(self) -> bool:
        """Indexes the batches that follow what it knows of. False if it stops at damage."""
        for batch in text.batches(self.path("rows"), self.info.mark, self.info.end):
            if batch.is_unread:
                raise Damaged(f"{self.path('rows')} cannot be read past byte {self.info.end}")
            if batch.ending is None:
                return False
            rows = [text.decode_row(frame.payload) for frame in batch.rows]
            columns: list[Any] = []
            for row, (start, end, _, encoded, _) in zip(rows, batch.rows, strict=True):
                columns += index.describe(row, start, end - start, encoded, batch.ending.loss)
            entry = self._entry(rows, batch.ending, batch.end, columns)
            self._unjournaled.append(msgspec.msgpack.encode(entry))
            self._apply(entry, 0)
        return True


def remove_files(folder: Path, info: Info) -> None:
    # The text goes first, since a start would take text with no index for a segment.
    for kind in "rows", "journal", "index":
        (folder / f"{info.name}.{kind}").unlink(missing_ok=True)


def _of_stub(info: Info, ending: Ending) -> tuple[Info, bytes]:
    """Also its sums, which hold only if the batch has all of the stub's range."""
    stub = decode_stub(ending.stub)
    is_whole = ending.after <= stub.after and stub.last_index <= ending.through
    sums = stub.tally if is_whole else None
    return replace(
        info,
        last_index=min(stub.last_index, ending.through),
        first_ended_s=stub.ended_s[0],
        last_ended_s=stub.ended_s[1],
        first_created_at=stub.created_at[0],
        last_created_at=stub.created_at[1],
        uploads=stub.uploads,
        lacks_sums=sums is None,
    ), sums or b""


def _spanning(info: Info, deleted: Sequence[Counted]) -> Info:
    """Its sums must last until those rows would have expired."""
    return replace(
        info,
        last_index=max(info.last_index, deleted[-1].index),
        first_ended_s=min(info.first_ended_s, deleted[0].ended_s),
        last_ended_s=max(info.last_ended_s, deleted[-1].ended_s),
    )


def _with_image(info: Info, image: Image) -> Info:
    return replace(info, index_mark=image.file.mark, index_bytes=image.file.size)
