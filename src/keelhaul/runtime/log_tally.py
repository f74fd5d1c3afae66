"""Counts what a partition's logs have lately committed, on every replica.

A leader's own counters die with it, just when an operator needs them.
"""

import math
from collections import defaultdict
from collections.abc import Sequence

from keelhaul.consensus.outbox import Applied
from keelhaul.consensus.shard import Shard
from keelhaul.jobs.records import Accepted, Entry, Facts, Failed
from keelhaul.telemetry.counters import Counters, add, combine
from keelhaul.telemetry.vitals import RECENT_S

_KEPT_S = RECENT_S + 10


class LogTally:
    def __init__(self, shards: Sequence[Shard]) -> None:
        self._shards = shards
        # By shard and second of its clock, so that old entries stay old in a catch-up.
        self._seconds = [defaultdict[int, Counters](Counters) for _ in shards]

    def count(self, applied: Applied) -> None:
        seconds = self._seconds[applied.shard]
        for entry in applied.entries:
            if type(entry.record) is Accepted:
                seconds[int(entry.time_s)].jobs_accepted += 1
            elif entry.facts is not None:
                _count_end(seconds[int(entry.time_s)], entry, entry.facts)
        if len(seconds) > 2 * _KEPT_S:
            for second in sorted(seconds)[: -int(_KEPT_S)]:
                del seconds[second]

    def recent(self, now: float, window_s: float) -> Counters:
        """Elections are of a whole minute, since in a crash loop no process lives that long."""
        parts, elections = [Counters()], 0
        for shard, seconds in zip(self._shards, self._seconds, strict=True):
            if math.isfinite(clock_s := shard.clock(now)):
                first = math.floor(clock_s - window_s)
                parts += [counters for second, counters in seconds.items() if second >= first]
                elections += sum(at > clock_s - RECENT_S for at in shard.terms_began_s)
        total = combine(parts)
        total.elections_won = elections
        return total


def _count_end(counters: Counters, entry: Entry, facts: Facts) -> None:
    is_background = not facts.is_reported
    if isinstance(record := entry.record, Failed):
        add(counters.jobs_failed, record.code)
        counters.background_jobs_failed += is_background and record.code != "cancelled"
    elif is_background:
        counters.background_jobs_completed += 1
    else:
        counters.jobs_completed += 1
        counters.jobs_on_time += facts.on_time
        counters.job_duration.observe(facts.milliseconds / 1000)
