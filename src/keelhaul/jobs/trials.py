"""Trials, which send a share of the jobs through a fixed split so that a report can compare."""

import random
from collections.abc import Sequence

import msgspec


class Trial(msgspec.Struct, frozen=True):
    """A job keeps a copy of its trial, so editing the file does not change jobs under way."""

    name: str
    share: float
    # A weight for each model's name.
    split: dict[str, float]

    def ranking(self, job_id: str, step: int) -> list[str]:
        """The models in random order. Of any subset, each comes first in proportion to its weight.

        The order is the same each time that a step is routed. Drawing again while the step waits
        would favour the models with short queues.
        """
        draw = random.Random(f"{job_id} {step}").expovariate
        times = {model: draw(weight) for model, weight in self.split.items() if weight}
        return sorted(times, key=times.__getitem__)


def draw_trial(trials: Sequence[Trial]) -> Trial | None:
    place = random.random()
    return next((trial for trial in trials if (place := place - trial.share) < 0), None)
