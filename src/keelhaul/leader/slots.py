"""Slot assignment: which executor may use each server's slots.

Each slot has one holder, so a router's count of the work on its slots is exact. A move loses the
server's cached prefixes and idles the slot for a while, so as few as possible are moved.
"""

import math
import zlib
from collections import deque
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, filterfalse, takewhile

from keelhaul.config.schema import Model
from keelhaul.leader.protocol import Slots

# A holder this close to its due is left alone, so that one dead server moves nothing.
_SLACK = 0.1
# A holder's slots of a model are spread over this many servers, so that it depends on no one. With
# this many for each holder, no server is split. A router has only its part of a split server's KV
# memory, and long prompts fit small parts badly. See journal/sessions-on-split-servers.md.
_LEAST_SERVERS = 2


def pool_slots(model: Model) -> Slots:
    """A draining server has none, but is listed last, since somebody must still report on it."""
    # In hash order, so that neighbours in the file, which often fail together, land apart.
    urls = sorted(model.servers, key=lambda url: (zlib.crc32(url.encode()), url))
    draining = dict.fromkeys(model.draining, 0)
    return dict.fromkeys(filterfalse(draining.__contains__, urls), model.slots) | draining


def assign(
    capacity: Slots,
    held: Sequence[Slots],
    down: Collection[str],
    weights: Sequence[float] = (),
    jobs: int = 0,
    widths: Sequence[int] = (),
) -> list[Slots]:
    """What each holder should have of one model. Earlier holders win a disputed slot.

    Holders share the working slots by `weights`, or else equally, except that the slots which their
    `jobs` leave idle go to those with wide jobs. A server that is down stays with its holder, which
    notices when it is well again. Python loops only over the servers that move or are split.
    """
    if not held:
        return []
    free, working = dict(capacity), dict(capacity)
    draining = dict.fromkeys(takewhile(lambda url: not capacity[url], reversed(capacity)), 0)
    down = {url for url in down if url in capacity}
    for url in chain(down, draining):
        working.pop(url, None)
    shares = [_claim(slots, free) for slots in held]
    for url in list(filter(down.__contains__, free)):
        _move(url, free[url], free, min(shares, key=len))
    parts, is_whole = weights or [1] * len(held), len(working) >= _LEAST_SERVERS * len(held)
    if any(widths) and 0 < (idle := sum(working.values()) - jobs) < len(held) * max(widths):
        served, is_whole = min(idle / sum(widths), 1.0), False
        parts = [max(jobs, 1) / len(held) + served * width for width in widths]
    if working:
        _even_out(shares, free, working, down, parts, is_whole=is_whole)
    for share in shares:
        # Every job must reach every model, even if a slot then has two holders.
        if working and share.keys() <= down:
            share[next(iter(working))] = 1
        elif not share and any(capacity.values()):
            # Only a step can show that a failing server has recovered, and this holder's may be the
            # only ones.
            richest = max(shares, key=lambda each: sum(each.values()))
            url = max(richest, key=richest.__getitem__)
            _move(url, 1, richest if sum(richest.values()) > 1 else {url: 1}, share)
    shares[0].update(draining)
    return shares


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


def _claim(slots: Slots, free: Slots) -> Slots:
    """Takes out of `free` as many of these slots as it has."""
    if slots.items() <= free.items() and all(slots.values()):
        return dict(zip(slots, map(free.pop, slots), strict=True))
    share: Slots = {}
    for url in filter(free.__contains__, slots):
        _move(url, min(slots[url], free[url]), free, share)
    return share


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
    working: Slots,
    down: set[str],
    weights: Sequence[float],
    *,
    is_whole: bool,
) -> None:
    has = [sum(s.values()) - sum(map(s.__getitem__, s.keys() & down)) for s in shares]
    unheld, unit = sum(free.values()), next(iter(working.values())) if is_whole else 1
    dues = _dues([count // unit for count in has], (sum(has) + unheld) // unit, weights)
    dues = [due * unit for due in dues]
    lacks = [due - count for due, count in zip(dues, has, strict=True)]
    if not unheld and all(abs(lack) <= _SLACK * due for lack, due in zip(lacks, dues, strict=True)):
        return
    most_a_server = [math.ceil(due / min(_LEAST_SERVERS, len(working))) for due in dues]
    if is_whole:
        most_a_server = [unit] * len(shares)
        for holder, share in enumerate(shares):
            if sum(share.values()) < unit * len(share):
                for url in [url for url in share if share[url] < unit and url not in down]:
                    lacks[holder] += _move(url, share[url], share, free)
    for share, lack, most in zip(shares, lacks, most_a_server, strict=True):
        if lack < 0:
            _give_up(share, -lack, free, most, down)
    for limits in most_a_server, dues:
        # Each holder goes on from where the last stopped, or the last would get a single server.
        line = deque(free)
        for holder, share in enumerate(shares):
            if lacks[holder] <= 0:
                continue
            for url in chain(list(filter(free.__contains__, share)), _one_round(line, free)):
                count = min(lacks[holder], free.get(url, 0), limits[holder] - share.get(url, 0))
                lacks[holder] -= _move(url, count, free, share)
                if lacks[holder] <= 0:
                    break


def _one_round(line: deque[str], free: Slots) -> Iterator[str]:
    """Each server goes to the back of the line as it is offered, and leaves once it is used up."""
    for _ in range(len(line)):
        if (url := line.popleft()) in free:
            line.append(url)
            yield url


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
