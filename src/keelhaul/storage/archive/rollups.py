"""The sums of many segments in one file, so that a report over a month reads a few dozen.

A roll-up is named after exactly what it was made from, so one that is out of date is never found.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from itertools import groupby
from pathlib import Path

import msgspec
from xxhash import xxh3_128_hexdigest

from keelhaul.jobs.aggregates import LAST_TICK, TICK_S
from keelhaul.storage.archive import tally
from keelhaul.storage.archive.sealed_file import SealedFile, drafting
from keelhaul.storage.archive.segment import Segment
from keelhaul.storage.errors import Damaged

# Segments are rolled up by the period in which they begin. These are from 21 minutes to 15 days.
_PERIOD_TICKS = (128, 512, 2048, 8192, 32_768, 131_072)


def tallies(
    folder: Path, segments: Sequence[Segment], first_tick: int, last_tick: int = LAST_TICK
) -> Iterator[bytes]:
    """Together they have the sums of these segments, of one shard, for those ticks and more."""
    return _tallies(folder, segments, first_tick, last_tick, len(_PERIOD_TICKS) - 1)


def wanted(folder: Path, segments: Sequence[Segment]) -> dict[Path, list[Segment]]:
    """Smallest first. A shard's first period is still expiring, and its last is still growing."""
    return {
        _path(folder, group): group
        for ticks in _PERIOD_TICKS
        for group in _groups(segments, ticks)[1:-1]
        if len(group) > 1
    }


def write(path: Path, group: list[Segment], give_way: Callable[[], None]) -> None:
    first_tick = _first_tick(group[0])
    content = tally.merged(tallies(path.parent, group, first_tick), first_tick)
    with drafting(path, give_way) as draft:
        draft.finish(content)


def _tallies(
    folder: Path, segments: Sequence[Segment], first_tick: int, last_tick: int, level: int
) -> Iterator[bytes]:
    for group in _groups(segments, _PERIOD_TICKS[level]):
        if group[-1].info.last_ended_s < first_tick * TICK_S:
            continue
        is_whole = len(group) > 1 and first_tick <= _first_tick(group[0])
        # A roll-up has one tick for all its jobs. A later one may have verdicts on the period's.
        is_whole &= not _first_tick(group[0]) <= last_tick < group[-1].info.last_ended_s // TICK_S
        if is_whole and (found := _read(_path(folder, group))) is not None:
            yield found
        elif level:
            yield from _tallies(folder, group, first_tick, last_tick, level - 1)
        else:
            for segment in group:
                if segment.info.last_ended_s >= first_tick * TICK_S:
                    yield from segment.tallies()[1]


def _read(path: Path) -> bytes | None:
    if path.exists():
        with suppress(Damaged):
            return bytes(SealedFile(path).footer)
        path.unlink(missing_ok=True)
    return None


def _groups(segments: Sequence[Segment], ticks: int) -> list[list[Segment]]:
    filled = [segment for segment in segments if segment.info.last_index]
    return [list(group) for _, group in groupby(filled, lambda each: _first_tick(each) // ticks)]


def _first_tick(segment: Segment) -> int:
    return int(segment.info.first_ended_s // TICK_S)


def _path(folder: Path, group: list[Segment]) -> Path:
    contents = [(segment.info.mark, segment.info.end) for segment in group]
    return folder / f"{xxh3_128_hexdigest(msgspec.msgpack.encode(contents))}.sums"
