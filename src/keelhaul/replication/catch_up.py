"""Pulling a log that is further on, and serving peers that pull.

A peer a little behind gets entries. One far behind pages through the archive first, then gets a
checkpoint, so no replica ever holds a ledger without the ended jobs before it.
"""

from keelhaul.replication.limits import Limits
from keelhaul.replication.messages import Fetch, Page
from keelhaul.replication.outbox import Outbox, ReadPage, SendTo, StorePage
from keelhaul.replication.roster import Roster
from keelhaul.replication.shard import Shard


class CatchUp:
    def __init__(self, roster: Roster, outbox: Outbox, limits: Limits) -> None:
        self._roster = roster
        self._outbox = outbox
        self._limits = limits
        # By shard: the peer that was asked, and when to give up on it.
        self._asked: dict[int, tuple[int, float]] = {}
        # By shard: the page on its way to the archive, as its source and last index.
        self._storing: dict[int, tuple[int, int]] = {}

    def pull(self, shard: Shard, source: int) -> None:
        """Ask `source` for its log, unless an answer is already on its way."""
        roster, number = self._roster, shard.number
        if number in self._storing:
            return
        if number in self._asked:
            asked, deadline = self._asked[number]
            if roster.waking_s < deadline and asked in roster.in_reach():
                return
        if source in roster.in_reach():
            self._asked[number] = source, roster.waking_s + self._limits.fetch_s
            self._outbox.events.append(SendTo(source, Fetch(number, shard.commit, shard.archived)))

    def serve(self, shard: Shard, node: int, fetch: Fetch) -> None:
        if fetch.commit >= shard.log.base_index:
            transfer = shard.transfer_after(min(fetch.commit, shard.log.last_index))
        elif fetch.archived >= shard.ledger.rows_after:
            transfer = shard.checkpoint(fetch.archived)
        else:
            self._outbox.events.append(ReadPage(node, shard.number, fetch.archived))
            return
        self._outbox.events.append(SendTo(node, transfer))

    def answered(self, shard: Shard) -> None:
        self._asked.pop(shard.number, None)

    def paged(self, shard: Shard, node: int, page: Page) -> None:
        self.answered(shard)
        if page.after <= shard.archived < page.through and shard.number not in self._storing:
            self._storing[shard.number] = node, page.through
            self._outbox.events.append(StorePage(page))

    def archived(self, shard: Shard) -> None:
        if shard.number in self._storing:
            source, through = self._storing[shard.number]
            if shard.archived >= through:
                del self._storing[shard.number]
                self.pull(shard, source)

    def disconnected(self, node: int) -> None:
        self._asked = {number: asked for number, asked in self._asked.items() if asked[0] != node}
