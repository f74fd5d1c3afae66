"""What reports count of ended jobs, and the sums that they are made from."""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import Literal

import msgspec

from keelhaul.jobs.records import Counted, Facts, Score, Verdict
from keelhaul.jobs.row import Row

# Jobs are summed by the tick in which they ended, on their shard's clock.
TICK_S = 10
LAST_TICK = (1 << 31) - 1
# Each bin of durations is this many times as wide as the one before.
_BIN_RATIO = 1.04
_SHORTEST_S = 0.001

Dimension = Literal["trial", "workflow", "tenant"]
# A shard's tick, a tenant, a workflow and a trial. The last two are "" for none.
Group = tuple[int, str, str, str]
# By measure, such as "ended", "seconds", "tokens MODEL" and "bin NUMBER".
Sums = dict[str, float]


class ReportRow(msgspec.Struct):
    # The trial, workflow or tenant. Null for the jobs that have none.
    name: str | None
    ended: int
    on_time: int
    labelled: int
    correct: int
    mean_s: float
    p99_s: float
    # Committed output, by model.
    tokens: dict[str, int]
    # Of the answers that were sampled while there was a trial: how many got a score, the mean of
    # those scores, and that mean's standard error.
    scored: int = 0
    mean_score: float | None = None
    score_error: float | None = None


def aggregate(rows: Iterable[Row | Counted]) -> dict[Group, Sums]:
    """Sums the rows by group. A verdict counts in the tick in which its job ended."""
    groups: dict[Group, Sums] = defaultdict(lambda: defaultdict(float))
    for row in rows:
        facts = row.facts
        if isinstance(facts, Facts) and facts.is_reported:
            sums = groups[int(row.ended_s // TICK_S), row.tenant, facts.workflow, facts.trial]
            sums["ended"] += 1
            sums["on_time"] += facts.on_time
            sums["seconds"] += facts.milliseconds / 1000
            sums[f"bin {int(math.log(max(facts.milliseconds, 1), _BIN_RATIO))}"] += 1
            for model, tokens in facts.tokens.items():
                sums[f"tokens {model}"] += tokens
        elif isinstance(facts, Verdict) and facts.ended_s is not None:
            sums = groups[int(facts.ended_s // TICK_S), row.tenant, facts.workflow, facts.trial]
            sums["labelled"] += 1
            sums["correct"] += facts.correct
        elif isinstance(facts, Score):
            sums = groups[int(row.ended_s // TICK_S), row.tenant, facts.workflow, facts.trial]
            sums["scored"] += 1
            sums["score"] += facts.score
            sums["score squared"] += facts.score**2
    return groups


def report_row(name: str, sums: Sums) -> ReportRow:
    """At least one job in the group must have ended."""
    ended = int(sums["ended"])
    bins = sorted(((int(key[4:]), n) for key, n in sums.items() if key[:4] == "bin "), reverse=True)
    slower = 0.0
    slowest = next(number for number, count in bins if (slower := slower + count) > ended / 100)
    row = ReportRow(
        name or None,
        ended,
        int(sums["on_time"]),
        int(sums.get("labelled", 0)),
        int(sums.get("correct", 0)),
        mean_s=round(sums["seconds"] / ended, 3),
        p99_s=round(_SHORTEST_S * _BIN_RATIO ** (slowest + 0.5), 3),
        tokens={key[7:]: int(n) for key, n in sorted(sums.items()) if key[:7] == "tokens "},
    )
    if scored := int(sums.get("scored", 0)):
        mean = sums["score"] / scored
        row.scored, row.mean_score = scored, round(mean, 4)
        if scored > 1:
            variance = max(sums["score squared"] / scored - mean**2, 0.0)
            row.score_error = round(math.sqrt(variance / (scored - 1)), 4)
    return row
