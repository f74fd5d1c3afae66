"""Pulling a log that is further on, and serving peers that pull.

A peer a little behind gets entries. One far behind gets a checkpoint, which leaves out the jobs
that ended before it. If enough other nodes have archived those, it takes the checkpoint at once.
That leaves a gap in its archive, which it backfills while it archives newer jobs as any node does.
If not, it pages through a peer's archive first.
"""

import math
from typing import NamedTuple

from keelhaul.consensus.failure_detector import FailureDetector
from keelhaul.consensus.limits import Limits
from keelhaul.consensus.messages import Fetch, FetchPage, Page
from keelhaul.consensus.outbox import Outbox, ReadPage, SendTo, StorePage
from keelhaul.consensus.page_size import PageSize
from keelhaul.consensus.shard import Shard


class _Asked(NamedTuple):
    node: int
    after: int
    at: float


class CatchUp:
    def __init__(
        self, shards: int, detector: FailureDetector, outbox: Outbox, limits: Limits
    ) -> None:
        self._detector = detector
        self._outbox = outbox
        self._limits = limits
        # The requests under way, by shard and by whether they are for a backfill. The two kinds are
        # kept apart so that a page which the node needs in order to follow the log never waits
        # behind a backfill.
        self._asked: dict[tuple[int, bool], _Asked] = {}
        # With the same keys: the page that is being written to the archive, and the peer it came
        # from.
        self._storing: dict[tuple[int, bool], tuple[Page, int]] = {}
        self._covered_when_asked: dict[int, int] = {}
        self._turn = 0
        self.page_size = PageSize(shards)

    def covered(self, shard: Shard) -> int:
        """The index through which a checkpoint may leave out the shard's ended jobs."""
        return max(shard.head, self._kept_by_enough(shard))

    def lacks_copies(self, shard: Shard) -> bool:
        """Whether this node is missing ended jobs that too few peers in reach have."""
        return shard.missing_through > self._kept_by_enough(shard)

    def holders(self, shard: Shard, after: int | None = None) -> list[int]:
        """The peers in reach that have the rows just past `after`, or the first that is missing."""
        after = shard.archived.whole_through if after is None else after
        return [
            node for node, whole in self._detector.archives(shard.number).items() if whole > after
        ]

    def pull(self, shard: Shard, source: int) -> None:
        """Ask `source` for its log, unless an answer is already on its way."""
        if not self._awaits(shard, is_backfill=False):
            covered, size = self.covered(shard), self.page_size.bytes
            # An earlier request may still be answered, so the most that was claimed is kept.
            earlier = self._covered_when_asked.get(shard.number, 0)
            self._covered_when_asked[shard.number] = max(covered, earlier)
            fetch = Fetch(shard.number, shard.commit, shard.head, covered, size)
            self._ask(self._stand_in(shard, source), fetch, is_backfill=False)

    def backfill(self, shard: Shard, source: int | None = None) -> None:
        """Ask for the next page of a gap, from `source` or else from each peer in turn."""
        if shard.lacks_rows:
            self._ask_for_page(shard, shard.archived.whole_through, source, is_backfill=True)

    def give_up(self, shard: Shard) -> None:
        """Go on without the ended jobs that this node lacks."""
        nothing = Page(shard.number, shard.archived.whole_through, shard.missing_through, [])
        self.paged(shard, self._detector.me, nothing)

    def serve(self, shard: Shard, node: int, fetch: Fetch | FetchPage) -> None:
        if isinstance(fetch, Fetch) and fetch.commit >= shard.log.base_index:
            transfer = shard.transfer_after(min(fetch.commit, shard.log.last_index))
        elif isinstance(fetch, Fetch) and fetch.covered >= shard.ledger.rows_after:
            transfer = shard.checkpoint(fetch.archived)
        else:
            read = ReadPage(node, shard.number, fetch.archived, fetch.page_bytes)
            self._outbox.events.append(read)
            return
        self._outbox.events.append(SendTo(node, transfer))

    def answered(self, shard: Shard) -> int:
        """Notes that a transfer has come, and returns the value of `covered` to judge it by.

        A large transfer delays its source's heartbeats, so the source looks out of reach just as
        the transfer arrives. Therefore what `covered` was at the time of the request counts too.
        """
        self._asked.pop((shard.number, False), None)
        return max(self.covered(shard), self._covered_when_asked.pop(shard.number, 0))

    def paged(self, shard: Shard, node: int, page: Page) -> None:
        for key in (shard.number, False), (shard.number, True):
            if (asked := self._asked.get(key)) and (asked.node, asked.after) == (node, page.after):
                del self._asked[key]
                self.page_size.page_arrived(node)
        if page.through <= page.after:
            if page.after == shard.head:
                # The source has the log that is wanted, but these rows are in one of its own gaps.
                self._ask_for_page(shard, page.after, None, is_backfill=False)
            return
        is_backfill = shard.lacks_rows and page.after == shard.archived.whole_through
        is_wanted = is_backfill or page.after <= shard.head < page.through
        if is_wanted and (shard.number, is_backfill) not in self._storing:
            self._storing[shard.number, is_backfill] = page, node
            self._outbox.events.append(StorePage(page))

    def archived(self, shard: Shard) -> None:
        for is_backfill in False, True:
            if storing := self._storing.get((shard.number, is_backfill)):
                page, source = storing
                if shard.archived.end_of_run(page.after) >= page.through:
                    del self._storing[shard.number, is_backfill]
                    (self.backfill if is_backfill else self.pull)(shard, source)

    def disconnected(self, node: int) -> None:
        self.page_size.disconnected(node)
        # The peer may have lost its archive, so earlier values of `covered` no longer hold.
        self._covered_when_asked.clear()
        self._asked = {key: asked for key, asked in self._asked.items() if asked.node != node}

    def _kept_by_enough(self, shard: Shard) -> int:
        """The highest index that is archived by at least half of the voters, and at least two."""
        membership = self._detector.membership
        # A peer with a newer membership may no longer be the voter that this node takes it for.
        archives = {
            node: heartbeat.archived[shard.number]
            for node, heartbeat in self._detector.in_reach().items()
            if heartbeat.membership_version <= membership.version
        }
        kept = []
        for voters in membership.voter_sets:
            claims = sorted(archives[node] for node in voters & archives.keys())
            enough = max(2, math.ceil(len(voters) / 2))
            kept.append(claims[-enough] if len(claims) >= enough else 0)
        return min(kept)

    def _ask_for_page(
        self, shard: Shard, after: int, source: int | None, *, is_backfill: bool
    ) -> None:
        if self._awaits(shard, is_backfill=is_backfill):
            return
        if holders := self.holders(shard, after):
            if source is None or source not in holders:
                self._turn += 1
                source = holders[self._turn % len(holders)]
            fetch = FetchPage(shard.number, after, self.page_size.bytes)
            self._ask(source, fetch, is_backfill=is_backfill)

    def _stand_in(self, shard: Shard, source: int) -> int:
        """Chooses a peer with a whole archive in place of a source that is backfilling."""
        heartbeats, number = self._detector.up_peers(), shard.number
        if source in heartbeats and heartbeats[source].backfilling:
            for node, heartbeat in heartbeats.items():
                if (
                    not heartbeat.backfilling
                    and heartbeat.archived[number] > shard.commit
                    and heartbeat.durable.position(number) > shard.log.position
                ):
                    return node
        return source

    def _awaits(self, shard: Shard, *, is_backfill: bool) -> bool:
        detector, key = self._detector, (shard.number, is_backfill)
        return key in self._storing or (
            (asked := self._asked.get(key)) is not None
            and detector.waking_s < asked.at + self._limits.fetch_s
            and asked.node in detector.in_reach()
        )

    def _ask(self, source: int, fetch: Fetch | FetchPage, *, is_backfill: bool) -> None:
        if source in self._detector.in_reach():
            asked = _Asked(source, fetch.archived, self._detector.waking_s)
            self._asked[fetch.shard, is_backfill] = asked
            self._outbox.events.append(SendTo(source, fetch))
