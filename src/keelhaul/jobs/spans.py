"""Stretches of a job's time, and what the job was doing in each."""

from collections import Counter
from collections.abc import Iterable
from itertools import pairwise
from typing import Literal, get_args

import msgspec
from msgspec.structs import replace

# Where several overlap, as parallel steps do, the time counts for the first in this order.
Activity = Literal[
    "running",
    "discarded",
    "failed",
    "judged",
    "held",
    "queued",
    "client",
    "interrupted",
    "overhead",
    "unknown",
]
ACTIVITIES: tuple[Activity, ...] = get_args(Activity)
# Executors look their jobs over once a second, so they tell of one twice in this time.
NEWS_LASTS_S = 2.5
# A request flows, and is worth a planned stop's wait, if its server has sent something this lately.
FLOWING_S = 10.0


class Span(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    activity: Activity
    # Seconds since the job was accepted.
    from_s: float
    to_s: float
    # The step's place in the job, from 0.
    step: int | None = None
    model: str | None = None


class Timing(msgspec.Struct):
    # The job's `duration_s`, or its age while it runs.
    total_s: float
    # How far it is past its deadline, or was when it ended.
    late_s: float
    # Seconds for each activity that took any. They add up to `total_s`.
    parts: dict[Activity, float]
    # In order, with no gap and no overlap.
    spans: list[Span]
    # What holds a running job up, if that is more than a wait for a slot.
    obstacle: str | None = None


class Unsettled(msgspec.Struct, frozen=True, array_like=True):
    """What only a running job's leader and executor know of it."""

    age_s: float = 0.0
    # Of the steps that are not committed.
    spans: tuple[Span, ...] = ()
    obstacle: str = ""
    # Its age when a server last sent output or a keep-alive for it.
    progress_s: float = 0.0

    @property
    def is_flowing(self) -> bool:
        return self.progress_s > max(self.age_s - FLOWING_S, 0.0)

    def at(self, age_s: float) -> "Unsettled":
        """What the job was doing a moment ago, it is taken to be doing still."""
        spans = self.spans
        if spans and spans[-1].to_s == self.age_s and 0 < age_s - self.age_s < NEWS_LASTS_S:
            spans = (*spans[:-1], replace(spans[-1], to_s=age_s))
        return Unsettled(age_s, spans, self.obstacle, self.progress_s)


def flattened(spans: Iterable[Span], until_s: float) -> list[Span]:
    """In order and with no overlap, in whole milliseconds from 0 to `until_s`."""
    edges: list[tuple[float, int, tuple[int, int, str]]] = []
    for span in spans:
        from_s, to_s = (round(min(max(at, 0.0), until_s), 3) for at in (span.from_s, span.to_s))
        if from_s < to_s:
            what = (
                ACTIVITIES.index(span.activity),
                -1 if span.step is None else span.step,
                span.model or "",
            )
            edges += (from_s, 1, what), (to_s, -1, what)
    current = Counter[tuple[int, int, str]]()
    flat: list[Span] = []
    last = None
    for (from_s, change, what), (to_s, _, _) in pairwise(sorted(edges)):
        current[what] += change
        if not current[what]:
            del current[what]
        if from_s == to_s:
            continue
        first = min(current, default=None)
        if first is not None:
            rank, step, model = first
            began_s = flat.pop().from_s if first == last else from_s
            flat.append(
                Span(ACTIVITIES[rank], began_s, to_s, None if step < 0 else step, model or None)
            )
        last = first
    return flat
