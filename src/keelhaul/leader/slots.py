"""Slot assignment: which partition, and then which executor, may use each server's slots.

Each slot has one holder, so a router's count of the work on its slots is exact. A move loses the
server's cached prefixes and idles the slot for a while, so as few as possible are moved.
"""

import itertools
import math
import zlib
from collections.abc import Collection, Sequence

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Slots

# A holder this close to its due is left alone, so that one dead server moves nothing.
_FAIR_ENOUGH = 0.9
# A holder's slots of a model are spread over this many servers, so that it depends on no one.
_LEAST_SERVERS = 3


def partition_slots(models: Sequence[Model], partition: int, partitions: int) -> list[Slots]:
    """For each model, the partition's slots. With too few to go round, partitions share some."""
    parts = []
    for model in models:
        # In hash order, so that neighbours in the file, which often fail together, land apart.
        serving = set(model.servers) - set(model.draining)
        urls = sorted(serving, key=lambda url: (zlib.crc32(url.encode()), url))
        total = len(urls) * model.slots
        start = total * partition // partitions
        end = max(total * (partition + 1) // partitions, start + 1)
        # A draining server has no slots, but somebody must still report on it.
        part = dict.fromkeys(model.draining[partition::partitions], 0)
        first = 0
        for count, url in itertools.product(_pieces(model.slots, len(urls), partitions), urls):
            if (overlap := min(end, first + count) - max(start, first)) > 0:
                part[url] = part.get(url, 0) + overlap
            first += count
        parts.append(part)
    return parts


def _pieces(slots: int, servers: int, partitions: int) -> list[int]:
    """How to cut up each server's slots, so that every partition has some on several servers.

    A job never leaves its partition, so one with a single server would fail when that does.
    """
    count = min(math.ceil(_LEAST_SERVERS * partitions / max(servers, 1)), partitions, slots)
    return [slots * (n + 1) // count - slots * n // count for n in range(count)]


def assign(pool: Sequence[Slots], held: Sequence[Slots], down: Collection[str]) -> list[Slots]:
    """What each holder should have, given what it has. Earlier holders win a disputed slot.

    Every holder gets an equal part of each model's working slots. A server that is down stays with
    its holder, which notices when it is well again.
    """
    assigned: list[Slots] = [{} for _ in held]
    for capacity in pool if held else ():
        for slots, share in zip(assigned, _assign_model(capacity, held, down), strict=True):
            slots.update(share)
    return assigned


def _assign_model(capacity: Slots, held: Sequence[Slots], down: Collection[str]) -> list[Slots]:
    free = dict(capacity)
    shares: list[Slots] = [{} for _ in held]
    for slots, share in zip(held, shares, strict=True):
        for url, count in slots.items():
            _move(url, min(count, free.get(url, 0)), free, share)
    for url in [url for url in free if url in down]:
        _move(url, free[url], free, min(shares, key=len))
    working = [url for url, count in capacity.items() if count and url not in down]
    if working:
        _even_out(shares, free, working, down)
    for share in shares:
        # Every job must reach every model, even if a slot then has two holders.
        if working and all(url in down for url in share):
            share[working[0]] = 1
    shares[0].update({url: 0 for url, count in capacity.items() if not count})
    return shares


def _even_out(shares: list[Slots], free: Slots, working: list[str], down: Collection[str]) -> None:
    has = [sum(count for url, count in share.items() if url not in down) for share in shares]
    unheld = sum(free.values())
    due, spare = divmod(sum(has) + unheld, len(shares))
    if not unheld and min(has) >= math.ceil(_FAIR_ENOUGH * due):
        return
    richest_first = sorted(range(len(shares)), key=lambda holder: -has[holder])
    lacks = {
        holder: due + (rank < spare) - has[holder] for rank, holder in enumerate(richest_first)
    }
    most_a_server = math.ceil((due + bool(spare)) / min(_LEAST_SERVERS, len(working)))
    for holder, lack in lacks.items():
        if lack < 0:
            _give_up(shares[holder], -lack, free, most_a_server, down)
    for most in most_a_server, math.inf:
        for holder, share in enumerate(shares):
            for url in [url for url in share if url in free] + list(free):
                if lacks[holder] <= 0:
                    break
                count = int(min(lacks[holder], free.get(url, 0), most - share.get(url, 0)))
                lacks[holder] -= _move(url, count, free, share)


def _give_up(share: Slots, count: int, free: Slots, most: int, down: Collection[str]) -> None:
    """First what is too much on one server, then the smallest pieces, so that few are split."""
    urls = sorted((url for url in share if url not in down), key=share.__getitem__)
    for kept in most, 0:
        for url in urls:
            count -= _move(url, min(count, share.get(url, 0) - kept), share, free)


def _move(url: str, count: int, source: Slots, target: Slots) -> int:
    if count <= 0:
        return 0
    target[url] = target.get(url, 0) + count
    source[url] -= count
    if not source[url]:
        del source[url]
    return count
