"""The constants of one schedule. Each seed draws its own, so no one tuning hides a bug."""

import math
from dataclasses import dataclass, field, replace

from keelhaul.consensus.limits import TICK_S, Limits

# The same protocol with fewer heartbeats in each time-out, which is several times cheaper to run.
BRISK = Limits(
    heartbeat_s=0.15,
    silence_s=0.5,
    isolation_s=0.7,
    election_s=0.2,
    settle_s=0.4,
    hand_over_s=0.3,
    stuck_disk_s=0.25,
    doubt_disk_s=1.0,
    recovery_grace_s=0.3,
    fetch_s=1.0,
    absence_s=3.0,
)


@dataclass(frozen=True)
class Setup:
    size: int
    shards: int
    # This is the first of them, so with several its home is the first voter.
    partitions: int
    limits: Limits = field(default_factory=Limits)
    tick_s: float = TICK_S
    storm_unit_s: float = 0.75
    latency_s: float = 0.001
    fsync_s: float = 0.003
    batching_s: float = 0.001
    encodes: bool = False
    segment_records: int = 1000
    page_rows: int = 100
    requests_per_s: float = 0.0


def draw_setup(random, size):
    brisk = random.random() < 0.85
    limits = BRISK if brisk else Limits()
    limits = replace(
        limits,
        # A leader that is slow to step down overlaps its successor for longer.
        isolation_s=limits.isolation_s * random.choice([1, 1, 3]),
        tail_s=random.choice([0.0, 0.1, 0.5, 8.0]),
        tail_bytes=random.choice([100, 1000, 1 << 20]),
        backlog_bytes=random.choice([2000, 1 << 20, 1 << 20]),
    )
    latency_s = random.choice([0.0005, 0.005, 0.03])
    fsync_s = random.choice([0.001, 0.01, 0.04])
    requests_per_s = random.choice([8, 15, 40])
    # Paging can end only if a page holds more rows than are added while it travels.
    least_page_rows = math.ceil(requests_per_s * (2 * latency_s + 4 * fsync_s))
    shards = random.choice([1, size, random.randint(1, size + 1)])
    return Setup(
        size,
        shards,
        partitions=random.choice([1, 2]),
        limits=limits,
        tick_s=0.14 if brisk else TICK_S,
        storm_unit_s=0.5 if brisk else 0.75,
        latency_s=latency_s,
        fsync_s=fsync_s,
        batching_s=random.choice([0.0005, 0.005, 0.02]),
        encodes=random.random() < 0.05,
        segment_records=shards + random.choice([3, 20, 1000]),
        page_rows=random.choice([1, 1, 30]) * least_page_rows,
        requests_per_s=requests_per_s,
    )
