"""One worker's counters since it started. Every key comes from a bounded set."""

from bisect import bisect_left

import msgspec

BUCKETS_S = (
    *(0.002, 0.005, 0.01, 0.015, 0.02, 0.025, 0.035, 0.05, 0.1, 0.25, 0.5),
    *(1.0, 2.0, 5.0, 10.0, 15.0, 20.0, 30.0, 45.0, 60.0, 90.0, 120.0, 300.0, 900.0),
)


class Histogram(msgspec.Struct):
    # One count for each bucket's upper bound, and a last one for anything above.
    counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(BUCKETS_S) + 1))
    total_s: float = 0.0

    def observe(self, seconds: float) -> None:
        self.counts[bisect_left(BUCKETS_S, seconds)] += 1
        self.total_s += seconds


class Tally(msgspec.Struct):
    jobs_accepted: int = 0
    jobs_completed: int = 0
    jobs_on_time: int = 0
    elections_won: int = 0
    # By error code.
    jobs_failed: dict[str, int] = {}
    requests_refused: dict[str, int] = {}
    # By model.
    steps_committed: dict[str, int] = {}
    output_tokens: dict[str, int] = {}
    # By fault.
    attempts_failed: dict[str, int] = {}
    job_duration: Histogram = msgspec.field(default_factory=Histogram)
    commit_duration: Histogram = msgspec.field(default_factory=Histogram)
    sync_duration: Histogram = msgspec.field(default_factory=Histogram)


def add(counts: dict[str, int], key: str, amount: int = 1) -> None:
    counts[key] = counts.get(key, 0) + amount
