"""Dealing the pool's slots out to lanes and cells. Every node computes the same deal."""

import math
import zlib
from collections.abc import Collection, Sequence

from keelhaul.config.schema import Model

# Slots by server URL.
Share = dict[str, int]
# Runs of slots in a fixed order. A server may have several.
_Line = list[tuple[str, int]]

# With fewer slots of a model than this, a cell queues steps while its neighbours stand idle.
_POOLING_SLOTS = 16
# With more slots in all than this, one process cannot keep up.
_MOST_SLOTS_A_CELL = 1024
_SERVERS_A_CELL = 3
_SERVERS_A_WORKER = 50
_MOST_DEFAULT_WORKERS = 8
# A cell this close to its due is left alone, so that one dead server moves little.
_FAIR_ENOUGH = 0.9


def default_workers(models: Sequence[Model], nodes: int, cores: int) -> int:
    servers = sum(len(model.servers) for model in models)
    # Enough for a bare majority to carry it all, but not so many that cells get too small to pool.
    needed = round(servers / (_SERVERS_A_WORKER * (nodes // 2 + 1)))
    wanted = min(needed, _scarcest(models) // (_POOLING_SLOTS * nodes))
    return max(1, min(wanted, cores, _MOST_DEFAULT_WORKERS))


class Deal:
    """One lane's part of the pool, split among its cells."""

    def __init__(
        self, models: Sequence[Model], shards: int, lane: int, lanes: int, needed: int = 1
    ) -> None:
        scarcest = _scarcest(models) // lanes
        in_all = sum(model.slots * len(model.servers) for model in models) // lanes
        wanted = max(needed, scarcest // _POOLING_SLOTS, math.ceil(in_all / _MOST_SLOTS_A_CELL))
        self.cells = max(1, min(wanted, scarcest, shards))
        self._weights = [len(range(cell, shards, self.cells)) for cell in range(self.cells)]
        self._homes = [
            _split(_striped(_split(_serving(model), [1] * lanes)[lane], self.cells), self._weights)
            for model in models
        ]
        self._draining = [url for model in models for url in model.draining][lane::lanes]

    def slots(self, cells: Collection[int], down: Collection[str]) -> Share:
        """What these cells hold, once cells that lost servers are made up from the others."""
        held: Share = {url: 0 for cell in cells for url in self._draining[cell :: self.cells]}
        for homes in self._homes:
            shares = _even_out(homes, self._weights, down)
            for cell in cells:
                for url, count in shares[cell].items():
                    held[url] = held.get(url, 0) + count
        return held


def _scarcest(models: Sequence[Model]) -> int:
    return min((model.slots * len(model.servers) for model in models if model.servers), default=1)


def _serving(model: Model) -> _Line:
    # In hash order, so that neighbours in the file, which often fail together, land apart.
    urls = sorted(
        set(model.servers) - set(model.draining), key=lambda u: (zlib.crc32(u.encode()), u)
    )
    return [(url, model.slots) for url in urls]


def _striped(share: Share, cells: int) -> _Line:
    """Go round few servers several times, so that no cell depends on a single one."""
    rounds = math.ceil(_SERVERS_A_CELL * cells / max(1, len(share)))
    return [
        (url, len(range(n, slots, rounds))) for n in range(rounds) for url, slots in share.items()
    ]


def _split(line: _Line, weights: Sequence[int]) -> list[Share]:
    """Cut the line of slots into runs. If there are too few to go round, runs overlap."""
    total, whole = sum(count for _, count in line), sum(weights)
    parts, passed = [], 0
    for weight in weights:
        start = total * passed // whole
        passed += weight
        end = max(total * passed // whole, start + 1)
        part: Share = {}
        first = 0
        for url, count in line:
            if (overlap := min(end, first + count) - max(start, first)) > 0:
                part[url] = part.get(url, 0) + overlap
            first += count
        parts.append(part)
    return parts


def _even_out(homes: list[Share], weights: list[int], down: Collection[str]) -> list[Share]:
    shares = [dict(share) for share in homes]
    live = [sum(count for url, count in share.items() if url not in down) for share in shares]
    if not any(live):
        return shares
    due = [sum(live) * weight / sum(weights) for weight in weights]
    cells = range(len(shares))
    for poor in cells:
        while live[poor] < max(1, math.floor(_FAIR_ENOUGH * due[poor])):
            rich = max((cell for cell in cells if live[cell]), key=lambda c: live[c] - due[c])
            url = next(u for u in reversed(shares[rich]) if u not in down and shares[rich][u])
            surplus, lack = math.ceil(live[rich] - due[rich]), math.ceil(due[poor] - live[poor])
            count = max(1, min(shares[rich][url], surplus, lack, live[rich] - 1))
            if live[rich] > count:
                shares[rich][url] -= count
                live[rich] -= count
            shares[poor][url] = shares[poor].get(url, 0) + count
            live[poor] += count
    return shares
