"""The segments and the directory at one moment, which a read holds on to."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec

from keelhaul.storage.archive import directory, index
from keelhaul.storage.archive.directory import NUMBER_MASK, Run
from keelhaul.storage.archive.index import SHARED_KEY_BYTES, Address, RowKind, key_term
from keelhaul.storage.archive.segment import Segment
from keelhaul.storage.errors import Damaged


class Version(NamedTuple):
    """One of the rows of a key hash."""

    key_hash: bytes
    kind: int
    created_at: float | None
    segment: Segment
    address: Address


class View:
    def __init__(self, segments: Iterable[Segment], runs: tuple[Run, ...]) -> None:
        self.segments = sorted(segments, key=lambda each: each.info.after)
        self.runs = runs
        # Set once a read of the directory has failed.
        self.is_suspect = False
        self.by_number = {each.info.number & NUMBER_MASK: each for each in self.segments}
        # The directory cannot rule these out.
        self.unlisted = [each for each in self.segments if not each.info.is_listed]
        self.has_stubs = any(each.info.uploads for each in self.segments)
        self.by_shard: dict[int, list[Segment]] = {}
        for segment in self.segments:
            # One with an empty range only records a gap or a term, and another may grow past it.
            if segment.info.after < segment.info.through:
                self.by_shard.setdefault(segment.info.shard, []).append(segment)

    def after(self, shard: int, row: int) -> list[Segment]:
        """The shard's segments that reach past that index, in order."""
        segments = self.by_shard.get(shard, [])
        return segments[bisect_right(segments, row, key=lambda each: each.info.through) :]

    def holding(self, shard: int, row: int) -> Segment | None:
        return next((each for each in self.after(shard, row - 1) if each.info.after < row), None)

    def may_hold(self, key_hash: bytes) -> bool:
        for segment in self.unlisted:
            if (keys := segment.keys) is None or key_hash in keys or segment.info.uploads:
                return True
        try:
            return directory.may_have(self.runs, key_term(key_hash))
        except Damaged:
            return True

    def having(self, terms: Collection[int]) -> set[Segment]:
        """Those that may have any of these."""
        return {segment for _, segment in self._listed(terms)}.union(self.unlisted)

    def versions(self, key_hashes: Collection[bytes]) -> list[Version]:
        """Those on this disk, even if they have expired."""
        return [
            version
            for segment, own in self.candidates(key_hashes).items()
            for version in versions_in(segment, own, segment.query)
        ]

    def deleted_among(self, segment: Segment, rows: Sequence[Sequence[Any]]) -> set[int]:
        """Takes the key hashes and indexes of uploaded rows, which the bucket loses only later."""
        if not any(
            s.info.has_deletions for s in self.after(segment.info.shard, segment.info.after)
        ):
            return set()
        deleted = last_deletions(self.versions({key_hash for key_hash, _ in rows}))
        return {row for key_hash, row in rows if row < deleted.get(key_hash, 0)}

    def candidates(self, key_hashes: Collection[bytes]) -> dict[Segment, set[bytes]]:
        """The segments that may hold some of them."""
        by_term, wanted = defaultdict(list), defaultdict[Segment, set[bytes]](set)
        for key_hash in key_hashes:
            by_term[key_term(key_hash)].append(key_hash)
        for term, segment in self._listed(by_term):
            wanted[segment].update(by_term[term])
        for segment in self.unlisted:
            if some := segment.possible_among(key_hashes):
                wanted[segment].update(some)
        return wanted

    def uploaded(self, key_hashes: Collection[bytes]) -> dict[Segment, set[bytes]]:
        """The stubs whose uploads may hold some of them."""
        found = self.candidates(key_hashes) if self.has_stubs else {}
        return {segment: own for segment, own in found.items() if segment.info.uploads}

    def _listed(self, terms: Collection[int]) -> Iterator[tuple[int, Segment]]:
        try:
            for term, number in directory.numbers_of(self.runs, terms):
                if (segment := self.by_number.get(number)) is not None:
                    yield term, segment
        except Damaged:
            self.is_suspect = True
            raise


def versions_in(
    segment: Segment, key_hashes: Iterable[bytes], query: Callable[..., list[Any]]
) -> list[Version]:
    return [
        Version(bytes.fromhex(in_hex), kind, created_at, segment, Address(*address))
        for (found,) in query(index.BY_KEYS, index.as_json([each.hex() for each in key_hashes]))
        for in_hex, kind, created_at, *address in msgspec.json.decode(found)
    ]


def last_deletions(versions: Iterable[Version]) -> dict[bytes, int]:
    deletions = [
        (each.key_hash, each.address.row) for each in versions if each.kind == RowKind.DELETION
    ]
    return dict(sorted(deletions))


def job_of(segments: list[Segment], verdict_key: bytes, before: int) -> tuple[Segment, int] | None:
    """The place of a verdict's job. The directory does not lead there, so each is asked in turn."""
    start = verdict_key[:SHARED_KEY_BYTES]
    for segment in reversed(segments):
        if segment.info.after < before:
            ((row,),) = segment.query(index.JOB_BETWEEN, start, start.ljust(16, b"\xff"), before)
            if row is not None:
                return segment, row
    return None
