"""Puts a process's unused links to the copies of a partition on standby.

Every process is connected to every copy, so that any of them can take the lead at once. A large
cluster has tens of thousands of such links, and their keep-alives would be most of its idle work.
A link on standby sends one every ten seconds. The link to the same node's first partition never
stands by, and so shows a lost machine. The partition's leader tells of a lost worker. Either news
wakes the link, which then closes unless it is answered. See journal/idle-work.md.
"""

from collections import defaultdict
from collections.abc import Mapping
from random import random

from keelhaul.consensus.limits import Limits
from keelhaul.eventloop.ticks import next_tick
from keelhaul.runtime.uplink import Uplink

_ROUND_S = 1.0
_UNUSED_S = 10.0
# A sound link carries a keep-alive sooner than this.
_SILENT_S = 1.5
# A link that is woken by bad news counts as silent for this long already.
_DOUBTED_S = 2.0


class Standby:
    def __init__(self, uplinks: Mapping[int, Uplink]) -> None:
        self._uplinks = uplinks
        # By partition and node.
        self._ranks = defaultdict[tuple[int, str], float](random)

    async def run(self) -> None:
        while True:
            await next_tick(_ROUND_S)
            self.review()

    def review(self) -> None:
        first = self._uplinks[0]
        is_large = len(first.book.peers) >= Limits().least_quiet_nodes
        heard = {node for node, link in first.links().items() if link.silent_s < _SILENT_S}
        for number, uplink in self._uplinks.items():
            if number:
                self._review(number, uplink, heard - uplink.absent if is_large else set())

    def _review(self, number: int, uplink: Uplink, sound: set[str]) -> None:
        def rank(node: str) -> float:
            return (node not in sound) + self._ranks[number, node]

        uplink.to_others.preference = rank if sound else None
        for node, link in uplink.links().items():
            if node not in sound:
                link.wake(_DOUBTED_S)
            elif uplink.uses(node, link, _UNUSED_S):
                link.wake()
            elif link.silent_s < _SILENT_S:
                link.stand_by()
