"""A trial shows a `listed_only` model the text of jobs that do not name it."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence, Set

from msgspec.structs import replace

from keelhaul.jobs.trials import Trial


def tried_by(trial: Trial) -> set[str]:
    return {name for name, weight in trial.split.items() if weight and trial.share}


def within_shares(
    wanted: Sequence[Trial], held: Sequence[Trial], closed: Set[str]
) -> dict[str, Trial]:
    """By name: as much of each trial as shows no `closed` model more jobs than `held` do."""
    left, kept = defaultdict[tuple[str, str], float](float), {}
    for trial in held:
        for way, part in _exposure(trial, closed):
            left[way] += trial.share * part
    barred = set(closed).difference(*map(tried_by, held))
    running = {trial.name for trial in held}
    for asked in sorted(wanted, key=lambda each: each.name not in running):
        dropped = barred & tried_by(asked)
        trial = replace(asked, split={n: w for n, w in asked.split.items() if n not in dropped})
        if dropped and not any(trial.split.values()):
            continue
        parts = dict(_exposure(trial, closed))
        most = min(
            [trial.share, *(max(left[way], 0) / part for way, part in parts.items() if part)]
        )
        for way, part in parts.items():
            left[way] -= most * part
        kept[trial.name] = trial if math.isclose(most, trial.share) else replace(trial, share=most)
    return kept


def _exposure(trial: Trial, closed: Set[str]) -> Iterator[tuple[tuple[str, str], float]]:
    """The part of the trial's steps that each model gets: as drawn, and if the others are down."""
    for name in tried_by(trial) & closed:
        yield (name, "drawn"), trial.split[name] / sum(trial.split.values())
        yield (name, "alone"), 1.0
