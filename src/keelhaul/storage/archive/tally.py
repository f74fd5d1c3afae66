"""Sums for reports, as columns of cells, so that thousands of tenants add up outside Python."""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from itertools import compress, pairwise
from typing import Any

import msgspec
import numpy as np
import zstandard

from keelhaul.jobs.aggregates import LAST_TICK, Dimension, Group, Sums

_Names = tuple[str, str, str]
_DIMENSIONS = ("tenant", "workflow", "trial")
# Up to this many possible cells are added up in an array, and more by sorting.
_DENSE_CELLS = 4 << 20


class _Tally(msgspec.Struct, array_like=True, gc=False):
    groups: list[_Names]
    measures: list[str]
    first_tick: int
    last_tick: int
    # Four compressed columns: each cell's tick, group, measure and amount.
    cells: bytes

    def columns(self) -> tuple[np.ndarray, ...]:
        content = zstandard.decompress(self.cells)
        count = len(content) // 20
        places = np.frombuffer(content, "<i4", 3 * count).reshape(3, count)
        return *places, np.frombuffer(content, "<f8", count, 12 * count)


_decode = msgspec.msgpack.Decoder(_Tally).decode


def tally_of(groups: Mapping[Group, Sums]) -> bytes:
    """Empty if they are."""
    names: dict[_Names, int] = {}
    measures: dict[str, int] = {}
    counts = [len(sums) for sums in groups.values()]
    columns = (
        np.repeat([group[0] for group in groups], counts),
        np.repeat([names.setdefault(group[1:], len(names)) for group in groups], counts),
        [measures.setdefault(each, len(measures)) for sums in groups.values() for each in sums],
        [amount for sums in groups.values() for amount in sums.values()],
    )
    return _encode(list(names), list(measures), *columns)


def merged(tallies: Iterable[bytes], last_tick: int = 1 << 31, first_tick: int = 0) -> bytes:
    """Later ticks count as `last_tick`, which changes no total that begins no later."""
    parts = [_decode(tally) for tally in tallies if tally]
    if not parts:
        return b""
    last = min(last_tick, max(part.last_tick for part in parts))
    first = max(first_tick, min(last, *(part.first_tick for part in parts)))
    if first > last:
        return b""
    names, measures, ticks, groups, *rest = _add_up(parts, lambda names: names, first, last)
    # Names that are left with no cell would otherwise pile up.
    is_used = np.bincount(groups, minlength=len(names)) > 0
    groups = (np.cumsum(is_used) - 1)[groups]
    return _encode(list(compress(names, is_used)), measures, ticks + first, groups, *rest)


def totals(
    tallies: Iterable[bytes],
    first_tick: int,
    by: Dimension,
    tenant: str | None,
    through: int = LAST_TICK,
) -> dict[str, Sums]:
    parts, at = [_decode(tally) for tally in tallies if tally], _DIMENSIONS.index(by)
    names, measures, _, groups, numbers, amounts = _add_up(
        parts,
        lambda each: each[at] if tenant in (None, each[0]) else None,
        first_tick,
        first_tick,
        through,
    )
    labels = np.array(measures, object)
    bounds = np.searchsorted(groups, np.arange(len(names) + 1)).tolist()
    return {
        name: dict(zip(labels[numbers[low:high]].tolist(), amounts[low:high].tolist(), strict=True))
        for name, (low, high) in zip(names, pairwise(bounds), strict=True)
        if low < high
    }


def _add_up(
    parts: list[_Tally],
    name_of: Callable[[_Names], Hashable],
    first_tick: int,
    last_tick: int,
    through: int = LAST_TICK,
) -> tuple[Any, ...]:
    """The names, the measures and four columns. Later ticks count as the last.

    Earlier ticks, those after `through`, and the name None are left out.
    """
    names: dict[Hashable, int] = {None: -1}
    measures: dict[str, int] = {}
    renumberings = [
        (
            np.array([names.setdefault(name_of(each), len(names) - 1) for each in part.groups]),
            np.array([measures.setdefault(each, len(measures)) for each in part.measures]),
        )
        for part in parts
    ]
    shape = last_tick - first_tick + 1, max(1, len(names) - 1), max(1, len(measures))

    def cells() -> Iterator[tuple[np.ndarray, np.ndarray]]:
        for part, (new_group, new_measure) in zip(parts, renumberings, strict=True):
            ticks, groups, numbers, amounts = part.columns()
            is_in_period = (ticks >= first_tick) & (ticks <= through)
            ticks, groups = ticks.astype(np.int64).clip(max=last_tick), new_group[groups]
            places = ((ticks - first_tick) * shape[1] + groups) * shape[2] + new_measure[numbers]
            wanted = is_in_period & (groups >= 0)
            yield places[wanted], amounts[wanted]

    if (size := shape[0] * shape[1] * shape[2]) <= _DENSE_CELLS:
        sums, is_used = np.zeros(size), np.zeros(size, bool)
        for places, amounts in cells():
            np.add.at(sums, places, amounts)
            is_used[places] = True
        used, sums = np.flatnonzero(is_used), sums[is_used]
    else:
        places, amounts = map(np.concatenate, zip(*cells(), strict=True))
        used, inverse = np.unique(places, return_inverse=True)
        np.add.at(sums := np.zeros(len(used)), inverse, amounts)
    return list(names)[1:], list(measures), *np.unravel_index(used, shape), sums


def _encode(groups: list[_Names], measures: list[str], *columns: Sequence[float] | Any) -> bytes:
    if not len(columns[0]):
        return b""
    places, amounts = np.array(columns[:3], "<i4"), np.array(columns[3], "<f8")
    cells = zstandard.compress(places.tobytes() + amounts.tobytes(), 1)
    ticks = int(places[0].min()), int(places[0].max())
    return msgspec.msgpack.encode(_Tally(groups, measures, *ticks, cells))
