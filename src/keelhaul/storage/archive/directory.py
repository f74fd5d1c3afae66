"""Says which sealed segments may hold a key, a tag, a tenant or a workflow.

It is a few sorted runs of 8-byte entries: 44 bits of a term's hash, then 20 of a segment's number.
An entry too many only costs a look into that segment, so those of expired ones wait for a merge.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection, Generator, Iterable, Iterator
from pathlib import Path

import numpy as np

from keelhaul.storage.archive import frames
from keelhaul.storage.archive.sealed_file import SealedFile, drafting

NUMBER_MASK = (1 << 20) - 1
_PAGE_ENTRIES = 509
_PAGE_BYTES = frames.HEADER.size + 8 * _PAGE_ENTRIES
# A run is merged with the one before it, unless that is this many times as large.
_RATIO = 8
_PAGES_A_STEP = 256
# A smaller run is kept in memory.
_HELD_BYTES = 4 << 20


class Run:
    def __init__(self, path: Path) -> None:
        self.file = SealedFile(path)
        footer = self.file.footer.cast("Q")
        # Where the pages end, and the first entry of each.
        self._end, self._firsts = footer[0], footer[1:]
        self._held = None
        if self.file.size <= _HELD_BYTES:
            self._held = self._pages(0, len(self._firsts))

    def between(self, low: int, high: int, *, wait: bool = True) -> memoryview | None:
        """The entries from `low` through `high`. None if that would have to `wait` for the disk."""
        if (entries := self._held) is None:
            stop = first = bisect_right(self._firsts, high)
            if not stop:
                return self._firsts[:0]
            if self._firsts[stop - 1] > low:
                first = max(bisect_right(self._firsts, low), 1)
            start = (first - 1) * _PAGE_BYTES
            page = self.file.cached_block(start, min(start + _PAGE_BYTES, self._end))
            if page is not None and first == stop:
                entries = page.cast("Q")
            elif wait:
                entries = self._pages(first - 1, stop)
            else:
                return None
        at = bisect_left(entries, low)
        if at == len(entries) or entries[at] > high:
            return entries[:0]
        return entries[at : bisect_right(entries, high, at)]

    def steps(self) -> list[int]:
        """Entries that cut it into parts of a bounded size."""
        return self._firsts[::_PAGES_A_STEP].tolist()

    def check(self) -> Iterator[None]:
        for first in range(0, len(self._firsts), _PAGES_A_STEP):
            self._pages(first, min(first + _PAGES_A_STEP, len(self._firsts)), from_disk=True)
            yield

    def _pages(self, first: int, stop: int, *, from_disk: bool = False) -> memoryview:
        bounds = [min(page * _PAGE_BYTES, self._end) for page in range(first, stop + 1)]
        return memoryview(b"".join(self.file.blocks(bounds, from_disk=from_disk))).cast("Q")


def numbers_of(runs: Iterable[Run], terms: Collection[int]) -> Iterator[tuple[int, int]]:
    """Each term, with the low bits of the number of each segment that may have it."""
    wanted = [(run, term) for run in runs for term in terms]
    # The first round has the disk read all the missing pages at once.
    for wait in False, True:
        asked, wanted = wanted, []
        for run, term in asked:
            entries = run.between(term & ~NUMBER_MASK, term | NUMBER_MASK, wait=wait)
            if entries is None:
                wanted.append((run, term))
            for entry in entries or ():
                yield term, entry & NUMBER_MASK


def may_have(runs: Iterable[Run], term: int) -> bool:
    """Never waits for the disk."""
    for run in runs:
        entries = run.between(term & ~NUMBER_MASK, term | NUMBER_MASK, wait=False)
        if entries is None or entries:
            return True
    return False


def write_run(folder: Path, number: int, terms: np.ndarray, give_way: Callable[[], None]) -> Run:
    entries = terms & ~np.uint64(NUMBER_MASK) | np.uint64(number & NUMBER_MASK)
    *_, run = _write(folder, [_distinct(np.sort(entries))], give_way)
    assert run is not None
    return run


def due_to_merge(runs: tuple[Run, ...], needed_bytes: int) -> tuple[Run, ...]:
    """All, if they are mostly of expired segments. Else the newest, once they have grown."""
    if sum(run.file.size for run in runs) > 2 * needed_bytes + 4096:
        return runs
    count = size = 0
    for run in reversed(runs):
        if count and run.file.size > _RATIO * size:
            break
        count, size = count + 1, size + run.file.size
    return runs[-count:] if count > 1 else ()


def merge(
    folder: Path, runs: tuple[Run, ...], kept: Iterable[int], give_way: Callable[[], None]
) -> Generator[Run | None, None, None]:
    """Yields after each bounded step, and last of all the run of the `kept` segments' entries."""
    is_kept = np.zeros(NUMBER_MASK + 1, bool)
    is_kept[list(kept)] = True
    starts = sorted({0, *(entry for run in runs for entry in run.steps())})

    def parts() -> Iterator[np.ndarray]:
        for low, stop in zip(starts, [*starts[1:], 1 << 64], strict=True):
            entries = np.concatenate([np.asarray(run.between(low, stop - 1)) for run in runs])
            entries = entries[is_kept[entries & np.uint64(NUMBER_MASK)]]
            yield _distinct(np.sort(entries, kind="stable"))

    return _write(folder, parts(), give_way)


def _distinct(entries: np.ndarray) -> np.ndarray:
    return np.concatenate([entries[:1], entries[1:][entries[1:] != entries[:-1]]])


def _write(
    folder: Path, parts: Iterable[np.ndarray], give_way: Callable[[], None]
) -> Generator[Run | None, None, None]:
    path, firsts, left = folder / f"{frames.new_mark():016x}.run", [], np.empty(0, np.uint64)
    with drafting(path, give_way) as draft:

        def add_pages(entries: np.ndarray) -> None:
            for at in range(0, len(entries), _PAGE_ENTRIES):
                firsts.append(int(entries[at]))
                draft.add(entries[at : at + _PAGE_ENTRIES].tobytes())

        for part in parts:
            left = np.concatenate([left, part])
            whole, left = np.split(left, [len(left) - len(left) % _PAGE_ENTRIES])
            add_pages(whole)
            yield None
        add_pages(left)
        draft.finish(np.array([draft.size, *firsts], np.uint64).tobytes())
    yield Run(path)
