"""After any start, a node proves to itself that it holds all that it ever acknowledged.

What it helped to commit is on a majority, so on at least one of any half of the cluster, rounded
up, drawn from the other nodes.
"""

import math

from keelhaul.replication.catch_up import CatchUp
from keelhaul.replication.limits import Limits
from keelhaul.replication.messages import NO_SERIAL, Serial, Standing
from keelhaul.replication.roster import Roster
from keelhaul.replication.shard import Shard


class Recovery:
    def __init__(self, roster: Roster, limits: Limits, *, vouched: bool) -> None:
        self._roster = roster
        self._limits = limits
        self.vouched = vouched
        size = roster.size
        self._needed = roster.quorum - 1 if vouched or size == 1 else math.ceil(size / 2)
        # Each peer's first trusted standing since it learned of this start. Later ones would move
        # the goal for as long as the cluster is busy.
        self._reports: dict[int, Standing] = {}
        # By reporter: the stamp of this node's newest frame when the report arrived.
        self._arrived_after: dict[int, float] = {}
        self._enough_since = math.inf
        self._copied_at = -math.inf
        self.waiting_for = "the first word from other nodes"

    def forget(self, node: int) -> None:
        self._reports.pop(node, None)

    def finished(self, shards: list[Shard], catch_up: CatchUp, serial: Serial) -> bool:
        roster = self._roster
        reachable = self._gather()
        reports = self._reports
        if roster.size == 1 and serial == NO_SERIAL and not self.vouched:
            self.waiting_for = "the operator to restore the damaged disk, or to --vouch for it"
            return False
        if len(reports) < self._needed:
            self._enough_since = math.inf
            self.waiting_for = (
                f"{self._needed} other nodes with intact disks, of which {len(reports)} are in "
                "reach; if this disk is known to be current, restart with --vouch"
            )
            return False
        self._enough_since = min(self._enough_since, roster.waking_s)
        behind = 0
        for shard in shards if reports else ():
            position, source = max((s.position(shard.number), n) for n, s in reports.items())
            if position > shard.log.position:
                catch_up.pull(shard, source)
                behind += 1
        if behind:
            self.waiting_for = f"{behind} of {len(shards)} shards to be copied from other nodes"
            return False
        if self._lacks_ended_jobs(shards, catch_up):
            self.waiting_for = "ended jobs to be copied, since too few nodes in reach have them"
            return False
        # A recovering reporter may itself be on an old disk, so others are worth a short wait.
        self.waiting_for = "a moment, in case more nodes report"
        return self._reports_overlap() and (
            sum(not report.recovering for report in reports.values()) >= self._needed
            or reachable == roster.size - 1
            or roster.waking_s - self._enough_since >= self._limits.recovery_grace_s
        )

    def _lacks_ended_jobs(self, shards: list[Shard], catch_up: CatchUp) -> bool:
        """A vouched node gives up those that nobody in a majority has, as only lost disks did."""
        short = list(filter(catch_up.lacks_copies, shards))
        waking_s = self._roster.waking_s
        if any(map(catch_up.holders, short)):
            self._copied_at = waking_s
        waited_s = waking_s - max(self._copied_at, self._enough_since)
        if self.vouched and waited_s > self._limits.give_up_s:
            for shard in short:
                catch_up.give_up(shard)
        return bool(short)

    def _reports_overlap(self) -> bool:
        """Whether enough reporters are known to have held this start's number at one moment.

        A reporter that is itself recovering could lose its disk, and this number with it, and come
        back under a lower number of its own, which no crash vector would show.
        """
        me, frames = self._roster.me, self._roster.in_reach()
        spans = [(self._arrived_after[node], frames[node].heard[me]) for node in self._reports]
        return self._needed == 0 or any(
            sum(arrived <= moment < echoed for arrived, echoed in spans) >= self._needed
            for moment, _ in spans
        )

    def _gather(self) -> int:
        """Bring the reports up to date, and count the peers in reach."""
        roster = self._roster
        frames = {n: f for n, f in roster.in_reach().items() if roster.hears_this_start(f)}
        highest = _highest_serials(roster)

        def trusted(node: int, standing: Standing) -> bool:
            intact = standing.serial != NO_SERIAL and standing.serial >= highest[node]
            return intact or standing.vouched or not standing.recovering

        kept = {n: s for n, s in self._reports.items() if n in frames and trusted(n, s)}
        self._reports = {n: f.standing for n, f in frames.items() if trusted(n, f.standing)} | kept
        self._arrived_after.update(dict.fromkeys(self._reports.keys() - kept.keys(), roster.stamp))
        return len(frames)


def _highest_serials(roster: Roster) -> list[Serial]:
    """By node, the furthest that anyone saw its disk get."""
    memories = [peer.frame.standing.witnessed for peer in roster.peers if peer.frame is not None]
    return [max(column) for column in zip(roster.witnessed, *memories, strict=True)]
