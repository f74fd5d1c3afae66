"""The background jobs that wait for an executor.

There may be hundreds of thousands, so the leader keeps only their key hashes, and reads the rest
from the ledger when it needs one. An entry may be out of date, and whoever takes it checks.
"""

import itertools
import math
from collections import OrderedDict
from collections.abc import Iterator

from keelhaul.consensus.shard import Shard
from keelhaul.jobs.ledger import acceptance
from keelhaul.jobs.records import Accepted

# These bound a tick's length, however many jobs a new leader finds or time out at once.
_INHERITED_A_TICK = 4000
_TIMED_OUT_A_TICK = 5000
_SWEEP_S = 0.5


class BackgroundQueue:
    """Tenants take turns, and each one's jobs go in the order in which they came."""

    def __init__(self) -> None:
        # For each tenant, its jobs' key hashes and when those time out.
        self.tenants: OrderedDict[str, OrderedDict[bytes, float]] = OrderedDict()
        self._inherited: Iterator[tuple[Shard, bytes]] = iter(())
        self._overdue: list[bytes] = []
        self._sweep_at = math.inf

    def add(self, record: Accepted, accepted_at: float, *, first: bool = False) -> None:
        if (jobs := self.tenants.get(record.tenant)) is None:
            jobs = self.tenants[record.tenant] = OrderedDict()
        jobs[record.key_hash] = time_out_at = accepted_at + record.timeout_s
        if first:
            jobs.move_to_end(record.key_hash, last=False)
        self._sweep_at = min(self._sweep_at, time_out_at)

    def inherit(self, shard: Shard, key_hashes: list[bytes]) -> None:
        self._inherited = itertools.chain(self._inherited, zip(itertools.repeat(shard), key_hashes))

    def discard(self, record: Accepted) -> None:
        if (jobs := self.tenants.get(record.tenant)) is not None:
            jobs.pop(record.key_hash, None)
            if not jobs:
                del self.tenants[record.tenant]

    def pop(self) -> bytes:
        tenant, jobs = self.tenants.popitem(last=False)
        key_hash, _ = jobs.popitem(last=False)
        if jobs:
            self.tenants[tenant] = jobs
        return key_hash

    def tick(self, now: float) -> list[bytes]:
        """Queue some of the inherited jobs, and return some of those that have timed out."""
        for shard, key_hash in itertools.islice(self._inherited, _INHERITED_A_TICK):
            if (history := shard.ledger.live.get(key_hash)) is not None:
                self.add(acceptance(history), history[0].time_s - shard.clock_offset_s)
        if now > self._sweep_at and not self._overdue:
            queues = self.tenants.values()
            self._overdue = [
                key_hash for jobs in queues for key_hash, at in jobs.items() if at < now
            ]
            times = [now] if self._overdue else [min(jobs.values()) for jobs in queues]
            first_at = min(times, default=math.inf)
            self._sweep_at = max(first_at, now + _SWEEP_S)
        overdue = self._overdue[-_TIMED_OUT_A_TICK:]
        del self._overdue[-_TIMED_OUT_A_TICK:]
        return overdue

    def put_back(self, overdue: list[bytes]) -> None:
        """The next tick returns them again."""
        self._overdue += overdue
