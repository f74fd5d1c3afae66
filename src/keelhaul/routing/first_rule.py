"""Weighs each model's confidence against its predicted tokens in flight, at every step."""

from collections.abc import Sequence

from keelhaul.routing.policy import Policy
from keelhaul.routing.pool import Tier
from keelhaul.routing.work import Choice, Step


class FirstRule(Policy):
    # A model may be this much more loaded than the least loaded one, if it is this much better.
    slack = 3.0
    margin = 0.02
    # Each predicted token of a job's remaining output puts it this far back in the queue.
    seconds_per_token = 0.005
    exploration = 0.01

    def choose(self, now: float, step: Step, choices: Sequence[Choice]) -> Choice:
        free = [choice for choice in choices if choice.tier.open]
        if free and self.cell.rng.random() < self.exploration:
            return self.cell.rng.choice(free)
        loads = {choice: self.price(choice.tier) + choice.seconds for choice in choices}
        fastest = min(free or choices, key=loads.__getitem__)
        limit = (1 + self.slack) * loads[fastest]
        best = max((c for c in choices if loads[c] <= limit), key=lambda c: c.confidence)
        return best if best.confidence - fastest.confidence >= self.margin else fastest

    def priority(self, now: float, step: Step) -> float:
        return step.job.task.accepted_at + self.seconds_per_token * step.job.remaining_tokens

    def price(self, tier: Tier) -> float:
        """The seconds that the model needs for its predicted tokens in flight."""
        return tier.tokens_in_flight * tier.speed.token_s / max(tier.slots, 1)
