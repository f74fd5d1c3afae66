"""Gives each weight a position in a table of fixed size.

A named thing, such as a model, a tenant or a kind of step, has a position of its own, because its
weight can be large. Positions differ between processes, so weights are shared and saved under a
64-bit key that follows from the name. Words are too many for that and each says little, so they are
hashed straight to a position, which also serves as their key.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from hashlib import blake2b
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

Positions = NDArray[np.intp]
Keys = NDArray[np.uint64]


@dataclass(frozen=True, slots=True)
class Region:
    """A part of the table. The variances say how large its effects are and how fast they drift."""

    start: int
    size: int
    length_variance: float
    margin_variance: float
    least_variance: float


OVERALL = Region(0, 1, 1.0, 0.05, 0.004)
MODELS = Region(1, 1024, 0.05, 0.1, 0.002)
KINDS = Region(1025, 1024, 0.3, 0.05, 0.001)
DETAILS = Region(2049, 4096, 0.03, 0.01, 0.001)
GROUPS = Region(6145, 4096, 0.05, 0.015, 0.001)
PAIRS = Region(10241, 4096, 0.01, 0.003, 0.001)
# Shares of outputs, and what verdicts have taught. Only the regression of quality has these.
RATES = Region(14337, 4096, 1.0, 0.03, 0.0003)
CORRECTIONS = Region(18433, 1536, 1.0, 0.02, 0.0002)
# How ranks differ from what is expected of them. That hardly drifts, so a later change is believed.
MISFITS = Region(19969, 512, 1.0, 0.1, 0.0002)
WORDS = Region(20481, 16381, 0.003, 0.005, 0.0003)
# A word's effect on one model.
TOPICS = Region(36862, 32749, 1.0, 0.001, 0.0003)
_NAMED = (MODELS, KINDS, DETAILS, GROUPS, PAIRS, RATES, CORRECTIONS, MISFITS)
_REGIONS = (OVERALL, *_NAMED, WORDS, TOPICS)
_SIZES = [region.size for region in _REGIONS]
TABLE_SIZE = sum(_SIZES)
# Each weight's precision at first, and at most.
LENGTH_PRIOR = np.repeat([1 / region.length_variance for region in _REGIONS], _SIZES)
MARGIN_PRIOR = np.repeat([1 / region.margin_variance for region in _REGIONS], _SIZES)
CEILING = np.repeat([1 / region.least_variance for region in _REGIONS], _SIZES)
# When less than this part of a region is free, as much again is cleared.
RESERVE = 0.125


class Weights(Protocol):
    precisions: NDArray[np.float64]

    def forget(self, positions: Positions) -> None: ...


class Table:
    def __init__(self) -> None:
        self.keys: Keys = np.arange(TABLE_SIZE, dtype=np.uint64)
        # The objects that keep values by position, and must be told when a position goes to another
        # name.
        self.weights: list[Weights] = []
        self.on_eviction: list[Callable[[], None]] = []
        self._positions: dict[int, int] = {}
        # A region's first position is shared by the names that find it full, until the next tick.
        self._free = [list(range(r.start + r.size - 1, r.start, -1)) for r in _NAMED]

    def position(self, region: Region, *name: object) -> int:
        digest = int.from_bytes(blake2b(ascii(name).encode(), digest_size=7).digest())
        # The top byte names the region, so that a peer knows where to put a name that is new to it.
        return self._locate((1 + _NAMED.index(region)) << 56 | digest)

    def derived(self, region: Region, label: object, *positions: int) -> int:
        """The position for something that belongs to the names at `positions` together."""
        return self.position(region, label, *[int(self.keys[at]) for at in positions])

    def topics(self, words: Positions, models: Sequence[int]) -> Positions:
        """A row for each model: where its own weights for these words are."""
        offsets = np.array([[self.keys.item(model) % TOPICS.size] for model in models], np.intp)
        return TOPICS.start + (offsets + words) % TOPICS.size

    def locate(self, keys: Keys) -> Positions:
        """Raises ValueError for a key that no table gives out."""
        named = keys >= TABLE_SIZE
        positions = keys.astype(np.intp)
        positions[named] = [self._locate(key) for key in keys[named].tolist()]
        return positions

    def make_room(self, kept: Sequence[int]) -> None:
        """Evict the names with the least evidence, so that a flood of new ones costs no others."""
        for region, free in zip(_NAMED, self._free, strict=True):
            count = int(RESERVE * region.size)
            if len(free) >= count:
                continue
            used = np.arange(region.start + 1, region.start + region.size)
            used = used[(self.keys[used] >= TABLE_SIZE) & ~np.isin(used, kept, kind="table")]
            evidence = np.sum([weights.precisions[used] for weights in self.weights], axis=0)
            evicted = used[np.argsort(evidence, kind="stable")[:count]]
            for key in self.keys[evicted].tolist():
                del self._positions[key]
            self.keys[evicted] = evicted
            free += evicted.tolist()
            for weights in self.weights:
                weights.forget(evicted)
            for notify in self.on_eviction:
                notify()

    def _locate(self, key: int) -> int:
        if (position := self._positions.get(key)) is not None:
            return position
        number = (key >> 56) - 1
        if not 0 <= number < len(_NAMED):
            raise ValueError("The learned weights are damaged.")
        if not self._free[number]:
            return _NAMED[number].start
        self._positions[key] = position = self._free[number].pop()
        self.keys[position] = key
        return position
