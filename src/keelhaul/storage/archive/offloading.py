"""Works out the stub for a segment. This waits for the bucket, so it holds no lock."""

import math
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from keelhaul.jobs.aggregates import aggregate
from keelhaul.jobs.records import Counted, Upload
from keelhaul.jobs.row import Row
from keelhaul.storage.archive import index, tally
from keelhaul.storage.archive.index import Loss, MemoryIndex
from keelhaul.storage.archive.segment import Info, Segment
from keelhaul.storage.archive.stub import Stub, UploadedRows, pack_terms
from keelhaul.storage.archive.view import View


class Replacement(NamedTuple):
    # The segment as it was when this was worked out.
    info: Info
    stub: Stub
    # The indexes of its rows that no upload has.
    own_rows: list[int]


def compared(view: View, segment: Segment, uploads: Sequence[Upload]) -> Replacement | None:
    """A row leaves the disk only if it has just been read from the bucket, and passed its check.

    None if the uploads have a row that the segment lacks for no known reason.
    """
    info = segment.info
    uploaded = UploadedRows(info.shard, uploads, info.after, info.through)
    here = index.as_json(_numbers(segment.query(index.INDEXES)).tolist())
    only_here = {row: key_hash for key_hash, row in segment.query(index.KEYS_AT, here, -math.inf)}
    extra = []
    for row in uploaded.read_back():
        if only_here.get(row.index) == row.key_hash:
            del only_here[row.index]
        elif row.ended_s > uploaded.expired_s:
            extra.append((row.key_hash, row.index))
    if len(view.deleted_among(segment, extra)) < len(extra):
        return None
    with segment.index() as opened:
        stub = segment.as_stub(uploads, pack_terms(opened.terms()))
    return Replacement(info, stub, sorted(only_here))


def completed(
    segment: Segment,
    page: Callable[[int], tuple[list[Row], int]],
    deleted: Callable[[int, int], Iterable[Counted]],
) -> Replacement:
    """Reads all of a stub's rows. `deleted` gives what is counted of the others in a range."""
    info, memory, tallies = segment.info, MemoryIndex(), []
    after = info.after
    while after < info.through:
        rows, through = page(after)
        rows = [row for row in rows if row.index <= info.through]
        columns = [each for row in rows for each in index.describe(row, 0, 0, b"", Loss.NONE)]
        memory.add(columns, b"")
        counts = {each.index: each for each in deleted(after, min(through, info.through))}
        counts |= {row.index: row.as_counted() for row in rows}
        tallies.append(tally.tally_of(aggregate(counts.values())))
        # Only a segment that has been given up leaves a page empty, and nothing replaces that.
        after = through if through > after else info.through
    stub = segment.as_stub(info.uploads, pack_terms(memory.terms()))
    if stub.tally is None:
        stub = replace(stub, tally=tally.merged(tallies))
    return Replacement(info, stub, _numbers(segment.query(index.INDEXES)).tolist())


def _numbers(answers: list[Any]) -> np.ndarray:
    return np.array([n for (found,) in answers for n in msgspec.json.decode(found)], np.int64)
