"""The segments and the directory at one moment, which a read holds on to."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import NamedTuple

import msgspec

from keelhaul.storage.archive import directory, index
from keelhaul.storage.archive.directory import NUMBER_MASK, Run
from keelhaul.storage.archive.index import SHARED_KEY_BYTES, Address, key_term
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
            if (keys := segment.keys) is None or key_hash in keys:
                return True
        try:
            return directory.may_have(self.runs, key_term(key_hash))
        except Damaged:
            return True

    def having(self, terms: Collection[int]) -> set[Segment]:
        """Those that may have any of these."""
        return {segment for _, segment in self._listed(terms)}.union(self.unlisted)

    def versions(self, key_hashes: Collection[bytes]) -> list[Version]:
        """Even those that have expired."""
        by_term, wanted = defaultdict(list), defaultdict[Segment, set[bytes]](set)
        for key_hash in key_hashes:
            by_term[key_term(key_hash)].append(key_hash)
        for term, segment in self._listed(by_term):
            wanted[segment].update(by_term[term])
        for segment in self.unlisted:
            keys = segment.keys
            if some := [each for each in key_hashes if keys is None or each in keys]:
                wanted[segment].update(some)
        return [
            Version(bytes.fromhex(in_hex), kind, created_at, segment, Address(*address))
            for segment, own in wanted.items()
            for (found,) in segment.query(index.BY_KEYS, index.as_json([k.hex() for k in own]))
            for in_hex, kind, created_at, *address in msgspec.json.decode(found)
        ]

    def _listed(self, terms: Collection[int]) -> Iterator[tuple[int, Segment]]:
        try:
            for term, number in directory.numbers_of(self.runs, terms):
                if (segment := self.by_number.get(number)) is not None:
                    yield term, segment
        except Damaged:
            self.is_suspect = True
            raise


def job_of(segments: list[Segment], verdict_key: bytes, before: int) -> tuple[Segment, int] | None:
    """The place of a verdict's job. The directory does not lead there, so each is asked in turn."""
    start = verdict_key[:SHARED_KEY_BYTES]
    for segment in reversed(segments):
        if segment.info.after < before:
            ((row,),) = segment.query(index.JOB_BETWEEN, start, start.ljust(16, b"\xff"), before)
            if row is not None:
                return segment, row
    return None
