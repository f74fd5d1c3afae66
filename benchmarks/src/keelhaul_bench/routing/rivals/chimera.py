"""Chimera (arXiv 2603.22206), choosing again at every step."""

from collections.abc import Sequence

from keelhaul.routing.pool.model import ModelState
from keelhaul.routing.pool.work import Choice, Step
from keelhaul_bench.routing.rivals.base import Rival


class Chimera(Rival):
    """The most confident model whose load is within a slack of the lowest."""

    slack = 2.0
    margin = 0.02
    # Seconds of queue that a predicted token costs. The more, the weaker the ageing.
    seconds_per_token = 0.005

    def rule(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        lightest = min(choices, key=lambda choice: (self.price(choice.model), -choice.confidence))
        limit = (1 + self.slack) * self.price(lightest.model)
        near = [choice for choice in choices if self.price(choice.model) <= limit]
        best = max(near, key=lambda choice: choice.confidence)
        return best if best.confidence - lightest.confidence >= self.margin else lightest

    def price(self, model: ModelState) -> float:
        return model.tokens_in_flight * model.speed.token_s / max(model.slots, 1)

    def priority(self, now: float, step: Step) -> float:
        return now + self.seconds_per_token * step.job.remaining_tokens
