"""Slot assignment: which executor may use each server's slots.

Each slot has one holder, so a router's count of the work on its slots is exact. A move loses the
server's cached prefixes and idles the slot for a while, so as few as possible are moved.
"""

import math
import zlib
from collections.abc import Collection, Sequence
from itertools import chain

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Slots

# A holder this close to its due is left alone, so that one dead server moves nothing.
_SLACK = 0.1
# A holder's slots of a model are spread over this many servers, so that it depends on no one.
_LEAST_SERVERS = 3


def pool_slots(model: Model) -> Slots:
    """A draining server has none, but stays listed, since somebody must still report on it."""
    # In hash order, so that neighbours in the file, which often fail together, land apart.
    urls = sorted(model.servers, key=lambda url: (zlib.crc32(url.encode()), url))
    return dict.fromkeys(urls, model.slots) | dict.fromkeys(model.draining, 0)


def assign(
    pool: Sequence[Slots],
    held: Sequence[Slots],
    down: Collection[str],
    weights: Sequence[float] = (),
    jobs: int = 0,
    widths: Sequence[int] = (),
) -> list[Slots]:
    """What each holder should have, given what it has. Earlier holders win a disputed slot.

    Holders share each model's working slots by `weights`, or else equally, except that the slots
    which their `jobs` leave idle go to those with wide jobs. A server that is down stays with its
    holder, which notices when it is well again.
    """
    assigned: list[Slots] = [{} for _ in held]
    for capacity in pool if held else ():
        parts = weights or [1] * len(held)
        if any(widths):
            working = sum(count for url, count in capacity.items() if url not in down)
            if 0 < working - jobs < len(held) * max(widths):
                served = min((working - jobs) / sum(widths), 1.0)
                parts = [max(jobs, 1) / len(held) + served * width for width in widths]
        shares = _assign_model(capacity, held, down, parts)
        for slots, share in zip(assigned, shares, strict=True):
            slots.update(share)
    return assigned


def trade(
    own: Slots, other: Slots, tried: Collection[str], usable: Collection[str]
) -> tuple[Slots, Slots] | None:
    """Two shares, after the first has given a slot on a tried server for one on a new server."""
    given = max(
        [url for url in tried if own.get(url) and url in usable], key=own.__getitem__, default=None
    )
    taken = next((url for url in other if other[url] and url in usable and url not in tried), None)
    if given is None or taken is None:
        return None
    own, other = dict(own), dict(other)
    _move(given, 1, own, other)
    _move(taken, 1, other, own)
    return own, other


def _assign_model(
    capacity: Slots, held: Sequence[Slots], down: Collection[str], weights: Sequence[float]
) -> list[Slots]:
    free = dict(capacity)
    shares: list[Slots] = [{} for _ in held]
    for slots, share in zip(held, shares, strict=True):
        for url in filter(capacity.__contains__, slots):
            _move(url, min(slots[url], free.get(url, 0)), free, share)
    for url in [url for url in free if url in down]:
        _move(url, free[url], free, min(shares, key=len))
    working = [url for url, count in capacity.items() if count and url not in down]
    if working:
        _even_out(shares, free, working, down, weights)
    for share in shares:
        # Every job must reach every model, even if a slot then has two holders.
        if working and all(url in down for url in share):
            share[working[0]] = 1
        elif not share and any(capacity.values()):
            # Only a step can show that a failing server has recovered, and this holder's may be the
            # only ones.
            richest = max(shares, key=lambda each: sum(each.values()))
            url = max(richest, key=richest.__getitem__)
            _move(url, 1, richest if sum(richest.values()) > 1 else {url: 1}, share)
    shares[0].update({url: 0 for url, count in capacity.items() if not count})
    return shares


def _dues(has: list[int], total: int, weights: Sequence[float]) -> list[int]:
    """Each is due a slot and its part of the rest. What rounding leaves stays where it is."""
    least = min(total // len(has), 1)
    part = (total - least * len(has)) / sum(weights)
    dues = [least + math.floor(part * weight) for weight in weights]
    richest_first = sorted(range(len(has)), key=lambda holder: dues[holder] - has[holder])
    for holder in richest_first[: total - sum(dues)]:
        dues[holder] += 1
    return dues


def _even_out(
    shares: list[Slots],
    free: Slots,
    working: list[str],
    down: Collection[str],
    weights: Sequence[float],
) -> None:
    has = [sum(count for url, count in share.items() if url not in down) for share in shares]
    unheld = sum(free.values())
    dues = _dues(has, sum(has) + unheld, weights)
    lacks = [due - count for due, count in zip(dues, has, strict=True)]
    if not unheld and all(abs(lack) <= _SLACK * due for lack, due in zip(lacks, dues, strict=True)):
        return
    most_a_server = [math.ceil(due / min(_LEAST_SERVERS, len(working))) for due in dues]
    for share, lack, most in zip(shares, lacks, most_a_server, strict=True):
        if lack < 0:
            _give_up(share, -lack, free, most, down)
    for limits in most_a_server, dues:
        # In reverse, so that servers leave the line cheaply as they are used up.
        line = list(reversed(free))
        for holder, share in enumerate(shares):
            while line and line[-1] not in free:
                line.pop()
            for url in chain([url for url in share if url in free], reversed(line)):
                if lacks[holder] <= 0:
                    break
                count = min(lacks[holder], free.get(url, 0), limits[holder] - share.get(url, 0))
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
