"""One worker's counters since it started. Every key comes from a bounded set."""

from bisect import bisect_left
from collections.abc import Callable, Sequence
from typing import Any, TypeVar, cast

import msgspec

from keelhaul.jobs.problem import TURNED_AWAY

_T = TypeVar("_T")

BUCKETS_S = (
    *(0.002, 0.005, 0.01, 0.015, 0.02, 0.025, 0.035, 0.05, 0.1, 0.25, 0.5),
    *(1.0, 2.0, 5.0, 10.0, 15.0, 20.0, 30.0, 45.0, 60.0, 90.0, 120.0, 300.0, 900.0),
)


class Histogram(msgspec.Struct):
    # One count for each bucket's upper bound, and a last one for anything above.
    counts: list[int] = msgspec.field(default_factory=lambda: [0] * (len(BUCKETS_S) + 1))
    # The sum of each bucket's values, which says where in a wide bucket they lie.
    sums_s: list[float] = msgspec.field(default_factory=lambda: [0.0] * (len(BUCKETS_S) + 1))

    def observe(self, seconds: float, times: int = 1) -> None:
        bucket = bisect_left(BUCKETS_S, seconds)
        self.counts[bucket] += times
        self.sums_s[bucket] += times * seconds

    def count_above(self, bound_s: float) -> int:
        """`bound_s` is one of `BUCKETS_S`."""
        return sum(self.counts[BUCKETS_S.index(bound_s) + 1 :])


class Counters(msgspec.Struct):
    jobs_accepted: int = 0
    jobs_completed: int = 0
    jobs_on_time: int = 0
    background_jobs_completed: int = 0
    # These two are parts of `jobs_failed` (without the cancelled) and of `requests_refused`. The
    # second counts the requests that were turned away and would have started no job, or were only
    # sent on to another machine by one that starts or stops.
    background_jobs_failed: int = 0
    others_turned_away: int = 0
    # The second again, by error code.
    others_refused: dict[str, int] = {}
    # Normal jobs that were cancelled when they were already past their deadline.
    jobs_cancelled_late: int = 0
    elections_won: int = 0
    slots_moved: int = 0
    # By `home`, or by why not. See `leader/placer.py`.
    turns_placed: dict[str, int] = {}
    # By error code.
    jobs_failed: dict[str, int] = {}
    requests_refused: dict[str, int] = {}
    # By model.
    steps_committed: dict[str, int] = {}
    output_tokens: dict[str, int] = {}
    judge_requests: dict[str, int] = {}
    # By `usage_key`, of every attempt.
    prompt_tokens_used: dict[str, int] = {}
    output_tokens_used: dict[str, int] = {}
    # By fault.
    attempts_failed: dict[str, int] = {}
    job_duration: Histogram = msgspec.field(default_factory=Histogram)
    commit_duration: Histogram = msgspec.field(default_factory=Histogram)
    sync_duration: Histogram = msgspec.field(default_factory=Histogram)

    @property
    def jobs_refused(self) -> int:
        """Sound requests for new jobs that were turned away."""
        turned_away = sum(self.requests_refused.get(code, 0) for code in TURNED_AWAY)
        return turned_away - self.others_turned_away


def usage_key(model: str, tenant: str) -> str:
    return f"{model}\0{tenant}"


def model_and_tenant(key: str) -> list[str]:
    return key.split("\0", 1)


def add(counts: dict[str, int], key: str, amount: int = 1) -> None:
    counts[key] = counts.get(key, 0) + amount


def combine(counters: Sequence[_T], merge: Callable[[Sequence[Any]], Any] = sum) -> _T:
    """Merge like-shaped counters field by field, key by key and bucket by bucket."""
    alike: Sequence[Any] = counters
    first = alike[0]
    merged: Any
    if isinstance(first, msgspec.Struct):
        fields = zip(*map(msgspec.structs.astuple, alike), strict=True)
        merged = type(first)(*(combine(field, merge) for field in fields))
    elif isinstance(first, dict):
        keys = sorted({key for counts in alike for key in counts})
        merged = {key: merge([counts.get(key, 0) for counts in alike]) for key in keys}
    elif isinstance(first, list):
        merged = [merge(bucket) for bucket in zip(*alike, strict=True)]
    else:
        merged = merge(alike)
    return cast(_T, merged)
