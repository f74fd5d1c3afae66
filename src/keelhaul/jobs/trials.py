"""Trials, which send a share of the jobs through a fixed split so that a report can compare."""

import random
from collections.abc import Sequence

import msgspec

# Of a trial's jobs. Each may cost a judge's request.
_SAMPLED_SHARE = 0.25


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


def draw_trial(trials: Sequence[Trial], session: bytes | None = None) -> Trial | None:
    """All the calls of one `session` draw the same."""
    place = random.random() if session is None else int.from_bytes(session[:6]) / (1 << 48)
    return next((trial for trial in trials if (place := place - trial.share) < 0), None)


def is_sampled(trials: Sequence[Trial], drawn: Trial | None) -> bool:
    """Whether to score a job. The jobs in no trial give as many as the largest trial does."""
    if drawn is not None:
        return random.random() < _SAMPLED_SHARE
    shares = [trial.share for trial in trials]
    return random.random() < _SAMPLED_SHARE * min(max(shares) / max(1 - sum(shares), 1e-9), 1)
