"""Puts a process's unused links to the copies of a partition on standby.

Every process is connected to every copy, so that any of them can take the lead at once. A large
cluster has tens of thousands of such links, and their keep-alives would be most of its idle work.
A link on standby carries nothing. Each leader tells of the copies that it does not hear, and a
link that is in use shows a lost machine. Either news wakes the link, which then closes unless it is
answered. See journal/idle-work.md.
"""

from collections import defaultdict
from collections.abc import Mapping
from functools import partial
from random import random

from keelhaul.eventloop.ticks import next_tick
from keelhaul.leader.protocol import Profile
from keelhaul.peers.link import DOUBTED_S
from keelhaul.runtime.uplink import Uplink

_ROUND_S = 1.0
_UNUSED_S = 10.0
# A sound link carries a keep-alive sooner than this.
_SILENT_S = 1.5


class Standby:
    def __init__(self, uplinks: Mapping[int, Uplink], profile: Profile) -> None:
        self._uplinks = uplinks
        self._profile = profile
        # By partition and node.
        self._ranks = defaultdict[tuple[int, str], float](random)

    async def run(self) -> None:
        while True:
            await next_tick(_ROUND_S)
            self.review()

    def review(self) -> None:
        first, own = self._uplinks[0], self._profile.machine
        awake = [link for each in self._uplinks.values() for link in each.awake_links().items()]
        silent = {node for node, link in awake if link.silent_s >= _SILENT_S}
        lost = first.book.peers.keys() - first.links().keys() - {own}
        heard = {node for node, link in awake if link.silent_s < _SILENT_S} - {own}
        # If all the links that it uses have gone silent, this process itself may be cut off.
        is_cut_off = bool(silent - {own}) and not heard
        for number, uplink in self._uplinks.items():
            doubted = silent | lost | uplink.absent
            is_calm = first.is_large and not is_cut_off
            uplink.to_others.preference = partial(self._rank, number, doubted) if is_calm else None
            for node, link in uplink.links().items() if doubted or not is_calm else ():
                if node in doubted or not is_calm:
                    link.wake(DOUBTED_S)
            if is_calm:
                self._review_use(number, uplink, doubted)

    def _review_use(self, number: int, uplink: Uplink, doubted: set[str]) -> None:
        # By these links every node knows which machines are in its reach.
        speaks_for_machine = number == 0 and self._profile.worker == 0
        if speaks_for_machine or uplink.is_adrift or not uplink.to_others.knows_leader:
            for link in uplink.links().values():
                link.wake()
            return
        for node, link in uplink.awake_links().items():
            if not (node in doubted or uplink.uses(node, link, _UNUSED_S)):
                link.stand_by()

    def _rank(self, number: int, doubted: set[str], node: str) -> float:
        return (node in doubted) + self._ranks[number, node]
